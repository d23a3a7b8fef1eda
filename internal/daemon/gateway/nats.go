package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nats-io/nats.go"

	"github.com/streamjury/streamjury/internal/platform/retry"
)

const sessionRetryDelay = time.Second

// NATSConfig selects a gateway's NATS server and subjects.
type NATSConfig struct {
	// URL selects an existing server. Without it the gateway embeds one, on the three addresses, of which the last two are optional.
	URL                                                      string
	ListenAddress, MQTTListenAddress, WebSocketListenAddress string
	// Options authenticate the gateway to an existing server.
	Options []nats.Option
	// Prefix starts every subject of the gateway.
	Prefix string
	Routes []Route
	// SourceStream, when set, is the JetStream stream from which the gateway reads its input.
	SourceStream string
	// ReplayRetention, when positive, is how long a JetStream stream keeps the output.
	ReplayRetention time.Duration
}

// Validate checks the prefix and the routes.
func (c NATSConfig) Validate() error {
	_, err := newInputRouter(c.Prefix, c.Routes)
	return err
}

// getJetStreamName names the gateway's consumer, and its stream for replay.
func (c NATSConfig) getJetStreamName() string { return strings.ReplaceAll(c.Prefix, ".", "-") }

// connectNATS returns a connection that redials for ever, and buffers nothing meanwhile.
func (g *gateway) connectNATS(options ...nats.Option) (*nats.Conn, error) {
	connection, err := nats.Connect(g.NATS.URL, slices.Concat([]nats.Option{
		nats.Name("streamjury gateway"), nats.Timeout(g.Timeout), nats.MaxReconnects(-1), nats.ReconnectBufSize(-1), nats.NoCallbacksAfterClientClose(),
		nats.ErrorHandler(func(_ *nats.Conn, _ *nats.Subscription, err error) { g.Logger.Error("NATS error", "error", err) }),
		nats.DisconnectErrHandler(func(_ *nats.Conn, err error) { g.Logger.Warn("disconnected from the NATS server", "error", err) }),
		nats.ClosedHandler(func(closed *nats.Conn) { g.stop(fmt.Errorf("the NATS connection is closed: %w", closed.LastError())) }),
	}, g.NATS.Options, options)...)
	if err != nil {
		return nil, fmt.Errorf("connect to the NATS server: %w", err)
	}
	return connection, nil
}

// repeatSession restarts runSession after each error, until ctx ends. A session resumes from durable state.
func (g *gateway) repeatSession(ctx context.Context, name string, runSession func(context.Context) error) {
	for ctx.Err() == nil {
		if err := runSession(ctx); ctx.Err() == nil {
			g.Logger.Warn(name+" restarts", "error", err)
			_ = retry.Sleep(ctx, sessionRetryDelay)
		}
	}
}

// watchConnection returns a context that ends when connection is interrupted, which can lose messages in either direction.
func watchConnection(ctx context.Context, connection *nats.Conn) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	changes := connection.StatusChanged(nats.RECONNECTING, nats.CONNECTED)
	go func() {
		defer connection.RemoveStatusListener(changes)
		select {
		case <-changes:
			cancel(errReconnected)
		case <-ctx.Done():
		}
	}()
	return ctx, cancel
}

var errReconnected = errors.New("the connection to the NATS server was interrupted")
