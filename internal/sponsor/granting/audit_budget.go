package granting

import (
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/protocol"
)

// maxBudgetCount exceeds the relay pool at ten times the full scale.
const maxBudgetCount = 100_000

// budgetID names a relay's budget as a stream peer or, with a case, that of its seats on one panel.
type budgetID struct {
	relay      protocol.RelayID
	caseID     protocol.CaseID
	panelIndex int
}

// AuditBudget is a token bucket of audit messages.
type AuditBudget struct {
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
}

func newBudgetTable() *budgetTable {
	usages, _ := simplelru.NewLRU[budgetID, budgetUsage](maxBudgetCount, nil) // It fails only for a size below 1.
	return &budgetTable{usages: usages}
}

// chargeTicket charges price if budget covers it and admitTicket then returns true, which it reports.
func (t *budgetTable) chargeTicket(budget AuditBudget, price float64, now protocol.Timestamp, admitTicket func() bool) bool {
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

// GetSeatBudget returns the budget of the seats of juror on the current panel of record, or false unless that is an open
// case against accused in which juror has a seat.
func GetSeatBudget(record *apiv1.Case, juror, accused protocol.RelayID) (AuditBudget, bool) {
	panels := record.GetPanels()
	if len(panels) == 0 || record.GetAccusedId() != uint32(accused) || record.GetStatus() == apiv1.CaseStatus_CASE_STATUS_CLOSED {
		return AuditBudget{}, false
	}
	budget, panel := AuditBudget{budgetID: budgetID{juror, protocol.CaseID(record.GetId()), len(panels) - 1}}, panels[len(panels)-1]
	for _, holder := range panel.GetSeats() {
		if holder == uint32(juror) {
			budget.capacity += float64(panel.GetSeatMessageBudget())
		}
	}
	return budget, slices.Contains(panel.GetSeats(), uint32(juror))
}

// getPeerBudget returns what the sponsor's deliveries at relay let it spend as a stream peer.
func (p *Planner) getPeerBudget(relay protocol.RelayID, isWatched bool) AuditBudget {
	capacity, refillPerEpoch := audit.GetPeerBudget(p.config.Counter.GetDeliveries(relay), isWatched)
	return AuditBudget{budgetID{relay: relay}, capacity, refillPerEpoch / p.config.EpochLength.Seconds()}
}
