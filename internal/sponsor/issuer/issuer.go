// Package issuer is a sponsor's ticket issuer: it admits subscribers and assigns their primary relays, issues audit
// tickets, reports audiences to the ledger, and turns billed subscribers' receipts into withheld pay. It keeps working
// from its cached view while the ledger is down.
package issuer

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/sponsor/secretstore"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
)

const (
	// MaxTicketLifetime is the default and the largest Config.TicketLifetime.
	MaxTicketLifetime = 24 * time.Hour
	// DefaultMaxTicketsPerSubject bounds one account's subscriptions that count on one stream.
	DefaultMaxTicketsPerSubject = 64
	// DefaultMaxTickets bounds one issuer's leases, which take about 300 bytes each.
	DefaultMaxTickets = 4_000_000

	// ledgerTimeout is below a subscriber's request timeout, so that the subscriber learns the cause.
	ledgerTimeout = 3 * time.Second
	// maxCachedSecrets exceeds the number of publisher keys that a sponsor is likely to have; a miss costs 0.1 ms.
	maxCachedSecrets = 4096
)

// Config configures an Issuer. Zero limits select the defaults.
type Config struct {
	Ledger *client.Client
	// View follows the sponsor whose service key is ServiceKey, and supplies network time.
	View       *view.View
	ServiceKey identity.PrivateKey
	// Peers connects to the sponsor's other issuers with the certificate of ServiceKey.
	Peers *issuerclient.Pool
	// Dial connects to relays.
	Dial transport.DialFunc
	// ShardIndex is this issuer's index in the sponsor's issuer_addresses.
	ShardIndex int
	Access     Access
	// SecretStore, when set, keeps retained messages readable after a replacement of ServiceKey.
	SecretStore *secretstore.Store
	// ClaimFile, when set, and the receipt logs in its directory keep what is not yet submitted across a crash.
	ClaimFile string
	// OnPeerCheck, when set, gets the target of each request for tickets from a stream peer. It must not block.
	OnPeerCheck func(protocol.RelayID)

	// TicketLifetime bounds the access that a token gives without a renewal.
	TicketLifetime       time.Duration
	MaxTicketsPerSubject int
	MaxTickets           int

	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Issuer implements apiv1connect.IssuerServiceHandler.
type Issuer struct {
	config       Config
	network      protocol.NetworkID
	epochLength  time.Duration
	hasher       keyedHasher
	audiences    *audienceTable
	auditors     *auditorTable
	budgets      *budgetTable
	auditTickets *auditTicketTable
	receipts     *receiptTable
	secrets      *lru.Cache[identity.PublicKey, payloadkey.Secret]
	tickets      *prometheus.CounterVec

	replacedTickets *replacedTicketTable
	// connectedPeers is the last result of probePeers, or nil.
	connectedPeers atomic.Pointer[[]string]
	// probeTimes maps an issuer's index to the time.Time of its last GetIssuerStatus call.
	probeTimes sync.Map

	routesMutex sync.Mutex
	routes      atomic.Pointer[routeTable]
	// closedStreams maps a protocol.StreamID to a *closedStream.
	closedStreams sync.Map
}

// New validates config. The caller runs config.View and Run.
func New(config Config) (*Issuer, error) {
	if err := config.Access.validate(); err != nil {
		return nil, err
	}
	config.TicketLifetime = cmp.Or(config.TicketLifetime, MaxTicketLifetime)
	config.MaxTicketsPerSubject = cmp.Or(config.MaxTicketsPerSubject, DefaultMaxTicketsPerSubject)
	config.MaxTickets = cmp.Or(config.MaxTickets, DefaultMaxTickets)
	if config.TicketLifetime < minTicketLifetime || config.TicketLifetime > MaxTicketLifetime {
		return nil, fmt.Errorf("ticket lifetime is %s, expected %s to %s", config.TicketLifetime, minTicketLifetime, MaxTicketLifetime)
	}
	epochLength := protocol.GetEpochLength(config.Ledger.Genesis().GetParameters())
	secrets, _ := lru.New[identity.PublicKey, payloadkey.Secret](maxCachedSecrets) // It fails only for a size below 1.
	issuer := &Issuer{
		config: config, network: config.Ledger.NetworkID(), epochLength: epochLength, hasher: newKeyedHasher(config.ServiceKey), budgets: newBudgetTable(),
		audiences: newAudienceTable(config.MaxTickets, config.MaxTicketsPerSubject, getMaxLeaseDuration(epochLength)),
		auditors:  newAuditorTable(config.Ledger, epochLength), auditTickets: newAuditTicketTable(), replacedTickets: newReplacedTicketTable(),
		receipts: newReceiptTable(config.Ledger.Genesis().GetParameters(), config.MaxTickets), secrets: secrets,
		tickets: promauto.With(config.Metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "streamjury_issuer_tickets_total", Help: "Tickets by outcome: issued, audit or refused.",
		}, []string{"outcome"}),
	}
	if config.ClaimFile != "" {
		issuer.receipts.setFiles(newClaimFiles(config.ClaimFile, config.Logger))
	}
	issuer.routes.Store(&routeTable{streamsByName: map[string]protocol.StreamID{}})
	issuer.getRoutes() // The view's cache may have the last route of a stream that its first update removes.
	return issuer, nil
}

// Run expires tickets, reports audiences and submits withheld pay until ctx ends.
func (i *Issuer) Run(ctx context.Context) {
	defer i.receipts.saveClaims()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	submissionTicks, deliveryTicks, announcementTicks := make(chan struct{}, 1), make(chan struct{}, 1), make(chan struct{}, 1)
	defer close(submissionTicks)
	defer close(deliveryTicks)
	defer close(announcementTicks)
	tasks.Go(func() { i.announceReplacedTickets(ctx, announcementTicks) })
	tasks.Go(func() { i.submitClaims(ctx, submissionTicks) })
	tasks.Go(func() { i.deliverClaims(ctx, deliveryTicks) })
	tasks.Go(func() { i.reportAudiences(ctx) })
	tasks.Go(func() { i.probePeers(ctx) })
	tasks.Go(func() { i.checkExpiredRates(ctx) })
	tasks.Go(func() { i.followRoutes(ctx) })
	tasks.Go(func() { i.confirmClosures(ctx) })
	tasks.Go(func() { i.auditors.followRelays(ctx) })
	if keys := i.config.Access.TokenKeys; keys != nil {
		tasks.Go(func() { keys.followKeys(ctx, i.config.Logger) })
	}
	if store := i.config.SecretStore; store != nil {
		tasks.Go(func() { store.Run(ctx, i.config.View, wire.GetRetentionTime(i.epochLength), i.config.Logger) })
		tasks.Go(func() { i.fetchMissingSecrets(ctx) })
		tasks.Go(func() { i.maintainKeyEscrow(ctx) })
	}
	if err := i.receipts.loadClaims(); err != nil {
		i.config.Logger.Warn("some receipts from before the restart withhold no pay", "error", err)
	}
	i.audiences.setPreviousLoads(i.receipts.takeLastLoggedTick(), i.getTime())
	for range traffic.IterateTicks(ctx, i.epochLength) {
		routes, now := i.getRoutes(), i.getTime()
		i.audiences.refreshLoads(routes.Routes, routes.reportsAudience, now)
		i.auditTickets.removeExpired(now)
		i.advanceWithholding(routes, now)
		for _, ticks := range []chan struct{}{submissionTicks, deliveryTicks, announcementTicks} {
			select {
			case ticks <- struct{}{}:
			default:
			}
		}
	}
}

func (i *Issuer) getTime() protocol.Timestamp { return protocol.NewTimestamp(i.config.View.Now()) }

func (i *Issuer) getTickTimeout() time.Duration {
	return max(traffic.GetTickInterval(i.epochLength), 2*ledgerTimeout)
}
