package world

import (
	"time"

	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

// Sizes in bytes. A subscription includes its TLS handshake and its part of a ticket request; its size
// is calibrated on a real-process run of scenarios/agreement.toml.
const (
	subscriptionSize = 1550
	pingSize         = 70
	probeSize        = 1820
	receiptSize      = 260
	transactionSize  = 240

	// A ticket request fetches for twice as many samples as the one before, between these limits.
	minTicketBatch = 16
	maxTicketBatch = 170
)

// auditRun drives one audit.Audit.
type auditRun struct {
	audit   *audit.Audit
	accused *relay
	spender Spender
	// onEnd runs once, after every sample is recorded.
	onEnd   func()
	samples []*sample
	// wakeAt is the time of the earliest pending timer.
	wakeAt    time.Duration
	isStopped bool

	ticketCount, ticketBatch int
}

// startAudit begins to sample once the first tickets have arrived.
func (w *world) startAudit(examination *audit.Audit, accused *relay, spender Spender, onEnd func()) *auditRun {
	run := &auditRun{audit: examination, accused: accused, spender: spender, onEnd: onEnd, wakeAt: workload.Never}
	w.scheduleAfter(2*w.roundTrip, func() {
		examination.SetWakeup(func() { w.schedulePoll(run) })
		w.pollAudit(run)
	})
	w.followTarget(run)
	return run
}

func (w *world) followTarget(run *auditRun) {
	w.scheduleAfter(audit.GetTargetInterval(w.epochLength), func() {
		if run.isStopped {
			return
		}
		if accused := run.accused; run.audit.NeedsTarget() {
			// Auditors of one relay share a read, which is the most expensive step of a run.
			if accused.target == nil || w.now-accused.targetAt > audit.GetTargetInterval(w.epochLength)/2 {
				accused.target, accused.targetAt = w.ledger.GetAuditTarget(accused.id), w.now
			}
			run.audit.UpdateTarget(accused.target)
		}
		w.followTarget(run)
	})
}

func (w *world) pollAudit(run *auditRun) {
	if run.isStopped {
		return
	}
	for request, isDue := run.audit.Poll(w.getTimestamp()); isDue; request, isDue = run.audit.Poll(w.getTimestamp()) {
		w.openSample(run, request)
	}
	if run.audit.IsDone() {
		w.stopAudit(run)
	} else {
		w.schedulePoll(run)
	}
}

func (w *world) schedulePoll(run *auditRun) {
	wakeAt := w.now + time.Millisecond
	if !run.audit.IsDone() {
		wakeAt = max(wakeAt, run.audit.GetNextTime().Sub(launchTime))
	}
	if wakeAt < run.wakeAt {
		run.wakeAt = wakeAt
		w.scheduleAt(wakeAt, func() {
			if run.wakeAt == wakeAt {
				run.wakeAt = workload.Never
				w.pollAudit(run)
			}
		})
	}
}

// stopAudit closes the samples in flight as inconclusive, and ends the run.
func (w *world) stopAudit(run *auditRun) {
	if run.isStopped {
		return
	}
	run.isStopped = true
	for len(run.samples) > 0 {
		w.closeSample(run.samples[len(run.samples)-1], audit.SampleResult{})
	}
	run.onEnd()
}

// takeTicket reports whether the sample needed a new ticket request.
func (r *auditRun) takeTicket() bool {
	if r.ticketCount--; r.ticketCount >= 0 {
		return false
	}
	r.ticketBatch = min(max(2*r.ticketBatch, minTicketBatch), maxTicketBatch)
	r.ticketCount = r.ticketBatch
	return true
}
