package subscribercore

import (
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// maxRunChanges bounds branchState.runChanges and pending. Beyond it the oldest two changes merge, and a branch is reported at
// once. Either can only add a possible gap.
const maxRunChanges = 1024

// runChange is a jump of the head. It passed the sequence numbers in (last, skippedUntil] without a delivery or a gap.
type runChange struct {
	last         wire.Position
	skippedUntil protocol.Sequence
	// coveredUntil is 0, or ends the possible gap of a resumed subscription. That gap omits the runs below its start, from which
	// a later run within it may descend.
	coveredUntil protocol.Sequence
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
func (o *orderState) recordRunChange(batch wire.Header, isResumed bool) {
	if batch.FirstSequence <= o.head.Sequence+1 {
		return
	}
	change := runChange{last: o.head, skippedUntil: batch.FirstSequence - 1}
	if o.uncertainAfter == o.head.Sequence && o.uncertainBefore >= batch.FirstSequence {
		if change.skippedUntil = 0; isResumed {
			change.coveredUntil = batch.FirstSequence - 1
		}
	}
	changes := o.branches.runChanges
	if len(changes) == maxRunChanges {
		changes[1] = runChange{last: changes[0].last, skippedUntil: max(changes[1].skippedUntil, changes[1].coveredUntil, getGenerationEnd(changes[1].last.Sequence))}
		changes = changes[1:]
	}
	o.branches.runChanges = append(changes, change) //nolint:gocritic // changes is runChanges without a merged element.
}

// acceptBranches takes each signed frame of event that may belong to a run beside the delivered ones. A closed stream has no
// exchange, so the last answer of each relay counts with its head.
func (s *Subscription) acceptBranches(relay *relayState, event *LinkEvent) {
	if !s.start.isFixed {
		return
	}
	s.backdateStart(&event.Header)
	s.backdateStart(event.AfterBatch)
	if s.continuesBelowResume(&event.Header) {
		s.reportBranch(getGenerationEnd(event.Header.FirstSequence))
	}
	isLastAnswer := s.isLastAnswer(relay, event)
	if isLastAnswer || s.order.sharesGeneration(&event.Header) {
		s.recordBranch(relay, event.Header)
	}
	if event.Kind == LinkClosed && !isLastAnswer {
		return // The link may verify with a publisher key that was replaced before the closure.
	}
	for _, branch := range event.Branches {
		if event.Kind == LinkAck && relay.hasFeed() {
			s.recordBranch(relay, branch) // The feed repeats it behind its backlog, which needs no repair.
		} else {
			s.acceptBranch(relay, branch)
		}
	}
}

// continuesBelowResume reports whether header shows that a lower run goes on, while no relay has shown the run of Mode.After.
// The relays discard that run if a new publisher key revokes it.
func (s *Subscription) continuesBelowResume(header *wire.Header) bool {
	generation := wire.GetGeneration(s.config.Mode.After)
	return s.order.latest.GetRun().Generation < generation && header.RunID != 0 && header.GetRun().Generation < generation &&
		!header.HasReplacedKey && !header.RunID.IsMinority() && s.getLocalPublishTime(*header).After(s.start.fixedAt.Add(s.route.Deadline))
}

// backdateStart dates a resumed subscription by the earliest known batch from Mode.After on, because its consumer has been
// subscribed since that message.
func (s *Subscription) backdateStart(batch *wire.Header) {
	mode, start := s.config.Mode, &s.start
	if mode.Start != StartAfter || batch == nil || batch.MessageCount == 0 || batch.GetHead().Sequence < mode.After {
		return
	}
	start.isResumeDated = start.isResumeDated || batch.FirstSequence <= mode.After
	if s.followsStart(*batch) && (start.precedesKeyChange || !batch.HasReplacedKey) {
		return
	}
	start.owedSince = GetEarliest(start.owedSince, s.getLocalPublishTime(*batch))
	start.precedesKeyChange = start.precedesKeyChange || batch.HasReplacedKey
	for _, relay := range s.relays {
		branches := relay.earlyBranches
		relay.earlyBranches = nil
		for _, branch := range branches {
			s.recordBranch(relay, branch)
		}
	}
}

func (r *relayState) keepEarlyBranch(branch wire.Header) {
	index := slices.IndexFunc(r.earlyBranches, func(other wire.Header) bool { return other.GetRun() == branch.GetRun() })
	if index < 0 && len(r.earlyBranches) < maxRunChanges {
		r.earlyBranches = append(r.earlyBranches, branch)
	} else if index >= 0 && branch.IsAfter(r.earlyBranches[index]) {
		r.earlyBranches[index] = branch
	}
}

func (s *Subscription) getLocalPublishTime(header wire.Header) time.Time {
	return header.GetPublishTime().Add(-s.route.ClockOffset)
}

func (s *Subscription) followsStart(header wire.Header) bool {
	return !s.getLocalPublishTime(header).Before(s.start.owedSince)
}

// sharesGeneration reports whether a majority follows the run of header, with the sequence numbers of the head's run. Neither
// run supersedes the other, so a relay may forward it without a branch.
func (o *orderState) sharesGeneration(header *wire.Header) bool {
	return header.RunID != o.head.RunID && header.GetRun().Generation == wire.GetGeneration(o.head.Sequence) && !header.RunID.IsMinority() && !header.IsClaim()
}

// recordBranch ignores a branch that ended before the subscription's start, and one of a key that was replaced before it.
func (s *Subscription) recordBranch(relay *relayState, branch wire.Header) (isRecorded bool) {
	last, mode, state := branch.GetHead(), s.config.Mode, &s.order.branches
	isOwed := s.followsStart(branch) || mode.Start == StartAfter && last.Sequence > mode.After
	if last.Sequence <= state.reportedUntil {
		return false
	}
	if !isOwed || branch.HasReplacedKey && !s.start.precedesKeyChange {
		if mode.Start == StartAfter {
			relay.keepEarlyBranch(branch)
		}
		return false
	}
	if branch.MessageCount == 0 && branch.IsPreviousUncertain {
		last.RunID = 0 // The field may state the end of the uncertainty.
	}
	index := slices.IndexFunc(state.pending, func(other wire.Position) bool {
		return other.RunID == last.RunID && wire.GetGeneration(other.Sequence) == wire.GetGeneration(last.Sequence)
	})
	switch {
	case index >= 0:
		state.pending[index].Sequence = max(state.pending[index].Sequence, last.Sequence)
	case len(state.pending) < maxRunChanges:
		state.pending = append(state.pending, last)
	default:
		s.reportBranch(getGenerationEnd(last.Sequence))
	}
	return true
}

// acceptBranch repairs up to a branch above the head, unless the thief of a replaced key could have signed it.
func (s *Subscription) acceptBranch(relay *relayState, branch wire.Header) {
	switch last := branch.GetHead().Sequence; {
	case !s.recordBranch(relay, branch), last <= s.GetHead(), branch.HasReplacedKey:
	case branch.RunID.IsMinority(): // The relays go on confirming the present run, so the head must stay in it.
		s.reportBranch(getGenerationEnd(last))
	default:
		if s.followsStart(branch) && last > getGenerationEnd(s.GetHead()) { // The branch may have earlier runs below the head.
			s.start.unreportedUntil = max(s.start.unreportedUntil, s.GetHead())
		}
		s.order.raiseLatest(branch)
		s.order.knownHead = max(s.order.knownHead, last)
		s.deliverBatches()
	}
}

// reportPendingBranches reports the branches that the head will never reach.
func (s *Subscription) reportPendingBranches() {
	s.checkBranches()
	for _, last := range s.order.branches.pending {
		s.reportBranch(getGenerationEnd(last.Sequence))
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
		getGenerationEnd(c.last.Sequence) < message.Sequence && message.Sequence <= c.coveredUntil ||
		isOtherRun && wire.GetGeneration(c.last.Sequence) == wire.GetGeneration(message.Sequence)
}

// reportBranch begins at 0, because a branch's last frame does not show where it left the delivered runs. It precedes any
// heldOutput.
func (s *Subscription) reportBranch(until protocol.Sequence) {
	if state := &s.order.branches; until > state.reportedUntil {
		state.reportedUntil = until
		s.appendAction(Action{Kind: ActionGap, Until: until, IsUncertain: true})
	}
}
