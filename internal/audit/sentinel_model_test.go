package audit

import (
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// sentinelModel drives a Sentinel and its concurrent audits in steps of one second.
type sentinelModel struct {
	sentinel *Sentinel
	now      protocol.Timestamp
	// accused is the behavior of accusedID, and others that of every other relay.
	accused, others behavior
	target          *apiv1.AuditTarget
	// onSecond may add reports.
	onSecond func(elapsed time.Duration)
	audits   []*Audit
	pending  []modelSample
	// costs holds the messages of each second.
	costs []int
}

type modelSample struct {
	audit   *Audit
	request SampleRequest
}

var departure = Report{MissedCount: 4, ReceivedCount: 36}

func newSentinelModel(seed int, deliveriesPerEpoch float64, accused *behavior) *sentinelModel {
	model := &sentinelModel{sentinel: NewSentinel(testEpoch, 1, newRandom(seed)), now: testStart, target: newTarget()}
	if accused != nil {
		model.accused = *accused
	}
	model.sentinel.SetTraffic(testStart, Traffic{DeliveriesPerEpoch: deliveriesPerEpoch})
	return model
}

// runUntilAccusation returns the first accusation's charge and time, or 0 and duration.
func (m *sentinelModel) runUntilAccusation(duration time.Duration) (apiv1.Charge, time.Duration) {
	for ; m.now.Sub(testStart) < duration; m.now = m.now.Add(time.Second) {
		if m.onSecond != nil {
			m.onSecond(m.now.Sub(testStart))
		}
		for relay, isSelected := m.sentinel.SelectSuspect(m.now); isSelected; relay, isSelected = m.sentinel.SelectSuspect(m.now) {
			if started := m.sentinel.StartAudit(m.now, relay, m.target); started != nil {
				m.audits = append(m.audits, started)
			}
		}
		m.costs = append(m.costs, m.recordSamples())
		for _, running := range slices.Clone(m.audits) {
			if accusation, isPositive := m.pollAudit(running); isPositive {
				return accusation.Charge, m.now.Sub(testStart)
			}
		}
	}
	return apiv1.Charge_CHARGE_UNSPECIFIED, duration
}

func (m *sentinelModel) recordSamples() (cost int) {
	m.pending = slices.DeleteFunc(m.pending, func(sample modelSample) bool {
		if sample.request.OpenedAt.Add(sample.request.Age+sample.request.Duration) > m.now {
			return false
		}
		relay := m.others
		if sample.audit.accused == accusedID {
			relay = m.accused
		}
		result := relay.takeSample(m.target, sample.request, m.sentinel.random)
		sample.audit.Record(m.now, sample.request, result)
		cost += result.Cost
		return true
	})
	return cost
}

// pollAudit opens the samples of the next second.
func (m *sentinelModel) pollAudit(running *Audit) (Accusation, bool) {
	for instant := m.now; instant < m.now.Add(time.Second); instant = max(instant+1, running.GetNextTime()) {
		for request, isDue := running.Poll(instant); isDue; request, isDue = running.Poll(instant) {
			m.pending = append(m.pending, modelSample{running, request})
		}
	}
	if !running.IsDone() {
		return Accusation{}, false
	}
	m.audits = slices.DeleteFunc(m.audits, func(other *Audit) bool { return other == running })
	return m.sentinel.FinishAudit(m.now, running)
}
