package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/streamjury/streamjury/internal/identity"
)

// maxRequestBodyBytes is above every handler's own limit. It exists because Connect reads an oversized body to its
// end before it refuses it.
const maxRequestBodyBytes = 128 << 10

// HTTPServer serves short requests within fixed time and size limits.
type HTTPServer struct {
	Handler http.Handler
	// TLS is nil for plain HTTP.
	TLS *tls.Config
	// MaxConnections bounds the open connections; further ones are closed at once.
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
	server := &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			request.Body = http.MaxBytesReader(writer, request.Body, maxRequestBodyBytes)
			s.Handler.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), callerContextKey{}, request.TLS)))
		}),
		TLSConfig: s.TLS.Clone(), ReadTimeout: 15 * time.Second, WriteTimeout: 30 * time.Second, IdleTimeout: 3 * time.Minute,
		MaxHeaderBytes: 16 << 10, ErrorLog: slog.NewLogLogger(s.Logger.Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	limited := NewLimitedListener(listener, ListenerLimits{MaxConnections: s.MaxConnections})
	defer limited.Close()
	var err error
	if s.TLS == nil {
		err = server.Serve(limited)
	} else {
		err = server.ServeTLS(limited, "", "")
	}
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return fmt.Errorf("serve HTTP on %s: %w", listener.Addr(), err)
}
