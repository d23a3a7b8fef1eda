package world

import (
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sim/adversary"
	"github.com/streamjury/streamjury/internal/wire"
)

// sample is one covert subscription. It is classified as package covert classifies a real one.
type sample struct {
	run      *auditRun
	request  audit.SampleRequest
	stream   *stream
	delivery adversary.Delivery
	// trace is nil until the window opens; witness is nil without a witness.
	trace, witness *audit.Trace
	// statedHead is the head that the accused's next Pong states.
	statedHead protocol.Sequence
	// isWindowOpen is false while the sample waits for messages that only the witness has delivered.
	isWindowOpen bool
	isClosed     bool
	messageCount int
	byteCount    float64
	// lateCount is the number of the window's messages that were delayed, or queued behind a delayed one.
	lateCount         int
	hasStoppedReading bool
}

// convertToTime converts a time since traffic start for audit.Trace.
func convertToTime(instant time.Duration) time.Time { return launchTime.Time().Add(instant) }

func (w *world) openSample(run *auditRun, request audit.SampleRequest) {
	opened := &sample{run: run, request: request, stream: &w.streams[request.Stream-1], delivery: adversary.Delivery{
		SubscriberID: w.random.Uint64(), SubscribedAt: w.now, IsRecognized: run.spender != SpenderSentinel,
	}}
	run.samples = append(run.samples, opened)
	if !opened.stream.isServedBy(run.accused) {
		w.scheduleAfter(w.roundTrip, func() { w.closeSample(opened, audit.SampleResult{}) })
		return
	}
	opened.addCost(1, subscriptionSize)
	if request.Witnessed {
		opened.addCost(1, subscriptionSize)
	}
	// A subscription takes three round trips: TCP, TLS and Subscribe.
	w.scheduleAfter(3*w.roundTrip+request.Age, func() { w.openWindow(opened) })
}

func (s *sample) addCost(messageCount int, messageSize float64) {
	s.messageCount, s.byteCount = s.messageCount+messageCount, s.byteCount+float64(messageCount)*messageSize
}

// addAgingCost charges the messages, heartbeats and last ping of the time before an aged sample's window.
func (w *world) addAgingCost(aged *sample) {
	for start := w.now - aged.request.Age; start < w.now; start += w.heartbeatInterval {
		if count := w.traffic.countMessages(aged.stream.Index, start, min(w.now, start+w.heartbeatInterval)); count > 0 {
			aged.addCost(count, aged.stream.messageSize)
		} else {
			aged.addCost(1, frameOverhead)
		}
	}
	aged.addCost(1, pingSize)
}

func (w *world) openWindow(opened *sample) {
	accused := opened.run.accused
	if opened.isClosed {
		return
	}
	if accused.isDown || accused.availability == adversary.Refusing {
		w.closeSample(opened, audit.SampleResult{Outcome: audit.OutcomeUnavailable, IsDeclared: true})
		return
	}
	if opened.request.Age > 0 {
		w.addAgingCost(opened)
	}
	opened.statedHead, opened.isWindowOpen = opened.stream.head, true
	opened.trace = audit.NewTrace(opened.stream.head, accused.availability == adversary.Stalled)
	if opened.request.Witnessed {
		opened.witness = audit.NewTrace(opened.stream.head, false)
	}
	opened.stream.samples = append(opened.stream.samples, opened)
	w.scheduleAfter(opened.request.Duration, func() { w.closeWindow(opened) })
}

func (w *world) deliverToSample(open *sample) {
	head, accused := open.stream.head, open.run.accused
	published := wire.Message{Sequence: head, Previous: head - 1, PublishedAtMicros: convertToTime(w.now).UnixMicro()}
	if open.witness != nil && open.isWindowOpen {
		open.addCost(1, open.stream.messageSize)
		open.witness.AddMessage(published, convertToTime(w.now))
	}
	action := adversary.Forward
	switch {
	case !accused.isServing():
		open.trace.SetStalled(true)
		action = adversary.Conceal
	case accused.policy != nil:
		action = w.decideDelivery(accused, open.stream, open.delivery)
	case w.random.Float64() < w.scenario.Relays.LossRate:
		action = adversary.Drop
	}
	if action != adversary.Conceal {
		open.statedHead = head
	}
	// After its window a sample reads at most one message, and nothing passes a delayed one before it times out.
	if action != adversary.Conceal && action != adversary.Drop && (open.isWindowOpen || (open.lateCount == 0 && !open.hasStoppedReading)) {
		open.hasStoppedReading = !open.isWindowOpen
		open.addCost(1, open.stream.messageSize)
	}
	if action == adversary.Forward || action == adversary.Delay {
		open.trace.AddMessage(published, convertToTime(w.now))
		if open.isWindowOpen && (open.lateCount > 0 || action == adversary.Delay) {
			open.lateCount++
		}
	}
}

func (w *world) closeWindow(open *sample) {
	if open.isClosed {
		return
	}
	open.isWindowOpen = false
	open.addCost(1, pingSize)
	open.trace.StateHead(open.statedHead)
	hadGap := open.trace.HasGap()
	if open.request.CrossChecked {
		open.addCost(1, subscriptionSize)
		open.trace.StateHead(open.stream.head)
	}
	deliveredCount, missedCount := open.trace.CountWindow(open.request.Duration, open.request.Duration, w.random)
	served, unavailable := audit.SampleResult{Outcome: audit.OutcomeServed, DeliveredCount: deliveredCount}, audit.SampleResult{Outcome: audit.OutcomeUnavailable}
	unavailable.IsDeclared = open.trace.WasStalled()
	var owed []audit.Arrival
	if open.witness != nil {
		owed = open.trace.ListOwedArrivals(open.witness, convertToTime(open.delivery.SubscribedAt), convertToTime(w.now+1))
	}
	open.trace.CloseWindow()
	accused, deadline := open.run.accused, open.stream.Tier.DeadlineS.Duration()
	switch {
	case missedCount > 0:
		w.closeSample(open, audit.SampleResult{Outcome: audit.OutcomeMissed, DeliveredCount: deliveredCount, MissedCount: missedCount, IsConcealed: !hadGap})
	case accused.isDown || accused.availability == adversary.Refusing:
		w.closeSample(open, unavailable)
	case open.lateCount > 0:
		unavailable.BehindCount = float64(open.lateCount)
		w.scheduleAfter(deadline, func() { w.closeSample(open, unavailable) })
	case open.trace.CountBehind(owed, deadline) > 0:
		w.scheduleAt(owed[len(owed)-1].ArrivedAt.Sub(convertToTime(0))+deadline, func() {
			if unavailable.BehindCount = float64(open.trace.CountBehind(owed, deadline)); unavailable.BehindCount > 0 {
				w.closeSample(open, unavailable)
			} else {
				w.closeSample(open, served)
			}
		})
	case open.trace.WasStalled() && open.witness == nil:
		w.closeSample(open, unavailable)
	case open.trace.WasStalled() && deliveredCount == 0:
		w.closeSample(open, audit.SampleResult{})
	default:
		w.closeSample(open, served)
	}
}

// closeSample records the result, unless the sample was closed before.
func (w *world) closeSample(open *sample, result audit.SampleResult) {
	if open.isClosed {
		return
	}
	run := open.run
	open.isClosed = true
	isThis := func(other *sample) bool { return other == open }
	open.stream.samples, run.samples = slices.DeleteFunc(open.stream.samples, isThis), slices.DeleteFunc(run.samples, isThis)
	if result.Outcome == audit.OutcomeUnavailable && !open.stream.isServedBy(run.accused) {
		result.Outcome = audit.OutcomeInconclusive
	}
	// The sentinel's issuer runs in its process.
	if run.spender != SpenderSentinel && run.takeTicket() {
		open.addCost(1, 0)
	}
	result.Cost = open.messageCount
	w.countAudit(run.spender, open.messageCount, open.byteCount)
	run.audit.Record(w.getTimestamp(), open.request, result)
	w.pollAudit(run)
}
