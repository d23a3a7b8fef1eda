package subscribercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

const fastInterval = 20 * time.Millisecond

func (m *model) setBehaviors(relays []*modelRelay, next behavior) {
	for _, relay := range relays {
		relay.setBehavior(next)
	}
}

func (m *model) discardHistory() {
	for _, relay := range m.relays {
		relay.retainedAfter = m.getHead()
	}
}

func (m *model) countDials() int { return len(m.listActions(ActionDial)) }

// failPrimary publishes before and after the primary takes on fault, and waits until every batch is overdue.
func (m *model) failPrimary(config Config, fault behavior) {
	m.subscribe(config)
	m.failPrimaryAgain(fault)
}

func (m *model) failPrimaryAgain(fault behavior) {
	m.publishBatches(20, fastInterval)
	m.relays[0].setBehavior(fault)
	m.publishBatches(20, fastInterval)
	m.advance(2 * deadline)
	m.requireNoGap()
}

// scenarios are recorded as test vectors. Each runs on a model with four relays and a publisher.
var scenarios = map[string]func(*testing.T, *model){
	"clean_restart_costs_no_dial": func(t *testing.T, m *model) {
		m.subscribe(Config{})
		m.publishBatches(20, fastInterval)
		m.stopPublisher(false)
		m.advance(20 * time.Second)
		require.Equal(t, StatusNoPublisher, m.core.GetStatus())
		m.startPublisher(false)
		m.publishBatches(3, time.Second)
		m.advance(time.Minute)
		m.requireNoGap()
		require.Equal(t, 1, m.countDials())
		require.Equal(t, StatusLive, m.core.GetStatus())
	},
	"crash_is_one_possible_gap": func(t *testing.T, m *model) {
		m.subscribe(Config{})
		m.publishBatches(2, time.Second)
		m.stopPublisher(true)
		m.advance(time.Second)
		m.startPublisher(true)
		m.advance(time.Minute)
		m.publishBatches(2, time.Second)
		require.Zero(t, m.requireDelivery())
		require.Equal(t, []Action{{Kind: ActionGap, After: m.batches[1].GetHead(), Until: m.batches[2].FirstSequence - 1, IsUncertain: true}}, m.listActions(ActionGap))
		require.Zero(t, m.getLostCount())
	},
	"earlier_crash_is_no_gap": func(_ *testing.T, m *model) {
		m.publishBatches(2, time.Second)
		m.startPublisher(true)
		m.subscribe(Config{})
		m.publishBatches(2, time.Second)
		m.requireNoGap()
	},
	"resume_across_forgotten_run": func(t *testing.T, m *model) {
		m.publishBatches(3, time.Second)
		m.discardHistory()
		m.run.next.Previous = 0
		m.startPublisher(true)
		m.subscribe(Config{Mode: Mode{Start: StartAfter, After: m.batches[0].FirstSequence}})
		m.publishBatches(1, time.Second)
		require.Equal(t, 8, m.requireDelivery())
	},
	"start_at_latest": func(t *testing.T, m *model) {
		m.publishBatches(2, time.Second)
		m.subscribe(Config{Mode: Mode{Start: StartLatest}})
		m.requireNoGap()
		require.Equal(t, m.getHead()-1, m.listActions(ActionDeliver)[0].After)
		require.Equal(t, len(m.relays)/2+1, m.countDials())
		require.Equal(t, 1, m.core.linkCount)
		require.Empty(t, m.listActions(ActionRepair))
	},
	"start_before_first_run": func(_ *testing.T, m *model) {
		m.latest, m.isPublishing = wire.Header{}, false
		m.relays[0].setBehavior(behavior{dropRate: 1})
		m.subscribe(Config{})
		m.startPublisher(false)
		m.publishBatches(2, time.Second)
		m.advance(time.Minute)
		m.requireNoGap()
	},
	"start_above_head": func(t *testing.T, m *model) {
		m.publishBatches(1, time.Second)
		m.subscribe(Config{Mode: Mode{Start: StartAfter, After: m.getHead() + 1000}})
		require.Equal(t, StatusAhead, m.core.GetStatus())
	},
	"repairs_are_pipelined": func(t *testing.T, m *model) {
		m.failPrimary(Config{}, behavior{dropRate: 0.4})
		require.Equal(t, 2, m.countDials())
		require.Less(t, m.getMaxDelay(), 500*time.Millisecond)
		require.Zero(t, m.core.GetCounters().DuplicateMessages)
		m.relays[0].setBehavior(behavior{})
		m.publishBatches(1, 2*deadline)
		m.advance(epochLength / 20)
		require.Nil(t, m.relays[1].connection, "the backup is closed after a clean period")
		require.NotNil(t, m.relays[0].connection)
		require.Equal(t, m.core.GetCounters().RepairedMessages, 3*m.getLostCount())
	},
	"invalid_frames_are_ignored": func(t *testing.T, m *model) {
		m.failPrimary(Config{}, behavior{corruptRate: 0.3})
		require.Equal(t, 2, m.countDials())
	},
	"silent_primary": func(t *testing.T, m *model) {
		m.failPrimary(Config{}, behavior{isSilent: true})
		require.Less(t, m.getMaxDelay(), 1500*time.Millisecond)
		require.Equal(t, 2, m.countDials())
		require.EqualValues(t, 20, m.getLostCount())
	},
	"silence_is_dated_by_publication": func(t *testing.T, m *model) {
		m.subscribe(Config{})
		m.advance(wire.GetHeartbeatInterval(epochLength) + time.Second)
		m.relays[0].setBehavior(behavior{isFrozen: true})
		m.publishBatches(37, time.Second)
		m.relays[0].setBehavior(behavior{})
		m.publishBatches(10, time.Second)
		m.requireNoGap()
		loss := m.core.loss.policy.EndEpoch()
		require.InDelta(t, 34.5, loss.OutageCount, 2.5)
		require.InDelta(t, 34, loss.OutageTime.Seconds(), 3)
		require.Zero(t, loss.LossCount)
	},
	"repeated_silence_has_a_live_backup": func(t *testing.T, m *model) {
		m.failPrimary(Config{}, behavior{isSilent: true})
		m.relays[0].setBehavior(behavior{})
		m.publishBatches(20, fastInterval)
		m.advance(time.Minute)
		require.NotNil(t, m.core.findLiveBackup())
		m.advance(time.Minute)
		require.Nil(t, m.core.findLiveBackup())
	},
	"live_backup_has_no_stall": func(t *testing.T, m *model) {
		m.failPrimary(Config{HasLiveBackup: true}, behavior{isFrozen: true})
		require.Equal(t, oneWayDelay, m.getMaxDelay())
	},
	"second_backup_replaces_a_dead_primary": func(t *testing.T, m *model) {
		m.failPrimary(Config{HasLiveBackup: true}, behavior{isDown: true})
		for _, index := range []int{2, 1} {
			m.publishBatches(20, fastInterval)
			m.relays[index].setBehavior(behavior{isFrozen: true})
			m.publishBatches(10, time.Second)
		}
		require.Equal(t, oneWayDelay, m.getMaxDelay())
	},
	"frozen_backup_is_hedged": func(t *testing.T, m *model) {
		m.relays[1].setBehavior(behavior{isFrozen: true})
		m.failPrimary(Config{}, behavior{isDown: true})
		require.Less(t, m.getMaxDelay(), 1500*time.Millisecond)
	},
	"outage_counts_once_while_the_primary_delivers_again": func(t *testing.T, m *model) {
		m.subscribe(Config{})
		m.publishBatches(2, deadline/10)
		m.relays[0].setBehavior(behavior{isDown: true})
		m.publishBatches(8, deadline/10)
		m.relays[0].setBehavior(behavior{})
		m.relays[0].retainedAfter = m.getHead()
		m.publishBatches(15, deadline/10)
		m.requireNoGap()
		loss := m.core.loss.policy.EndEpoch()
		require.EqualValues(t, 8, loss.OutageCount)
		require.Zero(t, loss.LossCount)
	},
	"primary_returns_after_outage": func(t *testing.T, m *model) {
		m.failPrimary(Config{}, behavior{isDown: true})
		m.relays[0].setBehavior(behavior{})
		m.publishBatches(10, time.Second)
		require.False(t, m.relays[1].connection.isLive)
		m.advance(epochLength)
		claim := m.listActions(ActionClaim)[0].Claim
		require.Equal(t, []any{protocol.Epoch(1), epochLength, uint64(20), uint64(0)}, []any{claim.Epoch, claim.Duration, claim.Loss.OutageCount, claim.Loss.LossCount})
	},
	"outage_continues_without_batches": func(t *testing.T, m *model) {
		m.failPrimary(Config{}, behavior{isDown: true})
		m.advance(epochLength)
		require.Greater(t, m.listActions(ActionClaim)[0].Claim.Loss.OutageTime, epochLength*3/4)
	},
	"new_clock_offset_reopens_no_epoch": func(t *testing.T, m *model) {
		m.subscribe(Config{})
		m.advance(epochLength)
		m.relays[0].setBehavior(behavior{dropRate: 1})
		m.publishBatches(3, time.Second)
		m.advance(epochLength / 10)
		m.route.ClockOffset -= time.Millisecond
		m.sendRoute()
		require.EqualValues(t, 3, m.getLostCount())
		require.EqualValues(t, 2, m.listActions(ActionClaim)[0].Claim.Epoch)
	},
	"close_that_resumes_is_no_loss": func(t *testing.T, m *model) {
		m.relays[0].setBehavior(behavior{closeAfter: 2 * time.Second})
		m.subscribe(Config{})
		m.publishBatches(30, 150*time.Millisecond)
		m.advance(2 * deadline)
		m.requireNoGap()
		require.Zero(t, m.getLostCount())
	},
	"late_primary_is_reported": func(t *testing.T, m *model) {
		m.subscribe(Config{})
		m.advance(epochLength / 2)
		m.relays[0].setBehavior(behavior{liveDelay: deadline + time.Second})
		m.publishBatches(10, 4*time.Second)
		m.requireNoGap()
		require.Len(t, m.listActions(ActionReport), 1)
	},
	"late_backup_is_closed": func(t *testing.T, m *model) {
		m.subscribe(Config{})
		m.advance(2 * deadline)
		m.publisherSkew = -deadline - time.Second
		m.publishBatches(20, time.Second)
		require.Equal(t, StatusLate, m.core.GetStatus())
		require.Equal(t, 2, m.countDials())
		require.Nil(t, m.relays[1].connection)
	},
	"excess_rate_is_not_late": func(t *testing.T, m *model) {
		m.route.DeclaredRate = 1
		m.subscribe(Config{})
		m.relays[0].setBehavior(behavior{liveDelay: deadline + time.Second})
		m.publishBatches(5, fastInterval)
		m.advance(2 * deadline)
		m.requireNoGap()
		require.Empty(t, m.listActions(ActionFault))
	},
	"evicted_batches_are_requested_again": func(t *testing.T, m *model) {
		m.frame = make(wire.Frame, maxBufferedBytes/4)
		m.failPrimary(Config{}, behavior{dropRate: 0.2})
		require.Greater(t, m.core.GetCounters().RepairedMessages, 3*m.getLostCount(), "evicted batches are not the primary's loss")
	},
	"gap_with_unreachable_relay": func(t *testing.T, m *model) {
		m.publishBatches(3, time.Second)
		m.discardHistory()
		m.relays[2].setBehavior(behavior{isFrozen: true})
		m.subscribe(Config{Mode: Mode{Start: StartAfter, After: m.batches[0].GetHead()}})
		require.Equal(t, StatusRepairing, m.core.GetStatus())
		m.publishBatches(4, 4*time.Second)
		require.Equal(t, 6, m.requireDelivery())
	},
	"own_outage_is_no_gap": func(t *testing.T, m *model) {
		m.subscribe(Config{})
		m.setBehaviors(m.relays, behavior{isFrozen: true})
		m.publishBatches(15, 5*time.Second)
		require.Equal(t, StatusUnreachable, m.core.GetStatus())
		m.setBehaviors(m.relays, behavior{})
		m.advance(2 * DefaultConnectTimeout)
		m.requireNoGap()
		m.advance(time.Minute)
		require.Zero(t, m.getLostCount())
	},
	"own_outage_just_after_a_backups_batch_is_no_loss": func(t *testing.T, m *model) {
		m.subscribe(Config{HasLiveBackup: true})
		m.relays[0].setBehavior(behavior{isFrozen: true})
		m.publishBatches(1, 100*time.Millisecond)
		require.Len(t, m.listActions(ActionDeliver), 1)
		m.setBehaviors(m.relays, behavior{isFrozen: true})
		m.advance(2 * deadline)
		require.Zero(t, m.getLostCount())
	},
	"only_useful_backup_loses_a_repair": func(t *testing.T, m *model) {
		m.subscribe(Config{})
		m.setBehaviors(m.relays, behavior{dropRate: 0.7, deniesRepairs: true})
		m.relays[1].setBehavior(behavior{dropRate: 0.7})
		m.publishBatches(20, fastInterval)
		m.advance(time.Second)
		m.relays[1].lostRepairCount = 1
		m.publishBatches(20, fastInterval)
		m.advance(time.Minute)
		require.Negative(t, m.relays[1].lostRepairCount)
		m.requireNoGap()
	},
	"declared_gap_in_a_backlog_is_no_loss": func(t *testing.T, m *model) {
		m.publishBatches(10, time.Second)
		m.advance(2 * deadline)
		m.relays[0].setBehavior(behavior{dropRate: 0.5, declaresGaps: true})
		m.subscribe(Config{Mode: Mode{Start: StartAfter, After: m.batches[0].GetHead()}})
		m.advance(time.Minute)
		m.requireNoGap()
		require.Positive(t, m.core.GetCounters().RepairedMessages)
		require.Zero(t, m.getLostCount())
	},
	"pause_is_no_fault": func(t *testing.T, m *model) {
		m.subscribe(Config{})
		m.setPaused(true)
		m.publishBatches(5, 20*time.Second)
		m.setPaused(false)
		m.advance(time.Minute)
		m.requireNoGap()
		require.Empty(t, m.listActions(ActionFault))
	},
	"replaced_primary": func(t *testing.T, m *model) {
		m.failPrimary(Config{}, behavior{dropRate: 0.5})
		m.route.Relays = []protocol.RelayID{4, 2, 3}
		m.sendRoute()
		m.publishBatches(2, time.Second)
		m.route.HasNewKeys = true
		m.sendRoute()
		m.publishBatches(2, time.Second)
		m.requireNoGap()
		require.Nil(t, m.relays[0].connection)
		require.Equal(t, 4, m.countDials())
		require.EqualValues(t, 1, m.listActions(ActionClaim)[0].Relay)
	},
}

func TestScenarios(t *testing.T) { runScenarios(t, scenarios) }

func runScenarios(t *testing.T, scenarios map[string]func(*testing.T, *model)) {
	for name, runScenario := range scenarios {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, 1, 4)
			runScenario(t, m)
			requireVector(t, name, m)
		})
	}
}

func TestWrongClockCausesNoReportAndFewDuplicates(t *testing.T) {
	m := newModel(t, 1, 5)
	m.subscribe(Config{Random: m.random.Float64})
	m.advance(10 * time.Second)
	m.publisherSkew = -deadline - time.Second
	m.publishBatches(3600, time.Second)
	m.requireNoGap()
	require.Equal(t, StatusLate, m.core.GetStatus())
	require.Less(t, m.core.GetCounters().DuplicateMessages, uint64(3*3600/10))
	require.Zero(t, m.getLostCount())
}

func TestDialsAreBoundedDuringLongFaults(t *testing.T) {
	for name, test := range map[string]struct {
		startFault   func(*model)
		maxDialCount int
	}{
		"no publisher": {func(m *model) { m.stopPublisher(true) }, 50},
		"no relay":     {func(m *model) { m.setBehaviors(m.relays, behavior{isDown: true}) }, 3600},
	} {
		m := newModel(t, 1, 5)
		m.subscribe(Config{Random: m.random.Float64})
		test.startFault(m)
		m.advance(time.Hour)
		require.Less(t, m.countDials(), test.maxDialCount, name)
	}
}

func TestSlowRepairsCannotHoldBackTheStream(t *testing.T) {
	m := newModel(t, 1, 5)
	m.subscribe(Config{})
	m.setBehaviors(m.relays[:3], behavior{dropRate: 0.1, repairDelay: 400 * time.Millisecond})
	m.publishBatches(3000, fastInterval)
	m.advance(time.Second)
	m.requireNoGap()
	require.Less(t, m.getMaxDelay(), 3*repairTimeout)
}

func TestSlowStreamGetsLiveBackupAfterLoss(t *testing.T) {
	m := newModel(t, 1, 5)
	m.subscribe(Config{})
	m.relays[0].setBehavior(behavior{dropRate: 0.1})
	m.publishBatches(1000, 10*time.Second)
	require.Less(t, m.core.GetCounters().RepairedMessages/3, m.getLostCount()/3, "most lost batches arrive live")
}

func TestOwnOutageOfAnyLengthIsNoLoss(t *testing.T) {
	for _, isIdle := range []bool{false, true} {
		for batchCount := 1; batchCount < 200; batchCount++ {
			m := newModel(t, uint64(batchCount), 5)
			m.subscribe(Config{Random: m.random.Float64})
			if m.advance(wire.GetHeartbeatInterval(epochLength) + time.Second); !isIdle {
				m.publishBatches(30, wire.BurstInterval)
			}
			m.setBehaviors(m.relays, behavior{isFrozen: true})
			m.publishBatches(batchCount, wire.BurstInterval)
			m.setBehaviors(m.relays, behavior{})
			m.publishBatches(200, wire.BurstInterval)
			m.requireNoGap()
			require.Zero(t, m.getLostCount(), "outage of %d batches, isIdle %t", batchCount, isIdle)
		}
	}
}

func TestRouteWithoutRelaysSurvivesAnEpochEndAndClose(t *testing.T) {
	now := time.Unix(1_000_000, 0)
	subscription := NewSubscription(Config{Mode: Mode{Start: StartNew}, Random: func() float64 { return 0 }})
	subscription.Step(now, Event{Kind: EventRoute, Route: &Route{Timing: Timing{EpochLength: time.Minute, Deadline: time.Second}, LaunchTime: 1}})
	subscription.Step(now.Add(2*time.Minute), Event{Kind: EventTick})
	require.Equal(t, []Action{{Kind: ActionEnd}}, subscription.Step(now.Add(2*time.Minute), Event{Kind: EventClose}))
}
