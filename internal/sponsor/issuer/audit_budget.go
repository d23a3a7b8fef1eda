package issuer

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// budgetID names a relay's budget as a stream peer or, with a case, that of its seats on one panel.
type budgetID struct {
	relay      protocol.RelayID
	caseID     protocol.CaseID
	panelIndex int
}

// auditBudget is a token bucket of audit messages.
type auditBudget struct {
	budgetID
	capacity   float64
	refillPerS float64
}

type budgetUsage struct {
	messageCount float64
	updatedAt    protocol.Timestamp
}

// budgetTable holds relays to the budgets that honest ones keep by themselves. It is safe for concurrent use.
type budgetTable struct {
	mutex  sync.Mutex
	usages *simplelru.LRU[budgetID, budgetUsage]
	// sentinels selects the size of a peer's budget.
	sentinels sentinelCheck
	// keeperFailures maps the address of another issuer to the time.Time of its last failure.
	keeperFailures sync.Map
	// unchargedReceipts counts the calls with a withholding receipt that the ledger's audit budget has not paid for.
	unchargedReceipts atomic.Uint64
}

func newBudgetTable() *budgetTable {
	usages, _ := simplelru.NewLRU[budgetID, budgetUsage](maxAuditorCount, nil) // It fails only for a size below 1.
	return &budgetTable{usages: usages}
}

func (t *budgetTable) hasKeeperFailed(address string, maxAge time.Duration) bool {
	stored, _ := t.keeperFailures.Load(address)
	failedAt, _ := stored.(time.Time)
	return time.Since(failedAt) < maxAge
}

// chargeTicket charges price if budget covers it and admitTicket then returns true, which it reports.
func (t *budgetTable) chargeTicket(budget auditBudget, price float64, now protocol.Timestamp, admitTicket func() bool) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	spent, _ := t.usages.Get(budget.budgetID)
	now = max(now, spent.updatedAt)
	spent.messageCount = max(0, spent.messageCount-budget.refillPerS*now.Sub(spent.updatedAt).Seconds())
	if spent.messageCount+price > budget.capacity || !admitTicket() {
		return false
	}
	t.usages.Add(budget.budgetID, budgetUsage{spent.messageCount + price, now})
	return true
}

// chargeReceipts leaves the count to a later tick if the ledger does not answer.
func (i *Issuer) chargeReceipts(ctx context.Context) {
	receiptCount := i.budgets.unchargedReceipts.Load()
	if charge := audit.NewReceiptCharge(receiptCount); charge != nil {
		if _, err := i.config.Ledger.Submit(ctx, i.config.ServiceKey, transaction.NewBody(charge)); err == nil {
			i.budgets.unchargedReceipts.Add(-receiptCount)
		}
	}
}

// getTicketPrice returns the audit messages that a ticket of stream with batchLimit is charged.
func (i *Issuer) getTicketPrice(stream protocol.StreamID, batchLimit uint32) float64 {
	return audit.GetTicketPrice(float64(i.counter.GetMessagesPerEpoch(stream))/i.epochLength.Seconds(), batchLimit)
}

// getPeerBudget returns what the sponsor's deliveries at relay let it spend as a stream peer. A sentinel that
// does not run counts as absent.
func (i *Issuer) getPeerBudget(routes *routeTable, relay protocol.RelayID) auditBudget {
	sponsor := routes.GetOwnSponsor()
	isWatched := !sponsor.GetRestricted() && i.budgets.sentinels.hasRunningSentinel(sponsor.GetServices().GetSentinelAddresses(), traffic.GetTickInterval(i.epochLength),
		func(ctx context.Context, address string) bool {
			return i.config.Peers.CheckHandshake(ctx, i.config.ServiceKey.Public(), address)
		})
	capacity, refillPerEpoch := audit.GetPeerBudget(i.counter.GetDeliveries(relay), isWatched)
	return auditBudget{budgetID{relay: relay}, capacity, refillPerEpoch / i.epochLength.Seconds()}
}
