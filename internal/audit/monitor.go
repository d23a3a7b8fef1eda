package audit

import (
	"math/rand/v2"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// Accusation is the content of a FlagRelay or a SentinelRecord.
type Accusation struct {
	Accused protocol.RelayID
	Charge  apiv1.Charge
	Samples *apiv1.SampleSummary
}

// Traffic is the load from which a Monitor derives its budget.
type Traffic struct {
	// DeliveriesPerEpoch is, for a peer, the network's deliveries divided by its active relays; for a sentinel,
	// its sponsor's deliveries divided by its shards.
	DeliveriesPerEpoch float64
	// HasSentinel tells a peer that a sentinel watches the same streams, so that it checks later and less.
	HasSentinel bool
}

// monitorRole is what differs between a peer and a sentinel.
type monitorRole interface {
	setTraffic(now protocol.Timestamp, traffic Traffic)
	// addReport runs for each credible report, before its suspect may be queued.
	addReport(now protocol.Timestamp, suspect *suspect, report Report, credibility float64)
	// getRequiredScore returns the score at which suspect is queued.
	getRequiredScore(now protocol.Timestamp, suspect *suspect) float64
	// getQueueDelay returns the time between queuing a suspect and auditing it.
	getQueueDelay() time.Duration
	// getBudgetDelay returns 0 when the budget covers another audit, and otherwise the time to wait for it.
	getBudgetDelay(now protocol.Timestamp) time.Duration
	// startAudit returns nil when the suspect is not worth an audit.
	startAudit(now protocol.Timestamp, suspect *suspect, target *apiv1.AuditTarget) *Audit
	finishAudit(suspect *suspect, isPositive bool)
	// canTriage reports whether a suspect without a clean audit may be audited briefly, whatever its rank.
	canTriage(now protocol.Timestamp) bool
	// getMinRank returns the rank below which a due suspect waits.
	getMinRank(now protocol.Timestamp) float64
	// followDeparture runs after each credible departure, and after the start of an audit.
	followDeparture(now protocol.Timestamp, suspect *suspect)
}

// Monitor ranks reported relays, audits the most suspect within a budget, and discredits sources that proved wrong.
//
// The driver passes it reports and calls SelectSuspect at GetNextTime. It answers each selection with
// StartAudit or SkipSuspect, runs the audit, and passes it to FinishAudit.
type Monitor struct {
	epochLength time.Duration
	random      *rand.Rand
	role        monitorRole
	sources     sourceTable
	suspects    map[protocol.RelayID]*suspect
	// queue and selected are in insertion order, so that a seeded run is reproducible.
	queue        []protocol.RelayID
	selected     []*suspect
	lastPrunedAt protocol.Timestamp
	// earliestDueAt is the earliest dueAt in queue, or Never. nextSelectionAt spaces the calls of SelectSuspect.
	earliestDueAt, nextSelectionAt protocol.Timestamp
}

func newMonitor(epochLength time.Duration, sourceCapacity int, random *rand.Rand) *Monitor {
	return &Monitor{
		epochLength: epochLength, random: random, sources: newSourceTable(epochLength, sourceCapacity),
		suspects: map[protocol.RelayID]*suspect{}, earliestDueAt: Never,
	}
}

// GetTickInterval returns the least time between two rounds of SelectSuspect calls.
func GetTickInterval(epochLength time.Duration) time.Duration {
	return max(epochLength/1200, 100*time.Millisecond)
}

// SetTraffic sets the budget. A Monitor starts no audit before the first call.
func (m *Monitor) SetTraffic(now protocol.Timestamp, traffic Traffic) {
	m.role.setTraffic(now, traffic)
}

// HasQueuedSuspects reports whether SelectSuspect can return a relay without another report.
func (m *Monitor) HasQueuedSuspects() bool { return len(m.queue) > 0 }

// GetNextTime returns when SelectSuspect is next worth calling, or Never. A report or a finished audit can advance it.
func (m *Monitor) GetNextTime(now protocol.Timestamp) protocol.Timestamp {
	if m.earliestDueAt > now {
		return m.earliestDueAt
	}
	return max(m.nextSelectionAt, now)
}

// departureRank is the number of ordinary reports that one departure is worth.
const departureRank = 8

func (m *Monitor) queueSuspect(now protocol.Timestamp, relay protocol.RelayID, record *suspect) {
	if record.dueAt == 0 && !record.isSelected && m.getScore(now, record) >= m.role.getRequiredScore(now, record) {
		if !record.needsAgedAudit {
			record.peakRank = m.getReportRank(now, record)
		}
		record.dueAt = max(record.eligibleAt, now.Add(m.role.getQueueDelay()))
		m.queue, m.earliestDueAt = append(m.queue, relay), min(m.earliestDueAt, record.dueAt)
	}
}

// pruneSuspects discards, once in each epoch, the relays whose score and audit history have decayed.
func (m *Monitor) pruneSuspects(now protocol.Timestamp) {
	if now.Sub(m.lastPrunedAt) < m.epochLength {
		return
	}
	m.lastPrunedAt = now
	for relay, record := range m.suspects {
		if record.dueAt == 0 && !record.isSelected && m.getScore(now, record) < 0.01 && m.getCleanCount(now, record) < 0.2 {
			delete(m.suspects, relay)
		}
	}
}

// getQueueTimeout is how long a suspect waits for budget. One that many subscribers left is not reported again.
func getQueueTimeout(epochLength time.Duration, suspect *suspect) time.Duration {
	if suspect.peakRank >= 4*departureRank {
		return budgetEpochCount * epochLength
	}
	return epochLength
}

// SelectSuspect returns the due suspect with the highest rank, when the budget covers an audit. The caller
// repeats it until it returns false.
func (m *Monitor) SelectSuspect(now protocol.Timestamp) (protocol.RelayID, bool) {
	m.earliestDueAt = Never
	if len(m.queue) == 0 {
		return 0, false
	}
	var best protocol.RelayID
	minRank, canTriage := m.role.getMinRank(now), m.role.canTriage(now)
	bestRank, budgetDelay, kept := -1.0, m.role.getBudgetDelay(now), m.queue[:0]
	m.nextSelectionAt = now.Add(max(GetTickInterval(m.epochLength), budgetDelay))
	for _, relay := range m.queue {
		record := m.suspects[relay]
		if record.dueAt == 0 || now.Sub(record.dueAt) > getQueueTimeout(m.epochLength, record) {
			record.dueAt = 0
			continue
		}
		kept, m.earliestDueAt = append(kept, relay), min(m.earliestDueAt, record.dueAt)
		if budgetDelay == 0 && record.dueAt <= now {
			if record.peakRank > bestRank && (record.peakRank >= minRank || (canTriage && record.isEligibleForTriage())) {
				best, bestRank = relay, record.peakRank
			}
		}
	}
	m.queue = kept
	if best == 0 {
		return 0, false
	}
	record := m.suspects[best]
	record.dueAt, record.isSelected, record.isTriaged = 0, true, canTriage && record.isEligibleForTriage()
	m.queue = deleteFirst(m.queue, best)
	m.selected = append(m.selected, record)
	return best, true
}

// SkipSuspect ends a selection without an audit, or abandons a running audit: the relay is gone or already on
// trial, or its AuditTarget could not be read. Later reports can queue it again.
func (m *Monitor) SkipSuspect(now protocol.Timestamp, relay protocol.RelayID) {
	record := m.suspects[relay]
	if record.audit != nil {
		m.role.finishAudit(record, false)
	}
	m.releaseSuspect(record, now.Add(m.epochLength/20))
}

func (m *Monitor) releaseSuspect(record *suspect, eligibleAt protocol.Timestamp) {
	record.isSelected, record.audit, record.eligibleAt = false, nil, eligibleAt
	m.selected = deleteFirst(m.selected, record)
}

// StartAudit starts the audit of a selected relay. It returns nil, and ends the selection, when target shows that
// the reports are few for the relay's traffic or that there is nothing to sample.
func (m *Monitor) StartAudit(now protocol.Timestamp, relay protocol.RelayID, target *apiv1.AuditTarget) *Audit {
	record := m.suspects[relay]
	record.owedDeliveries, record.reporterCount = GetOwedDeliveries(target), countReporters(target)
	record.audit = m.role.startAudit(now, record, target)
	if record.audit == nil {
		m.releaseSuspect(record, now)
		return nil
	}
	record.audit.accused = relay
	m.role.followDeparture(now, record)
	return record.audit
}

// FinishAudit ends the selection of a finished audit's relay and returns the accusation that the audit supports.
func (m *Monitor) FinishAudit(now protocol.Timestamp, audit *Audit) (Accusation, bool) {
	record := m.suspects[audit.accused]
	accusation := Accusation{Accused: audit.accused, Samples: audit.GetSummary()}
	switch {
	case audit.plan.policy != nil:
		accusation.Charge = audit.plan.policy.getCharge()
	case audit.loss.isPositive:
		accusation.Charge = apiv1.Charge_CHARGE_DROPPING
	case audit.availability.isPositive:
		accusation.Charge = apiv1.Charge_CHARGE_UNAVAILABLE
	}
	isPositive := accusation.Charge != apiv1.Charge_CHARGE_UNSPECIFIED
	m.role.finishAudit(record, isPositive)
	m.releaseSuspect(record, now.Add(m.epochLength/20))
	record.isUnexplained, record.departures, record.outageDepartures = false, decayingCount{}, decayingCount{}
	// Sources are wrong only when the audit ran to a clean end and saw no outage that explains their reports.
	if record.needsAgedAudit {
		record.score.add(now, m.getScoreTimeConstant(), m.role.getRequiredScore(now, record)+1)
	} else if !isPositive && audit.loss.credit <= 0 && audit.answeredCount >= minAnsweredCount {
		record.cleanAudits.add(now, penaltyEpochCount*m.epochLength, 1)
		if accusation.Samples.UnavailableCount == 0 && audit.missCount < observedLossMissCount && (!record.isTriaged || audit.missCount == 0) {
			for id := range record.sources {
				m.sources.addPenalty(now, id)
			}
		}
	} else if !isPositive && audit.missCount >= 2*observedLossMissCount {
		// The audit ended while it still saw loss. The relay's subscribers may all have left, so no report will come.
		record.score.add(now, m.getScoreTimeConstant(), m.role.getRequiredScore(now, record)+1)
	}
	if !isPositive {
		m.queueSuspect(now, audit.accused, record)
	}
	if record.dueAt == 0 {
		record.sources = nil
	}
	return accusation, isPositive
}

func deleteFirst[T comparable](values []T, value T) []T {
	if index := slices.Index(values, value); index >= 0 {
		return slices.Delete(values, index, index+1)
	}
	return values
}
