package relay

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/timer"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relay/admission"
)

// maxShardCount exceeds the cores that one network interface keeps busy.
const maxShardCount = 16

var errShuttingDown = newRefusal(apiv1.CloseCode_CLOSE_CODE_SHUTTING_DOWN, "relay is shutting down")

// Server is a running forwarder. Its methods are safe for concurrent use.
type Server struct {
	revocations revocationTable
	config      Config
	nodeKey     identity.PublicKey
	certificate tls.Certificate
	shards      []*shard
	collector   prometheus.Collector
	lossReports chan LossReport
	ticker      *ticker
	// sampleRequests wakes runUplinkMeter.
	sampleRequests chan struct{}
	// hasTimedSubscriber is true once the current sample has a write to a subscriber.
	hasTimedSubscriber atomic.Bool
	output             outputClock
	ctx                context.Context
	cancel             context.CancelFunc
	workers            sync.WaitGroup
	// workerMutex orders startWorker and the end of ctx. No other mutex is acquired while it is held.
	workerMutex sync.Mutex

	followLimiter, fillLimiter, replayLimiter *rate.Limiter
	ringLimiter, refillLimiter                *rate.Limiter
	refillSlots                               *semaphore.Weighted
	isRefilled                                atomic.Bool
	limitedHolders                            *lru.Cache[limitedHolder, *atomic.Uint32]
	// historyBytes is the sum over all streams, and unreadBytes the part of it that is due on some feed.
	historyBytes, unreadBytes atomic.Int64
	// reclaimableBytes is the part of historyBytes that counts as free for all other batches, and committedBytes the rest.
	// The difference of two counters would be wrong while another stream updates them.
	reclaimableBytes, committedBytes atomic.Int64
	// streamCount is len(streams).
	streamCount             atomic.Int64
	receivedCount, gapCount atomic.Uint64

	// mutex guards the fields below. Nothing blocks while it is held.
	mutex sync.Mutex
	// streams includes the streams that are draining.
	streams          map[protocol.StreamID]*stream
	subscribers      *admission.Capacity[*subscriber]
	declaredCapacity int
	probes           admission.Pool[identity.PublicKey]
}

// Start returns a Server that carries no stream until SetRoutes.
func Start(config Config) (*Server, error) {
	if config.Listener == nil {
		return nil, errors.New("relay configuration has no Listener")
	}
	if err := config.applyDefaults(); err != nil {
		return nil, errors.Join(err, config.Listener.Close())
	}
	s := &Server{
		config:         config,
		nodeKey:        config.Key.Public(),
		lossReports:    make(chan LossReport, maxQueuedLossReports),
		sampleRequests: make(chan struct{}, 1),
		output:         outputClock{startedAt: time.Now()},
		ticker:         newTicker(timer.NewPrecise()),
		ringLimiter:    rate.NewLimiter(followRate, 4*followRate),
		followLimiter:  rate.NewLimiter(followRate, 4*followRate),
		refillLimiter:  rate.NewLimiter(refillRate, refillRate/2),
		refillSlots:    semaphore.NewWeighted(maxRefillCount),
		fillLimiter:    rate.NewLimiter(followRate, 4*followRate),
		replayLimiter:  rate.NewLimiter(rate.Limit(config.Limits.ReplayBytesPerSecond), maxReplayCredit),
		streams:        make(map[protocol.StreamID]*stream),
		subscribers:    admission.NewCapacity[*subscriber](),
		probes:         admission.Pool[identity.PublicKey]{Size: maxPendingProbes},
	}
	s.output.setByteRate(float64(config.Limits.OutputBytesPerSecond), 0)
	if config.Limits.MaxConnections == 0 {
		s.subscribers.MaxExemptCount = rules.AuditConnectionCount
	}
	s.limitedHolders, _ = lru.New[limitedHolder, *atomic.Uint32](maxLimitedHolders) // It fails only for a size below 1.
	s.ctx, s.cancel = context.WithCancel(context.Background())
	context.AfterFunc(s.ctx, s.ticker.timer.Close)
	if err := s.startWorkers(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Server) startWorkers() (err error) {
	if s.certificate, err = transport.NewCertificate(s.config.Key); err != nil {
		return err
	}
	for index := range min(runtime.GOMAXPROCS(0), maxShardCount) {
		started, err := startShard(s, index)
		if err != nil {
			return err
		}
		s.shards = append(s.shards, started)
	}
	if s.collector, err = registerCollector(s.config.Metrics, collector{s}); err != nil {
		return err
	}
	for range s.shards {
		s.workers.Go(s.admitClients)
	}
	s.workers.Go(s.runMaintenance)
	s.workers.Go(s.runUplinkMeter)
	s.workers.Go(s.deliverLossReports)
	return nil
}

// startWorker may be called on any goroutine. It reports false once the Server is closing.
func (s *Server) startWorker(work func()) bool {
	s.workerMutex.Lock()
	defer s.workerMutex.Unlock()
	if s.ctx.Err() != nil {
		return false
	}
	s.workers.Go(work)
	return true
}

// Close sends the pending batches, tells every client to move, and waits until the Server's goroutines have
// ended. A client that does not read delays it by about two seconds. It always returns nil.
func (s *Server) Close() error {
	s.workerMutex.Lock()
	s.cancel()
	s.workerMutex.Unlock()
	_ = s.config.Listener.Close()
	s.workers.Wait()
	for _, sh := range s.shards {
		sh.Execute(sh.closeConnections)
	}
	for _, sh := range s.shards {
		sh.Stop()
	}
	if s.collector != nil {
		s.config.Metrics.Unregister(s.collector)
	}
	return nil
}

// admitClients checks the signatures of first frames outside the event loops.
func (s *Server) admitClients() {
	for {
		client, err := s.config.Listener.Accept()
		if err != nil {
			return
		}
		c := &connection{shard: s.pickShard(), remoteAddress: client.Conn.RemoteAddr(), onAuthorized: client.onAuthorized, quota: client.quota}
		if c.role, err = s.authorizeClient(c, client); err != nil {
			c.role = refusedRole{err}
		}
		if err := c.shard.Attach(client.Conn, c); err != nil {
			s.config.Logger.Warn("cannot serve a connection", "address", c.remoteAddress, "error", err)
			_ = client.Conn.Close()
		}
	}
}

// authorizeClient selects the connection's role from its first frame.
func (s *Server) authorizeClient(c *connection, client *Client) (role, error) {
	var newRole func(*connection, identity.PublicKey, wire.Frame) (role, error)
	switch frameType := client.FirstFrame.Type(); frameType {
	case wire.TypeSubscribe:
		return s.authorizeSubscriber(c, client)
	case wire.TypeAttach:
		newRole = newPublisherLink
	case wire.TypeFetch:
		newRole = s.authorizeFetch
	case wire.TypeProbe:
		newRole = s.authorizeProbe
	default:
		return nil, fmt.Errorf("%w: first frame has type %d, expected Subscribe, Attach, Fetch or Probe", wire.ErrMalformedFrame, frameType)
	}
	if client.Key == (identity.PublicKey{}) {
		return nil, newRefusal(apiv1.CloseCode_CLOSE_CODE_UNAUTHORIZED, "first frame of type %d needs an Ed25519 client certificate", client.FirstFrame.Type())
	}
	return newRole(c, client.Key, client.FirstFrame)
}

func (s *Server) listStreams() []*stream {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.AppendSeq(make([]*stream, 0, len(s.streams)), maps.Values(s.streams))
}
