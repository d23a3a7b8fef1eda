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

const (
	// A failed session is repeated after a delay that doubles between these.
	minRetryDelay, maxRetryDelay = time.Second, 10 * time.Second
	// The connection to another server is replaced once maxUnansweredPings, one every pingInterval, have no answer.
	pingInterval       = 3 * time.Second
	maxUnansweredPings = 3
)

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

// Validate checks the prefix, the source's name, and that each route can lead to a stream that one of publishedNames selects.
func (c NATSConfig) Validate(publishedNames []string) error {
	if c.ReplayRetention > 0 && c.SourceStream == c.getJetStreamName() {
		return fmt.Errorf("JetStream source %q has the name of the replay stream, expected another source or another NATS prefix", c.SourceStream)
	}
	for _, route := range c.Routes {
		if len(publishedNames) > 0 && !slices.ContainsFunc(publishedNames, route.mayLeadTo) {
			return fmt.Errorf("route %q leads to stream %q, which is not among the published streams %q", route.filter, route.streamTemplate, publishedNames)
		}
	}
	_, err := newInputRouter(c.Prefix, c.Routes)
	return err
}

// getJetStreamName names the gateway's consumer, and its stream for replay.
func (c NATSConfig) getJetStreamName() string { return strings.ReplaceAll(c.Prefix, ".", "-") }

// connectNATS returns a connection that redials for ever, and buffers nothing meanwhile.
func (g *gateway) connectNATS(options ...nats.Option) (*nats.Conn, error) {
	if g.NATS.URL != "" {
		options = append(options, nats.PingInterval(pingInterval), nats.MaxPingsOutstanding(maxUnansweredPings),
			nats.FlusherTimeout(slowClientTimeout), nats.ReconnectOnFlusherError())
	}
	connection, err := nats.Connect(g.NATS.URL, slices.Concat([]nats.Option{
		nats.Name("streamjury gateway"), nats.Timeout(g.Timeout), nats.MaxReconnects(-1), nats.ReconnectBufSize(-1), nats.NoCallbacksAfterClientClose(),
		nats.ErrorHandler(func(_ *nats.Conn, _ *nats.Subscription, err error) { g.handleNATSError(err) }),
		nats.DisconnectErrHandler(func(_ *nats.Conn, err error) {
			g.Logger.Warn("disconnected from the NATS server", "error", err)
			g.readiness.setFailure(componentConnection, errors.Join(errReconnected, err))
		}),
		nats.ReconnectHandler(func(*nats.Conn) { g.readiness.setFailure(componentConnection, nil) }),
		nats.ClosedHandler(func(closed *nats.Conn) { g.stop(fmt.Errorf("the NATS connection is closed: %w", closed.LastError())) }),
	}, g.NATS.Options, options)...)
	if err != nil {
		return nil, fmt.Errorf("connect to the NATS server: %w", err)
	}
	return connection, nil
}

func (g *gateway) handleNATSError(err error) {
	if g.Logger.Error("NATS error", "error", err); g.isOutputRefused(err) {
		g.stop(err)
	}
}

// isOutputRefused is false for a refused reply, whose subject a client has chosen.
func (g *gateway) isOutputRefused(err error) bool {
	return errors.Is(err, nats.ErrPermissionViolation) && strings.Contains(err.Error(), `to "`+g.NATS.Prefix+outputToken)
}

// repeatSession restarts runSession after each error, until ctx ends. The gateway is not ready from the error until a
// session has made progress, and has cleared the failure of name.
func (g *gateway) repeatSession(ctx context.Context, name component, runSession func(context.Context) error) {
	for failureCount := 0; ctx.Err() == nil; failureCount++ {
		if err := runSession(ctx); ctx.Err() == nil {
			if g.readiness.getFailure(name) == nil || errors.Is(err, errReconnected) {
				failureCount = 0
			}
			g.Logger.Warn(string(name)+" restarts", "error", err)
			g.readiness.setFailure(name, err)
			_ = retry.Sleep(ctx, retry.GetDelay(failureCount, minRetryDelay, maxRetryDelay))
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
