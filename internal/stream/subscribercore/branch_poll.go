package subscribercore

import (
	"time"

	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// branchPollTimeout is the longest connect timeout, so that a slow path completes a poll too.
const branchPollTimeout = maxTimeoutFactor * DefaultConnectTimeout

// branchPoll asks each backup in turn for its branches, because no later frame shows that a feed has omitted one.
type branchPoll struct {
	dueAt time.Time
	count int
	// isFirstRoundComplete means that every backup has been asked, and has answered or failed.
	isFirstRoundComplete bool
	// relay is nil, or has a connection that ends with its first answer or at expiresAt. That connection is not relay.link,
	// and its failure is no fault.
	relay     *relayState
	expiresAt time.Time
}

// needsResumeDate is true while a resumed subscription cannot tell which branches precede its start.
func (s *Subscription) needsResumeDate() bool {
	return s.config.Mode.After > 0 && s.start.isFixed && !s.start.isResumeDated
}

// maintainBranchPoll asks every backup once within the retention time. The first round has no delays while needsResumeDate holds.
func (s *Subscription) maintainBranchPoll() {
	poll, backups := &s.branchPoll, s.route.Relays[1:]
	if poll.relay != nil && s.pollDeadline(poll.expiresAt) {
		s.closeBranchPoll()
	}
	for s.needsResumeDate() && poll.relay == nil && poll.count < len(backups) && findOpenRelay(s.relays) != nil {
		s.requestBranches(findRelay(s.relays, backups[poll.count]))
		poll.count++
	}
	poll.isFirstRoundComplete = poll.isFirstRoundComplete || poll.relay == nil && poll.count >= len(backups)
	if poll.relay != nil || !s.start.isFixed || len(backups) == 0 || !s.pollDeadline(poll.dueAt) {
		return
	}
	if !poll.dueAt.IsZero() && findOpenRelay(s.relays) != nil { // Otherwise the search for a feed dials the backups.
		s.requestBranches(findRelay(s.relays, backups[poll.count%len(backups)]))
		poll.count++
	}
	poll.dueAt = s.now.Add(s.addJitter(wire.GetRetentionTime(s.route.EpochLength) / time.Duration(len(backups))))
	s.pollDeadline(poll.dueAt)
}

// requestBranches does nothing for a live feed, which carries the branches.
func (s *Subscription) requestBranches(relay *relayState) {
	poll, mode := &s.branchPoll, Mode{Start: StartRepairOnly}
	if relay.link == nil {
		poll.relay, poll.expiresAt = relay, s.now.Add(branchPollTimeout)
		s.emitAction(Action{Kind: ActionDial, Relay: relay.id, Mode: mode})
		s.pollDeadline(poll.expiresAt)
	} else if !relay.link.isLive() {
		s.setMode(relay, mode)
	}
}

func (s *Subscription) handleBranchPollEvent(event *LinkEvent) {
	if event.Kind != LinkQueued && event.Kind != LinkDequeued {
		s.acceptBranches(s.branchPoll.relay, event)
		s.closeBranchPoll()
	}
}

func (s *Subscription) closeBranchPoll() {
	if poll := &s.branchPoll; poll.relay != nil {
		s.emitAction(Action{Kind: ActionClose, Relay: poll.relay.id})
		poll.relay = nil
	}
}
