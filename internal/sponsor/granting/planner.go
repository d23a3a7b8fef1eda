// Package granting decides the terms of every ticket that an issuer signs. It signs nothing and reads no clock, and the
// trials run it too.
package granting

import (
	"math"
	"math/rand/v2"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/revocation"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/sponsor/audience"
)

const (
	// MaxTicketLifetime bounds the access that a token gives without a renewal.
	MaxTicketLifetime = revocation.KeyPeriod
	// DefaultMaxAccountSubscriptions bounds one account's subscriptions that count on one stream.
	DefaultMaxAccountSubscriptions = 64
	// DefaultMaxSubscriptions bounds the subscriptions that the counter holds, which take about 460 bytes each.
	DefaultMaxSubscriptions = 16_000_000
)

// Config configures a Planner.
type Config struct {
	ServiceKey  identity.PrivateKey
	EpochLength time.Duration
	// Counter is the issuer's own, whether or not it is on standby.
	Counter *audience.Counter
	// Random must be unpredictable.
	Random rand.Source
}

// Planner is safe for concurrent use if Config.Random is.
type Planner struct {
	Hasher
	placer  *audience.Placer
	config  Config
	random  *rand.Rand
	budgets *budgetTable
}

// NewPlanner returns a Planner that assumes idle relays until it has terms.
func NewPlanner(config Config) *Planner {
	return &Planner{
		Hasher: NewHasher(config.ServiceKey), placer: audience.NewPlacer(), config: config, random: rand.New(config.Random),
		budgets: newBudgetTable(),
	}
}

// ApplyTerms takes an answer of the counter. unsent holds the events that the answer does not include.
func (p *Planner) ApplyTerms(response *apiv1.CountTicketEventsResponse, unsent []*apiv1.TicketEvent, issuerCount int) {
	p.placer.ApplyTerms(response, unsent, issuerCount)
}

// RunTick runs the counter's tick, and forgets what has expired.
func (p *Planner) RunTick(routes audience.Routes, now protocol.Timestamp) {
	p.config.Counter.RunTick(routes, now)
	p.placer.RemoveExpired(routes, now)
}

// Request is a join or a renewal whose token is verified.
type Request struct {
	Route      *apiv1.StreamRoute
	Scope      protocol.StreamScope
	Subscriber identity.PublicKey
	Account    audience.AccountID
	// WithholdingLimit is that of the token, and AccessDuration the time for which it admits.
	WithholdingLimit float64
	AccessDuration   time.Duration
	UsesWebSocket    bool
	// Previous is a genuine ticket whose holder has signed the request, or nil.
	Previous *apiv1.Ticket
	// IsUncounted is true if the grant's event cannot reach the counter.
	IsUncounted bool
	Now         protocol.Timestamp
}

// Plan is the result of a Request.
type Plan struct {
	// BlockedUntil, unless it is 0, refuses a join. The other fields are then zero.
	BlockedUntil protocol.Timestamp
	// Terms lacks the revocation tag.
	Terms                ticket.Terms
	RenewAt              protocol.Timestamp
	MayReport            bool
	MinReceiptMillionths uint32
	// Event is for the counter.
	Event *apiv1.TicketEvent
}

// PlanGrant refuses only an account that is past its limits.
func (p *Planner) PlanGrant(request Request) Plan {
	now := request.Now
	keyedSlot, reportDraw := p.DrawForAccount(request.Account, request.Scope, now)
	// The right to send receipts is the same on every stream, or an account could search for one.
	_, receiptDraw := p.DrawForAccount(request.Account, protocol.StreamScope{}, now)
	placed := audience.Request{
		Route: request.Route, Account: request.Account, IsBilled: request.WithholdingLimit > 0, UsesWebSocket: request.UsesWebSocket, KeyedSlot: keyedSlot,
		Random: p.random.Uint64(), ReceiptDraw: receiptDraw, Previous: request.Previous, IsUncounted: request.IsUncounted, Now: now,
	}
	placement := p.placer.PlaceGrant(placed)
	if placement.BlockedUntil != 0 {
		return Plan{BlockedUntil: placement.BlockedUntil}
	}
	leaseDuration := p.drawLeaseDuration(request.AccessDuration)
	plan := Plan{
		Terms: ticket.NewTerms(placement.Slot, request.Subscriber, placement.Holder, now.Add(leaseDuration)), RenewAt: now.Add(leaseDuration * 3 / 4),
		MayReport: reportDraw < placement.ReportProbability, MinReceiptMillionths: uint32(math.Ceil(placement.MinReceiptProbability * ticket.Million)),
	}
	plan.Terms.LongExpiry, plan.Terms.IsBestEffort = now.Add(request.AccessDuration), placement.IsBestEffort
	plan.Event = audience.NewTicketEvent(placed, placement, plan.Terms, request.WithholdingLimit)
	return plan
}

// drawLeaseDuration draws from the top third of its range, which spreads renewals, and keeps a relay from telling by the
// expiry how long the holder has kept a ticket unused.
func (p *Planner) drawLeaseDuration(accessDuration time.Duration) time.Duration {
	longest := genesis.GetMaxLeaseDuration(p.config.EpochLength)
	return min(accessDuration, longest-time.Duration(p.random.Int64N(int64(longest/3))))
}
