package relay

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"syscall"

	"github.com/coder/websocket"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/overload"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relay/eventloop"
)

const maxWebSocketHeaderBytes = 8 << 10

// handshakeListener gives an HTTP server connections that count as handshakes from their first byte.
type handshakeListener struct {
	*net.TCPListener
	endpoints *Endpoints
}

func (l handshakeListener) Accept() (net.Conn, error) {
	pending, err := l.endpoints.acceptHandshake(l.TCPListener)
	if err != nil {
		return nil, err
	}
	return pending, nil
}

// handshakeKey is the context key of the *handshake under a request.
type handshakeKey struct{}

func (e *Endpoints) startWebSocketServer() {
	var listener net.Listener = handshakeListener{e.webSocketListener, e}
	if e.config.WebSocketTLS != nil {
		listener = tls.NewListener(listener, overload.LimitHandshakes(e.config.WebSocketTLS, e.selectQueue))
	}
	e.webSocketServer = &http.Server{
		Handler:        http.HandlerFunc(upgradeWebSocket),
		MaxHeaderBytes: maxWebSocketHeaderBytes,
		ErrorLog:       slog.NewLogLogger(e.config.Logger.Handler(), slog.LevelDebug),
		ConnContext: func(ctx context.Context, accepted net.Conn) context.Context {
			if secured, isTLS := accepted.(*tls.Conn); isTLS {
				accepted = secured.NetConn()
			}
			return context.WithValue(ctx, handshakeKey{}, accepted)
		},
	}
	e.webSocketServer.SetKeepAlivesEnabled(false)         // A page's probe would hold its handshake slot until the timeout.
	go func() { _ = e.webSocketServer.Serve(listener) }() // It returns when Close closes it.
}

func upgradeWebSocket(response http.ResponseWriter, request *http.Request) {
	// A page with a Cross-Origin-Embedder-Policy could otherwise not tell the answer to its probe from a failure.
	response.Header().Set("Cross-Origin-Resource-Policy", "cross-origin")
	if request.Method == http.MethodHead { // A page must read the status to distinguish this answer from a proxy's error.
		response.Header().Set("Access-Control-Allow-Origin", "*")
		response.WriteHeader(http.StatusNoContent)
		return
	}
	// Any origin may connect: a ticket and its key authorize a subscriber, never a cookie.
	upgraded, err := websocket.Accept(response, request, &websocket.AcceptOptions{
		Subprotocols: protocolNames, OriginPatterns: []string{"*"},
	})
	if err != nil {
		return // Accept has written the HTTP error.
	}
	pending := request.Context().Value(handshakeKey{}).(*handshake)
	client := &Client{
		Conn:        webSocketConn{websocket.NetConn(context.Background(), upgraded, websocket.MessageBinary), pending.MeteredConn},
		IsWebSocket: true, IsPage: request.Header.Get("Origin") != "", Binding: make([]byte, transport.BindingSize),
	}
	_, _ = rand.Read(client.Binding) // crypto/rand.Read never returns an error.
	if _, err = client.Conn.Write(wire.EncodeControl(wire.TypeChallenge, &apiv1.Challenge{Binding: client.Binding})); err == nil {
		err = client.readFirstFrame(upgraded.Subprotocol())
	}
	if err != nil {
		_ = client.Conn.Close()
	}
	pending.finish(client, err)
}

type webSocketConn struct {
	net.Conn
	accepted eventloop.MeteredConn
}

// SyscallConn lets the event loop read the kernel's account of the socket.
func (c webSocketConn) SyscallConn() (syscall.RawConn, error) {
	return c.accepted.Conn.(syscall.Conn).SyscallConn()
}

// Close closes the socket first, so that no closing handshake waits for a frozen client.
func (c webSocketConn) Close() error {
	err := c.accepted.Close()
	_ = c.Conn.Close()
	return err
}
