package subscribercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
)

// startBacklog publishes a burst that takes the subscriber 20 s to receive. Only the primary retains it.
func (m *model) startBacklog() {
	m.subscribe(Config{})
	m.frameTime = 400 * time.Millisecond
	m.publishBatches(50, time.Millisecond)
	for _, relay := range m.relays[1:] {
		relay.retainedAfter = m.getHead()
	}
}

func TestBacklogScenarios(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *model){
		"slow_link_keeps_its_backlog": func(_ *testing.T, m *model) {
			m.startBacklog()
			m.relays[0].retainedAfter = m.getHead() // Only the feed's cursor holds the backlog.
			m.advance(time.Minute)
			m.requireNoGap()
		},
		"departed_primary_completes_its_backlog": func(t *testing.T, m *model) {
			m.startBacklog()
			m.advance(time.Second)
			m.route.Relays = m.route.Relays[1:]
			m.sendRoute()
			m.advance(time.Minute)
			m.requireNoGap()
			require.Nil(t, m.relays[0].connection)
			require.Zero(t, m.getLostCount(), "the new primary does not owe the backlog")
		},
		"departed_primary_completes_its_backlog_in_an_empty_route": func(t *testing.T, m *model) {
			m.startBacklog()
			m.advance(time.Second)
			m.route.Relays = nil
			m.sendRoute()
			m.advance(time.Minute)
			m.requireNoGap()
			require.Zero(t, m.getLostCount())
		},
		"departed_primary_outlasts_a_failed_fill": func(t *testing.T, m *model) {
			m.startBacklog()
			m.advance(time.Second)
			m.relays[1].awaitsFill, m.route.Relays = true, m.route.Relays[1:]
			m.sendRoute()
			m.advance(time.Minute)
			m.requireNoGap()
			require.Nil(t, m.relays[0].connection)
			require.Zero(t, m.getLostCount(), "the new primary does not owe the backlog")
		},
		"former_primary_completes_its_backlog": func(t *testing.T, m *model) {
			m.startBacklog()
			m.advance(time.Second)
			m.relays[0].retainedAfter = m.getHead()
			m.route.Relays = []protocol.RelayID{3, 4, 1, 2}
			m.sendRoute()
			m.advance(2 * time.Minute)
			m.requireNoGap()
			require.Nil(t, m.relays[0].connection)
			require.Zero(t, m.getLostCount())
		},
		"former_primary_outlasts_a_failed_fill": func(t *testing.T, m *model) {
			m.startBacklog()
			m.advance(time.Second)
			m.relays[0].retainedAfter, m.relays[2].awaitsFill = m.getHead(), true
			m.route.Relays = []protocol.RelayID{3, 4, 1, 2}
			m.sendRoute()
			m.advance(2 * time.Minute)
			m.requireNoGap()
			require.Nil(t, m.relays[0].connection)
			require.Zero(t, m.getLostCount())
		},
		"frozen_departed_primary_is_a_gap": func(t *testing.T, m *model) {
			m.subscribe(Config{})
			m.relays[0].setBehavior(behavior{isFrozen: true})
			m.publishBatches(2, time.Millisecond)
			m.discardHistory()
			m.route.Relays = m.route.Relays[1:]
			m.sendRoute()
			m.advance(repairTimeout + time.Second)
			require.Equal(t, 6, m.requireDelivery())
			require.Nil(t, m.relays[0].connection)
		},
	})
}
