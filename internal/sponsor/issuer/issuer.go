// Package issuer is a sponsor's ticket issuer. It signs subscribers' and auditors' tickets for any stream, and keeps working
// from its cached view while the ledger is down. One of a sponsor's issuers is also its counter, which reports the
// audiences to the ledger and turns billed subscribers' receipts into withheld pay.
package issuer

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/sponsor/audience"
	"github.com/streamjury/streamjury/internal/sponsor/claims"
	"github.com/streamjury/streamjury/internal/sponsor/granting"
	"github.com/streamjury/streamjury/internal/sponsor/secretstore"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
)

const (
	// ledgerTimeout is below a subscriber's request timeout, so that the subscriber learns the cause.
	ledgerTimeout = 3 * time.Second
	// maxCachedSecrets exceeds the number of publisher keys that a sponsor is likely to have; a miss costs 0.1 ms.
	maxCachedSecrets = 4096
	// maxCachedKeyRanges takes about 50 MB; a miss costs a tenth of a grant.
	maxCachedKeyRanges = 16 << 10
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
	// AccountSecretFile, when set, keeps revocations readable while View is older than ServiceKey.
	AccountSecretFile string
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
	config      Config
	network     protocol.NetworkID
	epochLength time.Duration
	planner     *granting.Planner
	counter     *audience.Counter
	auditors    *auditorTable
	claims      *claims.Store
	secrets     *lru.Cache[identity.PublicKey, payloadkey.Secret]
	payloadKeys *lru.Cache[payloadKeyRange, []*apiv1.PayloadKey]
	metrics

	events     eventQueue
	election   election
	listings   *listingSchedule
	lastFrames *lastFrameCache

	// sentinels selects the size of a peer's budget.
	sentinels sentinelCheck
	// keeperFailures maps the address of another issuer to the time.Time of its last failure.
	keeperFailures sync.Map
	// unchargedReceipts counts the calls with a withholding receipt that the ledger's audit budget has not paid for.
	unchargedReceipts atomic.Uint64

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
	config.TicketLifetime = cmp.Or(config.TicketLifetime, granting.MaxTicketLifetime)
	config.MaxTicketsPerSubject = cmp.Or(config.MaxTicketsPerSubject, granting.DefaultMaxAccountSubscriptions)
	config.MaxTickets = cmp.Or(config.MaxTickets, granting.DefaultMaxSubscriptions)
	if config.TicketLifetime < ticket.MinLifetime || config.TicketLifetime > granting.MaxTicketLifetime {
		return nil, fmt.Errorf("%w: ticket_lifetime is %s, expected %s to %s", ErrInvalidSetting, config.TicketLifetime, ticket.MinLifetime, granting.MaxTicketLifetime)
	}
	epochLength := protocol.GetEpochLength(config.Ledger.Genesis().GetParameters())
	secrets, _ := lru.New[identity.PublicKey, payloadkey.Secret](maxCachedSecrets) // It fails only for a size below 1.
	payloadKeys, _ := lru.New[payloadKeyRange, []*apiv1.PayloadKey](maxCachedKeyRanges)
	issuer := &Issuer{
		config: config, network: config.Ledger.NetworkID(), epochLength: epochLength,
		auditors: newAuditorTable(config.Ledger, epochLength), secrets: secrets, payloadKeys: payloadKeys,
		counter: audience.NewCounter(audience.Limits{
			MaxSubscriptions: config.MaxTickets, MaxAccountSubscriptions: config.MaxTicketsPerSubject, CountedDuration: genesis.GetMaxLeaseDuration(epochLength),
		}),
		claims: claims.NewStore(claims.Config{
			Parameters: config.Ledger.Genesis().GetParameters(), MaxReceipts: config.MaxTickets, Path: config.ClaimFile, IssuerIndex: config.ShardIndex, Logger: config.Logger,
		}),
		listings: newListingSchedule(), lastFrames: newLastFrameCache(),
		events: eventQueue{added: make(chan struct{}, 1)}, election: election{due: make(chan struct{}, 1)},
	}
	issuer.metrics = issuer.registerMetrics()
	issuer.planner = granting.NewPlanner(granting.Config{ServiceKey: config.ServiceKey, EpochLength: epochLength, Counter: issuer.counter, Random: runtimeSource{}})
	issuer.routes.Store(&routeTable{
		streamsByName: map[string]protocol.StreamID{}, listNames: newNameLister(nil), revocations: revocationState{file: accountSecretFile{config.AccountSecretFile, config.Logger}},
	})
	issuer.getRoutes() // The view's cache may have the last route of a stream that its first update removes.
	return issuer, nil
}

// runtimeSource is the runtime's generator: ChaCha8, seeded by the operating system. It is safe for concurrent use.
type runtimeSource struct{}

func (runtimeSource) Uint64() uint64 { return rand.Uint64() }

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
	if i.getTime().Sub(tickTime) <= genesis.GetMaxLeaseDuration(i.epochLength) {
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
		i.planner.RunTick(routes.Routes, now)
		i.claims.RunTick(i.counter, routes.Routes, routes.Status, now)
		notify(submissionTicks)
	}
}

func (i *Issuer) getTime() protocol.Timestamp { return protocol.NewTimestamp(i.config.View.Now()) }

func (i *Issuer) getTickTimeout() time.Duration {
	return max(traffic.GetTickInterval(i.epochLength), 2*ledgerTimeout)
}
