package subscribercore

import (
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// heldOutput has the deliveries and gaps that wait for the date of a resumed subscription's start. A consumer that took one
// of those messages and exited would resume after it, and no later subscription could tell that a branch was owed.
type heldOutput struct {
	actions   []Action
	byteCount int
}

// findUndatedBranch returns the last message of the highest branch that a backup's answer may still show to be owed, or 0.
func (s *Subscription) findUndatedBranch() (last protocol.Sequence) {
	if poll := &s.branchPoll; !s.needsResumeDate() || !s.isClosed() && poll.isFirstRoundComplete {
		return 0
	}
	runStart := (wire.GetGeneration(s.config.Mode.After) - 1).GetEndTime()
	for _, relay := range s.relays {
		for _, branch := range relay.earlyBranches {
			if sequence := branch.GetHead().Sequence; sequence > s.order.branches.reportedUntil && !branch.GetPublishTime().Before(runStart) {
				last = max(last, sequence)
			}
		}
	}
	return last
}

// holdAction reports whether action waits for releaseOutput.
func (s *Subscription) holdAction(action *Action) bool {
	held := &s.heldOutput
	if action.Kind != ActionDeliver && action.Kind != ActionGap || len(held.actions) == 0 && s.findUndatedBranch() == 0 {
		return false
	}
	held.actions, held.byteCount = append(held.actions, *action), held.byteCount+GetQueuedSize(action.Frame)
	return true
}

// maintainHeldOutput reports the branch without its date once the output exceeds maxBufferedBytes.
func (s *Subscription) maintainHeldOutput() {
	if len(s.heldOutput.actions) == 0 {
		return
	}
	if last := s.findUndatedBranch(); last != 0 && s.heldOutput.byteCount > maxBufferedBytes {
		s.reportBranch(getGenerationEnd(last))
	} else if last != 0 {
		return
	}
	s.releaseOutput()
}

func (s *Subscription) releaseOutput() {
	for _, action := range s.heldOutput.actions {
		s.appendAction(action)
	}
	s.heldOutput = heldOutput{}
}
