package relayclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"

	"github.com/coder/websocket"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

const (
	maxResponseHeaderBytes = 16 << 10
	// upgradeBufferSize is small, because the connection keeps the buffers of its HTTP exchange.
	upgradeBufferSize = 512
)

// ErrNoWebSocketURL reports a relay that has registered no valid WebSocket endpoint.
var ErrNoWebSocketURL = errors.New("relay has no ws:// or wss:// websocket_url")

// DialWebSocket connects to the relay's websocket_url. The first frame to read is the Challenge.
func DialWebSocket(ctx context.Context, dial transport.DialFunc, relay *apiv1.RelayEndpoint) (*Connection, error) {
	endpoint, err := url.Parse(relay.GetWebsocketUrl())
	if err != nil || endpoint.Scheme != "ws" && endpoint.Scheme != "wss" || endpoint.Hostname() == "" {
		return nil, fmt.Errorf("%w: relay %d has %q", ErrNoWebSocketURL, relay.GetRelayId(), relay.GetWebsocketUrl())
	}
	defaultPort := "80"
	if endpoint.Scheme == "wss" {
		defaultPort = "443"
	}
	socket, err := transport.ResolveDial(dial)(ctx, "tcp", net.JoinHostPort(endpoint.Hostname(), cmp.Or(endpoint.Port(), defaultPort)))
	if err != nil {
		return nil, fmt.Errorf("connect to relay %d: %w", relay.GetRelayId(), err)
	}
	upgraded, err := upgradeSocket(ctx, socket, endpoint)
	if err != nil {
		_ = socket.Close()
		return nil, fmt.Errorf("connect to relay %d: %w", relay.GetRelayId(), err)
	}
	plaintext := websocket.NetConn(context.Background(), upgraded, websocket.MessageBinary)
	return &Connection{
		plaintext: plaintext, socket: socket, reader: wire.NewReader(plaintext),
		isAuthenticated: endpoint.Scheme == "wss" || net.ParseIP(endpoint.Hostname()).IsLoopback(),
	}, nil
}

// upgradeSocket verifies a wss:// endpoint as a browser does, and like a browser follows no redirect.
func upgradeSocket(ctx context.Context, socket net.Conn, endpoint *url.URL) (*websocket.Conn, error) {
	client := &http.Client{
		Transport: &http.Transport{
			DialContext:            func(context.Context, string, string) (net.Conn, error) { return socket, nil },
			MaxResponseHeaderBytes: maxResponseHeaderBytes, ReadBufferSize: upgradeBufferSize, WriteBufferSize: upgradeBufferSize,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	//nolint:bodyclose // The WebSocket connection owns the response's body.
	upgraded, _, err := websocket.Dial(ctx, endpoint.String(), &websocket.DialOptions{HTTPClient: client, Subprotocols: []string{wire.ProtocolName}})
	if err != nil {
		return nil, err
	}
	if selected := upgraded.Subprotocol(); selected != wire.ProtocolName {
		_ = upgraded.CloseNow()
		return nil, fmt.Errorf("relay selected subprotocol %q, expected %q", selected, wire.ProtocolName)
	}
	return upgraded, nil
}
