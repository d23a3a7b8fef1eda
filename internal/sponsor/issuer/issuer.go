// Package issuer is a sponsor's ticket issuer. It signs subscribers' and auditors' tickets for any stream, and keeps working
// from its cached view while the ledger is down. One of a sponsor's issuers is also its counter, which reports the
// audiences to the ledger and turns billed subscribers' receipts into withheld pay.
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
	"github.com/streamjury/streamjury/internal/protocol/revocation"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/sponsor/audience"
	"github.com/streamjury/streamjury/internal/sponsor/claims"
	"github.com/streamjury/streamjury/internal/sponsor/secretstore"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
)

const (
	// MaxTicketLifetime is the default and the largest Config.TicketLifetime.
	MaxTicketLifetime = revocation.KeyPeriod
	// DefaultMaxTicketsPerSubject bounds one account's subscriptions that count on one stream.
	DefaultMaxTicketsPerSubject = 64
	// DefaultMaxTickets bounds the subscriptions that the counter holds, which take about 500 bytes each.
	DefaultMaxTickets = 16_000_000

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
	placer       *audience.Placer
	counter      *audience.Counter
	auditors     *auditorTable
	budgets      *budgetTable
	auditTickets *auditTicketTable
	claims       *claims.Store
	secrets      *lru.Cache[identity.PublicKey, payloadkey.Secret]
	tickets      *prometheus.CounterVec

	events   eventQueue
	election election
	listings *listingSchedule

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
		return nil, fmt.Errorf("%w: ticket_lifetime is %s, expected %s to %s", ErrInvalidSetting, config.TicketLifetime, minTicketLifetime, MaxTicketLifetime)
	}
	epochLength := protocol.GetEpochLength(config.Ledger.Genesis().GetParameters())
	secrets, _ := lru.New[identity.PublicKey, payloadkey.Secret](maxCachedSecrets) // It fails only for a size below 1.
	issuer := &Issuer{
		config: config, network: config.Ledger.NetworkID(), epochLength: epochLength, hasher: newKeyedHasher(config.ServiceKey), budgets: newBudgetTable(),
		auditors: newAuditorTable(config.Ledger, epochLength), auditTickets: newAuditTicketTable(), secrets: secrets, placer: audience.NewPlacer(),
		counter: audience.NewCounter(audience.Limits{
			MaxSubscriptions: config.MaxTickets, MaxAccountSubscriptions: config.MaxTicketsPerSubject, CountedDuration: getMaxLeaseDuration(epochLength),
		}),
		claims: claims.NewStore(claims.Config{
			Parameters: config.Ledger.Genesis().GetParameters(), MaxReceipts: config.MaxTickets, Path: config.ClaimFile, IssuerIndex: config.ShardIndex, Logger: config.Logger,
		}),
		listings: newListingSchedule(),
		events:   eventQueue{added: make(chan struct{}, 1)}, election: election{due: make(chan struct{}, 1)},
		tickets: promauto.With(config.Metrics).NewCounterVec(prometheus.CounterOpts{
			Name: "streamjury_issuer_tickets_total", Help: "Tickets by outcome: issued, best_effort, audit or refused.",
		}, []string{"outcome"}),
	}
	issuer.routes.Store(&routeTable{streamsByName: map[string]protocol.StreamID{}, listNames: newNameLister(nil)})
	issuer.getRoutes() // The view's cache may have the last route of a stream that its first update removes.
	return issuer, nil
}

// Run does everything but serve requests, until ctx ends.
func (i *Issuer) Run(ctx context.Context) {
	defer i.claims.Save()
	var tasks sync.WaitGroup
	defer tasks.Wait()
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
	tickTime, loads, err := i.claims.Load()
	if err != nil {
		i.config.Logger.Warn("some receipts from before the restart withhold no pay", "error", err)
	}
	if i.getTime().Sub(tickTime) <= getMaxLeaseDuration(i.epochLength) {
		i.counter.SetPreviousLoads(loads)
	}
	i.electCounter(ctx)
	submissionTicks := make(chan struct{}, 1)
	defer close(submissionTicks)
	tasks.Go(func() { i.submitClaims(ctx, submissionTicks) })
	tasks.Go(func() { i.followCounter(ctx) })
	tasks.Go(func() { i.sendEvents(ctx) })
	tasks.Go(func() { i.reportAudiences(ctx) })
	tasks.Go(func() { i.followQuotas(ctx) })
	for range traffic.IterateTicks(ctx, i.epochLength) {
		routes, now := i.getRoutes(), i.getTime()
		i.counter.RunTick(routes.Routes, now)
		i.claims.RunTick(i.counter, routes.Routes, routes.Status, now)
		i.placer.RemoveExpired(routes.Routes, now)
		i.auditTickets.removeExpired(now)
		notify(submissionTicks)
	}
}

func (i *Issuer) getTime() protocol.Timestamp { return protocol.NewTimestamp(i.config.View.Now()) }

func (i *Issuer) getTickTimeout() time.Duration {
	return max(traffic.GetTickInterval(i.epochLength), 2*ledgerTimeout)
}
