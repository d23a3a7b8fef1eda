package granting

import (
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// maxBucketCount exceeds ten buckets for each relay of the pool at ten times the full scale.
	maxBucketCount = 1_000_000
	// A key can hold one of the target's connections until its ticket expires, and the issuer cannot see whether it does. Each
	// auditor therefore has its own number of keys for a target, which neither the target nor another auditor can lower.
	// rules.AuditConnectionCount holds the colluders' keys. seatKeyCount exceeds the samples of the largest seat budget: 1,500 messages
	// at 3 for a brief sample, or 3,000 at 5 for a paired one. A larger budget only pays for the samples of a fast stream.
	seatKeyCount = 600
	// peerKeyCount covers a check. Half of it is refilled in the longest life of a ticket.
	peerKeyCount = 24
)

// bucketID names a relay's budget as a stream peer or, with a case, that of its seats on one panel. With a target it
// names that budget's keys for the target.
type bucketID struct {
	relay, target protocol.RelayID
	caseID        protocol.CaseID
	panelIndex    int
}

type bucketLimit struct{ capacity, refillPerS float64 }

// AuditBudget is a token bucket of audit messages, and one of subscriber keys for each target.
type AuditBudget struct {
	bucketID
	messages, keys bucketLimit
}

type bucketUsage struct {
	spentCount float64
	updatedAt  protocol.Timestamp
}

// budgetTable holds relays to the budgets that honest ones keep by themselves. It is safe for concurrent use.
type budgetTable struct {
	mutex  sync.Mutex
	usages *simplelru.LRU[bucketID, bucketUsage]
}

func newBudgetTable() *budgetTable {
	usages, _ := simplelru.NewLRU[bucketID, bucketUsage](maxBucketCount, nil) // It fails only for a size below 1.
	return &budgetTable{usages: usages}
}

// chargeTicket charges price and one key for target if budget covers both, which it reports.
func (t *budgetTable) chargeTicket(budget AuditBudget, target protocol.RelayID, price float64, now protocol.Timestamp) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	keysID := budget.bucketID
	keysID.target = target
	messages, keys := t.computeUsageLocked(budget.bucketID, budget.messages, price, now), t.computeUsageLocked(keysID, budget.keys, 1, now)
	if messages.spentCount > budget.messages.capacity || keys.spentCount > budget.keys.capacity {
		return false
	}
	t.usages.Add(budget.bucketID, messages)
	t.usages.Add(keysID, keys)
	return true
}

// computeUsageLocked returns the usage of bucket id after its refill until now, and after a charge of count.
func (t *budgetTable) computeUsageLocked(id bucketID, limit bucketLimit, count float64, now protocol.Timestamp) bucketUsage {
	usage, _ := t.usages.Get(id)
	now = max(now, usage.updatedAt)
	return bucketUsage{max(0, usage.spentCount-limit.refillPerS*now.Sub(usage.updatedAt).Seconds()) + count, now}
}

// GetSeatBudget returns the budget of the seats of juror on the current panel of record, or false unless that is an open
// case against accused in which juror has a seat.
func GetSeatBudget(record *apiv1.Case, juror, accused protocol.RelayID) (AuditBudget, bool) {
	panels := record.GetPanels()
	if len(panels) == 0 || record.GetAccusedId() != uint32(accused) || record.GetStatus() == apiv1.CaseStatus_CASE_STATUS_CLOSED {
		return AuditBudget{}, false
	}
	budget, panel := AuditBudget{bucketID: bucketID{relay: juror, caseID: protocol.CaseID(record.GetId()), panelIndex: len(panels) - 1}}, panels[len(panels)-1]
	for _, holder := range panel.GetSeats() {
		if holder == uint32(juror) {
			budget.messages.capacity += float64(panel.GetSeatMessageBudget())
			budget.keys.capacity += seatKeyCount
		}
	}
	return budget, slices.Contains(panel.GetSeats(), uint32(juror))
}

// newPeerBudget returns what the sponsor's deliveries at relay let it spend as a stream peer.
func newPeerBudget(relay protocol.RelayID, deliveriesPerEpoch float64, isWatched bool, epochLength time.Duration) AuditBudget {
	capacity, refillPerEpoch := audit.GetPeerBudget(deliveriesPerEpoch, isWatched)
	return AuditBudget{
		bucketID: bucketID{relay: relay}, messages: bucketLimit{capacity, refillPerEpoch / epochLength.Seconds()},
		keys: bucketLimit{peerKeyCount, peerKeyCount / 2 / genesis.GetMaxLeaseDuration(epochLength).Seconds()},
	}
}
