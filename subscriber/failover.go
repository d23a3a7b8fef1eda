package subscriber

import (
	"context"
	"errors"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/retry"
	"github.com/streamjury/streamjury/internal/wire"
)

// firstHedgeAfter keeps a new subscription, for which no message is waiting, at its primary relay.
const firstHedgeAfter = 5 * time.Second

// newDialPlan resumes at head. A request with after_sequence 0 would skip the relay's retained messages.
func (s *Subscription) newDialPlan(relays ...*apiv1.RelayEndpoint) dialPlan {
	request := &apiv1.Subscribe{Ticket: s.grant.ticket, AfterSequence: uint64(max(s.head, 1))}
	return dialPlan{grant: s.grant, request: request, relays: relays, timeout: maxConnectTimeout}
}

// recordOutcome notes the failed relays, and returns the link unless its relay overstated its head.
func (s *Subscription) recordOutcome(outcome dialOutcome) *link {
	for _, relay := range outcome.failed {
		s.getRecord(relay).failedAt = time.Now()
	}
	opened := outcome.link
	if opened != nil && opened.proofError != nil {
		s.client.config.Logger.Debug("refusing relay", "stream", s.grant.stream, "relay", opened.relayID, "cause", opened.proofError)
		opened.closeConnection()
		s.reportInvalidProof(opened.relay)
		return nil
	}
	return opened
}

// connect tries the relays in order of preference until one accepts, ctx ends or the issuer's refusal takes effect.
// With isNew, the subscription starts at the head that the relay proves.
func (s *Subscription) connect(ctx context.Context, isNew bool) error {
	ctx, cancel := s.bindContext(ctx)
	defer cancel()
	// Relays that accept and then close without a signed frame get the same backoff as relays that refuse.
	if excessCount := s.liveness.linkCount - len(s.grant.relays); excessCount > 0 {
		if err := retry.Sleep(ctx, retry.GetDelay(excessCount, 50*time.Millisecond, 2*time.Second)); err != nil {
			return err
		}
	}
	for pass := 0; ; pass++ {
		var refusal error
		s.grant, refusal = s.keeper.getGrant()
		plan := s.newDialPlan(s.getRelayOrder()...)
		if isNew {
			plan.hedgeAfter, plan.request.AfterSequence = firstHedgeAfter, 0
		}
		outcome := s.openLink(ctx, plan)
		if opened := s.recordOutcome(outcome); opened != nil {
			if len(outcome.failed) > 0 && outcome.failed[0] == s.grant.relays[0] {
				s.reportOutage(s.grant.relays[0])
			}
			s.setLink(opened)
			if isNew {
				s.head = s.findStart(ctx)
			}
			return nil
		}
		if outcome.link == nil && ctx.Err() == nil {
			s.discardOutageReport()
		}
		if refusal != nil {
			return refusal
		}
		s.keeper.refreshRoute()
		if err := retry.Sleep(ctx, retry.GetDelay(pass, 200*time.Millisecond, 10*time.Second)); err != nil {
			return errors.Join(err, outcome.err)
		}
	}
}

// getRelayOrder returns the ticket's relay order, with recently failed relays moved back and banned ones last.
func (s *Subscription) getRelayOrder() []*apiv1.RelayEndpoint {
	recent := time.Now().Add(-s.grant.epochLength / 4)
	order := slices.Clone(s.grant.relays)
	slices.SortStableFunc(order, func(a, b *apiv1.RelayEndpoint) int {
		return s.records[RelayID(a.GetRelayId())].comparePreference(s.records[RelayID(b.GetRelayId())], recent)
	})
	return order
}

// listOtherRelays returns getRelayOrder without the current relay.
func (s *Subscription) listOtherRelays() []*apiv1.RelayEndpoint {
	return s.listRelaysExcept(s.link.relay)
}

func (s *Subscription) listRelaysExcept(excluded *apiv1.RelayEndpoint) []*apiv1.RelayEndpoint {
	return slices.DeleteFunc(s.getRelayOrder(), func(relay *apiv1.RelayEndpoint) bool {
		return relay.GetRelayId() == excluded.GetRelayId()
	})
}

func (s *Subscription) getRecord(relay *apiv1.RelayEndpoint) *relayRecord {
	id := RelayID(relay.GetRelayId())
	if s.records[id] == nil {
		s.records[id] = new(relayRecord)
	}
	return s.records[id]
}

// setLink replaces the current link, which may be nil, as may next. It sends any pending loss report to next.
func (s *Subscription) setLink(next *link) {
	s.link.closeConnection()
	s.standby.cancelAttempt()
	s.link = next
	s.mutex.Lock()
	s.connection = nil
	if next != nil {
		s.connection = next.connection
	}
	s.mutex.Unlock()
	if next == nil {
		return
	}
	if s.isClosed.Load() {
		next.closeConnection()
	}
	next.record = s.getRecord(next.relay)
	s.liveness.resetForLink(next.isStalled, time.Now())
	s.standby.scheduleReturn(s.grant.epochLength)
	if !next.isPrompt {
		s.discardOutageReport()
	}
	s.sendPendingReport()
}

// leaveRelay drops the link because of cause.
func (s *Subscription) leaveRelay(cause error) {
	s.recordRelayFailure(cause)
	s.setLink(nil)
}

// recordRelayFailure moves the current relay back in the order, and prepares a loss report when cause is its fault.
func (s *Subscription) recordRelayFailure(cause error) {
	s.client.config.Logger.Debug("leaving relay", "stream", s.grant.stream, "relay", s.link.relayID, "cause", cause)
	record := s.link.record
	s.refreshRouteAfter(cause)
	switch {
	case errors.Is(cause, context.Canceled), errors.Is(cause, context.DeadlineExceeded):
		return
	case errors.Is(cause, errLongGap), hasCloseCode(cause,
		apiv1.CloseCode_CLOSE_CODE_NOT_ASSIGNED, apiv1.CloseCode_CLOSE_CODE_SLOW_READER, apiv1.CloseCode_CLOSE_CODE_TICKET_EXPIRED):
		// None of these is a fault to report. The relay still moves back, because it could claim them without end.
	case errors.Is(cause, errForgedMessage), errors.Is(cause, wire.ErrMalformedFrame):
		record.recordForgery()
		fallthrough
	case errors.Is(cause, errSustainedLoss):
		record.isBanned = true
		s.prepareReport(s.link.relay, false)
		s.spreadReport()
	case errors.Is(cause, errBehind) && !s.liveness.isStalled && s.liveness.pingSentAt.IsZero():
		// The relay answered a ping and withheld messages, which no restart, outage or overload does.
		if record.missedCount = max(record.missedCount, 1); record.isReportDue(s.grant.epochLength) {
			s.prepareReport(s.link.relay, true)
			s.spreadReport()
		}
	case errors.Is(cause, errLateDelivery) && !s.liveness.isStalled:
		s.reportLateness()
	default:
		s.reportOutage(s.link.relay)
	}
	record.failedAt, record.lateCount = time.Now(), 0
	s.updateStats(func(stats *Stats) { stats.Failovers++ })
}
