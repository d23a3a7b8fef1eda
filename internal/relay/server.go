package relay

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/transport"
)

var errShuttingDown = newRefusal(apiv1.CloseCode_CLOSE_CODE_SHUTTING_DOWN, "relay is shutting down")

// Server is a running forwarder. Its methods are safe for concurrent use.
type Server struct {
	config            Config
	nodeKey           identity.PublicKey
	certificate       tls.Certificate
	tlsConfig         *tls.Config
	listener          net.Listener
	webSocketListener net.Listener
	webSocketServer   *http.Server
	poller            *poller
	handshakes        *handshakeLimiter
	lossReports       chan unverifiedReport
	ctx               context.Context
	cancel            context.CancelFunc
	workers           sync.WaitGroup

	// mutex guards the fields below and everything that they point to. Nothing blocks while it is held.
	mutex sync.Mutex
	// now is the time at which the mutex was taken.
	now         time.Time
	streams     map[protocol.StreamID]*stream
	connections map[*connection]struct{}
	publishers  map[*publisherLink]*connection
	probes      map[probeKey]*connection
	// flushQueue holds the streams with unsent messages, oldest first.
	flushQueue        []*stream
	interceptedBatch  []byte
	unprovenLinkCount int
	gapFetchCount     int
	followLimiter     *rate.Limiter
	lossReportLimiter *rate.Limiter
	statistics        Statistics
}

// Start returns a Server that is listening and carries no stream until SetRoutes.
func Start(config Config) (*Server, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	certificate, err := transport.NewCertificate(config.Key)
	if err != nil {
		return nil, err
	}
	s := &Server{
		config:            config,
		nodeKey:           config.Key.Public(),
		certificate:       certificate,
		tlsConfig:         newTLSConfig(certificate),
		handshakes:        newHandshakeLimiter(config.Limits.MaxHandshakes),
		lossReports:       make(chan unverifiedReport, maxQueuedLossReports),
		streams:           make(map[protocol.StreamID]*stream),
		connections:       make(map[*connection]struct{}),
		publishers:        make(map[*publisherLink]*connection),
		probes:            make(map[probeKey]*connection),
		followLimiter:     rate.NewLimiter(followRate, 4*followRate),
		lossReportLimiter: rate.NewLimiter(lossReportRate, lossReportRate),
		statistics:        Statistics{CloseCounts: make(map[apiv1.CloseCode]uint64)},
	}
	if s.poller, err = startPoller(s); err != nil {
		return nil, err
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	if err := s.startServices(); err != nil {
		s.stopServices()
		return nil, err
	}
	return s, nil
}

func (s *Server) startServices() (err error) {
	if s.listener, err = listenTCP(s.ctx, s.config.ListenAddress); err != nil {
		return err
	}
	if s.config.WebSocketAddress != "" {
		if err := s.startWebSocketServer(); err != nil {
			return err
		}
	}
	if s.config.Metrics != nil {
		if err := s.config.Metrics.Register(collector{s}); err != nil {
			return fmt.Errorf("register relay metrics: %w", err)
		}
	}
	s.workers.Go(s.acceptConnections)
	s.workers.Go(s.runMaintenance)
	s.workers.Go(s.verifyLossReports)
	return nil
}

// Addr returns the address of the TLS endpoint.
func (s *Server) Addr() net.Addr { return s.listener.Addr() }

// WebSocketAddr returns the address of the WebSocket endpoint, or nil when it is disabled.
func (s *Server) WebSocketAddr() net.Addr {
	if s.webSocketListener == nil {
		return nil
	}
	return s.webSocketListener.Addr()
}

// Close sends the pending messages, tells every client to move, and waits until the Server's goroutines have
// ended. A client that does not read delays it by about two seconds. It always returns nil.
func (s *Server) Close() error {
	s.stopServices()
	if s.config.Metrics != nil {
		s.config.Metrics.Unregister(collector{s})
	}
	return nil
}

func (s *Server) stopServices() {
	s.cancel()
	if s.listener != nil {
		_ = s.listener.Close()
	}
	if s.webSocketServer != nil {
		_ = s.webSocketServer.Close()
	}
	s.lock()
	s.flushAllStreamsLocked()
	// Subscribers go first; closing a publisher link would tell them that their streams are stalled.
	for c := range s.connections {
		if c.publisher == nil {
			s.closeConnectionLocked(c, errShuttingDown)
		}
	}
	for c := range s.connections {
		s.closeConnectionLocked(c, errShuttingDown)
	}
	s.mutex.Unlock()
	s.workers.Wait()
	s.poller.stop()
}

// lock takes the mutex and reads the clock.
func (s *Server) lock() {
	s.mutex.Lock()
	s.now = s.config.Now()
}

func (s *Server) runMaintenance() {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	for tickCount := 0; ; tickCount++ {
		select {
		case <-s.ctx.Done():
			return
		case <-ticker.C:
		}
		s.lock()
		s.checkStreamsLocked()
		if tickCount%int(time.Second/maintenanceInterval) == 0 {
			s.checkConnectionsLocked()
		}
		s.mutex.Unlock()
	}
}

func (s *Server) checkStreamsLocked() {
	for _, c := range s.publishers {
		s.checkPublisherLocked(c)
	}
	for _, st := range s.streams {
		s.trimHistoryLocked(st)
		s.updateStatusLocked(st)
		s.checkFollowerLocked(st)
	}
}

func (s *Server) checkConnectionsLocked() {
	for c := range s.connections {
		if !c.deadline.IsZero() && s.now.After(c.deadline) {
			s.expireConnectionLocked(c)
		} else if c.socket.isBlocked() {
			s.resumeOutputLocked(c) // It closes a reader that the history's floor has passed.
		}
	}
}
