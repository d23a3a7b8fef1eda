package subscribercore

import (
	"slices"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/wire"
)

// maxRunChanges bounds branchState.runChanges. Beyond it the oldest two merge, which can only add a possible gap.
const maxRunChanges = 1024

// runChange is a jump of the head. It passed the sequence numbers in (last, skippedUntil] without a delivery or a gap.
type runChange struct {
	last         wire.Position
	skippedUntil protocol.Sequence
}

// branchState finds the messages that a majority of another route may have confirmed beside the delivered runs.
type branchState struct {
	runChanges []runChange
	// pending has the last messages of the branches that the head has not reached, one for each run.
	pending []wire.Position
	// reportedUntil ends the last gap that a branch has caused. Each begins at 0.
	reportedUntil protocol.Sequence
}

func getGenerationEnd(sequence protocol.Sequence) protocol.Sequence {
	return (wire.GetGeneration(sequence) + 1).GetFirstSequence() - 1
}

func (o *orderState) recordStart() {
	o.branches.runChanges = []runChange{{skippedUntil: wire.GetGeneration(o.head.Sequence).GetFirstSequence() - 1}}
}

// recordRunChange precedes the head's advance to batch.
func (o *orderState) recordRunChange(batch wire.Header) {
	if batch.FirstSequence <= o.head.Sequence+1 {
		return
	}
	change := runChange{last: o.head, skippedUntil: batch.FirstSequence - 1}
	if o.uncertainAfter == o.head.Sequence && o.uncertainBefore >= batch.FirstSequence {
		change.skippedUntil = 0
	}
	changes := o.branches.runChanges
	if len(changes) == maxRunChanges {
		changes[1] = runChange{last: changes[0].last, skippedUntil: max(changes[1].skippedUntil, getGenerationEnd(changes[1].last.Sequence))}
		changes = changes[1:]
	}
	o.branches.runChanges = append(changes, change) //nolint:gocritic // changes is runChanges without a merged element.
}

// acceptBranch ignores a branch that ended before the subscription's start, and one that the thief of a replaced key can sign.
func (s *Subscription) acceptBranch(relay *relayState, branch wire.Header) {
	last, mode, state := branch.GetHead(), s.config.Mode, &s.order.branches
	followsStart := !branch.GetPublishTime().Add(-s.route.ClockOffset).Before(s.start.fixedAt)
	if !s.start.isFixed || branch.HasReplacedKey || last.Sequence <= state.reportedUntil || !followsStart && (mode.Start != StartAfter || last.Sequence <= mode.After) {
		return
	}
	if branch.MessageCount == 0 && branch.IsPreviousUncertain {
		last.RunID = 0 // The field may state the end of the uncertainty.
	}
	index := slices.IndexFunc(state.pending, func(other wire.Position) bool {
		return other.RunID == last.RunID && wire.GetGeneration(other.Sequence) == wire.GetGeneration(last.Sequence)
	})
	if index < 0 {
		state.pending = append(state.pending, last)
	} else {
		state.pending[index].Sequence = max(state.pending[index].Sequence, last.Sequence)
	}
	switch {
	case last.Sequence <= s.GetHead():
	case branch.RunID.IsMinority(): // The relays go on confirming the present run, so the head must stay in it.
		s.reportBranch(getGenerationEnd(last.Sequence))
	default:
		if followsStart && last.Sequence > getGenerationEnd(s.GetHead()) { // The branch may have earlier runs below the head.
			s.start.unreportedUntil = max(s.start.unreportedUntil, s.GetHead())
		}
		s.acceptEvent(relay, LinkEvent{Kind: LinkStatus, Header: branch})
	}
}

// checkBranches reports each branch that the head has passed without a delivery or a gap.
func (s *Subscription) checkBranches() {
	state := &s.order.branches
	state.pending = slices.DeleteFunc(state.pending, func(last wire.Position) bool {
		isHidden := func(change runChange) bool { return change.hidesMessage(last) }
		if index := slices.IndexFunc(state.runChanges, isHidden); index >= 0 {
			s.reportBranch(max(state.runChanges[index].skippedUntil, getGenerationEnd(last.Sequence)))
		} else if isHidden(runChange{last: s.order.head}) {
			s.reportBranch(getGenerationEnd(last.Sequence))
		}
		return last.Sequence <= max(s.GetHead(), state.reportedUntil)
	})
}

// hidesMessage is also true if another run with the same sequence numbers was delivered, unless that was reported as a minority run.
func (c runChange) hidesMessage(message wire.Position) bool {
	isOtherRun := c.last.RunID != 0 && message.RunID != 0 && c.last.RunID != message.RunID && !c.last.RunID.IsMinority()
	return c.last.Sequence < message.Sequence && message.Sequence <= c.skippedUntil ||
		isOtherRun && wire.GetGeneration(c.last.Sequence) == wire.GetGeneration(message.Sequence)
}

// reportBranch begins at 0, because a branch's last frame does not show where it left the delivered runs.
func (s *Subscription) reportBranch(until protocol.Sequence) {
	if state := &s.order.branches; until > state.reportedUntil {
		state.reportedUntil = until
		s.emitAction(Action{Kind: ActionGap, Until: until, IsUncertain: true})
	}
}
