package subscribercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol/wire"
)

var pollPeriod = wire.GetRetentionTime(epochLength)

// closeStreamBeside ends the stream with answer from the last relay, and with the latest frame from the others.
func (m *model) closeStreamBeside(answer LinkEvent) {
	m.leaveStream(m.relays, m.latest)
	m.relays[len(m.relays)-1].leaveStream(answer)
	m.sendFinalRoute()
	m.advance(time.Second)
	require.Len(m.t, m.listActions(ActionEnd), 1)
}

func (m *model) replaceKeyAndRestart() {
	route := m.route
	route.HasNewKeys, route.HasNewPublisherKey = true, true
	m.step(Event{Kind: EventRoute, Route: &route})
	m.skipRun()
}

// startStandby returns the superseded run, and the mode that resumes after the standby's first batch.
func (m *model) startStandby() (superseded *run, mode Mode) {
	m.publishBatches(1, time.Second)
	superseded = new(*m.run)
	m.startPublisher(true)
	m.publishBatches(1, time.Second)
	return superseded, Mode{Start: StartAfter, After: m.getHead()}
}

// resumeBeforeHiddenBatches resumes after a message that only the last relay retains.
func (m *model) resumeBeforeHiddenBatches() (hidden wire.Header) {
	superseded, mode := m.startStandby()
	for _, relay := range m.relays[:len(m.relays)-1] {
		relay.retainedAfter = mode.After
	}
	hidden = m.hideBatches(superseded)
	m.advance(time.Minute) // The head proof is then a heartbeat, which dates no message.
	m.subscribe(Config{Mode: mode})
	return hidden
}

// resumeBesideFrozenBackup resumes after a message that only the last relay retains, and whose poll waits for a frozen one. The
// primary's acknowledgement has the branch, which follows that message if isOwed.
func (m *model) resumeBesideFrozenBackup(isOwed bool) (hidden wire.Header) {
	superseded, mode := m.startStandby()
	if hidden = m.hideBatches(superseded); !isOwed {
		m.advance(time.Second)
		m.publishBatches(1, time.Second)
		mode.After = m.getHead()
	}
	for _, relay := range m.relays[:len(m.relays)-1] {
		relay.retainedAfter, relay.branches = mode.After, []wire.Header{hidden}
	}
	m.relays[1].setBehavior(behavior{isFrozen: true})
	m.advance(time.Second)
	m.publishBatches(2, time.Second)
	m.subscribe(Config{Mode: mode})
	return hidden
}

func (m *model) requireGapBeforeDeliveries(hidden wire.Header) {
	m.t.Helper()
	m.requireOneGapAround(hidden)
	output := m.listActions(ActionGap, ActionDeliver)
	require.Greater(m.t, len(output), 1)
	require.Equal(m.t, ActionGap, output[0].Kind)
}

func TestUndatedBranchIsReportedOnceTheHeldOutputIsFull(t *testing.T) {
	t.Parallel()
	m := newModel(t, 1, 4)
	m.frame = make(wire.Frame, maxBufferedBytes/4)
	hidden := m.resumeBesideFrozenBackup(true)
	m.publishBatches(3, time.Second)
	m.requireGapBeforeDeliveries(hidden)
}

func TestBranchSourceScenarios(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *model){
		"resume_delivers_nothing_before_its_branch_is_dated": func(_ *testing.T, m *model) {
			hidden := m.resumeBesideFrozenBackup(true)
			m.advance(2 * branchPollTimeout)
			m.requireGapBeforeDeliveries(hidden)
		},
		"resume_releases_its_output_after_an_earlier_branch": func(t *testing.T, m *model) {
			m.resumeBesideFrozenBackup(false)
			m.advance(2 * branchPollTimeout)
			m.requireNoGap()
			require.Len(t, m.listActions(ActionDeliver), 2)
		},
		"resume_releases_its_output_without_a_date": func(t *testing.T, m *model) {
			m.relays[len(m.relays)-1].setBehavior(behavior{isDown: true})
			m.resumeBesideFrozenBackup(false)
			m.advance(2 * branchPollTimeout)
			require.Len(t, m.listActions(ActionDeliver), 2)
		},
		"resume_releases_its_output_at_the_closure": func(t *testing.T, m *model) {
			m.relays[len(m.relays)-1].setBehavior(behavior{isDown: true})
			m.resumeBesideFrozenBackup(false)
			m.advance(time.Second)
			m.leaveStream(m.relays[:len(m.relays)-1], m.latest)
			m.sendFinalRoute()
			m.advance(2 * drainTimeout)
			m.requireCompleteEnd()
			require.Len(t, m.listActions(ActionDeliver), 2)
		},
		"resume_holds_nothing_for_a_branch_before_its_run": func(t *testing.T, m *model) {
			m.publishBatches(1, time.Second)
			earlier := m.hideBatches(new(*m.run))
			m.advance(time.Second)
			m.run = startRun(int(wire.GetMinGeneration(m.now)-wire.MinGeneration), m.latest.GetHead(), true)
			m.publishBatches(1, time.Second)
			m.relays[0].retainedAfter, m.relays[0].branches = m.getHead(), []wire.Header{earlier}
			m.relays[1].setBehavior(behavior{isFrozen: true})
			m.subscribe(Config{Mode: Mode{Start: StartAfter, After: m.getHead()}})
			m.publishBatches(1, time.Second)
			require.Len(t, m.listActions(ActionDeliver), 1)
		},
		"resume_reports_a_branch_before_the_run_above_it": func(t *testing.T, m *model) {
			m.publishBatches(1, time.Second)
			mode := Mode{Start: StartAfter, After: m.getHead()}
			hidden := m.hideBatches(startRun(2, m.latest.GetHead(), true))
			m.skipRun()
			m.relays[0].branches = []wire.Header{hidden}
			m.subscribe(Config{Mode: mode})
			m.advance(time.Second)
			m.requireGapBeforeDeliveries(hidden)
			require.Empty(t, m.listActions(ActionRepair))
		},
		"resume_reports_the_runs_below_a_skipped_branch": func(t *testing.T, m *model) {
			superseded, mode := m.startStandby()
			m.subscribe(Config{Mode: mode})
			hidden, tail := m.hideBatches(superseded), m.hideBatches(new(*m.run))
			skipped := m.hideBatches(startRun(4, hidden.GetHead(), true))
			m.run = startRun(5, m.latest.GetHead(), true)
			m.publishBatches(1, time.Second)
			m.announceBranches(tail)
			require.Len(t, m.listActions(ActionGap), 1)
			m.announceBranches(skipped)
			require.Equal(t, []Action{{Kind: ActionGap, Until: getGenerationEnd(skipped.FirstSequence), IsUncertain: true}}, m.listActions(ActionGap)[1:])
		},
		"resume_reports_a_lower_run_that_one_within_a_gap_continues": func(t *testing.T, m *model) {
			superseded, mode := m.startStandby()
			m.subscribe(Config{Mode: mode})
			hidden := m.hideBatches(superseded)
			idle := startRun(5, m.latest.GetHead(), true).newHeader(m.now, wire.TypeHeartbeat, 0)
			continuing := startRun(4, hidden.GetHead(), true).newHeader(m.now, wire.TypeBatch, 1)
			m.relays[0].sendLive(LinkEvent{Kind: LinkFrame, Header: idle})
			m.advance(oneWayDelay)
			m.relays[0].sendLive(LinkEvent{Kind: LinkRepairData, Header: continuing})
			m.advance(oneWayDelay)
			output := m.listActions(ActionGap, ActionDeliver)
			require.Equal(t, Action{Kind: ActionGap, Until: getGenerationEnd(hidden.FirstSequence), IsUncertain: true}, output[1])
			require.Equal(t, continuing, output[2].Header)
		},
		"resume_reports_a_lower_run_that_a_later_one_continues": func(_ *testing.T, m *model) {
			superseded, mode := m.startStandby()
			m.subscribe(Config{Mode: mode})
			hidden := m.hideBatches(superseded)
			m.run = startRun(5, hidden.GetHead(), true)
			m.publishBatches(1, time.Second)
			m.requireOneGapAround(hidden)
		},
		"branch_after_a_message_that_only_a_backup_retains": func(_ *testing.T, m *model) {
			superseded, mode := m.startStandby()
			hidden := m.hideBatches(superseded)
			m.advance(time.Minute)
			for _, relay := range m.relays {
				relay.branches = []wire.Header{hidden}
			}
			m.relays[0].retainedAfter, m.relays[1].retainedAfter = mode.After, mode.After
			m.relays[2].setBehavior(behavior{isDown: true})
			m.subscribe(Config{Mode: mode})
			m.advance(time.Second)
			m.requireOneGapAround(hidden)
		},
		"branch_is_a_last_head": func(_ *testing.T, m *model) {
			hidden := m.subscribeAboveHiddenRun(Config{})
			m.closeStreamBeside(LinkEvent{IsFinal: true, Header: hidden})
			m.requireOneGapAround(hidden)
		},
		"branch_of_a_restarted_relay_at_the_end": func(_ *testing.T, m *model) {
			hidden := m.subscribeAboveHiddenRun(Config{})
			m.closeStreamBeside(LinkEvent{Branches: []wire.Header{hidden}})
			m.requireOneGapAround(hidden)
		},
		"branch_that_was_delivered_is_no_gap_at_the_end": func(_ *testing.T, m *model) {
			m.subscribeAboveHiddenRun(Config{})
			m.publishBatches(2, time.Second)
			m.skipRun()
			m.closeStreamBeside(LinkEvent{IsFinal: true, Header: m.batches[2], Branches: m.batches})
			m.requireNoGap()
		},
		"branch_that_only_the_last_backup_shows": func(t *testing.T, m *model) {
			hidden := m.subscribeAboveHiddenRun(Config{})
			m.relays[1].setBehavior(behavior{isFrozen: true})
			m.relays[2].setBehavior(behavior{isDown: true})
			m.relays[3].branches = []wire.Header{hidden}
			m.advance(pollPeriod)
			m.requireOneGapAround(hidden)
			require.Empty(t, m.listActions(ActionFault))
			require.Equal(t, 2, m.maxLinkCount)
		},
		"branch_that_no_relay_announces_shares_the_generation": func(_ *testing.T, m *model) {
			m.publishBatches(2, time.Second)
			m.subscribeInFirstRun()
			other := startRun(1, wire.Position{}, true)
			other.next.RunID++
			hidden := m.hideBatches(other)
			m.relays[3].stalledAt = &hidden
			m.advance(pollPeriod)
			m.requireOneGapAround(hidden)
		},
		"branch_of_a_key_replaced_after_the_start": func(_ *testing.T, m *model) {
			hidden := m.subscribeAboveHiddenRun(Config{})
			m.replaceKeyAndRestart()
			hidden.HasReplacedKey = true
			m.announceBranches(hidden)
			m.requireOneGapAround(hidden)
		},
		"branch_of_a_replaced_key_leaves_the_head": func(_ *testing.T, m *model) {
			m.subscribeInFirstRun()
			m.replaceKeyAndRestart()
			hidden := m.hideBatches(startRun(9, wire.Position{}, true))
			hidden.HasReplacedKey = true
			m.announceBranches(hidden)
			m.publishBatches(4, repairTimeout)
			m.requireNoGap()
			m.closeStreamBeside(LinkEvent{})
			m.requireOneGapAround(hidden)
		},
		"branch_after_the_resumed_message": func(_ *testing.T, m *model) {
			superseded, mode := m.startStandby()
			hidden := m.hideBatches(superseded)
			m.subscribe(Config{Mode: mode})
			m.announceBranches(hidden)
			m.requireOneGapAround(hidden)
		},
		"branch_after_the_successor_of_an_evicted_message": func(_ *testing.T, m *model) {
			superseded, mode := m.startStandby()
			m.discardHistory()
			m.publishBatches(1, time.Second)
			hidden := m.hideBatches(superseded)
			m.subscribe(Config{Mode: mode})
			m.announceBranches(hidden)
			m.requireOneGapAround(hidden)
		},
		"resume_is_dated_at_the_closure": func(_ *testing.T, m *model) {
			m.relays[1].setBehavior(behavior{isFrozen: true}) // It delays the later polls.
			hidden := m.resumeBeforeHiddenBatches()
			m.relays[0].leaveStream(LinkEvent{Branches: []wire.Header{hidden}})
			m.leaveStream(m.relays[1:], m.latest)
			m.relays[len(m.relays)-1].handshakeDelay = time.Second
			m.sendFinalRoute()
			m.advance(drainTimeout)
			m.requireOneGapAround(hidden)
		},
		"resume_is_dated_by_a_live_backup": func(_ *testing.T, m *model) {
			m.relays[1].setBehavior(behavior{isFrozen: true}) // It delays the later polls.
			hidden := m.resumeBeforeHiddenBatches()
			m.publishBatches(2, time.Second)
			for _, relay := range m.relays[:len(m.relays)-1] {
				relay.setBehavior(behavior{isDown: true})
			}
			m.publishBatches(2, time.Second)
			m.relays[len(m.relays)-1].sendLive(LinkEvent{Kind: LinkStatus, Branches: []wire.Header{hidden}})
			m.advance(time.Second)
			m.requireOneGapAround(hidden)
		},
		"resume_without_a_date_polls_each_backup_once": func(t *testing.T, m *model) {
			_, mode := m.startStandby()
			m.advance(2 * wire.GetHeartbeatInterval(epochLength))
			m.discardHistory()
			m.subscribe(Config{Mode: mode})
			for range 3 {
				m.announceBranches(m.batches[0])
			}
			require.Len(t, m.listActions(ActionDial), len(m.relays))
			m.requireNoGap()
		},
		"branch_before_the_resumed_message": func(_ *testing.T, m *model) {
			_, mode := m.startStandby()
			m.subscribe(Config{Mode: mode})
			m.announceBranches(m.batches...)
			m.requireNoGap()
		},
	})
}

func TestBackupThatKeepsRepairingIsAskedForBranches(t *testing.T) {
	t.Parallel()
	m := newModel(t, 1, 2)
	m.route.EpochLength = 150 * time.Second
	hidden := m.subscribeAboveHiddenRun(Config{})
	m.core.dialRelay(m.core.relays[1], Mode{Start: StartRepairOnly})
	m.relays[1].execute(Action{Kind: ActionDial, Mode: Mode{Start: StartRepairOnly}})
	for range wire.GetRetentionTime(m.route.EpochLength) / time.Second {
		m.core.relays[1].neededAt = m.now
		m.publishBatches(1, time.Second)
		m.relays[1].branches = []wire.Header{hidden}
	}
	require.Len(t, m.listActions(ActionDial), 1)
	m.requireOneGapAround(hidden)
}

func TestPendingBranchesAreBounded(t *testing.T) {
	t.Parallel()
	m := newModel(t, 1, 3)
	m.subscribeInFirstRun()
	m.replaceKeyAndRestart()
	var forged wire.Header
	for index := range maxRunChanges + 1 {
		forged = m.hideBatches(startRun(9+index, wire.Position{}, true))
		forged.HasReplacedKey = true
		m.announceBranches(forged)
	}
	m.requireOneGapAround(forged)
	require.Empty(t, m.core.order.branches.pending)
}
