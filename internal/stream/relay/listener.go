package relay

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/overload"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relay/admission"
	"github.com/streamjury/streamjury/internal/stream/relay/eventloop"
)

// protocolNames has the earlier versions only to tell their clients to upgrade.
var protocolNames = []string{wire.ProtocolName, "streamjury.2", "streamjury.1"}

var errUpgradeRequired = newRefusal(apiv1.CloseCode_CLOSE_CODE_UPGRADE_REQUIRED,
	"this relay serves protocol %s and the client offered only earlier ones: upgrade the streamjury program or library", wire.ProtocolName)

// Listener supplies a Server's clients.
type Listener interface {
	// Accept returns an error only after Close.
	Accept() (*Client, error)
	Close() error
}

// Client is a connection that has completed its handshake and sent its first frame.
type Client struct {
	// Conn carries the frames after the first as plaintext. The Server writes whole frames, and tolerates blocking.
	Conn net.Conn
	// Socket is the TCP connection under Conn, for the kernel's statistics.
	Socket      net.Conn
	FirstFrame  wire.Frame
	IsWebSocket bool
	// IsPage means that the WebSocket request had an Origin header, as a browser's has.
	IsPage bool
	// Binding identifies the connection in a subscriber's proof.
	Binding []byte
	// Key is that of the client's certificate, or zero.
	Key identity.PublicKey

	// onAuthorized, if set, is called when the Server has accepted the client's ticket or key.
	onAuthorized func()
	quota        *eventloop.InputQuota
}

// ListenerConfig configures Endpoints. Key and Address are required.
type ListenerConfig struct {
	// Key is the relay's node key.
	Key identity.PrivateKey
	// Address is the TLS endpoint for publishers, stream peers and subscribers.
	Address string
	// WebSocketAddress is the endpoint for browser subscribers; empty disables it.
	WebSocketAddress string
	// WebSocketTLS holds a certificate that browsers trust. When nil, the WebSocket endpoint serves plain HTTP,
	// for use behind an HTTPS proxy.
	WebSocketTLS *tls.Config
	// MaxHandshakes bounds the connections that have not yet sent their first frame. The default is 4,096.
	MaxHandshakes int
	Logger        *slog.Logger
	Metrics       prometheus.Registerer
}

// Endpoints is the Listener of a relay's TLS and WebSocket endpoints.
type Endpoints struct {
	config                         ListenerConfig
	tlsListener, webSocketListener *net.TCPListener
	webSocketServer                *http.Server
	clients                        chan *Client
	ctx                            context.Context
	cancel                         context.CancelFunc
	failedHandshakeCount           atomic.Uint64
	collector                      prometheus.Collector
	gate                           *overload.Gate
	// keyQueue is for publishers and peers, so that a storm of subscribers does not cut the relay off from its streams.
	subscriberQueue, keyQueue *overload.Queue

	// mutex guards handshakes.
	mutex      sync.Mutex
	handshakes *admission.Handshakes[*handshake]
}

// Listen binds the endpoints and starts their handshakes.
func Listen(config ListenerConfig) (*Endpoints, error) {
	switch {
	case config.Key.IsZero():
		return nil, errors.New("relay listener configuration has no Key")
	case config.Address == "":
		return nil, errors.New("relay listener configuration has no Address")
	case config.MaxHandshakes < 0:
		return nil, fmt.Errorf("relay MaxHandshakes is %d, expected no negative value", config.MaxHandshakes)
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	gate, err := overload.NewGate()
	if err != nil {
		return nil, err
	}
	maxHandshakes := cmp.Or(config.MaxHandshakes, 4096)
	e := &Endpoints{config: config, clients: make(chan *Client), handshakes: admission.NewHandshakes[*handshake](maxHandshakes), gate: gate}
	// The queues leave room for the handshakes that have started, which new connections would otherwise displace.
	e.subscriberQueue = gate.NewQueue(overload.QueueLimits{MaxLength: maxHandshakes * 3 / 4, MaxWait: overload.MaxSilentWait})
	e.keyQueue = gate.NewQueue(overload.QueueLimits{MaxLength: maxHandshakes/8 + 1, MaxWait: overload.MaxSilentWait})
	e.ctx, e.cancel = context.WithCancel(context.Background())
	if err := e.startServers(); err != nil {
		return nil, errors.Join(err, e.Close())
	}
	return e, nil
}

func (e *Endpoints) startServers() error {
	certificate, err := transport.NewCertificate(e.config.Key)
	if err != nil {
		return err
	}
	if e.tlsListener, err = listenTCP(e.ctx, e.config.Address); err != nil {
		return err
	}
	if e.config.WebSocketAddress != "" {
		if e.webSocketListener, err = listenTCP(e.ctx, e.config.WebSocketAddress); err != nil {
			return err
		}
		e.startWebSocketServer()
	}
	go e.serveTLS(overload.LimitHandshakes(newTLSConfig(certificate), e.selectQueue))
	collector := prometheus.NewCounterFunc(
		prometheus.CounterOpts{Name: metricPrefix + "failed_handshakes_total", Help: "Connections that ended before their first frame."},
		func() float64 { return float64(e.GetFailedHandshakeCount()) })
	e.collector, err = registerCollector(e.config.Metrics, collector)
	return err
}

func listenTCP(ctx context.Context, address string) (*net.TCPListener, error) {
	config := net.ListenConfig{KeepAliveConfig: transport.GetKeepAliveConfig(), Control: transport.DelayHandshakeACKs}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(ctx, "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("relay cannot listen on %q: %w", address, err)
	}
	return listener.(*net.TCPListener), nil
}

// Addr returns the address of the TLS endpoint.
func (e *Endpoints) Addr() net.Addr { return e.tlsListener.Addr() }

// WebSocketAddr returns the address of the WebSocket endpoint, or nil when it is disabled.
func (e *Endpoints) WebSocketAddr() net.Addr {
	if e.webSocketListener == nil {
		return nil
	}
	return e.webSocketListener.Addr()
}

// GetFailedHandshakeCount returns the number of connections that ended before their first frame.
func (e *Endpoints) GetFailedHandshakeCount() uint64 { return e.failedHandshakeCount.Load() }

// Accept returns the next client of either endpoint.
func (e *Endpoints) Accept() (*Client, error) {
	select {
	case client := <-e.clients:
		return client, nil
	case <-e.ctx.Done():
		return nil, net.ErrClosed
	}
}

// Close also ends the handshakes, but no client that Accept has returned. It always returns nil.
func (e *Endpoints) Close() error {
	e.cancel()
	_ = e.gate.Close()
	if e.tlsListener != nil {
		_ = e.tlsListener.Close()
	}
	if e.webSocketListener != nil {
		_ = errors.Join(e.webSocketListener.Close(), e.webSocketServer.Close())
	}
	if e.collector != nil {
		e.config.Metrics.Unregister(e.collector)
	}
	return nil
}

// newTLSConfig requests a certificate only from a client that announces one, which saves every subscriber and
// every covert sample 117 bytes of its handshake.
func newTLSConfig(certificate tls.Certificate) *tls.Config {
	requesting := transport.NewServerConfig(certificate)
	requesting.NextProtos = protocolNames
	requesting.DynamicRecordSizingDisabled = true // A chunk is written at once, so small records gain nothing.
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

func (e *Endpoints) selectQueue(hello *tls.ClientHelloInfo) *overload.Queue {
	if slices.Contains(hello.SupportedProtos, wire.ClientKeyProtocolName) {
		return e.keyQueue
	}
	return e.subscriberQueue
}

func (e *Endpoints) serveTLS(config *tls.Config) {
	for {
		pending, err := e.acceptHandshake(e.tlsListener)
		if err != nil {
			return
		}
		go func() { pending.finish(readTLSClient(eventloop.NewTLSConn(pending.MeteredConn, config))) }()
	}
}

func readTLSClient(secured *eventloop.TLSConn) (client *Client, err error) {
	if err := secured.Handshake(); err != nil {
		return nil, err
	}
	client = &Client{Conn: secured}
	state := secured.ConnectionState()
	client.Key, _ = transport.GetPeerKey(state) // Subscribers have none.
	if client.Binding, err = transport.GetBinding(state); err != nil {
		return nil, err
	}
	return client, client.readFirstFrame(state.NegotiatedProtocol)
}

// readFirstFrame tells the client why it fails, if the connection still works.
func (c *Client) readFirstFrame(protocolName string) (err error) {
	c.FirstFrame, err = wire.ReadSingleFrame(c.Conn)
	if slices.Contains(protocolNames[1:], protocolName) {
		err = errUpgradeRequired
	} else if !errors.Is(err, wire.ErrMalformedFrame) {
		return err
	}
	_, writeErr := c.Conn.Write(wire.EncodeControl(wire.TypeClose, newCloseFrame(err)))
	return errors.Join(err, writeErr)
}
