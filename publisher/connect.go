package publisher

import (
	"context"
	"errors"

	"github.com/streamjury/streamjury/client"
)

// Stream publishes one stream. It is safe for concurrent use.
type Stream struct {
	publisher *Publisher
	id        StreamID
}

// Connect takes over the stream called streamName, given the paths of the network's genesis file and of the stream's
// publisher key. ctx bounds only this call. Open has more options.
func Connect(ctx context.Context, genesisPath, keyPath, streamName string) (*Stream, error) {
	genesis, err := client.LoadGenesis(genesisPath)
	if err != nil {
		return nil, err
	}
	key, err := client.LoadKey(keyPath)
	if err != nil {
		return nil, err
	}
	ledger, err := client.New(client.Config{Genesis: genesis})
	if err != nil {
		return nil, err
	}
	defer ledger.Close() // Open makes a client of its own.
	opened, err := Open(ctx, Config{Ledger: ledger, Key: key, StreamNames: []string{streamName}})
	if err != nil {
		return nil, err
	}
	id, err := opened.FindStream(streamName)
	if err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	return &Stream{publisher: opened, id: id}, nil
}

// Publish is [Publisher.PublishWithSubject] for this stream. subject may be empty.
func (s *Stream) Publish(ctx context.Context, subject string, payload []byte) (Sequence, error) {
	return s.publisher.PublishWithSubject(ctx, s.id, subject, payload)
}

// PublishRetained is [Publisher.PublishRetained] for this stream.
func (s *Stream) PublishRetained(ctx context.Context, subject string, payload []byte) (Sequence, error) {
	return s.publisher.PublishRetained(ctx, s.id, subject, payload)
}

// Flush is [Publisher.Flush].
func (s *Stream) Flush(ctx context.Context) error { return s.publisher.Flush(ctx) }

// Close is [Publisher.Close]. Check its error: it tells whether every message was confirmed.
func (s *Stream) Close() error { return s.publisher.Close() }
