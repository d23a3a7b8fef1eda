package clientbench

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"

	"github.com/nats-io/nats.go"
	"golang.org/x/sync/errgroup"

	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/publisher"
	"github.com/streamjury/streamjury/subscriber"
)

// library is one system's client library, with its default options. Its connections end with the process.
type library interface {
	openPublisher(ctx context.Context, l load) (publish func(symbol int, payload []byte) error, err error)
	// subscribe returns once every later message is going to reach deliveries.
	subscribe(ctx context.Context, l load, deliveries *checker) error
}

type natsLibrary struct {
	Address string
	Key     identity.PublicKey
}

func (n *natsLibrary) connect() (*nats.Conn, error) {
	return nats.Connect("tls://"+n.Address, nats.Secure(transport.NewClientConfig(n.Key)), nats.TLSHandshakeFirst())
}

func (n *natsLibrary) openPublisher(context.Context, load) (func(int, []byte) error, error) {
	connection, err := n.connect()
	return func(symbol int, payload []byte) error { return connection.Publish(subjects[symbol], payload) }, err
}

func (n *natsLibrary) subscribe(_ context.Context, _ load, deliveries *checker) error {
	connection, err := n.connect()
	if err != nil {
		return err
	}
	_, err = connection.Subscribe("eq.*", func(message *nats.Msg) { deliveries.checkMessage(message.Subject, message.Data) })
	return errors.Join(err, connection.Flush())
}

// streamjuryLibrary uses the first stream for subjects, and stream i for symbol i where streams are separate.
type streamjuryLibrary struct {
	Directory     string
	PublisherSeed [identity.SeedSize]byte
	Sources       []subscriber.Source
}

func (s *streamjuryLibrary) listSources(l load) []subscriber.Source {
	if l.HasSeparateStreams {
		return s.Sources
	}
	return s.Sources[:1]
}

func (s *streamjuryLibrary) openPublisher(ctx context.Context, l load) (func(int, []byte) error, error) {
	genesis, err := client.LoadGenesis(filepath.Join(s.Directory, "genesis.json"))
	if err != nil {
		return nil, err
	}
	config := publisher.Config{Key: identity.NewKeyFromSeed(s.PublisherSeed), StateDirectory: filepath.Join(s.Directory, "publisher")}
	if config.Ledger, err = client.New(client.Config{Genesis: genesis}); err != nil {
		return nil, err
	}
	for _, source := range s.listSources(l) {
		config.StreamNames = append(config.StreamNames, source.StreamName)
	}
	opened, err := publisher.Open(ctx, config)
	if err != nil {
		return nil, err
	}
	for index := range config.StreamNames { // Each run starts before the subscriber does.
		if _, err := opened.Publish(ctx, publisher.StreamID(index+1), nil); err != nil {
			return nil, err
		}
	}
	return func(symbol int, payload []byte) (err error) {
		if l.HasSeparateStreams {
			_, err = opened.Publish(ctx, publisher.StreamID(symbol+1), payload)
		} else {
			_, err = opened.PublishWithSubject(ctx, 1, subjects[symbol], payload)
		}
		return err
	}, opened.Flush(ctx)
}

func (s *streamjuryLibrary) subscribe(ctx context.Context, l load, deliveries *checker) error {
	shared := subscriber.NewClient(subscriber.Config{})
	var subscribing errgroup.Group
	subscribing.SetLimit(16)
	for symbol, source := range s.listSources(l) {
		subscribing.Go(func() error {
			subscription, err := shared.Subscribe(ctx, subscriber.Request{Source: source})
			if err == nil {
				go func() { deliveries.finish(readMessages(ctx, subscription, symbol, deliveries)) }()
			}
			return err
		})
	}
	return subscribing.Wait()
}

// readMessages takes a message without a subject as one of streamSymbol.
func readMessages(ctx context.Context, subscription *subscriber.Subscription, streamSymbol int, deliveries *checker) error {
	for {
		message, err := subscription.Next(ctx)
		if err != nil {
			return err
		}
		deliveries.checkMessage(cmp.Or(message.Subject, subjects[streamSymbol]), message.Payload)
	}
}
