package subscribercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// requireLinkCounts counts the connections by what their relays have been told.
func (m *model) requireLinkCounts(neededCount, redundantCount int) {
	m.t.Helper()
	counts := map[bool]int{false: 0, true: 0}
	for _, relay := range m.relays {
		if relay.connection != nil && relay.connection.isLive {
			counts[relay.connection.isRedundant]++
		}
	}
	require.Equal(m.t, map[bool]int{false: neededCount, true: redundantCount}, counts)
}

func TestRedundancyScenarios(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *model){
		"one_of_two_feeds_is_redundant": func(_ *testing.T, m *model) {
			m.subscribe(Config{HasLiveBackup: true})
			m.requireLinkCounts(1, 1)
			m.relays[0].setBehavior(behavior{isDown: true})
			m.publishBatches(1, 3*oneWayDelay)
			m.requireLinkCounts(1, 0)
			m.publishBatches(2, time.Second)
			m.requireLinkCounts(1, 1)
			m.relays[0].setBehavior(behavior{})
			m.publishBatches(3, 2*time.Second)
			m.requireLinkCounts(1, 1)
			require.False(m.t, m.relays[0].connection.isRedundant)
			m.requireNoGap()
		},
		"refused_live_backup_delays_no_failover": func(_ *testing.T, m *model) {
			m.subscribe(Config{HasLiveBackup: true})
			m.setBehaviors(m.relays[1:], behavior{isDown: true})
			m.setBehaviors(m.relays[1:], behavior{isFull: true})
			m.publishBatches(5, 4*time.Second)
			m.requireLinkCounts(1, 0)
			m.relays[0].setBehavior(behavior{isDown: true})
			m.publishBatches(1, time.Second/2)
			m.requireNoGap()
		},
	})
}

func TestLossyPrimaryRarelyChangesTheRedundancyOfABackup(t *testing.T) {
	t.Parallel()
	m := newModel(t, 1, 4)
	m.subscribe(Config{HasLiveBackup: true})
	m.relays[0].setBehavior(behavior{corruptRate: 0.5})
	m.publishBatches(1000, redundancyDelay/100)
	m.requireNoGap()
	require.LessOrEqual(t, len(m.listActions(ActionSetRedundant)), 21)
}
