package subscribercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startDepartedBacklog leaves two runs of 10 s each on the primary alone, and removes it from the next route.
func (m *model) startDepartedBacklog() {
	m.subscribe(Config{})
	m.frameTime = 400 * time.Millisecond
	m.publishBatches(25, time.Millisecond)
	m.stopPublisher(false)
	m.startPublisher(false)
	m.publishBatches(25, time.Millisecond)
	for _, relay := range m.relays[1:] {
		relay.retainedAfter = m.getHead()
	}
	m.advance(time.Second)
	m.route.Relays = m.route.Relays[1:]
}

func (m *model) requireCompletedDeparture() {
	m.t.Helper()
	m.advance(2 * time.Minute)
	m.requireNoGap()
	require.Nil(m.t, m.relays[0].connection)
}

func TestDepartedRelayScenarios(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *model){
		"departed_relay_supplies_a_later_run_after_a_key_change": func(_ *testing.T, m *model) {
			m.startDepartedBacklog()
			m.replacePublisherKey()
			m.requireCompletedDeparture()
		},
		"departed_relay_outlasts_two_key_changes": func(_ *testing.T, m *model) {
			m.startDepartedBacklog()
			m.route.HasNewKeys = true
			m.sendRoute()
			m.replacePublisherKey()
			m.requireCompletedDeparture()
		},
		"departed_relay_is_redialed_after_each_reset": func(_ *testing.T, m *model) {
			m.startDepartedBacklog()
			m.sendRoute()
			for range 2 {
				m.step(Event{Kind: EventLink, Relay: 1, Link: LinkEvent{Kind: LinkClosed}})
				m.advance(2 * repairTimeout)
			}
			m.requireCompletedDeparture()
		},
		"primary_that_leaves_before_its_redial_completes_its_backlog": func(_ *testing.T, m *model) {
			m.startDepartedBacklog()
			m.step(Event{Kind: EventLink, Relay: 1, Link: LinkEvent{Kind: LinkClosed}})
			m.sendRoute()
			m.requireCompletedDeparture()
		},
		"departed_relay_is_redialed_after_a_timeout": func(_ *testing.T, m *model) {
			m.startDepartedBacklog()
			m.sendRoute()
			m.advance(repairTimeout)
			for index := range m.relays[0].connection.queue {
				m.relays[0].connection.queue[index] = func() {}
			}
			m.requireCompletedDeparture()
		},
		"dead_departed_relay_is_redialed_once": func(t *testing.T, m *model) {
			m.startDepartedBacklog()
			m.sendRoute()
			m.relays[0].setBehavior(behavior{isDown: true})
			m.step(Event{Kind: EventLink, Relay: 1, Link: LinkEvent{Kind: LinkClosed}})
			m.advance(time.Minute)
			require.Positive(t, m.requireDelivery())
			dialCount := 0
			for _, dial := range m.listActions(ActionDial) {
				if dial.Relay == 1 {
					dialCount++
				}
			}
			require.Equal(t, 2, dialCount)
		},
	})
}
