package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"syscall"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// maxRequestBodyBytes is above every handler's own limit. It exists because Connect reads an oversized body to its
// end before it refuses it.
const maxRequestBodyBytes = 128 << 10

// HTTPServer serves short requests within fixed time and size limits.
type HTTPServer struct {
	Handler http.Handler
	// TLS is nil for plain HTTP.
	TLS *tls.Config
	// MaxConnections bounds the open connections. A further one displaces the least recently used, so that idle
	// connections keep nobody out.
	MaxConnections int
	Logger         *slog.Logger
}

type callerContextKey struct{}

// GetCallerKey returns the key of the client certificate of the HTTPServer request that ctx belongs to.
func GetCallerKey(ctx context.Context) (identity.PublicKey, error) {
	state, _ := ctx.Value(callerContextKey{}).(*tls.ConnectionState)
	if state == nil {
		return identity.PublicKey{}, ErrNoPeerKey
	}
	return GetPeerKey(*state)
}

// Serve closes listener and returns nil when ctx ends.
func (s HTTPServer) Serve(ctx context.Context, listener net.Listener) error {
	defer listener.Close()
	connections, err := lru.NewWithEvict(s.MaxConnections, func(connection net.Conn, _ struct{}) {
		if secured, isTLS := connection.(*tls.Conn); isTLS {
			connection = secured.NetConn() // A TLS alert could block.
		}
		_ = connection.Close()
	})
	if err != nil {
		return fmt.Errorf("MaxConnections is %d: %w", s.MaxConnections, err)
	}
	server := &http.Server{
		ConnState: func(connection net.Conn, state http.ConnState) {
			switch state {
			case http.StateNew:
				connections.Add(connection, struct{}{})
			case http.StateClosed:
				connections.Remove(connection)
			default:
				connections.Get(connection)
			}
		},
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			request.Body = http.MaxBytesReader(writer, request.Body, maxRequestBodyBytes)
			s.Handler.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), callerContextKey{}, request.TLS)))
		}),
		TLSConfig: s.TLS.Clone(), ReadTimeout: 15 * time.Second, WriteTimeout: 30 * time.Second, IdleTimeout: 3 * time.Minute,
		MaxHeaderBytes: 16 << 10, ErrorLog: slog.NewLogLogger(s.Logger.Handler(), slog.LevelDebug),
	}
	if socket, isSocket := listener.(syscall.Conn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			tuneListener(raw)
		}
	}
	defer server.Close() // The call below makes Serve return before it has closed the connections.
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if s.TLS == nil {
		err = server.Serve(DirectListener{listener})
	} else {
		server.TLSConfig.DynamicRecordSizingDisabled = true // A response is written at once, so small records gain nothing.
		err = server.ServeTLS(DirectListener{listener}, "", "")
	}
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return fmt.Errorf("serve HTTP on %s: %w", listener.Addr(), err)
}
