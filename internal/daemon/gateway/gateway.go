// Package gateway lets programs in any language publish and subscribe over NATS and HTTP. It holds the publisher key or the
// token, and verifies every message. journal/gateway.md has the design.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/gofrs/flock"
	"github.com/nats-io/nats.go"
	"golang.org/x/time/rate"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/publisher"
	"github.com/streamjury/streamjury/subscriber"
)

const (
	// slowClientTimeout is how long a client may be behind before it is disconnected.
	slowClientTimeout = 10 * time.Second
	// shutdownTimeout is the time to publish and confirm the input that has arrived before a shutdown.
	shutdownTimeout = 5 * time.Second
	// receiveBufferSize bounds the messages that wait for the NATS output, and those that wait for all HTTP clients.
	receiveBufferSize = 32 << 20
	// maxClientSubscriptions bounds the subscriptions of all HTTP clients, each of which has a connection to a relay.
	maxClientSubscriptions = 4096
)

// Config configures a gateway. It needs a Publisher, a Watchlist, or both.
type Config struct {
	DataDirectory string
	// Publisher needs no StateDirectory or Logger.
	Publisher *publisher.Config
	// RetainedSubjects marks the matching messages as retained, whatever their sender asks.
	RetainedSubjects []wire.Pattern
	// Watchlist has the streams that the gateway may subscribe to, the token, and the options of each subscription.
	Watchlist    subscriber.WatchRequest
	Access       Access
	HTTPListener net.Listener
	NATS         NATSConfig
	// Timeout bounds a POST, and each request to a server.
	Timeout time.Duration
	Logger  *slog.Logger
	Metrics *Metrics
	// OnReady is called once clients can connect. Subscriptions open in the background. From then on checkReadiness returns an
	// error while the gateway makes no progress.
	OnReady func(checkReadiness func() error)
}

type gateway struct {
	Config
	// sender is nil without Config.Publisher.
	sender *sender
	// receiver serves the NATS output, and sharedReceiver the clients that have subscriptions of their own.
	receiver, sharedReceiver *subscriber.Client
	readiness                readiness
	// forwarded maps a stream's name to an *atomic.Uint64, with the highest cursor from which the NATS output has continued.
	forwarded sync.Map
	// maxStoreSize is the limit of the embedded JetStream in bytes, or 0.
	maxStoreSize int64
	// httpTask ends once no HTTP request is served.
	httpTask sync.WaitGroup
	// httpSlots bounds the HTTP requests, of which HTTP/2 has many on a connection.
	httpSlots *slotPool
	// failureLog and outputLog keep a feed of bad messages from filling the log.
	failureLog, outputLog rate.Sometimes
	// stop ends the gateway with an error.
	stop context.CancelCauseFunc
}

// Run serves until ctx ends. It returns nil only if every message that the publisher accepted is confirmed.
func Run(parent context.Context, config Config) error {
	defer config.HTTPListener.Close()
	if err := os.MkdirAll(config.DataDirectory, 0o700); err != nil {
		return err
	}
	lock := flock.New(filepath.Join(config.DataDirectory, "lock"))
	if isLocked, err := lock.TryLock(); err != nil || !isLocked {
		return errors.Join(fmt.Errorf("cannot lock %s; each gateway needs its own data directory", config.DataDirectory), err)
	}
	defer lock.Close()
	ctx, stop := context.WithCancelCause(parent)
	defer stop(nil)
	g := &gateway{
		Config: config, receiver: subscriber.NewClient(subscriber.Config{Logger: config.Logger, BufferSize: receiveBufferSize}),
		sharedReceiver: subscriber.NewClient(subscriber.Config{Logger: config.Logger, BufferSize: receiveBufferSize, MaxSubscriptions: maxClientSubscriptions}),
		failureLog:     rate.Sometimes{Interval: time.Second}, outputLog: rate.Sometimes{Interval: time.Second},
		stop: stop, httpSlots: newSlotPool(maxHTTPConnections),
	}
	g.Watchlist.Timeout = config.Timeout
	defer g.receiver.Close()
	defer g.sharedReceiver.Close()
	err := g.serve(ctx)
	if cause := context.Cause(ctx); !errors.Is(cause, context.Cause(parent)) {
		return cause
	}
	return err
}

// serve closes the publisher after the NATS server, which must not accept input that nothing reads.
func (g *gateway) serve(ctx context.Context) error {
	if err := g.serveClients(ctx); err != nil || g.sender == nil {
		return err
	}
	return g.sender.publisher.Close()
}

// serveClients opens the publisher last, so that a gateway that cannot start takes over no stream.
func (g *gateway) serveClients(ctx context.Context) (err error) {
	var options []nats.Option
	if g.NATS.URL == "" {
		var stopServer func()
		if options, stopServer, err = g.startServer(ctx); err != nil {
			return err
		}
		defer stopServer()
	}
	if g.filtersJetStream() {
		filter, err := g.startJetStreamFilter(options)
		if err != nil {
			return err
		}
		defer filter.Close()
	}
	connection, err := g.connectNATS(options...)
	if err != nil {
		return err
	}
	defer connection.Close()

	var frontEnds []func()
	if len(g.Watchlist.Sources) > 0 {
		forward, err := g.openOutput(ctx, connection)
		if err != nil {
			return err
		}
		frontEnds = append(frontEnds, forward)
	}
	// The publisher outlasts the front ends.
	drainContext, endDrain := context.WithCancel(context.WithoutCancel(ctx))
	defer endDrain()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(shutdownTimeout, endDrain) })()
	if g.Publisher != nil {
		input := &natsInput{gateway: g, connection: connection}
		forward, err := input.openInput(ctx, drainContext)
		if err != nil {
			return err
		}
		frontEnds = append(frontEnds, forward)
		if err := g.openSender(ctx, drainContext, input.reportFailure); err != nil {
			return err
		}
	}
	g.httpTask.Go(func() {
		if err := g.serveHTTP(ctx); err != nil {
			g.stop(err)
		}
	})
	var tasks sync.WaitGroup
	for _, run := range frontEnds {
		tasks.Go(run)
	}
	g.Metrics.started.Store(g)
	g.OnReady(func() error { return cmp.Or(context.Cause(ctx), g.checkReadiness()) })
	tasks.Wait()
	if g.httpTask.Wait(); g.sender != nil {
		_ = connection.FlushTimeout(shutdownTimeout) // A lost acknowledgement causes only a duplicate.
	}
	return nil
}

func (g *gateway) openSender(ctx, drainContext context.Context, reportLoss func(document)) error {
	ctx, cancel := context.WithTimeout(ctx, g.Timeout)
	defer cancel()
	config := *g.Publisher
	config.StateDirectory, config.Logger = filepath.Join(g.DataDirectory, "publisher"), g.Logger
	opened, err := publisher.Open(ctx, config)
	g.sender = &sender{
		config: config, publisher: opened, retained: g.RetainedSubjects,
		lifetime: drainContext, reportLoss: reportLoss, backlogs: map[publisher.StreamID]*backlog{},
	}
	return err
}

func (n *natsInput) openInput(ctx, drainContext context.Context) (forward func(), err error) {
	if n.router, err = newInputRouter(n.NATS.Prefix, n.NATS.Routes); err != nil {
		return nil, err
	}
	if n.NATS.SourceStream != "" {
		n.readiness.setFailure(componentSource, errSourceUnopened)
		return func() { n.runSource(drainContext, ctx) }, nil
	}
	messages, err := n.subscribeCore()
	return func() { n.forwardCore(drainContext, ctx, messages) }, err
}

func (g *gateway) openOutput(ctx context.Context, connection *nats.Conn) (forward func(), err error) {
	output := &natsOutput{gateway: g, connection: connection}
	if output.file, err = subscriber.OpenCursorFile(filepath.Join(g.DataDirectory, "cursors.json")); err == nil && g.NATS.ReplayRetention > 0 {
		if output.index, err = loadReplayIndex(filepath.Join(g.DataDirectory, "replay.json")); err == nil {
			_, err = output.openReplayStream(ctx)
		}
	}
	requests := make(chan *nats.Msg, maxLatestRequests)
	if err == nil {
		_, err = connection.ChanSubscribe(g.NATS.Prefix+latestToken+">", requests)
	}
	return func() {
		defer output.file.Close()
		var answers sync.WaitGroup
		defer answers.Wait()
		answers.Go(func() { output.answerLatestRequests(ctx, requests) })
		g.repeatSession(ctx, componentOutput, output.runSession)
	}, err
}

// selectStreams returns the intersection of the watchlist and pattern.
func (g *gateway) selectStreams(pattern string) subscriber.WatchRequest {
	selected := g.Watchlist
	selected.Sources = nil
	for _, source := range g.Watchlist.Sources {
		if protocol.MatchesName(source.StreamName, pattern) {
			source.StreamName = pattern
		}
		if protocol.MatchesName(pattern, source.StreamName) {
			selected.Sources = append(selected.Sources, source)
		}
	}
	return selected
}
