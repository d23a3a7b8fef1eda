package subscribercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol/wire"
)

func TestRunOfAStolenKeyHidesNoMessage(t *testing.T) {
	m := newModel(t, 1, 4)
	current := m.run
	m.run = startRun(1000, 0, false)
	m.subscribe(Config{})
	m.publishBatches(2, time.Second)
	forgedHead := m.getHead()
	m.run, m.batches = current, nil
	m.publishBatches(2, 2*deadline)
	hidden := m.latest
	require.Equal(t, Mode{Start: StartAfter, After: forgedHead}, m.listActions(ActionSetMode)[0].Mode, "the relay must learn of the head")
	m.run = startRun(1001, hidden.GetHead(), false)
	m.publishBatches(2, time.Second)
	m.requireOneGapAround(hidden)
	require.Len(t, m.listActions(ActionDeliver), 2+2)
	requireVector(t, "run_of_a_stolen_key_hides_no_message", m)
}

func TestFutureGenerationIsRefused(t *testing.T) {
	m := newModel(t, 1, 4)
	m.subscribe(Config{})
	m.run = startRun(int(wire.GetMaxGeneration(m.now.Add(time.Minute))-wire.MinGeneration), 0, false)
	m.publishBatches(1, time.Second)
	require.Empty(t, m.listActions(ActionDeliver, ActionGap))
	require.Equal(t, FaultDisconnected, m.listActions(ActionFault)[0].Fault)
	requireVector(t, "future_generation_is_refused", m)
}

func TestReplacedKeyNeedsABackup(t *testing.T) {
	m := newModel(t, 1, 4)
	m.run.next.HasReplacedKey = true
	m.publishBatches(1, time.Second)
	m.subscribe(Config{})
	require.True(t, m.relays[1].connection.isLive)
	m.startPublisher(false)
	m.advance(time.Second)
	require.False(t, m.relays[1].connection.isLive)
	requireVector(t, "replaced_key_needs_a_backup", m)
}

func TestKeyChangeDuringAPauseReopensTheFeed(t *testing.T) {
	m := newModel(t, 1, 4)
	m.subscribe(Config{})
	m.publishBatches(1, time.Second)
	m.setPaused(true)
	m.publishBatches(5, time.Second)
	m.route.HasNewKeys = true
	for range 2 {
		m.sendRoute()
		m.advance(time.Minute)
		require.NotNil(t, m.relays[0].connection, "only a feed's cursor holds the backlog")
	}
	m.setPaused(false)
	m.advance(time.Minute)
	m.requireNoGap()
	require.Empty(t, m.listActions(ActionFault))
	requireVector(t, "key_change_during_a_pause", m)
}

func (m *model) replacePublisherKey() {
	m.route.HasNewKeys, m.route.HasNewPublisherKey = true, true
	m.sendRoute()
}

// keepOutdatedFeed replaces the publisher key during a pause. Only the primary's open feed holds the backlog.
func (m *model) keepOutdatedFeed() {
	m.subscribe(Config{})
	m.setPaused(true)
	m.publishBatches(3, time.Second)
	m.discardHistory()
	m.latest.HasReplacedKey = true
	m.replacePublisherKey()
	m.setPaused(false)
	m.requireNoGap()
}

func TestOutdatedFeedScenarios(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *model){
		"key_change_keeps_a_departed_feed": func(_ *testing.T, m *model) {
			m.startBacklog()
			m.advance(time.Second)
			m.route.Relays = m.route.Relays[1:]
			m.sendRoute()
			m.replacePublisherKey()
			m.advance(time.Minute)
			m.requireNoGap()
		},
		"outdated_feed_ends_without_a_fault": func(t *testing.T, m *model) {
			m.keepOutdatedFeed()
			require.True(t, m.core.order.latest.HasReplacedKey)
			outdated := m.relays[0].connection
			m.step(Event{Kind: EventLink, Relay: 1, Link: LinkEvent{Kind: LinkInvalid}})
			m.advance(time.Second)
			require.NotSame(t, outdated, m.relays[0].connection)
			require.True(t, m.relays[0].connection.isLive)
			for _, fault := range m.listActions(ActionFault) { // The backup lacks the backlog.
				require.NotEqualValues(t, 1, fault.Relay)
			}
		},
		"outdated_feed_supplies_no_later_run": func(t *testing.T, m *model) {
			m.keepOutdatedFeed()
			forged := startRun(1000, m.latest.GetHead(), false).newHeader(m.now, wire.TypeBatch, 1)
			m.step(Event{Kind: EventLink, Relay: 1, Link: LinkEvent{Kind: LinkFrame, Header: forged, Frame: m.frame}})
			require.Len(t, m.listActions(ActionDeliver), 3)
		},
	})
}
