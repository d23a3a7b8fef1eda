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
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/rs/cors"
	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/audit/auditnode"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/platform/datagram"
	"github.com/streamjury/streamjury/internal/platform/overload"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
	"github.com/streamjury/streamjury/internal/sponsor/secretstore"
	"github.com/streamjury/streamjury/internal/sponsor/servicelevel"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
)

// Config configures a sponsor's daemon. Genesis, ServiceKey, DataDirectory and one listener are required.
// Run closes the listeners.
type Config struct {
	Genesis    *apiv1.Genesis
	ServiceKey identity.PrivateKey
	// LedgerMembers replaces the genesis members as the first ledger nodes to contact.
	LedgerMembers []*apiv1.LedgerMember
	// DataDirectory keeps the view of the ledger, so that tickets are issued after a restart with the ledger down.
	DataDirectory string

	// IssuerListener accepts the connections to the sponsor's issuer_addresses[IssuerIndex]. The daemon also opens its UDP port.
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
	// WrapHandler, when set, is middleware for the APIs of the issuer and the sentinel.
	WrapHandler func(http.Handler) http.Handler

	// OnReady is called once the daemon knows its sponsor, from the ledger or from its data directory.
	OnReady func()
	Dial    transport.DialFunc
	Now     func() time.Time
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Run serves until ctx ends, and then returns nil. It can return ErrSharedAddress.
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
	var sponsorView *view.View
	ledger, err := client.New(client.Config{
		Genesis: config.Genesis, Members: config.LedgerMembers, Key: config.ServiceKey, Dial: config.Dial, Now: config.Now, Logger: config.Logger,
		GetNetworkTime: func() time.Time { return sponsorView.Now() },
	})
	if err != nil {
		return err
	}
	defer ledger.Close()
	sponsorView = view.New(view.Config{
		Client: ledger, Filter: view.NewSponsorFilter(config.ServiceKey.Public()),
		CachePath: filepath.Join(config.DataDirectory, "view"), Now: config.Now, Logger: config.Logger,
	})

	certificate, err := transport.NewCertificate(config.ServiceKey)
	if err != nil {
		return err
	}
	peers := issuerclient.NewPool(config.Dial, certificate)
	defer peers.Close()
	gate, err := overload.NewGate()
	if err != nil {
		return err
	}
	defer gate.Close()
	daemon := &daemon{instanceID: newInstanceID(config.Now()), config: config, view: sponsorView, gate: gate}
	daemon.certificate.Store(&certificate)
	if err := daemon.createServices(ledger, peers); err != nil {
		return err
	}
	return daemon.runServices(ctx, ledger)
}

type daemon struct {
	config     Config
	view       *view.View
	gate       *overload.Gate
	instanceID string
	// certificate carries the endorsement of the service key, once the view has it.
	certificate atomic.Pointer[tls.Certificate]
	// Each service is nil without its listener.
	issuer   *issuer.Issuer
	sentinel *auditnode.Sentinel
	levels   *servicelevel.Store
	// routeChecker is set when sentinel is not.
	routeChecker *auditnode.RouteChecker
}

func (d *daemon) createServices(ledger *client.Client, peers *issuerclient.Pool) (err error) {
	config := d.config
	sentinelConfig := auditnode.SentinelConfig{ShardIndex: config.SentinelIndex, Config: auditnode.Config{
		Key: config.ServiceKey, Client: ledger, View: d.view, Dial: config.Dial, AuditDial: config.AuditDial, Logger: config.Logger, Metrics: config.Metrics,
	}}
	var onPeerCheck func(client.RelayID)
	if config.SentinelListener == nil {
		if d.routeChecker, err = auditnode.NewRouteChecker(sentinelConfig.Config); err != nil {
			return err
		}
		onPeerCheck = d.routeChecker.RequestCheck
	}
	if config.IssuerListener != nil {
		var secrets *secretstore.Store
		if secrets, err = secretstore.Open(filepath.Join(config.DataDirectory, "payload-secrets.json"), config.ServiceKey); err != nil {
			return err
		}
		d.issuer, err = issuer.New(issuer.Config{
			Ledger: ledger, View: d.view, ServiceKey: config.ServiceKey, Peers: peers, Dial: config.Dial, ShardIndex: config.IssuerIndex, Access: config.Access, SecretStore: secrets,
			AccountSecretFile: filepath.Join(config.DataDirectory, "account-secret"),
			ClaimFile:         filepath.Join(config.DataDirectory, "pending-claims.json"),
			OnPeerCheck:       onPeerCheck,
			TicketLifetime:    config.TicketLifetime, MaxTicketsPerSubject: config.MaxTicketsPerSubject, Logger: config.Logger, Metrics: config.Metrics,
		})
		sentinelConfig.LocalIssuer = d.issuer.IssueSentinelTickets
	}
	if err == nil && config.SentinelListener != nil {
		d.levels = servicelevel.NewStore(filepath.Join(config.DataDirectory, "service-levels"), config.ServiceKey.Public(), config.Metrics)
		sentinelConfig.OnMeasurement = func(stream protocol.StreamID, measured *audit.Measurement) {
			if route := d.view.GetSnapshot().Routes[stream]; route != nil { // Relays rightly refuse a closed stream.
				d.levels.AddMeasurement(route.GetName(), measured, d.view.Now())
			}
		}
		d.sentinel, err = auditnode.NewSentinel(sentinelConfig)
	}
	return err
}

func (d *daemon) runServices(ctx context.Context, ledger *client.Client) error {
	group, ctx := errgroup.WithContext(ctx)
	ready := make(chan struct{})
	group.Go(func() error { return d.view.Run(ctx) })
	group.Go(func() error { return d.followSponsor(ctx, ready) })
	group.Go(func() error { d.recoverEndorsement(ctx); return nil })
	select {
	case <-ready: // Until then clients wait in the accept queue: one that pins the sponsor key needs the endorsement.
	case <-ctx.Done():
		return group.Wait()
	}
	pinnedTLS := transport.NewServerConfig(tls.Certificate{})
	pinnedTLS.Certificates, pinnedTLS.CurvePreferences = nil, append(pinnedTLS.CurvePreferences, issuerclient.SubscriberCurve)
	pinnedTLS.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return d.certificate.Load(), nil }
	startServer := func(listener net.Listener, handler http.Handler, tlsConfig *tls.Config, maxConnections int) {
		if d.config.WrapHandler != nil {
			handler = d.config.WrapHandler(handler)
		}
		server := transport.HTTPServer{Handler: d.answerProbes(handler), TLS: tlsConfig, MaxConnections: maxConnections, Logger: d.config.Logger}
		d.gate.WatchListener(listener)
		group.Go(func() error { return server.Serve(ctx, listener) })
	}
	if d.issuer != nil {
		server := d.issuer.NewServer(d.gate)
		group.Go(func() error { d.issuer.Run(ctx); return nil })
		startServer(d.config.IssuerListener, server.Handler, server.LimitHandshakes(pinnedTLS), issuer.MaxConnections)
		if socket, err := datagram.Listen(d.config.IssuerListener.Addr().String()); err != nil {
			d.config.Logger.Warn("the issuer serves no datagrams, so a join costs it twice as much", "error", err)
		} else {
			group.Go(func() error { return server.Datagrams.Serve(ctx, socket) })
		}
		if d.config.BrowserListener != nil {
			// Any origin may call: access rests on the token in the request body, never on cookies.
			anyOrigin := cors.New(cors.Options{
				AllowedMethods: []string{http.MethodPost}, AllowedHeaders: []string{"*"}, ExposedHeaders: []string{overload.RetryHeader}, MaxAge: 7200,
			})
			startServer(d.config.BrowserListener, anyOrigin.Handler(server.Handler), server.LimitHandshakes(d.config.BrowserTLS), issuer.MaxConnections)
		}
	}
	if d.routeChecker != nil {
		group.Go(func() error { d.routeChecker.Run(ctx); return nil })
	}
	if d.sentinel != nil {
		group.Go(func() error { d.sentinel.Run(ctx); return nil })
		group.Go(func() error { d.levels.Run(ctx, d.config.Logger); return nil })
		services := http.NewServeMux()
		services.Handle("/", d.sentinel.NewHandler())
		services.Handle(apiv1connect.NewServiceLevelServiceHandler(d.levels, rpc.WithCodec()))
		startServer(d.config.SentinelListener, services, pinnedTLS, auditnode.MaxSentinelConnections)
	}
	health := newStreamHealth(d.config.Metrics, d.config.Logger, d.view.IsConnected)
	group.Go(func() error { health.followStreams(ctx, d.view, ledger); return nil })
	conflicts := newConflictGauge(d.config.Metrics)
	group.Go(func() error { return d.checkReplicas(ctx, conflicts) })
	if d.config.OnReady != nil {
		d.config.OnReady()
	}
	return group.Wait()
}

// followSponsor keeps the certificate's endorsement current, and closes ready once the sponsor is known.
func (d *daemon) followSponsor(ctx context.Context, ready chan<- struct{}) error {
	signalReady := sync.OnceFunc(func() { close(ready) })
	var knownURI string
	hasWarned := false
	for snapshot := range d.view.Follow(ctx) {
		sponsor := snapshot.GetOwnSponsor()
		if sponsor == nil && !hasWarned {
			d.config.Logger.Warn("no sponsor has registered this service key, so the daemon issues no tickets", "service_key", d.config.ServiceKey.Public())
		}
		key, uri := d.config.ServiceKey.Public().Bytes(), issuerclient.NewEndorsementURI(sponsor.GetServices().GetEndorsement())
		if snapshot.LacksEndorsement(key) {
			uri = issuerclient.NewPendingEndorsementURI()
		}
		if hasWarned = sponsor == nil; uri.String() == knownURI || !snapshot.HasSponsorKey(key) {
			continue
		}
		certificate, err := transport.NewCertificate(d.config.ServiceKey, uri)
		if err != nil {
			return err
		}
		d.certificate.Store(&certificate)
		knownURI = uri.String()
		signalReady()
	}
	return nil
}
