package subscribercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// hideBatches publishes two batches of source that reach none of the model's relays, and returns the last.
func (m *model) hideBatches(source *run) wire.Header {
	source.newHeader(m.now, wire.TypeBatch, 3)
	return source.newHeader(m.now, wire.TypeBatch, 3)
}

func (m *model) requireOneGapAround(hidden wire.Header) {
	m.t.Helper()
	gaps := m.listActions(ActionGap)
	require.Len(m.t, gaps, 1)
	require.True(m.t, gaps[0].IsUncertain)
	require.Less(m.t, gaps[0].After, hidden.FirstSequence)
	require.GreaterOrEqual(m.t, gaps[0].Until, hidden.GetHead())
}

func (m *model) restartEmptyRun() {
	m.advance(time.Second)
	m.stopPublisher(false)
	m.advance(time.Second)
	m.startSuccessorOfEmptyRun()
}

// startSuccessorOfEmptyRun publishes two batches of a run that bounds the uncertainty of the present one.
func (m *model) startSuccessorOfEmptyRun() {
	empty := m.run.next
	m.run, m.isPublishing = startRun(int(empty.RunID)+1, empty.Previous, true), true
	m.run.next.UncertainBefore = empty.UncertainBefore
	m.publishBatches(2, time.Second)
}

// requireLatestFromMajority subscribes with StartLatest. The first outdatedCount relays have missed the last run, and the
// next frozenCount do not answer.
func (m *model) requireLatestFromMajority(outdatedCount, frozenCount int) {
	m.t.Helper()
	m.publishBatches(1, time.Second)
	m.stopPublisher(false)
	for _, relay := range m.relays[:outdatedCount] {
		relay.stalledAt = new(m.latest)
	}
	m.setBehaviors(m.relays[outdatedCount:][:frozenCount], behavior{isFrozen: true})
	m.startPublisher(false)
	m.publishBatches(1, time.Second)
	m.stopPublisher(false)
	m.subscribe(Config{Mode: Mode{Start: StartLatest}})
	m.advance(2 * deadline)
	require.Equal(m.t, m.getHead()-1, m.listActions(ActionStart)[0].After)
	m.requireNoGap()
	require.Len(m.t, m.listActions(ActionDeliver), 1)
	require.Zero(m.t, m.getLostCount())
}

func TestLatestIsFoundBesideEveryMinorityOfOutdatedRelays(t *testing.T) {
	t.Parallel()
	for relayCount := 1; relayCount <= maxRelayCount; relayCount++ {
		newModel(t, 1, relayCount).requireLatestFromMajority((relayCount-1)/2, 0)
	}
}

func TestLatestOnABusyStreamIsNoLossOfThePrimary(t *testing.T) {
	t.Parallel()
	for frozenCount := range 4 {
		m := newModel(t, 1, 5)
		m.publishBatches(20, fastInterval)
		m.setBehaviors(m.relays[1:][:frozenCount], behavior{isFrozen: true})
		m.core = NewSubscription(Config{Mode: Mode{Start: StartLatest}, Random: m.random.Float64})
		m.sendRoute()
		m.publishBatches(1000, fastInterval)
		m.advance(2 * deadline)
		m.requireNoGap()
		require.Zero(t, m.core.GetCounters().RepairedMessages)
		require.Zero(t, m.getLostCount())
	}
}

// subscribeAboveHiddenRun subscribes in a standby's run, and returns a later batch of the superseded one, which reaches none of
// the model's relays.
func (m *model) subscribeAboveHiddenRun(config Config) (hidden wire.Header) {
	m.publishBatches(1, time.Second)
	superseded := new(*m.run)
	m.startPublisher(true)
	m.run.next.IsOverlapping = true
	m.publishBatches(1, time.Second)
	m.subscribe(config)
	return m.hideBatches(superseded)
}

func (m *model) requireGapFromHeadAfterCrash() {
	m.t.Helper()
	m.publishBatches(1, time.Second)
	head := m.getHead()
	m.startPublisher(true)
	m.advance(time.Second)
	require.Equal(m.t, []Action{{Kind: ActionGap, After: head, Until: m.latest.FirstSequence - 1, IsUncertain: true}}, m.listActions(ActionGap))
}

func (m *model) emptyRelaysAfterRun() {
	m.publishBatches(3, time.Second)
	m.stopPublisher(false)
	for _, relay := range m.relays {
		relay.isEmpty, relay.retainedAfter, relay.recordedEnd = true, m.getHead(), new(m.latest)
	}
}

func TestStartScenarios(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *model){
		"first_run_is_hidden": func(_ *testing.T, m *model) {
			m.latest, m.isPublishing = wire.Header{}, false
			m.subscribe(Config{})
			hidden := m.hideBatches(new(*m.run))
			m.startPublisher(true)
			m.publishBatches(2, time.Second)
			m.requireDelivery()
			m.requireOneGapAround(hidden)
		},
		"start_at_the_recorded_end_is_no_gap": func(t *testing.T, m *model) {
			m.emptyRelaysAfterRun()
			m.subscribe(Config{})
			m.advance(secondAckTimeout)
			m.startPublisher(false)
			m.publishBatches(1, time.Minute)
			m.requireNoGap()
			require.Len(t, m.listActions(ActionDeliver), 1)
			require.Zero(t, m.getLostCount())
		},
		"latest_before_the_recorded_end_is_a_gap": func(t *testing.T, m *model) {
			m.emptyRelaysAfterRun()
			m.subscribe(Config{Mode: Mode{Start: StartLatest}})
			m.advance(deadline)
			require.Equal(t, []Action{{Kind: ActionGap, After: m.getHead() - 1, Until: m.getHead()}}, m.listActions(ActionGap))
		},
		"resume_before_the_recorded_end_is_a_gap": func(t *testing.T, m *model) {
			m.emptyRelaysAfterRun()
			m.subscribe(Config{Mode: Mode{Start: StartAfter, After: m.getHead() - 2}})
			m.advance(deadline)
			require.Equal(t, m.getHead(), m.core.GetStartHead(), "the gap belongs to the backlog")
			require.Equal(t, []Action{{Kind: ActionGap, After: m.getHead() - 2, Until: m.getHead()}}, m.listActions(ActionGap))
		},
		"start_beside_empty_relays": func(t *testing.T, m *model) {
			m.publishBatches(2, time.Second)
			m.stopPublisher(false)
			for _, relay := range m.relays[:3] {
				relay.isEmpty, relay.retainedAfter = true, m.getHead()
			}
			m.subscribe(Config{})
			m.advance(secondAckTimeout)
			m.startPublisher(false)
			m.publishBatches(1, deadline)
			m.requireNoGap()
			require.Len(t, m.listActions(ActionDeliver), 1)
		},
		"crash_before_the_start_is_no_gap_after_an_empty_run": func(_ *testing.T, m *model) {
			m.publishBatches(1, time.Second)
			m.startPublisher(true)
			m.subscribe(Config{})
			m.restartEmptyRun()
			m.requireNoGap()
		},
		"crash_is_one_gap_after_an_empty_run": func(_ *testing.T, m *model) {
			m.publishBatches(1, time.Second)
			m.subscribe(Config{})
			hidden := m.hideBatches(new(*m.run))
			m.startPublisher(true)
			m.restartEmptyRun()
			m.requireOneGapAround(hidden)
		},
		"crash_is_a_gap_after_an_unseen_empty_run": func(_ *testing.T, m *model) {
			m.publishBatches(1, time.Second)
			m.subscribe(Config{})
			hidden := m.hideBatches(new(*m.run))
			m.run = startRun(int(m.run.next.RunID)+1, m.run.next.Previous, true)
			m.startSuccessorOfEmptyRun()
			m.requireOneGapAround(hidden)
		},
		"latest_beside_restored_relays": func(t *testing.T, m *model) {
			m.publishBatches(1, time.Second)
			m.stopPublisher(false)
			outdated := m.latest
			m.startPublisher(false)
			m.publishBatches(1, time.Second)
			m.stopPublisher(false)
			for _, relay := range m.relays[:2] {
				relay.isEmpty, relay.restored, relay.retainedAfter = true, outdated, m.getHead()
			}
			m.subscribe(Config{Mode: Mode{Start: StartLatest}})
			m.advance(2 * deadline)
			m.requireNoGap()
			deliveries := m.listActions(ActionDeliver)
			require.Len(t, deliveries, 1)
			require.Equal(t, m.getHead(), deliveries[0].Header.GetHead())
		},
		"queued_join_dials_only_its_primary": func(t *testing.T, m *model) {
			m.publishBatches(1, time.Second)
			m.relays[0].handshakeDelay = 2 * DefaultConnectTimeout
			m.subscribe(Config{})
			for range 2*DefaultConnectTimeout/time.Second - 1 {
				m.step(Event{Kind: EventLink, Relay: m.relays[0].id, Link: LinkEvent{Kind: LinkQueued}})
				m.advance(time.Second)
			}
			m.step(Event{Kind: EventLink, Relay: m.relays[0].id, Link: LinkEvent{Kind: LinkDequeued}})
			m.advance(time.Second)
			require.Len(t, m.listActions(ActionStart), 1)
			require.Len(t, m.listActions(ActionDial), 1)
		},
		"latest_waits_for_its_queued_dials": func(t *testing.T, m *model) {
			m.publishBatches(1, time.Second)
			m.stopPublisher(false)
			for _, relay := range m.relays[1:] {
				relay.handshakeDelay = 2 * secondAckTimeout
			}
			m.subscribe(Config{Mode: Mode{Start: StartLatest}})
			for range 2*secondAckTimeout/minResponseTimeout - 1 {
				m.advance(minResponseTimeout)
				m.step(Event{Kind: EventLink, Relay: m.relays[1].id, Link: LinkEvent{Kind: LinkQueued}})
			}
			m.step(Event{Kind: EventLink, Relay: m.relays[1].id, Link: LinkEvent{Kind: LinkDequeued}})
			m.advance(deadline)
			require.Len(t, m.listActions(ActionStart), 1)
			m.requireNoGap()
		},
		"redials_do_not_prolong_the_start": func(t *testing.T, m *model) {
			m.publishBatches(1, time.Second)
			m.stopPublisher(true)
			m.setBehaviors(m.relays[1:], behavior{isDown: true})
			for _, relay := range m.relays {
				relay.queueTime = time.Millisecond
			}
			m.subscribe(Config{})
			m.advance(secondAckTimeout + time.Second)
			require.Len(t, m.listActions(ActionStart), 1)
		},
		"latest_of_a_minority_begins_with_a_gap": func(t *testing.T, m *model) {
			m.publishBatches(1, time.Second)
			m.stopPublisher(false)
			m.relays[0].stalledAt = new(m.latest)
			m.setBehaviors(m.relays[1:], behavior{isFrozen: true})
			m.startPublisher(false)
			m.publishBatches(1, time.Second)
			hidden := m.latest
			m.stopPublisher(false)
			m.subscribe(Config{Mode: Mode{Start: StartLatest}})
			m.advance(deadline)
			m.requireOneGapAround(hidden)
			require.Equal(t, m.relays[0].stalledAt.GetHead(), m.core.GetStartHead())
		},
		"latest_of_a_stale_route_without_a_publisher_begins_with_a_gap": func(_ *testing.T, m *model) {
			m.publishBatches(1, time.Second)
			m.stopPublisher(false)
			for _, relay := range m.relays {
				relay.stalledAt = new(m.latest)
			}
			m.startPublisher(false)
			m.publishBatches(1, time.Second)
			hidden := m.latest
			m.route.IsStale = true
			m.subscribe(Config{Mode: Mode{Start: StartLatest}})
			m.advance(deadline)
			m.requireOneGapAround(hidden)
		},
		"latest_of_a_stale_route_with_a_publisher_is_no_gap": func(t *testing.T, m *model) {
			m.publishBatches(1, time.Second)
			m.route.IsStale = true
			m.subscribe(Config{Mode: Mode{Start: StartLatest}})
			m.advance(deadline)
			require.Len(t, m.listActions(ActionStart), 1)
			m.requireNoGap()
		},
		"latest_of_an_unpublished_stream_is_no_gap": func(t *testing.T, m *model) {
			m.latest, m.isPublishing = wire.Header{}, false
			m.setBehaviors(m.relays[len(m.relays)-1:], behavior{isFrozen: true})
			m.subscribe(Config{Mode: Mode{Start: StartLatest}})
			m.advance(deadline)
			require.Len(t, m.listActions(ActionStart), 1)
			m.requireNoGap()
		},
		"latest_beside_outdated_relays":            func(_ *testing.T, m *model) { m.requireLatestFromMajority(1, 0) },
		"latest_beside_outdated_and_frozen_relays": func(_ *testing.T, m *model) { m.requireLatestFromMajority(1, 1) },
		"start_in_provisional_run": func(_ *testing.T, m *model) {
			registeredRun := new(*m.run)
			m.run = startRun(2, 0, true)
			m.run.next.IsProvisional = true
			m.publishBatches(2, time.Second)
			m.subscribe(Config{})
			hidden := m.hideBatches(registeredRun)
			m.publishBatches(2, time.Second)
			require.Len(m.t, m.listActions(ActionDeliver), 2)
			m.requireOneGapAround(hidden)
		},
		"start_in_an_overlapping_run": func(t *testing.T, m *model) {
			hidden := m.subscribeAboveHiddenRun(Config{})
			m.publishBatches(1, time.Second)
			m.requireOneGapAround(hidden)
			head := m.getHead()
			m.startPublisher(true)
			m.advance(time.Second)
			require.Equal(t, head, m.listActions(ActionGap)[1].After)
		},
		"start_after_an_ended_overlap_is_no_gap": func(_ *testing.T, m *model) {
			m.run.next.IsOverlapping = true
			m.publishBatches(1, time.Second)
			m.stopPublisher(true)
			m.route.OverlapEndedGeneration = wire.GetGeneration(m.getHead())
			m.subscribe(Config{Mode: Mode{Start: StartLatest}})
			m.advance(deadline)
			m.requireNoGap()
		},
		"latest_after_a_restore_is_a_possible_gap": func(t *testing.T, m *model) { m.requireGapOfRestore(t, Mode{Start: StartLatest}) },
		"resume_after_a_restore_is_a_possible_gap": func(t *testing.T, m *model) {
			m.publishBatches(1, time.Second)
			m.requireGapOfRestore(t, Mode{Start: StartAfter, After: m.getHead()})
		},
		"gap_of_a_restore_hides_no_earlier_gap": func(t *testing.T, m *model) {
			m.publishBatches(1, time.Second)
			crashedHead := m.getHead()
			m.stopPublisher(false)
			m.startPublisher(true)
			m.publishBatches(2, time.Second)
			m.route.RestoredGeneration = wire.GetGeneration(m.getHead()) + 1
			m.subscribe(Config{Mode: Mode{Start: StartAfter, After: crashedHead}})
			m.advance(deadline)
			gaps := m.listActions(ActionGap)
			require.Len(t, gaps, 2)
			require.Equal(t, crashedHead, gaps[1].After)
		},
		"latest_in_an_overlapping_run": func(_ *testing.T, m *model) {
			m.requireOneGapAround(m.subscribeAboveHiddenRun(Config{Mode: Mode{Start: StartLatest}}))
		},
		"resume_below_the_first_run_is_no_gap": func(t *testing.T, m *model) {
			m.latest, m.run = wire.Header{}, startRun(1, 0, false)
			m.publishBatches(2, time.Second)
			m.subscribe(Config{Mode: Mode{Start: StartAfter, After: 1}})
			require.Equal(t, m.getHead(), m.core.GetHead())
			require.Empty(t, m.listActions(ActionGap))
		},
		"resume_in_an_overlapping_run_is_no_gap": func(t *testing.T, m *model) {
			m.run.next.IsOverlapping = true
			m.publishBatches(1, time.Second)
			m.subscribe(Config{Mode: Mode{Start: StartAfter, After: m.getHead()}})
			m.publishBatches(1, time.Second)
			m.requireNoGap()
		},
		"idle_subscription_dials_only_its_primary": func(t *testing.T, m *model) {
			m.subscribe(Config{})
			m.advance(3 * epochLength)
			require.Len(t, m.listActions(ActionDial), 1)
		},
		"gap_begins_at_the_head_after_a_resumed_start": func(_ *testing.T, m *model) {
			m.publishBatches(1, time.Second)
			m.subscribe(Config{Mode: Mode{Start: StartAfter, After: m.getHead()}})
			m.requireGapFromHeadAfterCrash()
		},
		"gap_begins_at_the_head_without_an_earlier_run": func(_ *testing.T, m *model) {
			m.startPublisher(false)
			m.subscribe(Config{})
			m.requireGapFromHeadAfterCrash()
		},
		"provisional_run_shares_its_generation": func(_ *testing.T, m *model) {
			m.publishBatches(1, time.Second)
			m.subscribe(Config{})
			m.run = startRun(2, m.latest.GetHead(), true)
			hidden := m.hideBatches(new(*m.run))
			m.run.next.IsProvisional = true
			m.signFrame(wire.TypeHeartbeat, 0)
			m.publishBatches(3, time.Second)
			require.Len(m.t, m.listActions(ActionDeliver), 3)
			m.requireOneGapAround(hidden)
		},
		"latest_before_a_crash_is_no_gap": func(t *testing.T, m *model) {
			m.publishBatches(2, time.Second)
			m.startPublisher(true)
			m.subscribe(Config{Mode: Mode{Start: StartLatest}})
			m.publishBatches(1, time.Second)
			m.requireNoGap()
			require.Len(t, m.listActions(ActionDeliver), 2)
		},
		"latest_is_only_on_a_backup": func(t *testing.T, m *model) {
			m.publishBatches(2, time.Second)
			m.relays[0].retainedAfter, m.relays[1].retainedAfter = m.getHead(), m.getHead()
			m.subscribe(Config{Mode: Mode{Start: StartLatest}})
			m.advance(2 * deadline)
			m.requireNoGap()
			require.Len(t, m.listActions(ActionDeliver), 1)
			require.Zero(t, m.getLostCount())
		},
		"latest_is_on_no_relay": func(t *testing.T, m *model) {
			m.publishBatches(2, time.Second)
			m.discardHistory()
			m.relays[2].setBehavior(behavior{isFrozen: true})
			m.subscribe(Config{Mode: Mode{Start: StartLatest}})
			m.publishBatches(1, secondAckTimeout)
			require.Empty(t, m.listActions(ActionGap))
			require.Len(t, m.listActions(ActionDeliver), 1)
		},
	})
}

func (m *model) requireGapOfRestore(t *testing.T, mode Mode) {
	m.publishBatches(1, time.Second)
	m.stopPublisher(true)
	m.route.RestoredGeneration = wire.GetGeneration(m.getHead()) + 1
	m.subscribe(Config{Mode: mode})
	m.advance(deadline)
	require.Equal(t, []Action{{Kind: ActionGap, After: m.getHead(), Until: m.route.RestoredGeneration.GetLastSequence(), IsUncertain: true}}, m.listActions(ActionGap))
}
