package audit

import (
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// maxForwardedPerAccused bounds the recent reports about one relay; its other peers forward reports too.
	maxForwardedPerAccused = 4
	// forwardedEpochFraction is the time constant with which that count decays.
	forwardedEpochFraction = 0.125
	// forwardingAccusedCapacity bounds the relays that a ForwardingFilter remembers.
	forwardingAccusedCapacity = 1024
	// minForwardingCapacity is the least burst, so that a peer with little traffic can still forward a report.
	minForwardingCapacity = 4
)

// ForwardingFilter selects the reports that a peer forwards to the sentinel, within a budget. Half of the budget is
// kept for sources that have never reported: a dropper produces many, while liars must repeat themselves.
type ForwardingFilter struct {
	epochLength time.Duration
	budget      budget
	sources     *simplelru.LRU[uint64, struct{}]
	accused     *simplelru.LRU[protocol.RelayID, decayingCount]
}

// NewForwardingFilter returns a filter that admits nothing before SetTraffic.
func NewForwardingFilter(epochLength time.Duration) *ForwardingFilter {
	// NewLRU fails only for a capacity below 1.
	sources, _ := simplelru.NewLRU[uint64, struct{}](peerSourceCapacity, nil)
	accused, _ := simplelru.NewLRU[protocol.RelayID, decayingCount](forwardingAccusedCapacity, nil)
	return &ForwardingFilter{epochLength: epochLength, sources: sources, accused: accused}
}

// SetTraffic sets the budget from a peer's traffic.
func (f *ForwardingFilter) SetTraffic(now protocol.Timestamp, traffic Traffic) {
	halfAllowance := forwardingShare * budgetEpochCount * traffic.DeliveriesPerEpoch / 2
	f.budget.setLimits(now, f.epochLength, max(halfAllowance, minForwardingCapacity), halfAllowance)
}

// AdmitReport reports whether to forward report, and charges one message when it does.
func (f *ForwardingFilter) AdmitReport(now protocol.Timestamp, report Report) bool {
	requiredBalance := 1.0
	if report.IsSecondary || f.sources.Contains(report.Source) {
		requiredBalance += f.budget.capacity / 2
	}
	if !report.IsSecondary {
		f.sources.Add(report.Source, struct{}{})
	}
	timeConstant := scaleDuration(f.epochLength, forwardedEpochFraction)
	recentCount, _ := f.accused.Get(report.Accused)
	if f.budget.getBalance(now) < requiredBalance || recentCount.getValue(now, timeConstant) > maxForwardedPerAccused-1 {
		return false
	}
	recentCount.add(now, timeConstant, 1)
	f.accused.Add(report.Accused, recentCount)
	f.budget.spend(1)
	return true
}
