package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/nats-io/nats.go"

	"github.com/streamjury/streamjury/internal/daemon/gateway"
	"github.com/streamjury/streamjury/internal/platform/keyfile"
	"github.com/streamjury/streamjury/internal/platform/monitor"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/publisher"
	"github.com/streamjury/streamjury/subscriber"
)

const gatewayMonitorAddress = "127.0.0.1:9404"

type gatewayCommand struct {
	Publish   []string `sep:"none" env:"STREAMJURY_PUBLISH" placeholder:"STREAM" help:"Stream that the gateway takes over and publishes, or a wildcard such as scores/* or *. May be repeated."`
	Subscribe []string `sep:"none" env:"STREAMJURY_SUBSCRIBE" placeholder:"URL" help:"streamjury:// URL of a stream that the gateway follows. A name that ends with * selects every stream with that prefix that the token admits. May be repeated."`
	Retain    []string `sep:"none" env:"STREAMJURY_RETAIN" placeholder:"PATTERN" help:"Mark the published subjects that match, such as md.eq.* or >, as retained: a new subscriber can get the last message of each. May be repeated."`
	tokenFileFlag
	publisherKeyFlag
	latencyBudgetFlag
	dataDirectoryFlag
	monitorFlag
	HTTPListenAddress string `env:"STREAMJURY_HTTP_LISTEN_ADDRESS" default:"127.0.0.1:7480" placeholder:"HOST:PORT" help:"Address of the gateway's HTTP API."`
	gatewayNATSFlags
	gatewayAccessFlags
}

type gatewayNATSFlags struct {
	NATSListenAddress          string        `name:"nats-listen-address" env:"STREAMJURY_NATS_LISTEN_ADDRESS" default:"127.0.0.1:4222" placeholder:"HOST:PORT" help:"Address of the gateway's embedded NATS server."`
	MQTTListenAddress          string        `name:"mqtt-listen-address" env:"STREAMJURY_MQTT_LISTEN_ADDRESS" placeholder:"HOST:PORT" help:"Address of the embedded server for MQTT 3.1.1."`
	NATSWebSocketListenAddress string        `name:"nats-websocket-listen-address" env:"STREAMJURY_NATS_WEBSOCKET_LISTEN_ADDRESS" placeholder:"HOST:PORT" help:"Address of the embedded server for NATS over WebSocket."`
	NATSURL                    string        `name:"nats-url" env:"STREAMJURY_NATS_URL" placeholder:"URL" help:"NATS server to use instead of the embedded one, such as tls://USER:PASSWORD@HOST:4222."`
	NATSCredentials            string        `name:"nats-credentials" type:"path" env:"STREAMJURY_NATS_CREDENTIALS" placeholder:"FILE" help:"Credentials file for that server."`
	NATSPrefix                 string        `name:"nats-prefix" env:"STREAMJURY_NATS_PREFIX" default:"streamjury" help:"First tokens of the gateway's NATS subjects."`
	NATSRoute                  []string      `name:"nats-route" sep:"none" env:"STREAMJURY_NATS_ROUTE" placeholder:"FILTER=STREAM" help:"Publish the NATS messages that match a filter, such as md.>=quotes or md.eq.*=eq/{1}. May be repeated."`
	JetStreamSource            string        `name:"jetstream-source" env:"STREAMJURY_JETSTREAM_SOURCE" placeholder:"NAME" help:"Read the NATS input from this JetStream stream, and acknowledge each message once it is confirmed."`
	JetStreamRetention         time.Duration `name:"jetstream-retention" env:"STREAMJURY_JETSTREAM_RETENTION" placeholder:"DURATION" help:"Keep the NATS output in a JetStream stream for this long. Without it, a client gets only what arrives while it is connected."`
}

type gatewayAccessFlags struct {
	GatewaySecret         string   `type:"path" env:"STREAMJURY_GATEWAY_SECRET" placeholder:"FILE" help:"File with the secret that the gateway's clients must present. Without it every listener must be on loopback."`
	GatewayTLSCertificate string   `name:"gateway-tls-certificate" type:"path" env:"STREAMJURY_GATEWAY_TLS_CERTIFICATE" placeholder:"FILE" help:"PEM certificate chain of the gateway's listeners."`
	GatewayTLSKey         string   `name:"gateway-tls-key" type:"path" env:"STREAMJURY_GATEWAY_TLS_KEY" placeholder:"FILE" help:"PEM private key of that certificate."`
	GatewayPlaintext      bool     `env:"STREAMJURY_GATEWAY_PLAINTEXT" help:"Listen without TLS on an address other than loopback, for a private network."`
	GatewayOrigin         []string `env:"STREAMJURY_GATEWAY_ORIGIN" placeholder:"ORIGIN" help:"Origin of web pages that may use the gateway, such as https://example.com."`
}

func (f gatewayAccessFlags) loadGatewayAccess(listenAddresses ...string) (access gateway.Access, err error) {
	access = gateway.Access{AllowsPlaintext: f.GatewayPlaintext}
	for _, text := range f.GatewayOrigin {
		origin, err := gateway.ParseOrigin(text)
		if err != nil {
			return access, newUsageError("--gateway-origin: %w", err)
		}
		access.AllowedOrigins = append(access.AllowedOrigins, origin)
	}
	if f.GatewaySecret != "" {
		secret, err := loadSetting("gateway-secret", f.GatewaySecret, keyfile.LoadSecret)
		if access.Secret = string(secret); err != nil || len(secret) == 0 {
			return access, cmp.Or(err, newUsageError("--gateway-secret: %s is empty", f.GatewaySecret))
		}
	}
	if f.GatewayTLSCertificate != "" || f.GatewayTLSKey != "" {
		if access.TLS, err = transport.NewReloadingTLSConfig(f.GatewayTLSCertificate, f.GatewayTLSKey, nil); err != nil {
			return access, newUsageError("--gateway-tls-certificate and --gateway-tls-key: %w", err)
		}
	}
	for _, address := range listenAddresses {
		if err := access.CheckAddress(address); err != nil && address != "" {
			return access, usageError{err}
		}
	}
	return access, nil
}

func (f gatewayNATSFlags) loadNATS(publishedNames []string) (gateway.NATSConfig, error) {
	config := gateway.NATSConfig{
		URL: f.NATSURL, ListenAddress: f.NATSListenAddress, MQTTListenAddress: f.MQTTListenAddress, WebSocketListenAddress: f.NATSWebSocketListenAddress,
		Prefix: f.NATSPrefix, SourceStream: f.JetStreamSource, ReplayRetention: f.JetStreamRetention,
	}
	switch {
	case f.NATSURL != "" && f.MQTTListenAddress+f.NATSWebSocketListenAddress != "":
		return config, newUsageError("--nats-url selects another server, so configure MQTT and WebSocket there")
	case f.NATSURL == "" && (f.NATSListenAddress == "" || f.NATSCredentials != ""):
		return config, newUsageError("without --nats-url, expected a --nats-listen-address and no --nats-credentials")
	case f.JetStreamRetention < 0:
		return config, newUsageError("--jetstream-retention is %v, expected a positive duration", f.JetStreamRetention)
	case f.NATSCredentials != "":
		config.Options = []nats.Option{nats.UserCredentials(f.NATSCredentials)}
	}
	for _, text := range f.NATSRoute {
		route, err := gateway.ParseRoute(text)
		if err != nil {
			return config, newUsageError("--nats-route: %w", err)
		}
		config.Routes = append(config.Routes, route)
	}
	if err := config.Validate(publishedNames); err != nil {
		return config, usageError{err}
	}
	return config, nil
}

func (c *gatewayCommand) loadPublisher(s *session) (_ *publisher.Config, err error) {
	if len(c.Publish) == 0 {
		if len(c.NATSRoute) > 0 || c.JetStreamSource != "" || len(c.Retain) > 0 {
			return nil, newUsageError("--nats-route, --retain and --jetstream-source need --publish")
		}
		return nil, nil
	}
	config := &publisher.Config{LatencyBudget: c.LatencyBudget}
	if config.Key, err = c.loadPublisherKey(); err != nil {
		return nil, err
	}
	if config.Ledger, err = s.connect(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(s.ctx, s.Timeout)
	defer cancel()
	for _, argument := range c.Publish {
		name, err := resolveStreamName(argument, func(name string) (bool, error) {
			if protocol.IsWildcard(name) {
				return false, nil
			}
			return hasSponsorStream(ctx, config.Ledger, config.Key.Public(), name)
		})
		if err != nil {
			return nil, fmt.Errorf("look up stream %+q: %w", argument, err)
		}
		config.StreamNames = append(config.StreamNames, name)
	}
	return config, nil
}

func (c *gatewayCommand) loadWatchlist(s *session) (list subscriber.WatchRequest, err error) {
	for _, text := range c.Subscribe {
		source, err := subscriber.ParseSource(text)
		if err != nil {
			return list, newUsageError("--subscribe: %w", err)
		}
		list.Sources = append(list.Sources, source)
	}
	if len(list.Sources) == 0 {
		return list, nil
	}
	if list.Request, err = c.loadToken(s); err != nil {
		return list, err
	}
	if err := list.Validate(); err != nil {
		return list, newUsageError("--subscribe: %w", err)
	}
	return list, nil
}

func (c *gatewayCommand) Run(s *session) (err error) {
	if len(c.Publish)+len(c.Subscribe) == 0 || c.HTTPListenAddress == "" {
		return newUsageError("expected --publish or --subscribe, and an --http-listen-address")
	}
	if err := c.checkDataDirectory(); err != nil {
		return err
	}
	config := gateway.Config{DataDirectory: filepath.Join(c.DataDirectory, "gateway"), Timeout: s.Timeout}
	if config.NATS, err = c.loadNATS(c.Publish); err != nil {
		return err
	}
	if config.Access, err = c.loadGatewayAccess(c.HTTPListenAddress, c.NATSListenAddress, c.MQTTListenAddress, c.NATSWebSocketListenAddress); err != nil {
		return err
	}
	if config.Publisher, err = c.loadPublisher(s); err != nil {
		return err
	}
	for _, text := range c.Retain {
		pattern, err := wire.ParsePattern(text)
		if err != nil {
			return newUsageError("--retain: %w", err)
		}
		config.RetainedSubjects = append(config.RetainedSubjects, pattern)
	}
	if config.Watchlist, err = c.loadWatchlist(s); err != nil {
		return err
	}
	return c.runDaemon(s, gatewayMonitorAddress, func(ctx context.Context, logger *slog.Logger, health *monitor.Monitor) (err error) {
		if config.HTTPListener, err = listenOn("http-listen-address", c.HTTPListenAddress); err != nil {
			return err
		}
		config.Logger, config.Metrics = logger, gateway.NewMetrics(health.Registry)
		config.OnReady = func(checkReadiness func() error) {
			health.SetReadinessCheck(checkReadiness)
			health.SetReady(true)
			logger.Info("gateway is ready", "http_address", config.HTTPListener.Addr().String())
		}
		if err = gateway.Run(ctx, config); errors.Is(err, publisher.ErrUnconfirmed) {
			return incompleteError{err}
		}
		return err
	})
}
