package subscriber

import (
	"context"
	"errors"
	"fmt"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/retry"
	"github.com/streamjury/streamjury/internal/wire"
)

const (
	// maxRepairMessages bounds the messages that one repair buffers. A longer gap is closed by a failover.
	maxRepairMessages = 1024
	// minRepairPasses covers a relay that loses a message of one repair, as it may any other delivery.
	minRepairPasses = 3
	// A gap waits a quarter of an epoch, and at least minGapTimeout, for relays that are unreachable or behind.
	minGapTimeout = 30 * time.Second
)

var errLongGap = errors.New("gap is too long to repair in place")

// fetchResult describes a relay's answer to a repair request.
type fetchResult struct {
	// retainedAfter, when not 0, is the position above head from which the relay can continue.
	retainedAfter Sequence
	// restart, when not nil, is the next message that the relay offered, whose sequence number jumps.
	restart *wire.Message
	// isBehind is true when the relay has yet to receive some of the requested messages.
	isBehind bool
}

// fetchMessages accepts the messages in (head, until] that relay holds in unbroken order.
func (s *Subscription) fetchMessages(ctx context.Context, relay *apiv1.RelayEndpoint, until Sequence, pass int) (fetchResult, error) {
	plan := s.newDialPlan(relay)
	plan.timeout = s.client.dials.getPassTimeout(pass)
	plan.request.UntilSequence, plan.request.LossReport = uint64(until), s.takeReport(relay)
	outcome := s.openLink(ctx, plan)
	if pass >= minRepairPasses && hasCloseCode(outcome.err, apiv1.CloseCode_CLOSE_CODE_OVERLOADED) && relay.GetRelayId() != s.link.relay.GetRelayId() {
		// A relay that refuses only repairs still sends a backlog to what looks like a failover.
		plan.request.UntilSequence, plan.request.LossReport = 0, nil
		outcome = s.openLink(ctx, plan)
	}
	opened := s.recordOutcome(outcome)
	if opened == nil {
		return fetchResult{}, outcome.err
	}
	defer opened.connection.Close()
	defer context.AfterFunc(ctx, opened.connection.Close)()
	opened.connection.SetReadDeadline(time.Now().Add(plan.timeout))
	result := fetchResult{isBehind: opened.backlogEnd < until}
	for s.head < until && len(s.ready) < maxRepairMessages {
		frame, err := opened.connection.ReadFrame()
		if hasCloseCode(err, apiv1.CloseCode_CLOSE_CODE_COMPLETE) {
			break
		}
		if err != nil {
			s.getRecord(relay).failedAt = time.Now()
			return result, err
		}
		if frame.Type() != wire.TypeMessage {
			continue
		}
		message, err := s.verifyFrame(frame)
		switch {
		case err != nil:
			s.getRecord(relay).isBanned = true
			return result, err
		case message.Sequence <= s.head || message.Sequence > until:
		case message.Sequence > s.head+1 && message.Sequence > message.Previous+1:
			result.restart = &wire.Message{Sequence: message.Sequence, Previous: message.Previous}
			return result, nil
		case message.HasGapAfter(s.head):
			result.retainedAfter = message.Previous
			return result, nil
		default:
			s.acceptMessage(message, opened.relayID)
			s.updateStats(func(stats *Stats) { stats.RepairedMessages++ })
		}
	}
	return result, nil
}

// getRepairOrder returns the other relays in order of preference, then the current one.
func (s *Subscription) getRepairOrder() []*apiv1.RelayEndpoint {
	return append(s.listOtherRelays(), s.link.relay)
}

// runRepairPass asks each relay once for the messages up to until. It returns the lowest position from which some
// relay can continue, and whether every relay answered and had reached until.
func (s *Subscription) runRepairPass(ctx context.Context, until Sequence, pass int) (resumeAfter Sequence, isComplete bool) {
	resumeAfter, isComplete = until, true
	for _, relay := range s.getRepairOrder() {
		if s.head >= until || len(s.ready) >= maxRepairMessages {
			break
		}
		result, err := s.fetchMessages(ctx, relay, until, pass)
		for result.restart != nil {
			if s.repairBefore(ctx, result.restart.Previous, result.restart.Sequence-1) != nil {
				return until, false // The caller sees the same cause: the end of ctx or a full queue.
			}
			result, err = s.fetchMessages(ctx, relay, until, pass)
		}
		isComplete = isComplete && !result.isBehind && (err == nil || hasCloseCode(err, apiv1.CloseCode_CLOSE_CODE_NOT_ASSIGNED))
		if result.retainedAfter != 0 {
			resumeAfter = min(resumeAfter, result.retainedAfter)
		}
	}
	return resumeAfter, isComplete
}

// repairGap advances head to until, whose existence a signed frame proves, or queues a GapError for what is lost.
func (s *Subscription) repairGap(ctx context.Context, until Sequence) error {
	ctx, cancel := s.bindContext(ctx)
	defer cancel()
	startedAt := time.Now()
	for pass := 0; s.head < until; pass++ {
		s.grant, _ = s.keeper.getGrant()
		resumeAfter, isComplete := s.runRepairPass(ctx, until, pass)
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case len(s.ready) >= maxRepairMessages:
			return errLongGap
		case s.head >= resumeAfter:
		case (isComplete && pass+1 >= minRepairPasses) || time.Since(startedAt) > max(minGapTimeout, s.grant.epochLength/4):
			s.skipMessages(resumeAfter)
		default:
			if !isComplete {
				s.keeper.refreshRoute()
			}
			if err := retry.Sleep(ctx, retry.GetDelay(pass, 100*time.Millisecond, 2*time.Second)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Subscription) skipMessages(through Sequence) {
	s.ready = append(s.ready, delivery{gap: &GapError{After: s.head, Through: through}})
	s.head = through
}

// repairBefore advances head to position, which directly precedes a signed frame that names previous as the last
// message. When they differ the publisher has restarted, perhaps without knowing its last messages.
func (s *Subscription) repairBefore(ctx context.Context, previous, position Sequence) error {
	if previous == position {
		return s.repairGap(ctx, position)
	}
	end, err := s.findRunEnd(ctx, position)
	if err != nil {
		return err
	}
	// When no relay could prove a start and none ever had a message of the earlier runs, those precede the subscription.
	if s.head != 0 || end.sequence != 0 {
		if err := s.repairGap(ctx, max(previous, end.sequence)); err != nil {
			return err
		}
	}
	if !end.isConfirmed {
		s.skipMessages(position)
	}
	s.head = position
	return nil
}

// repairClaimedGap handles a head that the relay stated without proof.
func (s *Subscription) repairClaimedGap(ctx context.Context, claimedHead Sequence) error {
	if claimedHead <= s.head {
		return nil
	}
	ctx, cancel := s.bindContext(ctx)
	defer cancel()
	s.recordGap(claimedHead)
	s.runRepairPass(ctx, claimedHead, 0)
	if s.head < claimedHead {
		return errors.Join(ctx.Err(), fmt.Errorf("relay stated head %d, but the messages after %d are unavailable", claimedHead, s.head))
	}
	return s.link.record.checkService()
}
