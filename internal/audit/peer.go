package audit

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// fullCourtPercent of the court's budget is committed when it is full.
const fullCourtPercent = 79

// NewPeerTraffic gives every relay an equal part of the network's deliveries.
func NewPeerTraffic(status *apiv1.NetworkStatus, hasSentinel bool) Traffic {
	return Traffic{
		DeliveriesPerEpoch: float64(status.GetDeliveriesPerEpoch()) / float64(max(1, status.GetActiveRelayCount())), HasSentinel: hasSentinel,
		IsCourtFull: float64(status.GetAuditBudgetCommitted()) > fullCourtPercent/100.0*float64(status.GetAuditBudgetLimit()),
	}
}

// PeerMonitor is the Selector with which a relay watches its stream peers. It checks a reported peer cheaply before it
// risks a deposit on a flag, within a budget, and discredits sources that proved wrong.
type PeerMonitor struct {
	epochLength time.Duration
	random      *rand.Rand
	traffic     Traffic
	budget      peerBudget
	sources     sourceTable
	suspects    map[protocol.RelayID]*suspect
	// queue is in insertion order, so that a seeded run is reproducible.
	queue        []*suspect
	lastPrunedAt protocol.Timestamp
	// nextSelectionAt is when SelectSuspect may next return a relay, or Never.
	nextSelectionAt protocol.Timestamp
}

// peerSourceCapacity bounds the subscribers that a peer remembers.
const peerSourceCapacity = 4096

// NewPeerMonitor returns a PeerMonitor without a budget.
func NewPeerMonitor(epochLength time.Duration, random *rand.Rand) *PeerMonitor {
	return &PeerMonitor{
		epochLength: epochLength, random: random, budget: peerBudget{epochLength: epochLength},
		sources: newSourceTable(epochLength, peerSourceCapacity), suspects: map[protocol.RelayID]*suspect{}, nextSelectionAt: Never,
	}
}

// SetTraffic implements Selector.
func (m *PeerMonitor) SetTraffic(now protocol.Timestamp, traffic Traffic) {
	share := peerShareWithoutSentinel
	if m.traffic = traffic; traffic.HasSentinel {
		share = peerShareWithSentinel
	}
	m.budget.setAllowance(now, share*budgetEpochCount*traffic.DeliveriesPerEpoch, m.random)
}

// GetNextTime implements Selector.
func (m *PeerMonitor) GetNextTime(now protocol.Timestamp) protocol.Timestamp {
	return max(m.nextSelectionAt, now)
}

// AddReport implements Selector. A peer passes the reports that count through its ForwardingFilter to the sentinel.
func (m *PeerMonitor) AddReport(now protocol.Timestamp, report Report) bool {
	credibility := m.sources.admitReport(now, report)
	if credibility == 0 {
		return false
	}
	m.pruneSuspects(now)
	record := m.suspects[report.Accused]
	if record == nil {
		record = &suspect{id: report.Accused, epochLength: m.epochLength}
		m.suspects[report.Accused] = record
	}
	record.addReport(now, report, credibility, m.random)
	m.queueSuspect(now, record)
	return credibility > 0.1
}

func (m *PeerMonitor) queueSuspect(now protocol.Timestamp, record *suspect) {
	checkTime := record.getCheckTime()
	if record.isSelected || checkTime == Never {
		return
	}
	if record.dueAt == 0 {
		if m.traffic.HasSentinel && record.eligibleAt < now.Add(-m.epochLength) {
			// The sentinel convicts for fewer messages, so it goes first.
			record.eligibleAt = now.Add(scaleDuration(m.epochLength, 0.6+0.4*m.random.Float64()))
		}
		record.dueAt, m.queue = Never, append(m.queue, record)
	}
	record.dueAt = min(record.dueAt, max(now, checkTime, record.eligibleAt))
	m.nextSelectionAt = min(m.nextSelectionAt, record.dueAt)
}

// pruneSuspects discards, once in each epoch, the relays that nobody has reported for a budget window.
func (m *PeerMonitor) pruneSuspects(now protocol.Timestamp) {
	if now.Sub(m.lastPrunedAt) < m.epochLength {
		return
	}
	m.lastPrunedAt = now
	maps.DeleteFunc(m.suspects, func(_ protocol.RelayID, record *suspect) bool {
		return record.dueAt == 0 && !record.isSelected && now.Sub(record.lastReportAt) > budgetEpochCount*m.epochLength
	})
}

// SelectSuspect implements Selector. It returns the due suspect with the highest rank that the budget covers.
func (m *PeerMonitor) SelectSuspect(now protocol.Timestamp) (protocol.RelayID, bool) {
	var best *suspect
	m.nextSelectionAt = Never
	m.queue = slices.DeleteFunc(m.queue, func(record *suspect) bool {
		if now.Sub(record.dueAt) > m.epochLength {
			record.dueAt = 0
		}
		return record.dueAt == 0
	})
	for _, record := range m.queue {
		switch {
		case record.dueAt > now:
			m.nextSelectionAt = min(m.nextSelectionAt, record.dueAt)
		case !m.canStartCheck(now, record):
			m.nextSelectionAt = min(m.nextSelectionAt, now.Add(m.epochLength/20))
		case best == nil || record.getRank(now) > best.getRank(now):
			best = record
		}
	}
	if best == nil {
		return 0, false
	}
	best.dueAt, best.isSelected, best.expense = 0, true, m.budget.reserveCheck(best.getUrgency(now))
	m.nextSelectionAt, m.queue = now, slices.DeleteFunc(m.queue, func(record *suspect) bool { return record == best })
	return best.id, true
}

// canStartCheck defers most checks while the court is full. Peers exceed their share when most of them check at
// once, which the total of all audit traffic can afford only while the court stays below its own.
func (m *PeerMonitor) canStartCheck(now protocol.Timestamp, record *suspect) bool {
	reason := record.getUrgency(now)
	switch {
	case !m.traffic.IsCourtFull:
		return m.budget.coversCheck(now, reason)
	case reason != urgencyCorroborated:
		return false
	case record.claimsLoss(now):
		return m.budget.coversCheck(now, reason)
	default:
		// Every peer hears of a recurring outage, so none exceeds its allowance for it.
		return m.budget.coversCheck(now, urgencyOutage)
	}
}

// StartAudit implements Selector. It returns nil when the reports are few for the relay's audience.
func (m *PeerMonitor) StartAudit(now protocol.Timestamp, relay protocol.RelayID, target *apiv1.AuditTarget) *Audit {
	record, design := m.suspects[relay], newSamplingDesign(m.epochLength, target, 0, 1)
	record.setAudience(target)
	if design.isEmpty() || record.getCheckTime() > now {
		m.releaseSuspect(now, record)
		if !design.isEmpty() {
			m.queueSuspect(now, record)
		}
		return nil
	}
	record.audit = newAudit(relay, planCheck(now, record), design, newFixedBudget(m.budget.getCheckLimit()), now, m.random)
	return record.audit
}

// SkipSuspect implements Selector. Later reports can queue the relay again.
func (m *PeerMonitor) SkipSuspect(now protocol.Timestamp, relay protocol.RelayID) {
	record := m.suspects[relay]
	m.releaseSuspect(now, record)
	record.eligibleAt = now.Add(m.epochLength / 20)
}

// FinishAudit implements Selector.
func (m *PeerMonitor) FinishAudit(now protocol.Timestamp, audit *Audit) (Accusation, bool) {
	record := m.suspects[audit.accused]
	accusation, isPositive := audit.getAccusation()
	// Sources are wrong only when the check saw no fault that explains their reports.
	if !isPositive && audit.answeredCount >= minAnsweredCount && audit.missCount < observedLossMissCount {
		record.cleanChecks.add(now, penaltyEpochCount*m.epochLength, 1)
		if accusation.Samples.UnavailableCount == 0 {
			for id := range record.sources {
				m.sources.addPenalty(now, id)
			}
		}
	}
	sawLoss := !isPositive && hasSeenLoss(audit)
	m.releaseSuspect(now, record)
	if sawLoss {
		// The relay's subscribers may all have left, so no report will come.
		record.addOwnLoss(now)
		m.queueSuspect(now, record)
	}
	return accusation, isPositive
}

func (m *PeerMonitor) releaseSuspect(now protocol.Timestamp, record *suspect) {
	m.budget.settleCheck(now, record.expense, record.audit)
	if record.audit != nil {
		record.resetScores()
	}
	record.isSelected, record.audit, record.expense = false, nil, nil
	if len(m.queue) > 0 {
		m.nextSelectionAt = now
	}
}
