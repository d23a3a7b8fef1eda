package cli

import (
	"context"
	"log/slog"
	"time"

	"github.com/streamjury/streamjury/internal/daemon/sponsornode"
	"github.com/streamjury/streamjury/internal/platform/monitor"
)

type serviceKeyFlag struct {
	ServiceKey string `type:"path" env:"STREAMJURY_SERVICE_KEY" placeholder:"FILE" help:"Key file that signs tickets, audience reports and sentinel records."`
}

type sponsorRunCommand struct {
	serviceKeyFlag
	dataDirectoryFlag
	monitorFlag
	accessFlags
	IssuerListenAddress   string        `env:"STREAMJURY_ISSUER_LISTEN_ADDRESS" placeholder:"HOST:PORT" help:"Address to bind for the ticket issuer."`
	IssuerIndex           uint32        `env:"STREAMJURY_ISSUER_INDEX" placeholder:"INDEX" help:"Index of this issuer in the registered list, from 0."`
	SentinelListenAddress string        `env:"STREAMJURY_SENTINEL_LISTEN_ADDRESS" placeholder:"HOST:PORT" help:"Address to bind for the sentinel."`
	SentinelIndex         uint32        `env:"STREAMJURY_SENTINEL_INDEX" placeholder:"INDEX" help:"Index of this sentinel in the registered list, from 0."`
	BrowserListenAddress  string        `env:"STREAMJURY_BROWSER_LISTEN_ADDRESS" placeholder:"HOST:PORT" help:"Address to bind for browsers: the issuer's API, or a relay's WebSocket endpoint."`
	TicketLifetime        time.Duration `env:"STREAMJURY_TICKET_LIFETIME" placeholder:"DURATION" help:"Longest access without a renewal, and so the longest outage of the issuers that subscribers survive. A ticket never outlasts its token. The default and maximum is 24h."`
	MaxTicketsPerSubject  uint32        `env:"STREAMJURY_MAX_TICKETS_PER_SUBJECT" placeholder:"COUNT" help:"Subscriptions of one token subject that count toward a stream's audience. The subject may start 16 times as many in three epochs. The default is 64."`
	browserTLSFlags
	auditEgressFlags
}

func (c *sponsorRunCommand) Run(s *session) (err error) {
	config := sponsornode.Config{
		DataDirectory: c.DataDirectory, IssuerIndex: int(c.IssuerIndex), SentinelIndex: int(c.SentinelIndex),
		TicketLifetime: c.TicketLifetime, MaxTicketsPerSubject: int(c.MaxTicketsPerSubject),
	}
	if c.IssuerListenAddress == "" && c.SentinelListenAddress == "" {
		return newUsageError("neither issuer_listen_address nor sentinel_listen_address is set")
	}
	if err := c.checkDataDirectory(); err != nil {
		return err
	}
	if config.Genesis, config.LedgerMembers, err = s.loadNetwork(); err != nil {
		return err
	}
	if config.ServiceKey, err = loadKey("service-key", c.ServiceKey); err != nil {
		return err
	}
	if c.IssuerListenAddress != "" {
		if config.Access, err = c.loadAccess(); err != nil {
			return err
		}
	}
	if config.BrowserTLS, err = c.loadBrowserTLS(c.BrowserListenAddress); err != nil {
		return err
	}
	if config.AuditDial, err = c.newAuditDial(); err != nil {
		return err
	}
	return c.runDaemon(s, sponsorMonitorAddress, func(ctx context.Context, logger *slog.Logger, health *monitor.Monitor) (err error) {
		lock, err := c.lockDataDirectory("sponsor", logger)
		if err != nil {
			return err
		}
		defer lock.Close()
		if config.IssuerListener, err = listenOn("issuer-listen-address", c.IssuerListenAddress); err != nil {
			return err
		}
		if config.SentinelListener, err = listenOn("sentinel-listen-address", c.SentinelListenAddress); err != nil {
			return err
		}
		if config.BrowserListener, err = listenOn("browser-listen-address", c.BrowserListenAddress); err != nil {
			return err
		}
		config.Logger, config.Metrics, config.OnReady = logger, health.Registry, func() { health.SetReady(true) }
		return sponsornode.Run(ctx, config)
	})
}
