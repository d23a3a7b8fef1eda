package audit

import (
	"math/rand/v2"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// sentinelSourceCapacity bounds the subscribers that a sentinel remembers.
	sentinelSourceCapacity = 1 << 18
	// maxSentinelAudits bounds one sentinel's concurrent audits.
	maxSentinelAudits = 8192
	// reviewsPerEpoch is how often a sentinel resets its price and its audits' shares.
	reviewsPerEpoch = 300
	// minCleanSamples without a miss or failure, in a whole epoch, discredit the sources of a relay's reports.
	minCleanSamples = 60
	// minAuditLevel is the level at which an audit starts, and minOutageLevel that from which a report of an outage
	// starts witnessed samples.
	minAuditLevel  = 0.1
	minOutageLevel = 2
	// faultLevel is the level of a relay while its samples show a fault.
	faultLevel = 8
	// creditPerLevel is the number of deliveries that are sampled at once when reports raise a level by 1.
	creditPerLevel = 20
	// Reports cannot raise the level of a relay that has shown loss, so from repeatLevel on one buys repeatCredit.
	repeatLevel  = 5
	repeatCredit = 50
	// minReportCredibility is required of a report that starts samples by itself.
	minReportCredibility = 0.1
)

// Sentinel is the Selector of a sponsor. It samples each relay at a rate in proportion to its level, the logarithm of
// its suspicion over a price, and sets the price so that the rates fit its budget. A miss raises the rate further,
// until the evidence alone carries a jury. See journal/sentinel-search.md.
type Sentinel struct {
	epochLength time.Duration
	sponsor     protocol.SponsorID
	random      *rand.Rand
	sources     sourceTable
	allocator   allocator
	relaysByID  map[protocol.RelayID]*watchedRelay
	// relays and queue are in insertion order, so that a seeded run is reproducible.
	relays, queue []*watchedRelay
	selectedCount int
	reviewAt      protocol.Timestamp
}

// NewSentinel returns the Selector with which a sponsor watches the relays of its streams.
func NewSentinel(epochLength time.Duration, sponsor protocol.SponsorID, random *rand.Rand) *Sentinel {
	return &Sentinel{
		epochLength: epochLength, sponsor: sponsor, random: random, sources: newSourceTable(epochLength, sentinelSourceCapacity),
		allocator: newAllocator(epochLength), relaysByID: map[protocol.RelayID]*watchedRelay{},
	}
}

// SetTraffic implements Selector.
func (s *Sentinel) SetTraffic(now protocol.Timestamp, traffic Traffic) {
	s.allocator.setTraffic(now, traffic.DeliveriesPerEpoch)
}

// WatchRelays names the relays of the sponsor's streams; the driver calls it at least once in each epoch. The sentinel
// looks each of them up about once in an epoch, and samples those that too few subscribers could report.
func (s *Sentinel) WatchRelays(now protocol.Timestamp, relays []protocol.RelayID) {
	for _, id := range relays {
		if relay := s.getRelay(id); relay.surveyAt == 0 {
			relay.surveyAt = now.Add(scaleDuration(s.epochLength, s.random.Float64()))
			relay.surveyAt = max(relay.surveyAt, relay.lookedUpAt.Add(s.epochLength))
		}
	}
}

func (s *Sentinel) getRelay(id protocol.RelayID) *watchedRelay {
	relay := s.relaysByID[id]
	if relay == nil {
		relay = &watchedRelay{id: id}
		s.relaysByID[id], s.relays = relay, append(s.relays, relay)
	}
	return relay
}

func (s *Sentinel) getLevel(now protocol.Timestamp, relay *watchedRelay) float64 {
	// After a fault that samples showed, the level falls as a suspicion's does, whatever the price.
	decay := float64(now-relay.faultSeenAt) / float64(getSuspicionTimeConstant(s.epochLength).Milliseconds())
	return max(faultLevel-decay, s.allocator.getLevel(relay.getSuspicion(now, s.epochLength)))
}

// AddReport implements Selector.
func (s *Sentinel) AddReport(now protocol.Timestamp, report Report) bool {
	s.allocator.reports.spend(reportsPerForwarded)
	credibility := s.sources.admitReport(now, report)
	if credibility == 0 {
		return false
	}
	relay := s.getRelay(report.Accused)
	oldLevel := s.getLevel(now, relay)
	relay.addReport(now, s.epochLength, report, credibility)
	level := s.getLevel(now, relay)
	// The loss may be intermittent, so the time just after a report is the best one for samples.
	credit, policy, isCredible := creditPerLevel*(level-oldLevel), relay.policy, credibility > minReportCredibility
	if policy == nil {
		relay.credit, relay.reportedUntil = relay.credit+credit, now.Add(s.epochLength/40)
		s.queueRelay(now, relay, level)
		return isCredible
	}
	isBetweenLosses := policy.fresh.missCount >= sustainedMissCount && policy.fresh.credit < creditPerMiss/4 && level >= repeatLevel
	if isCredible && isBetweenLosses && report.MissedCount > 0 && now.Sub(relay.reportedUntil) > s.epochLength/10 {
		credit += repeatCredit
	}
	if policy.fresh.credit += credit; credit > creditPerLevel/2 {
		relay.reportedUntil = now.Add(s.epochLength / 40)
	}
	if isCredible && report.Unavailable && level >= minOutageLevel {
		policy.availability.expectOutage(now)
	}
	policy.audit.reschedule(now)
	return isCredible
}

func (s *Sentinel) queueRelay(now protocol.Timestamp, relay *watchedRelay, level float64) {
	isSurveyDue := relay.surveyAt != 0 && relay.surveyAt <= now
	if (level >= minAuditLevel || isSurveyDue) && !relay.isSelected && relay.eligibleAt <= now && s.selectedCount < maxSentinelAudits {
		relay.isSelected, relay.surveyAt, s.queue = true, 0, append(s.queue, relay)
		s.selectedCount++
	}
}

// GetNextTime implements Selector.
func (s *Sentinel) GetNextTime(now protocol.Timestamp) protocol.Timestamp {
	switch {
	case len(s.queue) > 0:
		return now
	case len(s.relays) == 0:
		return Never
	default:
		return max(now, s.reviewAt)
	}
}

// SelectSuspect implements Selector.
func (s *Sentinel) SelectSuspect(now protocol.Timestamp) (protocol.RelayID, bool) {
	if now >= s.reviewAt {
		s.reviewAt = now.Add(s.epochLength / reviewsPerEpoch)
		s.reviewRelays(now)
	}
	if len(s.queue) == 0 {
		return 0, false
	}
	relay := s.queue[0]
	s.queue = s.queue[1:]
	return relay.id, true
}

// SkipSuspect implements Selector.
func (s *Sentinel) SkipSuspect(now protocol.Timestamp, id protocol.RelayID) {
	relay := s.relaysByID[id]
	relay.reporterCount = 0
	s.releaseRelay(relay, now.Add(s.epochLength/20))
}

func (s *Sentinel) releaseRelay(relay *watchedRelay, eligibleAt protocol.Timestamp) {
	if relay.policy != nil {
		if relay.credit, relay.availability = relay.policy.fresh.credit, nil; relay.policy.getCharge() == apiv1.Charge_CHARGE_UNSPECIFIED {
			relay.availability = relay.policy.availability
		}
	}
	relay.isSelected, relay.eligibleAt, relay.policy = false, eligibleAt, nil
	s.selectedCount--
}

// StartAudit implements Selector.
func (s *Sentinel) StartAudit(now protocol.Timestamp, id protocol.RelayID, target *apiv1.AuditTarget) *Audit {
	relay := s.relaysByID[id]
	oldLevel := s.getLevel(now, relay)
	relay.setTarget(now, target)
	level := s.getLevel(now, relay)
	if level < minAuditLevel {
		s.releaseRelay(relay, now)
		return nil
	}
	if relay.credit > 0 {
		relay.credit += creditPerLevel * max(0, level-oldLevel)
	}
	if relay.policy = newSentinelPolicy(s, now, relay, target); relay.policy == nil {
		s.SkipSuspect(now, id)
		return nil
	}
	if level >= minOutageLevel && relay.outageCount.getValue(now, s.epochLength/20) > 0.5 {
		relay.policy.availability.expectOutage(now)
		relay.policy.audit.reschedule(now)
	}
	return relay.policy.audit
}

// FinishAudit implements Selector.
func (s *Sentinel) FinishAudit(now protocol.Timestamp, audit *Audit) (Accusation, bool) {
	relay := s.relaysByID[audit.accused]
	accusation, isPositive := audit.getAccusation()
	eligibleAt := now
	if isPositive {
		eligibleAt = now.Add(s.epochLength / 20)
	} else if !audit.NeedsTarget() && audit.answeredCount >= minCleanSamples && now.Sub(audit.startedAt) >= s.epochLength {
		for id := range relay.sources {
			s.sources.addPenalty(now, id)
		}
		relay.sources = nil
	}
	s.releaseRelay(relay, eligibleAt)
	s.queueRelay(now, relay, s.getLevel(now, relay))
	return accusation, isPositive
}
