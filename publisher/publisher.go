// Package publisher sends messages to every relay of their stream, in signed and encrypted batches.
//
// Connect opens one stream; Open publishes any number of streams over shared connections. A publisher only dials. It
// follows relay assignments on the ledger, keeps publishing while the ledger is down, and resends recent batches to a
// relay that reconnects. A message is confirmed once a majority of its stream's relays has acknowledged it, in a run
// that the ledger has registered; Flush and Close return an error unless every earlier message is.
//
// A stream has one publisher at a time. The one that registers last takes over, and the other gets ErrSuperseded.
package publisher

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/platform/timer"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/publishercore"
)

// MaxPayloadSize is the largest payload in bytes.
const MaxPayloadSize = wire.MaxPayloadSize

// MaxRetainedSize bounds a stream's retained values in bytes. Each counts with its subject, and 20 bytes more.
const MaxRetainedSize = publishercore.MaxRetainedSize

const (
	maxBatchInterval  = 100 * time.Millisecond
	defaultBufferSize = 128 << 20
	minBufferSize     = 1 << 20
	// runEndTimeout is how long Close waits for the slowest relay once everything is confirmed. It covers the redial of
	// one that has restarted.
	runEndTimeout = maxRetryDelay + time.Second
	// firstRunEndTimeout is how long it waits for the first relay. It covers the replacement of a half-open connection.
	firstRunEndTimeout = publishercore.ProgressTimeout + 2*publishercore.LivenessInterval + runEndTimeout
)

type (
	// StreamID identifies a stream on the ledger.
	StreamID = protocol.StreamID
	// Sequence numbers a message. It increases by 1, and sometimes jumps forward, as between two publishers, or beside retained subjects.
	Sequence = protocol.Sequence
)

var (
	// ErrPayloadTooLarge reports a payload above MaxPayloadSize, or a retained one beyond MaxRetainedSize.
	ErrPayloadTooLarge = publishercore.ErrPayloadTooLarge
	// ErrInvalidSubject reports a subject that breaks the rules of PublishWithSubject.
	ErrInvalidSubject = wire.ErrInvalidSubject
	// ErrUnknownStream reports a stream that is closed, or that this publisher's key does not publish.
	ErrUnknownStream = errors.New("unknown stream")
	// ErrSuperseded reports that another publisher has taken over the stream.
	ErrSuperseded = publishercore.ErrSuperseded
	// ErrUnconfirmed reports messages that subscribers may or may not receive.
	ErrUnconfirmed = publishercore.ErrUnconfirmed
	// ErrClosed reports use of a closed Publisher.
	ErrClosed = errors.New("publisher closed")
)

// Config configures a Publisher. Ledger and Key are required.
type Config struct {
	Ledger *client.Client
	// Key is the streams' publisher key.
	Key client.PrivateKey
	// StateDirectory lets the publisher start while the ledger is down, and shows that a crashed predecessor on this host has
	// stopped. One process uses it at a time.
	StateDirectory string
	// StreamNames selects the streams to publish. One that ends with "*" selects, and takes over, every stream of Key with that
	// prefix, now or later. Empty is the same as "*".
	StreamNames []string
	// BatchInterval is how long a message may wait for others to share its signature and its writes, up to 100 ms. An
	// idle publisher sends at once. The default is 1.5 ms. A stream that no relay keeps up with uses 100 ms.
	BatchInterval time.Duration
	// LatencyBudget is how long a message of a busy stream may wait in all, up to 100 ms, so that several batches share each write.
	// The default is 10 ms. A value up to BatchInterval adds no wait.
	LatencyBudget time.Duration
	// BufferSize bounds the bytes kept for resending, over all streams. The default is 128 MiB, the minimum 1 MiB.
	BufferSize int64
	// Dial opens every connection to a relay or an issuer. The default is net.Dialer.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Now dates messages until the ledger has stated the network's time. The default is time.Now.
	Now func() time.Time
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

func (c *Config) applyDefaults() error {
	if c.Now == nil {
		c.Now = time.Now
	}
	c.Logger = cmp.Or(c.Logger, slog.Default())
	if len(c.StreamNames) == 0 {
		c.StreamNames = []string{"*"}
	}
	c.BatchInterval, c.BufferSize = cmp.Or(c.BatchInterval, publishercore.DefaultBatchInterval), cmp.Or(c.BufferSize, defaultBufferSize)
	c.LatencyBudget = cmp.Or(c.LatencyBudget, publishercore.DefaultLatencyBudget)
	switch {
	case c.Ledger == nil || c.Key.IsZero():
		return errors.New("publisher: Config.Ledger and Config.Key are required")
	case c.BatchInterval < 0 || c.BatchInterval > maxBatchInterval:
		return fmt.Errorf("publisher: Config.BatchInterval is %s, expected 0 to %s", c.BatchInterval, maxBatchInterval)
	case c.LatencyBudget < 0 || c.LatencyBudget > maxBatchInterval:
		return fmt.Errorf("publisher: Config.LatencyBudget is %s, expected 0 to %s", c.LatencyBudget, maxBatchInterval)
	case c.BufferSize < minBufferSize:
		return fmt.Errorf("publisher: Config.BufferSize is %d, expected at least %d", c.BufferSize, minBufferSize)
	case c.LatencyBudget <= c.BatchInterval:
		c.LatencyBudget = 0
	}
	return nil
}

// Publisher is safe for concurrent use.
type Publisher struct {
	config      Config
	epochLength time.Duration
	certificate tls.Certificate
	state       *stateDirectory
	view        *view.View
	budget      *publishercore.Budget
	relayClocks relayClocks
	batcher     batcher
	pauses      pauseTracker
	registrar   registrar
	// fetchSlots bounds the streams that fetch their last values at once.
	fetchSlots *semaphore.Weighted

	// openedAt is when Open was called.
	openedAt time.Time
	// hasCachedNames is true until the ledger has confirmed the cached routes in which Open found Config.StreamNames.
	hasCachedNames atomic.Bool

	// wildcards are those of Config.StreamNames.
	wildcards []string

	// mutex guards the fields through isClosed. It is acquired before any stream's mutex, which is before any link's.
	mutex   sync.RWMutex
	streams map[StreamID]*stream
	// streamsByName has the elements of streams.
	streamsByName map[string][]*stream
	links         map[linkKey]*link
	// scopes holds the stream that each ID first named, and keeps it after the stream is removed.
	scopes map[StreamID]protocol.StreamScope
	// sponsorID is that of the state directory or of the first route, or 0.
	sponsorID uint32
	// requestTimes holds when each stream was first asked for. A stream that returns must not yield to its own earlier run.
	requestTimes map[StreamID]time.Time
	// successors maps the ID that cached routes gave a name to the stream that had the name by then.
	successors map[StreamID]StreamID
	// removedStreams holds those whose service reportService has not read since their removal.
	removedStreams []*stream
	// drainingStreams have been removed, and are ending their runs.
	drainingStreams map[*stream]struct{}
	// removedRuns holds the runs with messages of each removed stream, oldest first.
	removedRuns map[StreamID][]*removedRun
	// removalError reports the first stream that left the ledger with unconfirmed messages.
	removalError error
	// snapshot has the latest routes, which applyRoutes gives to the streams.
	snapshot *view.Snapshot
	isClosed bool

	lifetime context.Context
	cancel   context.CancelFunc
	tasks    sync.WaitGroup
	close    func() error
}

// Open waits, until ctx ends, for routes from the ledger or the state directory. It connects to the relays, and takes
// over the streams, in the background.
func Open(ctx context.Context, config Config) (*Publisher, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	certificate, err := transport.NewCertificate(config.Key)
	if err != nil {
		return nil, err
	}
	// Under its own key the publisher has watch slots that anonymous callers cannot take.
	if config.Ledger, err = config.Ledger.CloneWithKey(config.Key); err != nil {
		return nil, err
	}
	state, err := openStateDirectory(config.StateDirectory, config.Logger)
	if err != nil {
		config.Ledger.Close()
		return nil, err
	}
	p := &Publisher{
		config: config, certificate: certificate, state: state, budget: publishercore.NewBudget(config.BufferSize),
		epochLength: protocol.GetEpochLength(config.Ledger.Genesis().GetParameters()),
		streams:     map[StreamID]*stream{}, streamsByName: map[string][]*stream{}, links: map[linkKey]*link{}, scopes: map[StreamID]protocol.StreamScope{},
		successors: map[StreamID]StreamID{}, requestTimes: map[StreamID]time.Time{}, openedAt: time.Now(),
		removedRuns:     map[StreamID][]*removedRun{},
		fetchSlots:      semaphore.NewWeighted(maxFetchingStreams),
		drainingStreams: map[*stream]struct{}{}, registrar: registrar{wake: make(chan struct{}, 1)},
		relayClocks: relayClocks{origin: time.Now(), offsets: map[protocol.RelayID]protocol.Timestamp{}},
		batcher:     batcher{timer: timer.NewPrecise(), cadence: publishercore.Cadence[*stream]{Interval: config.BatchInterval}},
		view: view.New(view.Config{
			Client: config.Ledger, Filter: view.NewPublisherFilter(config.Key.Public()), CachePath: state.routeCachePath,
			Now: config.Now, Logger: config.Logger,
		}),
	}
	p.loadSponsor()
	p.wildcards = slices.DeleteFunc(slices.Clone(config.StreamNames), func(name string) bool { return !protocol.IsWildcard(name) })
	p.lifetime, p.cancel = context.WithCancel(context.Background())
	p.close = sync.OnceValue(p.endStreams)
	p.tasks.Go(func() {
		if err := p.view.Run(p.lifetime); err != nil {
			config.Logger.Error("route updates stopped", "error", err)
		}
	})
	p.tasks.Go(p.maintainRuns)
	p.tasks.Go(p.batcher.runRounds)
	snapshot, err := p.waitForRoutes(ctx)
	if err != nil {
		return nil, errors.Join(err, p.Close())
	}
	ids := p.updateStreams(snapshot, nil)
	p.tasks.Go(func() {
		p.applyRoutes(ids)
		p.followRoutes(snapshot)
	})
	p.tasks.Go(func() { p.sendReplacedSecrets(snapshot) })
	p.tasks.Go(p.watchLiveness)
	p.tasks.Go(func() { p.pauses.run(p.lifetime) })
	p.tasks.Go(p.reportRates)
	p.tasks.Go(p.reportService)
	return p, nil
}

// FindStream returns the ID of the published stream called name. If a stream of Config.StreamNames has been closed, it
// takes over the one that has the name now.
func (p *Publisher) FindStream(name string) (StreamID, error) {
	streams := p.listNamedStreams(name)
	if len(streams) == 0 {
		p.applyRoutes(p.selectStreams(name))
		streams = p.listNamedStreams(name)
	}
	switch len(streams) {
	case 0:
		return 0, fmt.Errorf("%w: stream %q is not open, or its publisher key is not %s", ErrUnknownStream, name, p.config.Key.Public())
	case 1:
		return streams[0].id, nil
	default:
		return 0, fmt.Errorf("%w: key %s publishes %d open streams called %q, expected 1", ErrUnknownStream, p.config.Key.Public(), len(streams), name)
	}
}

// listNamedStreams returns a slice that nothing modifies.
func (p *Publisher) listNamedStreams(name string) []*stream {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.streamsByName[name]
}

// ListStreams returns the name of each open stream that the publisher has selected, also if another has taken it over since.
func (p *Publisher) ListStreams() map[StreamID]string {
	names := map[StreamID]string{}
	for _, listed := range p.listStreams() {
		names[listed.id] = listed.name
	}
	return names
}

// IsConnected reports whether the publisher follows the ledger. Without that it learns of no new stream.
func (p *Publisher) IsConnected() bool { return p.view.IsConnected() }

// IsSuperseded reports whether the publisher has open streams, and other publishers have taken over all of them.
func (p *Publisher) IsSuperseded() (isSuperseded bool) {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	for _, checked := range p.streams {
		if checked.applyEvent(func(time.Time) { isSuperseded = checked.core.IsSuperseded() }); !isSuperseded {
			break
		}
	}
	return isSuperseded
}

// Publish is PublishWithSubject for a message without a subject.
func (p *Publisher) Publish(ctx context.Context, id StreamID, payload []byte) (Sequence, error) {
	return p.PublishWithSubject(ctx, id, "", payload)
}

// PublishWithSubject queues a copy of payload for every relay of the stream. Subscribers can filter by subject, which
// is empty or has tokens separated by dots, such as "eq.AAPL": at most 255 bytes, without white space, '*' or '>'.
//
// It waits, until ctx ends, while the stream has not yet reached its relays and under backpressure. After an error the
// message is not sent.
func (p *Publisher) PublishWithSubject(ctx context.Context, id StreamID, subject string, payload []byte) (Sequence, error) {
	return p.publishMessage(ctx, id, wire.Message{Subject: subject, Payload: payload})
}

// PublishRetained is PublishWithSubject, and marks subject as retained: from now on a subscription that starts at the latest
// gets its last message, however old. An empty payload removes the value and the mark. Later publishers inherit both.
//
// A stream's retained values take at most MaxRetainedSize; beyond that the error matches ErrPayloadTooLarge.
func (p *Publisher) PublishRetained(ctx context.Context, id StreamID, subject string, payload []byte) (Sequence, error) {
	return p.publishMessage(ctx, id, wire.Message{Subject: subject, Payload: payload, IsRetained: true})
}

func (p *Publisher) publishMessage(ctx context.Context, id StreamID, message wire.Message) (Sequence, error) {
	if len(message.Payload) > MaxPayloadSize {
		return 0, fmt.Errorf("%w: %d bytes, limit is %d", ErrPayloadTooLarge, len(message.Payload), MaxPayloadSize)
	}
	if err := wire.ValidateSubject(message.Subject); err != nil {
		return 0, err
	}
	stream := p.findPublishedStream(id)
	if stream == nil {
		return 0, p.newUnknownStreamError(id)
	}
	sequence, err := stream.publishMessage(ctx, message)
	if errors.Is(err, ErrUnknownStream) {
		if successor := p.findPublishedStream(id); successor != nil {
			return successor.publishMessage(ctx, message)
		}
	}
	return sequence, err
}

func (p *Publisher) findPublishedStream(id StreamID) *stream {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.findPublishedStreamLocked(id)
}

func (p *Publisher) findPublishedStreamLocked(id StreamID) *stream {
	if found := p.streams[id]; found != nil {
		return found
	}
	return p.streams[p.successors[id]]
}

func (p *Publisher) newUnknownStreamError(id StreamID) error {
	return fmt.Errorf("%w: stream %d is not open, or its publisher key is not %s", ErrUnknownStream, id, p.config.Key.Public())
}

// Flush waits, until ctx ends, for every message published before the call to be confirmed. Its error matches
// ErrUnconfirmed. Once a message can no longer be confirmed, every later Flush of this Publisher fails.
func (p *Publisher) Flush(ctx context.Context) error {
	streams := p.listUnendedStreams()
	heads := make([]Sequence, len(streams))
	for index, stream := range streams {
		stream.applyEvent(func(now time.Time) { heads[index] = stream.requestConfirmationLocked(now) })
	}
	var firstError error
	for index, stream := range streams {
		firstError = cmp.Or(firstError, stream.waitForConfirmation(ctx, heads[index]))
	}
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return cmp.Or(firstError, p.removalError)
}

// Close records where each stream's run ends, so that the next publisher continues without a gap. It waits up to 5 s for
// confirmation, and fails as Flush does. Call Flush first to wait longer. It also fails once 10 s pass in which neither the ledger
// nor a relay has taken any of the remaining ends. It waits up to 5 s to report the service during a recent ledger outage. Meanwhile it takes up to 2 s
// to report the message rates.
func (p *Publisher) Close() error { return p.close() }

func (p *Publisher) endStreams() error {
	p.mutex.Lock()
	p.isClosed = true
	p.mutex.Unlock()
	streams := p.listStreams()
	for _, stream := range streams {
		stream.applyEvent(func(now time.Time) { stream.core.End(now, ErrClosed) })
	}
	var rateReport sync.WaitGroup
	rateReport.Go(func() { p.reportLastRates(streams) })
	ctx, cancel := context.WithTimeout(p.lifetime, publishercore.ProgressTimeout)
	defer cancel()
	err := p.Flush(ctx)
	ctx, cancel = context.WithTimeout(ctx, runEndTimeout)
	defer cancel()
	err = cmp.Or(err, p.waitForStoredEnds(p.listUnendedStreams()))
	for _, stream := range p.listUnendedStreams() {
		// A relay that misses the end gets the last messages from its peers.
		_ = stream.waitUntil(ctx, func(time.Time) bool { return stream.core.HasEnded() })
		stream.stopPublishing(ErrClosed)
	}
	rateReport.Wait()
	hasLedger := p.view.IsConnected()
	p.cancel()
	p.batcher.timer.Close()
	p.tasks.Wait()
	if hasLedger {
		p.reportLastService()
	}
	p.config.Ledger.Close()
	p.state.close()
	return err
}

// waitForStoredEnds continues while ends are being stored, because all streams share the links.
func (p *Publisher) waitForStoredEnds(streams []*stream) error {
	for len(streams) > 0 {
		ctx, cancel := context.WithTimeout(p.lifetime, firstRunEndTimeout)
		previousCount := len(streams)
		streams = slices.DeleteFunc(streams, func(ending *stream) bool {
			return ending.waitUntil(ctx, func(time.Time) bool { return ending.core.IsEndStored() }) == nil
		})
		if cancel(); len(streams) == previousCount {
			return fmt.Errorf("neither the ledger nor a relay has the end of %d streams, such as %q, so their subscribers will get a possible gap", len(streams), streams[0].name)
		}
	}
	return nil
}

func (p *Publisher) listStreams() []*stream {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return slices.Collect(maps.Values(p.streams))
}

func (p *Publisher) listUnendedStreams() []*stream {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return slices.AppendSeq(slices.Collect(maps.Values(p.streams)), maps.Keys(p.drainingStreams))
}
