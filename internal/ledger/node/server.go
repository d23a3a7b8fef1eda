package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/platform/overload"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const (
	// handshakeTimeout also bounds the headers of an HTTP/1 request.
	handshakeTimeout = 10 * time.Second
	// requestBodyTimeout bounds the upload of one request.
	requestBodyTimeout = 30 * time.Second
	idleTimeout        = 5 * time.Minute
	// stalledWriteTimeout closes a connection, or ends a stream, whose reader accepts nothing.
	stalledWriteTimeout = 30 * time.Second
	// largeMessageBytes exempts heartbeats from the cost of setting a deadline.
	largeMessageBytes     = 16 << 10
	maxHeaderBytes        = 8 << 10
	maxCallsPerConnection = 256
	// maxQueuedHandshakes holds every relay of the full scale, which all reconnect when their node stops.
	maxQueuedHandshakes = 8192
)

// caller describes the origin of one call.
type caller struct {
	tlsState *tls.ConnectionState
	response *http.ResponseController
}

type (
	callerContextKey     struct{}
	limiterContextKey    struct{}
	connectionContextKey struct{}
)

func getCaller(ctx context.Context) caller { return ctx.Value(callerContextKey{}).(caller) }

// getKey returns the key of the caller's TLS client certificate.
func (c caller) getKey() (identity.PublicKey, error) { return transport.GetPeerKey(*c.tlsState) }

// sendMessage ends the call when its reader does not accept a large message in time, which frees that message.
func sendMessage[Message any, Pointer interface {
	*Message
	SizeVT() int
}](ctx context.Context, stream *connect.ServerStream[Message], message Pointer) error {
	if message.SizeVT() < largeMessageBytes {
		return stream.Send(message)
	}
	return sendWithDeadline(ctx, stream.Conn(), message)
}

func sendWithDeadline(ctx context.Context, stream connect.StreamingHandlerConn, message any) error {
	response := getCaller(ctx).response
	if err := response.SetWriteDeadline(time.Now().Add(stalledWriteTimeout)); err != nil {
		return err
	}
	return errors.Join(stream.Send(message), response.SetWriteDeadline(time.Time{}))
}

// server serves the ledger API over TLS, with HTTP/2 or HTTP/1.1.
type server struct {
	http        *http.Server
	listener    net.Listener
	connections *connectionTable
	gate        *overload.Gate
	// calls is held for reading by every running call, and for writing from close on.
	calls sync.RWMutex
}

func newServer(config *Config, listener net.Listener, service *service, metrics *metrics) (*server, error) {
	certificate, err := transport.NewCertificate(config.Key)
	if err != nil {
		return nil, err
	}
	_, handler := apiv1connect.NewLedgerServiceHandler(service, rpc.WithCodec(),
		rpc.WithRequestLimit(rpc.MaxRequestBytes), connect.WithInterceptors(metrics.newInterceptor(), responseGate{service}))
	errorWriter := connect.NewErrorWriter()
	limits := config.Limits

	handler = limitRequestBodies(service.exchangeHistoryMarks(service.attachBarrier(handler)), service.identifyCaller, metrics.refusals.WithLabelValues("request_bytes").Inc)

	connections := newConnectionTable(limits, config.Logger, metrics.refusals.WithLabelValues("connections").Inc)
	gate, err := overload.NewGate()
	if err != nil {
		return nil, err
	}
	handshakes := gate.NewQueue(overload.QueueLimits{MaxLength: maxQueuedHandshakes, MaxWait: overload.MaxSilentWait})
	service.watchTurns = gate.NewQueue(overload.QueueLimits{MaxLength: limits.MaxConnections, MaxWait: rpc.GetHeartbeatInterval(config.Genesis.Parameters) / 2})
	s := &server{listener: transport.DirectListener{Listener: shortQueueListener{listener}}, connections: connections, gate: gate}
	s.http = &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if !s.calls.TryRLock() {
				_ = errorWriter.Write(writer, request, connect.NewError(connect.CodeUnavailable, errors.New("node is stopping")))
				return
			}
			defer s.calls.RUnlock()
			if !request.Context().Value(limiterContextKey{}).(*rate.Limiter).Allow() {
				metrics.refusals.WithLabelValues("request_rate").Inc()
				err := fmt.Errorf("connection exceeds %d requests per second", limits.RequestsPerSecond)
				_ = errorWriter.Write(writer, request, connect.NewError(connect.CodeResourceExhausted, err))
				return
			}
			origin := caller{tlsState: request.TLS, response: http.NewResponseController(writer)}
			ctx := context.WithValue(request.Context(), callerContextKey{}, origin)
			connections.recordRequest(ctx.Value(connectionContextKey{}).(net.Conn), func() quotaHolder { return service.identifyCaller(ctx) })
			handler.ServeHTTP(writer, request.WithContext(ctx))
		}),
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			connections.addConnection(connection)
			ctx = context.WithValue(ctx, connectionContextKey{}, connection)
			return context.WithValue(ctx, limiterContextKey{}, rate.NewLimiter(rate.Limit(limits.RequestsPerSecond), limits.RequestsPerSecond))
		},
		ConnState: func(connection net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				connections.removeConnection(connection)
			}
		},
		TLSConfig:         overload.LimitHandshakes(transport.NewServerConfig(certificate), func(*tls.ClientHelloInfo) *overload.Queue { return handshakes }),
		ReadHeaderTimeout: handshakeTimeout,
		ReadTimeout:       requestBodyTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxCallsPerConnection,
			WriteByteTimeout:     stalledWriteTimeout,
			SendPingTimeout:      genesis.GetPingDelay(config.Genesis.GetParameters()),
			PingTimeout:          genesis.GetPingTimeout(config.Genesis.GetParameters()),
		},
		// Failed handshakes are routine when thousands of clients fail over.
		ErrorLog: slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug),
	}
	return s, nil
}

// serve returns after close, or when the listener fails.
func (s *server) serve() error {
	if err := s.http.ServeTLS(s.listener, "", ""); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve API on %s: %w", s.listener.Addr(), err)
	}
	return nil
}

// close drops every connection and waits for the running calls. Clients repeat those calls on another node.
func (s *server) close() {
	_ = s.http.Close()
	_ = errors.Join(s.listener.Close(), s.gate.Close())
	s.calls.Lock()
}
