package covert

import (
	"context"
	"time"

	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/wire"
)

const (
	// minResponseTimeout keeps a stream's short deadline from turning a slow handshake into a failure.
	minResponseTimeout = 2 * time.Second
	// witnessOverlap is how long the witness stays subscribed beyond the window, while the accused is being dialed.
	witnessOverlap = 500 * time.Millisecond
	// subscribeRoundTripCount covers the TLS handshake and the subscribe exchange of a cross-check.
	subscribeRoundTripCount = 2
)

// sample is one covert subscription to the accused, with its witness when it has one.
type sample struct {
	*session
	request audit.SampleRequest
	accused *subscription
	// deadline is the stream's; responseTimeout bounds a subscribe or ping exchange.
	deadline        time.Duration
	responseTimeout time.Duration
	// stopWitness ends the witness's subscription and returns its trace. It is nil without a witness.
	stopWitness func() *audit.Trace
	// crossCheck is nil until a second key has asked the accused for its head.
	crossCheck *subscription
}

func (s *session) takeSample(ctx context.Context, request audit.SampleRequest) audit.SampleResult {
	result := s.runSubscriptions(ctx, request)
	result.Cost += s.tickets.takeRequestCount()
	ledger := s.sampler.config.Ledger
	isIsolated := !ledger.IsConnected() || ledger.IsSharedOutage()
	s.refreshTarget(ctx, result.Outcome)
	if result.Outcome == audit.OutcomeUnavailable && (ctx.Err() != nil || isIsolated || s.isRemoved(request.Stream)) {
		result.Outcome = audit.OutcomeInconclusive
	}
	return result
}

func (s *session) runSubscriptions(ctx context.Context, request audit.SampleRequest) (result audit.SampleResult) {
	grant := s.tickets.takeTicket(ctx, request)
	if grant == nil || s.isRemoved(request.Stream) {
		return result
	}
	deadline := time.Duration(s.target.GetStreams()[request.StreamIndex].GetDeadlineMs()) * time.Millisecond
	current := &sample{
		session: s, request: request, accused: &subscription{sampler: s.sampler, grant: grant},
		deadline: deadline, responseTimeout: max(deadline, minResponseTimeout),
	}
	if request.Witnessed {
		if endpoint := s.chooseWitness(grant.route); endpoint != nil {
			witness := &subscription{sampler: s.sampler, grant: grant}
			defer func() { result.Cost += witness.finish() }()
			if witness.open(ctx, endpoint, 0, current.responseTimeout) != nil {
				return result // The auditor may be the one that is cut off.
			}
			current.followWitness(witness)
			defer current.stopWitness()
		}
	}
	result = current.observeAccused(ctx)
	result.Cost = current.accused.finish()
	s.tickets.addSpare(request.StreamIndex, grant)
	if current.crossCheck != nil {
		result.Cost += current.crossCheck.finish()
		s.tickets.addSpare(request.StreamIndex, current.crossCheck.grant)
	}
	return result
}

func (s *sample) followWitness(witness *subscription) {
	finished := make(chan struct{})
	witness.connection.SetReadDeadline(time.Now().Add(s.request.Duration + witnessOverlap))
	go func() {
		defer close(finished)
		// A witness that fails has still proved the messages that it delivered.
		_ = witness.readFrames(nil)
		witness.unsubscribe()
	}()
	s.stopWitness = func() *audit.Trace {
		witness.connection.SetReadDeadline(time.Now())
		<-finished
		return witness.trace
	}
}

// observeAccused holds the subscription for the window and classifies what it saw.
func (s *sample) observeAccused(ctx context.Context) audit.SampleResult {
	unavailable := audit.SampleResult{Outcome: audit.OutcomeUnavailable}
	openedAt := s.sampler.config.Now()
	if s.accused.open(ctx, s.getAccusedEndpoint(), s.chooseAfterSequence(s.request), s.responseTimeout) != nil {
		return audit.SampleResult{Outcome: audit.OutcomeUnavailable, IsDeclared: true}
	}
	if s.ageSubscription() != nil {
		return unavailable
	}
	// The relay's window lasts from its acknowledgement to its Pong, so the Ping leaves one round trip early.
	trace, windowStart := s.accused.trace, time.Now()
	leadTime := s.getRoundTrip()
	if s.request.CrossChecked {
		leadTime *= 1 + subscribeRoundTripCount
	}
	err := s.accused.readUntil(windowStart.Add(s.request.Duration-leadTime), s.isWindowFull)
	var admittedHead protocol.Sequence
	if err == nil && s.request.CrossChecked {
		admittedHead = s.crossCheckHead(ctx)
	}
	pingedAt := time.Now()
	var owed []audit.Arrival
	owedPeriod := pingedAt.Sub(windowStart) + s.getRoundTrip()
	if s.stopWitness != nil {
		owed = trace.ListOwedArrivals(s.stopWitness(), openedAt, s.sampler.config.Now())
	}
	if err == nil {
		// The accused may still deliver, after its Pong, what only the witness has delivered so far.
		isLast := len(owed) == 0 || trace.GetHead() >= owed[len(owed)-1].Sequence
		err = s.accused.synchronize(s.responseTimeout, isLast)
	}
	if err == nil {
		s.recordPong(s.request.Stream, trace, time.Since(pingedAt))
	}
	hadGap := trace.HasGap()
	if err == nil {
		trace.StateHead(admittedHead)
	}
	// The fastest round trip stands in for this one: a relay could otherwise thin its misses by delaying the Pong.
	deliveredCount, missedCount := s.countWindow(trace, s.request.Duration, pingedAt.Sub(windowStart)+s.getRoundTrip())
	unavailable.IsDeclared = trace.WasStalled()
	switch {
	case missedCount > 0:
		return audit.SampleResult{Outcome: audit.OutcomeMissed, DeliveredCount: deliveredCount, MissedCount: missedCount, IsConcealed: !hadGap}
	case err != nil:
		return unavailable
	case len(owed) > 0 && s.waitForOwedArrivals(owed) > 0:
		unavailable.BehindCount = float64(trace.CountBehind(owed, s.deadline)) * min(1, float64(s.request.Duration)/float64(owedPeriod))
		return unavailable
	case s.request.Witnessed && trace.WasStalled() && deliveredCount == 0:
		return audit.SampleResult{Outcome: audit.OutcomeInconclusive}
	case !s.request.Witnessed && (trace.WasStalled() || s.isPossiblyLate(s.accused.grant.publisherKey, trace.GetArrivals(), s.deadline)):
		return unavailable
	}
	return audit.SampleResult{Outcome: audit.OutcomeServed, DeliveredCount: deliveredCount}
}

// isWindowFull reports whether the publish times of the arrivals already span the window, as they do when the
// auditor reads late.
func (s *sample) isWindowFull() bool {
	arrivals := s.accused.trace.GetArrivals()
	return len(arrivals) > 1 && arrivals[len(arrivals)-1].PublishedAt.Sub(arrivals[0].PublishedAt) >= s.request.Duration
}

// crossCheckHead returns the head that the accused states to another key, or 0. A later Pong must reach that head,
// so a relay that cuts a subscriber off cannot hide behind a stale one.
func (s *sample) crossCheckHead(ctx context.Context) protocol.Sequence {
	grant := s.tickets.takeSpare(s.request.StreamIndex)
	if grant == nil {
		return 0
	}
	s.crossCheck = &subscription{sampler: s.sampler, grant: grant}
	if s.crossCheck.open(ctx, s.getAccusedEndpoint(), 0, s.responseTimeout) != nil {
		return 0
	}
	s.crossCheck.unsubscribe()
	return s.crossCheck.trace.GetHead()
}

// ageSubscription waits for the request's age, and pings after a silent heartbeat interval as a subscriber does.
func (s *sample) ageSubscription() error {
	if s.request.Age == 0 {
		return nil
	}
	interval := wire.GetHeartbeatInterval(s.sampler.config.EpochLength)
	for remaining := s.request.Age; remaining > 0; remaining -= interval {
		previousHead := s.accused.trace.GetHead()
		if err := s.accused.readUntil(time.Now().Add(min(remaining, interval)), nil); err != nil {
			return err
		}
		// The last Pong separates the window from any loss before it.
		if remaining <= interval || s.accused.trace.GetHead() == previousHead {
			if err := s.accused.synchronize(s.responseTimeout, false); err != nil {
				return err
			}
		}
		s.accused.trace.RestartWindow()
	}
	return nil
}

// waitForOwedArrivals gives the accused until the stream's deadline to deliver what the witness delivered, and returns
// the number of messages that it did not.
func (s *sample) waitForOwedArrivals(owed []audit.Arrival) int {
	trace, last := s.accused.trace, owed[len(owed)-1]
	trace.CloseWindow()
	remaining := last.ArrivedAt.Add(s.deadline).Sub(s.sampler.config.Now())
	// After a read error the messages that are still missing count as not delivered.
	_ = s.accused.readUntil(time.Now().Add(remaining), func() bool { return trace.GetHead() >= last.Sequence })
	return trace.CountBehind(owed, s.deadline)
}
