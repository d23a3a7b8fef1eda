package relay

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/transport"
	"github.com/streamjury/streamjury/internal/wire"
)

// acceptRetryDelay is the pause after a failed accept, which usually means that file descriptors are exhausted.
const acceptRetryDelay = 100 * time.Millisecond

// startFunc gives an authorized connection its role. It is called with Server.mutex held.
type startFunc func(*connection) error

func listenTCP(ctx context.Context, address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAliveConfig: transport.GetKeepAliveConfig(), Control: transport.DelayHandshakeACKs}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(ctx, "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("relay cannot listen on %q: %w", address, err)
	}
	return listener, nil
}

func (s *Server) acceptConnections() {
	for {
		accepted, err := s.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			s.config.Logger.Warn("cannot accept a connection", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		ctx, release, err := s.handshakes.acquireSlot(s.ctx)
		if err != nil {
			_ = accepted.Close()
			return
		}
		s.workers.Go(func() {
			defer release()
			if err := s.admitTLSClient(ctx, accepted); err != nil {
				s.recordFailedHandshake(accepted.RemoteAddr(), err)
				_ = accepted.Close()
			}
		})
	}
}

func (s *Server) recordFailedHandshake(address net.Addr, cause error) {
	s.config.Logger.Debug("handshake failed", "address", address, "error", cause)
	s.lock()
	defer s.mutex.Unlock()
	s.statistics.FailedHandshakeCount++
}

// newTLSConfig requests a certificate only from a client that announces one, which saves every subscriber and
// every covert sample 117 bytes of its handshake.
func newTLSConfig(certificate tls.Certificate) *tls.Config {
	requesting := transport.NewServerConfig(certificate)
	requesting.NextProtos = []string{wire.ProtocolName}
	requesting.DynamicRecordSizingDisabled = true // A batch is written at once, so small records gain nothing.
	anonymous := requesting.Clone()
	anonymous.ClientAuth = tls.NoClientCert
	anonymous.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.Contains(hello.SupportedProtos, wire.ClientKeyProtocolName) {
			return requesting, nil
		}
		return anonymous, nil
	}
	return anonymous
}

// admitTLSClient runs the handshake and reads the first frame. Unless it fails, the Server then owns accepted.
func (s *Server) admitTLSClient(ctx context.Context, accepted net.Conn) error {
	stop := context.AfterFunc(ctx, func() { _ = accepted.Close() })
	defer stop()
	client := s.poller.newClient(accepted, s.tlsConfig)
	frame, err := wire.ReadSingleFrame(client.secured)
	if err != nil && !errors.Is(err, wire.ErrMalformedFrame) {
		return err
	}
	if !stop() {
		return ctx.Err()
	}
	var start startFunc
	if err == nil {
		start, err = s.authorizeTLSClient(frame, client.secured.ConnectionState())
	}
	c := &connection{remoteAddress: accepted.RemoteAddr()}
	return client.attachSocket(c, func() { s.startConnectionLocked(c, start, err) })
}

// authorizeTLSClient selects the connection's role from its first frame.
func (s *Server) authorizeTLSClient(frame wire.Frame, state tls.ConnectionState) (startFunc, error) {
	var startLocked func(*connection, identity.PublicKey, wire.Frame) error
	switch frame.Type() {
	case wire.TypeSubscribe:
		binding, err := transport.GetBinding(state)
		if err != nil {
			return nil, err
		}
		return s.authorizeSubscriber(frame, binding)
	case wire.TypeAttach:
		startLocked = s.startPublisherLocked
	case wire.TypeFetch:
		startLocked = s.startFetchLocked
	case wire.TypeProbe:
		startLocked = s.startProbeLocked
	default:
		return nil, fmt.Errorf("%w: first frame has type %d, expected Subscribe, Attach, Fetch or Probe", wire.ErrMalformedFrame, frame.Type())
	}
	key, err := transport.GetPeerKey(state)
	if err != nil {
		return nil, newRefusal(apiv1.CloseCode_CLOSE_CODE_UNAUTHORIZED, "%v", err)
	}
	return func(c *connection) error { return startLocked(c, key, frame) }, nil
}

// startConnectionLocked registers c and calls start, or closes c with authorizationErr or a limit's refusal.
func (s *Server) startConnectionLocked(c *connection, start startFunc, authorizationErr error) {
	s.connections[c] = struct{}{}
	err := authorizationErr
	switch {
	case s.ctx.Err() != nil:
		err = errShuttingDown
	case err == nil:
		if err = s.checkConnectionCountLocked(s.config.Limits.MaxConnections + reservedConnectionCount); err == nil {
			err = start(c)
		}
	}
	if err != nil {
		s.closeConnectionLocked(c, err)
	}
}

func (s *Server) checkConnectionCountLocked(limit int) error {
	if len(s.connections) > limit {
		return newRefusal(apiv1.CloseCode_CLOSE_CODE_OVERLOADED, "relay has its limit of %d connections", limit)
	}
	return nil
}
