package subscribercore

import (
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

const (
	// repairTimeout bounds one request, however much it has delivered. The next relay continues from there, so a relay
	// cannot hold the stream back by answering slowly.
	repairTimeout = DefaultConnectTimeout
	// confirmationDelay separates the starts of the two failed attempts after which a relay counts as unreachable.
	confirmationDelay = DefaultConnectTimeout
)

type repairRequest struct {
	until  protocol.Sequence
	sentAt time.Time
}

// repairState is what one relay has been asked for. Requests go out in sequence order, so two positions describe them.
type repairState struct {
	// requests are unanswered.
	requests       []repairRequest
	requestedUntil protocol.Sequence
	// exhaustedUntil is the position up to which the relay has given all that it has, or was unreachable. A range is a
	// gap once every relay is exhausted for it.
	exhaustedUntil protocol.Sequence
	// A relay that has supplied a missing batch is asked a second time for what it omits, which it was up to repeatedUntil.
	hasSupplied   bool
	repeatedUntil protocol.Sequence
	// readyAt is since when the relay could have answered, and progressAt its last useful answer.
	readyAt, progressAt time.Time

	// failedAt is zero, or the first failure while messages up to failedUntil were missing. isConfirming is true during
	// an attempt that began after another frame arrived, so that one outage of the subscriber cannot cause both failures.
	failedAt, confirmAt time.Time
	failedUntil         protocol.Sequence
	isConfirming        bool
	// retryAt delays the next request after a failure.
	retryAt time.Time
}

func (r *repairState) restartTimers(now time.Time) { r.readyAt, r.progressAt = now, now }

func (r *repairState) clearFailure() {
	r.failedAt, r.failedUntil, r.isConfirming = time.Time{}, 0, false
}

// forgetAbove makes the ranges above sequence due for another request.
func (r *repairState) forgetAbove(sequence protocol.Sequence) {
	r.requestedUntil, r.exhaustedUntil = min(r.requestedUntil, sequence), min(r.exhaustedUntil, sequence)
	for index, request := range r.requests {
		r.requests[index].until = min(request.until, sequence)
	}
}

func (s *Subscription) recordRepairProgress(relay *relayState, event LinkEvent, isFirstCopy bool) {
	repair := &relay.repair
	if event.Kind == LinkRepairData {
		s.repairedAt, repair.hasSupplied = s.now, repair.hasSupplied || isFirstCopy
	}
	switch {
	case event.Kind == LinkDequeued, event.Kind == LinkAck && relay.link.fault != FaultInvalid,
		event.Kind == LinkFrame && isFirstCopy && event.Header.FirstSequence <= relay.link.backlogUntil:
		repair.restartTimers(s.now) // A relay sends its feed's backlog before any answer.
	case event.Kind == LinkFrame && isFirstCopy && event.Header.FirstSequence <= s.GetHead():
		repair.readyAt = s.now // The feed supplies the missing range itself. The other relays are still asked.
	case event.Kind == LinkRepairData && isFirstCopy && event.Header.FirstSequence <= s.GetHead():
		repair.progressAt = s.now
		repair.clearFailure()
	case event.Kind == LinkRepairData && isFirstCopy && event.Header.FirstSequence <= repair.failedUntil:
		repair.clearFailure()
	case event.Kind == LinkRepairEnd && len(repair.requests) > 0:
		until := repair.requests[0].until
		repair.requests, repair.progressAt = repair.requests[1:], s.now
		if event.Head < until {
			repair.forgetAbove(repair.exhaustedUntil) // The later answers say nothing about this range.
			s.recordRepairFailure(relay)
		} else if repair.hasSupplied && s.GetHead() < until && repair.repeatedUntil < until { // An honest relay may lose a frame too.
			repair.repeatedUntil = max(until, repair.requestedUntil)
			repair.forgetAbove(repair.exhaustedUntil)
		} else {
			repair.exhaustedUntil = max(repair.exhaustedUntil, until)
		}
	}
}

func (s *Subscription) recordRepairFailure(relay *relayState) {
	repair, attemptedAt := &relay.repair, s.now
	if len(repair.requests) > 0 {
		attemptedAt = repair.requests[0].sentAt
	}
	repair.retryAt = s.now.Add(relay.link.responseTimeout)
	switch {
	case repair.isConfirming:
		repair.exhaustedUntil = max(repair.exhaustedUntil, repair.failedUntil)
		repair.clearFailure()
	case s.order.hasMissing() && repair.failedUntil <= max(s.GetHead(), repair.exhaustedUntil):
		repair.failedAt, repair.confirmAt, repair.failedUntil = s.now, attemptedAt.Add(confirmationDelay), s.order.knownHead
		if witness := findOpenRelay(removeRelay(slices.Clone(s.relays), relay)); witness != nil {
			s.emitAction(Action{Kind: ActionPing, Relay: witness.id})
		}
	}
}

// forgetRepairFailures follows the loss of the last connection: the subscriber's own path may have caused them.
func (s *Subscription) forgetRepairFailures() {
	for _, relay := range s.relays {
		relay.repair.forgetAbove(0)
		relay.repair.clearFailure()
	}
}

func (s *Subscription) expireRepairs() {
	isExpired := func(relay *relayState) bool {
		repair := &relay.repair
		return len(repair.requests) > 0 && !relay.link.isQueued && (relay != s.relays[0] || findOpenRelay(s.relays) != nil) &&
			s.pollDeadline(repair.requests[0].sentAt.Add(repairTimeout)) && s.pollDeadline(repair.readyAt.Add(repairTimeout))
	}
	for index := slices.IndexFunc(s.listActiveRelays(), isExpired); index >= 0; index = slices.IndexFunc(s.listActiveRelays(), isExpired) {
		s.failLink(s.relays[index])
	}
}

// maintainRepairs reports the ranges that no relay can supply. It asks the backups in order for the others, and the
// primary last, and goes on to the next relay while one is slow.
func (s *Subscription) maintainRepairs() {
	if !s.start.isFixed || !s.order.hasMissing() {
		return
	}
	exhaustedUntil := s.order.knownHead
	for _, relay := range s.relays {
		exhaustedUntil = min(exhaustedUntil, relay.repair.exhaustedUntil)
	}
	if exhaustedUntil > s.GetHead() {
		s.recallFormerBackups()
	}
	if len(s.departed) == 0 {
		s.skipMissing(exhaustedUntil)
	}
	for index, pass := 1, s.startSearch(s.hasFailedRepair); index <= len(s.relays) && s.order.hasMissing() && pass.needsRelay(); index++ {
		if relay := s.relays[index%len(s.relays)]; relay.repair.exhaustedUntil <= s.GetHead() && s.requestRepairs(relay, pass) {
			pass.pendingCount++
		}
	}
}

// requestRepairs returns true while an answer of the relay can be expected soon.
func (s *Subscription) requestRepairs(relay *relayState, pass search) bool {
	repair := &relay.repair
	if repair.failedUntil <= s.GetHead() {
		repair.clearFailure()
	} else if !repair.isConfirming && len(repair.requests) == 0 && s.heardAt.After(repair.failedAt) && s.pollDeadline(repair.confirmAt) {
		repair.isConfirming, repair.retryAt, relay.redialAt = true, s.now, s.now
	}
	if relay == s.relays[0] && !relay.isOpen() && repair.failedUntil != 0 && !repair.isConfirming {
		return false // The feed dials the primary anyway, and a request would delay the confirming one.
	}
	if !s.pollDeadline(repair.retryAt) || !s.ensureLink(relay, Mode{Start: StartRepairOnly}, pass) {
		return false
	}
	for after, until := range s.order.listMissing(repair.requestedUntil) {
		if len(repair.requests) == wire.MaxPendingRepairs {
			break
		}
		if len(repair.requests) == 0 {
			repair.restartTimers(s.now)
		}
		repair.requests, repair.requestedUntil = append(repair.requests, repairRequest{until: until, sentAt: s.now}), until
		s.emitAction(Action{Kind: ActionRepair, Relay: relay.id, After: after, Until: until})
	}
	return !s.isOverdue(relay.link, repair.progressAt)
}
