package gateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"

	"github.com/streamjury/streamjury/internal/platform/retry"
)

const (
	maxNATSConnections = 4096
	// maxNATSPendingBytes may wait for one client before it is disconnected.
	maxNATSPendingBytes = 32 << 20
	// serverPendingLimit is the server's own limit. From three quarters of it the server slows every sender, or with
	// NoFastProducerStall drops messages silently. A check every evictionInterval disconnects a client before that.
	serverPendingLimit = 2 * maxNATSPendingBytes
	evictionInterval   = 100 * time.Millisecond
	// maxNATSPayloadSize is far above a stream's limit, so that a large message gets an error and its sender stays connected.
	maxNATSPayloadSize = 1 << 20
)

// serverLogger passes on the embedded server's log. A fatal error, such as a port in use, stops the gateway.
type serverLogger struct {
	logger *slog.Logger
	stop   context.CancelCauseFunc
}

func (l serverLogger) Tracef(string, ...any) {}
func (l serverLogger) Debugf(string, ...any) {}

// Noticef keeps the notice of a slow client, which is the server's only record of disconnecting it.
func (l serverLogger) Noticef(format string, values ...any) {
	if text := fmt.Sprintf(format, values...); strings.Contains(text, "Slow Consumer") {
		l.logger.Warn(text)
	} else {
		l.logger.Debug(text)
	}
}
func (l serverLogger) Warnf(format string, values ...any) {
	l.logger.Warn(fmt.Sprintf(format, values...))
}

// Errorf stops the gateway after a failed write, because the server refuses every later one until it restarts.
func (l serverLogger) Errorf(format string, values ...any) {
	if l.logger.Error(fmt.Sprintf(format, values...)); strings.Contains(strings.ToLower(format), "critical write error") {
		l.Fatalf(format, values...)
	}
}
func (l serverLogger) Fatalf(format string, values ...any) {
	l.stop(fmt.Errorf("NATS server: %s", fmt.Sprintf(format, values...)))
}

// clientAuthenticator lets only the gateway's own connection publish verified messages.
type clientAuthenticator struct {
	access Access
	// ownToken is random.
	ownToken      string
	deniedFilters []string
}

// Check implements server.Authentication. MQTT clients send the secret as their password.
func (a clientAuthenticator) Check(client server.ClientAuthentication) bool {
	options := client.GetOpts()
	if subtle.ConstantTimeCompare([]byte(options.Token), []byte(a.ownToken)) == 1 {
		client.RegisterUser(&server.User{})
		return true
	}
	client.RegisterUser(&server.User{Permissions: &server.Permissions{Publish: &server.SubjectPermission{Deny: slices.Clone(a.deniedFilters)}}})
	return a.access.acceptsSecret(cmp.Or(options.Token, options.Password))
}

// protectsOutput reports whether the embedded server carries verified messages.
func (g *gateway) protectsOutput() bool { return g.NATS.URL == "" && len(g.Watchlist.Sources) > 0 }

// listDeniedFilters returns the subjects to which a client must not publish. What the server sends for a client is exempt from
// permissions, so beside the output a client must not query the server, store messages, or read those that MQTT clients have stored.
func (g *gateway) listDeniedFilters() []string {
	filters := []string{g.NATS.Prefix + outputToken + ">"}
	if !g.protectsOutput() {
		return filters
	}
	filters = append(filters, "$MQTT.>", "$SYS.>", jetStreamPrefix+">")
	for _, call := range []string{"CREATE", "UPDATE", "RESTORE", "SNAPSHOT", "DELETE", "PURGE", "MSG.DELETE"} {
		filters = append(filters, unfilteredPrefix+"API.STREAM."+call+".>")
	}
	for _, call := range listMQTTCalls() {
		filters = append(filters, unfilteredPrefix+call)
	}
	return filters
}

// evictSlowClients disconnects each client for which over maxNATSPendingBytes wait, until ctx ends.
func (g *gateway) evictSlowClients(ctx context.Context, embedded *server.Server) {
	for retry.Sleep(ctx, evictionInterval) == nil {
		connections, _ := embedded.Connz(&server.ConnzOptions{Limit: maxNATSConnections}) // It fails only for invalid options.
		for _, client := range connections.Conns {
			// Only the gateway's own connection has no address. Its backlog slows the feed.
			if client.Pending > maxNATSPendingBytes && client.IP != "" && embedded.DisconnectClientByID(client.Cid) == nil {
				g.Metrics.slowNATSClients.Inc()
				g.Logger.Warn("disconnected a slow NATS client", "address", net.JoinHostPort(client.IP, strconv.Itoa(client.Port)), "pending_bytes", client.Pending)
			}
		}
	}
}

// splitAddress returns the port 0, which disables a listener, for an empty address.
func splitAddress(address string) (host string, port int, err error) {
	if address == "" {
		return "", 0, nil
	}
	host, digits, err := net.SplitHostPort(address)
	if port, _ = strconv.Atoi(digits); err != nil || port < 1 {
		return "", 0, fmt.Errorf("address %q is not HOST:PORT with a positive port", address)
	}
	return host, port, nil
}

func (g *gateway) newServerOptions(ownToken string) (*server.Options, error) {
	options := &server.Options{
		ServerName: "streamjury-gateway", NoSigs: true, TLSConfig: g.Access.TLS,
		MaxConn: maxNATSConnections, MaxPending: serverPendingLimit, MaxPayload: maxNATSPayloadSize,
		WriteDeadline: slowClientTimeout,
		JetStream:     true, StoreDir: filepath.Join(g.DataDirectory, "nats"),
		SyncAlways:                 g.NATS.SourceStream != "", // A source has the only copy of what it has acknowledged.
		CustomClientAuthentication: clientAuthenticator{g.Access, ownToken, g.listDeniedFilters()},
		MQTT:                       server.MQTTOpts{TLSConfig: g.Access.TLS},
		// Without a list the server would accept every web page.
		Websocket: server.WebsocketOpts{
			TLSConfig: g.Access.TLS, NoTLS: g.Access.TLS == nil, AllowedOrigins: append([]string{"https://none.invalid"}, g.Access.AllowedOrigins...),
		},
	}
	var natsErr, mqttErr, webSocketErr error
	options.Host, options.Port, natsErr = splitAddress(g.NATS.ListenAddress)
	options.MQTT.Host, options.MQTT.Port, mqttErr = splitAddress(g.NATS.MQTTListenAddress)
	options.Websocket.Host, options.Websocket.Port, webSocketErr = splitAddress(g.NATS.WebSocketListenAddress)
	return options, errors.Join(natsErr, mqttErr, webSocketErr)
}

// startServer returns the option with which the gateway connects to its embedded server.
func (g *gateway) startServer(ctx context.Context) (options []nats.Option, stop func(), err error) {
	ownToken := rand.Text()
	serverOptions, err := g.newServerOptions(ownToken)
	if err != nil {
		return nil, nil, err
	}
	embedded, err := server.NewServer(serverOptions)
	if err != nil {
		return nil, nil, fmt.Errorf("NATS server: %w", err)
	}
	if g.filtersJetStream() {
		if err := mapJetStreamSubjects(embedded.GlobalAccount()); err != nil {
			return nil, nil, fmt.Errorf("NATS server: %w", err)
		}
	}
	embedded.SetLogger(serverLogger{g.Logger.With("component", "nats-server"), g.stop}, false, false)
	stop = func() { embedded.Shutdown(); embedded.WaitForShutdown() }
	embedded.Start()
	for ctx.Err() == nil && !embedded.ReadyForConnections(100*time.Millisecond) {
	}
	if ctx.Err() != nil {
		stop()
		return nil, nil, context.Cause(ctx)
	}
	g.maxStoreSize = embedded.JetStreamConfig().MaxStore
	go g.evictSlowClients(ctx, embedded)
	return []nats.Option{nats.InProcessServer(bufferedServer{embedded}), nats.Token(ownToken)}, stop, nil
}
