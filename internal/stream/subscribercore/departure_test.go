package subscribercore

import (
	"slices"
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

func (m *model) refuseConnections(relays []*modelRelay, duration time.Duration) {
	m.frameTime = time.Millisecond
	for _, relay := range relays {
		if relay.setBehavior(behavior{isDown: true}); relay.connection != nil {
			m.step(Event{Kind: EventLink, Relay: relay.id, Link: LinkEvent{Kind: LinkClosed}})
		}
	}
	m.advance(duration)
	for _, relay := range relays {
		relay.setBehavior(behavior{})
	}
}

func TestDepartedRelayScenarios(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *model){
		"former_backup_supplies_what_the_primary_concealed": func(t *testing.T, m *model) {
			m.subscribe(Config{})
			m.relays[0].setBehavior(behavior{isSilent: true, deniesRepairs: true})
			m.publishBatches(1, time.Second)
			for _, relay := range m.relays[2:] {
				relay.retainedAfter = m.getHead()
			}
			m.route.Relays = slices.Delete(slices.Clone(m.route.Relays), 1, 2)
			m.sendRoute()
			m.advance(time.Minute)
			m.requireNoGap()
			require.Len(t, m.listActions(ActionDeliver), 1)
			require.Nil(t, m.relays[1].connection)
		},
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
		"departed_relay_outlasts_its_short_outage": func(_ *testing.T, m *model) {
			m.startDepartedBacklog()
			m.sendRoute()
			m.refuseConnections(m.relays[:1], 2*time.Second)
			m.requireCompletedDeparture()
		},
		"departed_relay_outlasts_the_subscribers_outage": func(_ *testing.T, m *model) {
			m.startDepartedBacklog()
			m.sendRoute()
			m.advance(repairTimeout)
			m.refuseConnections(m.relays, 20*time.Second)
			m.requireCompletedDeparture()
		},
		"backlog_of_a_dead_departed_relay_is_a_gap": func(t *testing.T, m *model) {
			m.startDepartedBacklog()
			m.sendRoute()
			m.refuseConnections(m.relays[:1], repairTimeout+time.Second)
			require.Positive(t, m.requireDelivery())
			require.Nil(t, m.relays[0].connection)
		},
	})
}
