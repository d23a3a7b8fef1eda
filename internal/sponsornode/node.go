// Package sponsornode is a sponsor's daemon: a ticket issuer shard, a sentinel shard, or both.
package sponsornode

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/rs/cors"
	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/audit/covert"
	"github.com/streamjury/streamjury/internal/audit/sentinel"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/issuer"
	"github.com/streamjury/streamjury/internal/transport"
	"github.com/streamjury/streamjury/internal/view"
)

// maxConnections bounds each issuer listener.
const maxConnections = 16_000

// Config configures a sponsor's daemon. Genesis, ServiceKey, DataDirectory and one listener are required.
// Run closes the listeners.
type Config struct {
	Genesis    *apiv1.Genesis
	ServiceKey identity.PrivateKey
	// LedgerMembers replaces the genesis members as the first ledger nodes to contact.
	LedgerMembers []*apiv1.LedgerMember
	// DataDirectory keeps the view of the ledger, so that tickets are issued after a restart with the ledger down.
	DataDirectory string

	// IssuerListener accepts the connections to the sponsor's issuer_addresses[IssuerIndex].
	IssuerListener net.Listener
	IssuerIndex    int
	// SentinelIndex is the index of SentinelListener in the sponsor's sentinel_addresses.
	SentinelIndex int
	// BrowserListener serves the issuer's API to browsers, which cannot pin a key: with BrowserTLS, or as plain
	// HTTP for an HTTPS proxy when that is nil.
	BrowserListener net.Listener
	BrowserTLS      *tls.Config
	Access          issuer.Access
	// TicketLifetime and MaxTicketsPerSubject default to the issuer's.
	TicketLifetime       time.Duration
	MaxTicketsPerSubject int

	// SentinelListener accepts the connections to one of the sponsor's sentinel_addresses; nil runs no sentinel.
	SentinelListener net.Listener
	// AuditDial opens the sentinel's covert subscriptions, and defaults to Dial.
	AuditDial transport.DialFunc
	Meter     audit.Meter

	// OnReady is called once the daemon knows its sponsor, from the ledger or from its data directory.
	OnReady func()
	Dial    transport.DialFunc
	Now     func() time.Time
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Run serves until ctx ends, and then returns nil.
func Run(ctx context.Context, config Config) error {
	for _, listener := range []net.Listener{config.IssuerListener, config.BrowserListener, config.SentinelListener} {
		if listener != nil {
			defer listener.Close()
		}
	}
	if config.ServiceKey.IsZero() || config.DataDirectory == "" || (config.IssuerListener == nil && config.SentinelListener == nil) {
		return errors.New("sponsornode: Config needs ServiceKey, DataDirectory, and IssuerListener or SentinelListener")
	}
	if config.Now == nil {
		config.Now = time.Now
	}
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	if err := os.MkdirAll(config.DataDirectory, 0o700); err != nil {
		return err
	}
	ledger, err := client.New(client.Config{
		Genesis: config.Genesis, Members: config.LedgerMembers, Key: config.ServiceKey, Dial: config.Dial, Now: config.Now,
	})
	if err != nil {
		return err
	}
	defer ledger.Close()
	sponsorView := view.New(view.Config{
		Client: ledger, Filter: view.NewSponsorFilter(config.ServiceKey.Public()),
		CachePath: filepath.Join(config.DataDirectory, "view"), Logger: config.Logger,
	})

	group, ctx := errgroup.WithContext(ctx)
	var localIssuer covert.LocalIssuer
	if config.IssuerListener != nil {
		service, err := issuer.New(issuer.Config{
			Ledger: ledger, View: sponsorView, ServiceKey: config.ServiceKey, ShardIndex: config.IssuerIndex, Access: config.Access,
			TicketLifetime: config.TicketLifetime, MaxTicketsPerSubject: config.MaxTicketsPerSubject,
			Now: config.Now, Logger: config.Logger, Metrics: config.Metrics,
		})
		if err != nil {
			return err
		}
		localIssuer = service
		group.Go(func() error { return runIssuer(ctx, config, service) })
	}
	group.Go(func() error { return sponsorView.Run(ctx) })
	group.Go(func() error { signalReadiness(ctx, config, sponsorView); return nil })
	if config.SentinelListener != nil {
		group.Go(func() error {
			return sentinel.Run(ctx, sentinel.Config{
				ServiceKey: config.ServiceKey, Client: ledger, View: sponsorView, Listener: config.SentinelListener, ShardIndex: config.SentinelIndex, LocalIssuer: localIssuer,
				AuditDial: config.AuditDial, Meter: config.Meter, Dial: config.Dial, Now: config.Now, Logger: config.Logger, Metrics: config.Metrics,
			})
		})
	}
	return group.Wait()
}

func signalReadiness(ctx context.Context, config Config, sponsorView *view.View) {
	for snapshot := range sponsorView.Follow(ctx) {
		if len(snapshot.Sponsors) > 0 {
			if config.OnReady != nil {
				config.OnReady()
			}
			return
		}
	}
}

func runIssuer(ctx context.Context, config Config, service *issuer.Issuer) error {
	certificate, err := transport.NewCertificate(config.ServiceKey)
	if err != nil {
		return err
	}
	server := transport.HTTPServer{Handler: service.NewHandler(), TLS: transport.NewServerConfig(certificate), MaxConnections: maxConnections, Logger: config.Logger}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { service.ReportAudiences(ctx); return nil })
	group.Go(func() error { return server.Serve(ctx, config.IssuerListener) })
	if config.BrowserListener != nil {
		// Any origin may call: access rests on the token in the request body, never on cookies.
		anyOrigin := cors.New(cors.Options{AllowedMethods: []string{http.MethodPost}, AllowedHeaders: []string{"*"}, MaxAge: 7200})
		browserServer := server
		browserServer.Handler, browserServer.TLS = anyOrigin.Handler(server.Handler), config.BrowserTLS
		group.Go(func() error { return browserServer.Serve(ctx, config.BrowserListener) })
	}
	return group.Wait()
}
