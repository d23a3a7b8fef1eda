// Package publisher numbers and signs messages and sends them to every relay of their stream.
//
// A publisher only dials. It follows relay assignments on the ledger, keeps publishing while the ledger is down,
// and resends retained messages to a relay that reconnects.
package publisher

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"time"

	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/transport"
	"github.com/streamjury/streamjury/internal/view"
	"github.com/streamjury/streamjury/internal/wire"
)

// MaxPayloadSize is the largest payload in bytes.
const MaxPayloadSize = wire.MaxPayloadSize

type (
	// StreamID identifies a stream on the ledger.
	StreamID = protocol.StreamID
	// Sequence numbers a message. It increases by 1 while a publisher runs, and jumps forward at a restart.
	Sequence = protocol.Sequence
)

var (
	// ErrPayloadTooLarge reports a payload above MaxPayloadSize.
	ErrPayloadTooLarge = errors.New("payload too large")
	// ErrUnknownStream reports a stream that is closed, or that this publisher does not publish.
	ErrUnknownStream = errors.New("unknown stream")
	// ErrClosed reports use of a closed Publisher.
	ErrClosed = errors.New("publisher closed")
)

// Config configures a Publisher. Ledger, Key and StateDirectory are required.
type Config struct {
	Ledger *client.Client
	// Key is the streams' publisher key.
	Key client.PrivateKey
	// StateDirectory keeps sequence numbers and routes across restarts. One process uses it at a time.
	StateDirectory string
	// StreamNames selects the streams to publish. Empty selects every stream of Key.
	// Only one process may publish a stream at a time.
	StreamNames []string
	// Dial opens every connection to a relay. The default is net.Dialer.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Now dates messages. The default is time.Now.
	Now func() time.Time
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// Publisher is safe for concurrent use.
type Publisher struct {
	config      Config
	network     protocol.NetworkID
	epochLength time.Duration
	certificate tls.Certificate
	sequences   *sequenceStore

	// mutex guards streams and links. It is acquired before any stream's mutex, which is before any link's.
	mutex   sync.RWMutex
	streams map[StreamID]*stream
	links   map[linkKey]*link

	lifetime context.Context
	cancel   context.CancelFunc
	tasks    sync.WaitGroup
	close    func() error
}

// Open locks the state directory and waits, until ctx ends, for routes from its cache or from the ledger.
func Open(ctx context.Context, config Config) (*Publisher, error) {
	if config.Ledger == nil || config.Key.IsZero() || config.StateDirectory == "" {
		return nil, errors.New("publisher: Config.Ledger, Config.Key and Config.StateDirectory are required")
	}
	if config.Now == nil {
		config.Now = time.Now
	}
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	certificate, err := transport.NewCertificate(config.Key)
	if err != nil {
		return nil, err
	}
	// Under its own key the publisher has watch slots that anonymous callers cannot take.
	if config.Ledger, err = config.Ledger.CloneWithKey(config.Key); err != nil {
		return nil, err
	}
	sequences, err := openSequenceStore(config.StateDirectory, config.Now())
	if err != nil {
		config.Ledger.Close()
		return nil, err
	}
	// Checkpoints announce the first sequence number, so no later run may start below it.
	if _, err := sequences.reserveSequence(sequences.first); err != nil {
		config.Ledger.Close()
		return nil, errors.Join(err, sequences.lock.Unlock())
	}
	// A run that numbered ahead of the clock could be overlapped by the next, if that one lost the sequence file.
	time.Sleep(time.Duration(min(int64(sequences.first)-config.Now().UnixMicro(), reservationSize)) * time.Microsecond)
	p := &Publisher{
		config: config, network: config.Ledger.NetworkID(), certificate: certificate, sequences: sequences,
		epochLength: protocol.GetEpochLength(config.Ledger.Genesis().GetParameters()),
		streams:     map[StreamID]*stream{}, links: map[linkKey]*link{},
	}
	p.lifetime, p.cancel = context.WithCancel(context.Background())
	p.close = sync.OnceValue(p.stopAndSave)
	routes := view.New(view.Config{
		Client: config.Ledger, Filter: view.NewPublisherFilter(config.Key.Public()),
		CachePath: filepath.Join(config.StateDirectory, "routes"), Logger: config.Logger,
	})
	p.tasks.Go(func() {
		if err := routes.Run(p.lifetime); err != nil {
			config.Logger.Error("route updates stopped", "error", err)
		}
	})
	snapshot, err := p.waitForRoutes(ctx, routes)
	if err != nil {
		return nil, errors.Join(err, p.Close())
	}
	p.applyRoutes(snapshot, nil)
	p.tasks.Go(func() { p.followRoutes(routes, snapshot) })
	p.tasks.Go(p.sendHeartbeats)
	p.tasks.Go(p.reportRates)
	return p, nil
}

// FindStream returns the ID of the published stream called name.
func (p *Publisher) FindStream(name string) (StreamID, error) {
	var ids []StreamID
	for _, stream := range p.listStreams() {
		if stream.name == name {
			ids = append(ids, stream.id)
		}
	}
	if len(ids) != 1 {
		return 0, fmt.Errorf("%w: key %s publishes %d open streams called %q, expected 1", ErrUnknownStream, p.config.Key.Public(), len(ids), name)
	}
	return ids[0], nil
}

// Publish signs a copy of payload and queues it for every relay of the stream. It blocks only while the stream's
// retention buffer is full of messages that have yet to be sent to most of its connected relays.
func (p *Publisher) Publish(ctx context.Context, id StreamID, payload []byte) (Sequence, error) {
	if len(payload) > MaxPayloadSize {
		return 0, fmt.Errorf("%w: %d bytes, limit is %d", ErrPayloadTooLarge, len(payload), MaxPayloadSize)
	}
	p.mutex.RLock()
	stream := p.streams[id]
	p.mutex.RUnlock()
	if stream == nil {
		return 0, fmt.Errorf("%w: key %s does not publish an open stream %d", ErrUnknownStream, p.config.Key.Public(), id)
	}
	return stream.publishMessage(ctx, payload)
}

// Flush waits until every reachable relay, and at least one, has confirmed each message published before the call.
func (p *Publisher) Flush(ctx context.Context) error {
	streams := p.listStreams()
	heads := make([]Sequence, len(streams))
	for index, stream := range streams {
		heads[index] = stream.requestConfirmation()
	}
	for index, stream := range streams {
		if err := stream.waitForConfirmation(ctx, heads[index]); err != nil {
			return fmt.Errorf("flush stream %q: %w", stream.name, err)
		}
	}
	return nil
}

// Close disconnects and saves the sequence numbers. Call Flush first, or the last messages may reach no relay.
func (p *Publisher) Close() error { return p.close() }

func (p *Publisher) stopAndSave() error {
	p.cancel()
	p.tasks.Wait()
	p.config.Ledger.Close()
	heads := map[StreamID]Sequence{}
	for _, stream := range p.listStreams() {
		heads[stream.id] = stream.stopPublishing(ErrClosed)
	}
	return p.sequences.saveAndClose(heads)
}

func (p *Publisher) listStreams() []*stream {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	streams := make([]*stream, 0, len(p.streams))
	for _, stream := range p.streams {
		streams = append(streams, stream)
	}
	return streams
}

// sendHeartbeats lets subscribers tell an idle stream from a silent relay.
func (p *Publisher) sendHeartbeats() {
	interval := wire.GetHeartbeatInterval(p.epochLength)
	ticker := time.NewTicker(interval / 8)
	defer ticker.Stop()
	for {
		select {
		case <-p.lifetime.Done():
			return
		case <-ticker.C:
		}
		for _, stream := range p.listStreams() {
			stream.maintainStream(interval)
		}
	}
}
