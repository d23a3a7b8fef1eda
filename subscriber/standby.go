package subscriber

import (
	"context"
	"errors"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/failover"
	"github.com/streamjury/streamjury/internal/retry"
	"github.com/streamjury/streamjury/internal/wire"
)

var (
	errUnresponsive = errors.New("relay did not answer a ping")
	errBehind       = errors.New("another relay is further ahead")
)

// standbyPurpose is the reason for opening a second link.
type standbyPurpose uint8

const (
	// purposeReturn goes back to the preferred relay, which keeps relay loads as the ledger assigned them.
	purposeReturn standbyPurpose = iota
	// purposeReplace leaves a relay that has not answered a ping.
	purposeReplace
	// purposeCompare leaves a silent or stalled relay, unless the other is no better: then the publisher is silent.
	purposeCompare
	// purposeLeaveLate leaves a late relay, unless the dial is slow too. It holds one of Client.latenessTests.
	purposeLeaveLate
)

// standby opens a second link in the background while the current one is still read. A subscription thus gives up
// a link that is merely slow only for one that has proved faster, and an overloaded host does not make its own
// overload worse by reconnecting.
type standby struct {
	returnAt time.Time
	// The following fields are set during an attempt.
	purpose standbyPurpose
	outcome chan dialOutcome
	cancel  context.CancelFunc
}

func (s *standby) scheduleReturn(epochLength time.Duration) {
	s.returnAt = time.Now().Add(retry.AddJitter(failover.GetReturnInterval(epochLength)))
}

func (s *standby) isRunning() bool { return s.outcome != nil }

// isTestingLink reports an attempt whose outcome decides whether the current link is kept.
func (s *standby) isTestingLink() bool { return s.isRunning() && s.purpose != purposeReturn }

func (s *standby) cancelAttempt() {
	if s.isRunning() {
		s.cancel()
		s.outcome = nil
	}
}

func (s *Subscription) startStandby(purpose standbyPurpose, relays ...*apiv1.RelayEndpoint) {
	s.standby.cancelAttempt()
	ctx, cancel := context.WithCancel(s.lifetime)
	plan, outcomes := s.newDialPlan(relays...), make(chan dialOutcome, 1)
	s.standby.purpose, s.standby.outcome, s.standby.cancel = purpose, outcomes, cancel
	go func() {
		outcomes <- s.openLink(ctx, plan)
		if purpose == purposeLeaveLate {
			s.client.latenessTests.Release(1)
		}
		s.interruptRead()
		<-ctx.Done()
		select {
		case unclaimed := <-outcomes:
			unclaimed.link.closeConnection()
		default:
		}
	}()
}

// maintainLink runs before each blocking read. It may replace the link, or remove it.
func (s *Subscription) maintainLink(now time.Time) {
	isObsolete := (s.standby.purpose == purposeReplace && s.liveness.pingSentAt.IsZero()) ||
		(s.standby.purpose == purposeCompare && s.liveness.comparisonCount == 0)
	if isObsolete {
		s.standby.cancelAttempt()
	}
	select {
	case outcome := <-s.standby.outcome:
		s.finishStandby(outcome)
	default:
		if !s.standby.isRunning() && now.After(s.standby.returnAt) {
			s.standby.scheduleReturn(s.grant.epochLength)
			s.adoptRenewedGrant(now)
		}
	}
}

func (s *Subscription) finishStandby(outcome dialOutcome) {
	s.standby.cancelAttempt()
	if outcome.link == nil {
		s.keeper.refreshRoute()
	}
	opened := s.recordOutcome(outcome)
	switch purpose := s.standby.purpose; {
	case purpose == purposeReplace:
		if s.recordRelayFailure(errUnresponsive); opened == nil {
			s.discardOutageReport()
		}
	case opened == nil:
		if purpose == purposeReturn && len(outcome.failed) > 0 {
			s.reportOutage(outcome.failed[0])
			s.sendPendingReport()
		}
		return
	case purpose == purposeReturn && !opened.isStalled:
	case purpose == purposeLeaveLate && opened.isPrompt && !opened.isStalled:
		s.recordRelayFailure(errLateDelivery)
	case purpose == purposeCompare && (opened.backlogEnd > s.head || (s.liveness.lacksPublisher() && !opened.isStalled)):
		s.recordRelayFailure(errBehind)
	default:
		opened.closeConnection()
		return
	}
	s.setLink(opened)
}

// adoptRenewedGrant presents a newer ticket before the link's own expires, and starts the return to a better relay.
func (s *Subscription) adoptRenewedGrant(now time.Time) {
	s.grant, _ = s.keeper.getGrant()
	if s.link.grant != s.grant && now.After(s.link.grant.getHalfLife()) {
		if s.link.grant.ticket.GetSlot() != s.grant.ticket.GetSlot() ||
			s.link.connection.WriteControl(wire.TypeSubscribe, &apiv1.Subscribe{Ticket: s.grant.ticket}) != nil {
			s.setLink(nil)
			return
		}
		s.link.grant = s.grant
	}
	if order := s.getRelayOrder(); len(order) > 0 && order[0].GetRelayId() != s.link.relay.GetRelayId() {
		s.startStandby(purposeReturn, order[0])
	}
}
