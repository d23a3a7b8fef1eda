package subscribercore

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// maxRelayCount is the largest route that a stream can have.
const maxRelayCount = 30

// searchScenarios are recorded as test vectors.
var searchScenarios = map[string]func(*testing.T, *model){
	"last_backup_is_found_behind_frozen_ones": func(t *testing.T, m *model) {
		m.setBehaviors(m.relays[1:3], behavior{isFrozen: true})
		m.failPrimary(Config{}, behavior{isFrozen: true})
		require.Less(t, m.getMaxDelay(), 2500*time.Millisecond)
	},
	"join_of_busy_relays_dials_only_its_primary": func(t *testing.T, m *model) {
		require.Equal(t, 1, m.countDialsOfSlowJoin(StartNew))
	},
	"join_of_busy_relays_asks_only_a_majority_for_the_latest": func(t *testing.T, m *model) {
		require.Equal(t, len(m.relays)/2+1, m.countDialsOfSlowJoin(StartLatest))
	},
	"join_keeps_its_turn_in_the_queue_of_dials": func(t *testing.T, m *model) {
		const queueTime = 6 * DefaultConnectTimeout
		for _, relay := range m.relays {
			relay.queueTime = queueTime
		}
		m.subscribe(Config{})
		m.advance(queueTime)
		require.NotEmpty(t, m.listActions(ActionStart))
		require.LessOrEqual(t, m.countDials(), len(m.relays))
	},
	"join_passes_a_frozen_primary": func(t *testing.T, m *model) {
		freezeRelay(m.relays[0])
		m.subscribe(Config{})
		m.advance(firstAckTimeout)
		require.NotEmpty(t, m.listActions(ActionStart))
	},
	"freeze_in_a_short_pause_after_a_burst": func(t *testing.T, m *model) {
		m.subscribe(Config{})
		m.publishBatches(20, fastInterval)
		m.advance(2 * wire.BurstInterval)
		freezeRelay(m.relays[0])
		m.publishBatches(20, 100*time.Millisecond)
		m.advance(time.Minute)
		m.requireNoGap()
		require.Less(t, m.getMaxDelay(), 2500*time.Millisecond)
	},
	"freeze_after_an_answered_ping": func(t *testing.T, m *model) {
		m.subscribe(Config{})
		m.publishBatches(20, 200*time.Millisecond)
		m.advance(3 * time.Second)
		require.NotEmpty(t, m.listActions(ActionPing))
		freezeRelay(m.relays[0])
		m.publishBatches(20, 200*time.Millisecond)
		m.advance(time.Minute)
		m.requireNoGap()
		require.Less(t, m.getMaxDelay(), deadline)
	},
	"earlier_pause_does_not_delay_failover": func(t *testing.T, m *model) {
		m.relays[0].handshakeDelay = 3 * time.Second
		m.subscribe(Config{})
		m.advance(time.Minute)
		m.failPrimaryAgain(behavior{isFrozen: true})
		require.Less(t, m.getMaxDelay(), 1500*time.Millisecond)
	},
}

func TestSearchScenarios(t *testing.T) { runScenarios(t, searchScenarios) }

func (m *model) countDialsOfSlowJoin(start Start) int {
	for _, relay := range m.relays {
		relay.handshakeDelay = 1500 * time.Millisecond
	}
	m.publishBatches(1, time.Second)
	m.subscribe(Config{Mode: Mode{Start: start}})
	m.advance(10 * time.Second)
	return len(m.listActions(ActionDial))
}

// cutRelays applies fault to every relay but the one at servingIndex while the stream continues, and requires delivery.
func (m *model) cutRelays(servingIndex int, fault func(*modelRelay)) {
	m.publishBatches(20, fastInterval)
	for index, relay := range m.relays {
		if index != servingIndex {
			fault(relay)
		}
	}
	m.publishBatches(300, 5*fastInterval)
	m.requireNoGap()
}

func freezeRelay(relay *modelRelay) { relay.setBehavior(behavior{isFrozen: true}) }

func stallRelay(relay *modelRelay) {
	relay.sendLive(LinkEvent{Kind: LinkStatus, IsStalled: true})
	relay.stalledAt = new(relay.model.latest)
}

func TestOnlyReachableRelayIsFoundWithinTheDeadline(t *testing.T) {
	t.Parallel()
	for servingIndex := 1; servingIndex < maxRelayCount; servingIndex++ {
		m := newModel(t, 1, maxRelayCount)
		m.subscribe(Config{})
		m.cutRelays(servingIndex, freezeRelay)
		require.Less(t, m.getMaxDelay(), 4*time.Second, "relay at index %d", servingIndex)

		m.setBehaviors(m.relays, behavior{})
		m.publishBatches(100, time.Second)
		m.cutRelays(maxRelayCount-servingIndex, freezeRelay)
		require.Less(t, m.getMaxDelay(), 4*time.Second, "second partition, relay at index %d", maxRelayCount-servingIndex)
		require.LessOrEqual(t, m.maxUsedCount, 1+maxBackupLinks)
	}
}

func TestSearchOnASlowStreamIsNarrow(t *testing.T) {
	m := newModel(t, 1, 12)
	m.subscribe(Config{})
	m.publishBatches(3, time.Second)
	m.setBehaviors(m.relays[:11], behavior{isFrozen: true})
	m.publishBatches(15, time.Second)
	m.requireNoGap()
	require.LessOrEqual(t, m.maxLinkCount, 2+slowSearchWidth, "one backup may take the turn of a primary between two dials")
	require.Less(t, m.getMaxDelay(), 2*deadline)
	requireVector(t, "search_on_a_slow_stream_is_narrow", m)
}

func TestOnlyRelayWithAPublisherIsFoundInOneRound(t *testing.T) {
	t.Parallel()
	for servingIndex := 1; servingIndex < maxRelayCount; servingIndex++ {
		for _, frozenPeriod := range []int{maxRelayCount + 1, 2} {
			m := newModel(t, 1, maxRelayCount)
			m.subscribe(Config{})
			m.cutRelays(servingIndex, func(relay *modelRelay) {
				if int(relay.id)%frozenPeriod == 0 {
					freezeRelay(relay)
				} else {
					stallRelay(relay)
				}
			})
			require.Less(t, m.getMaxDelay(), 2*time.Second+time.Duration(servingIndex)*750*time.Millisecond, "relay at index %d", servingIndex)
		}
	}
}

func TestLossOfASlowStreamsPublisherCausesFewDials(t *testing.T) {
	m := newModel(t, 1, maxRelayCount)
	m.subscribe(Config{})
	m.publishBatches(20, 5*time.Second)
	m.stopPublisher(true)
	m.advance(8 * time.Second)
	require.Equal(t, 4, m.countDials())
}

func TestOnlyRelayWithTheSlowStreamsPublisherIsFound(t *testing.T) {
	m := newModel(t, 1, 7)
	m.subscribe(Config{})
	m.publishBatches(20, 5*time.Second)
	for _, relay := range m.relays[:6] {
		stallRelay(relay)
	}
	m.publishBatches(20, 5*time.Second)
	m.requireNoGap()
	require.Less(t, m.getMaxDelay(), 5*deadline)
}

func TestGapIsReportedInTimeAfterALongOutageOfThePrimary(t *testing.T) {
	for phase := range 15 {
		m := newModel(t, 1, 5)
		m.subscribe(Config{})
		freezeRelay(m.relays[0])
		m.publishBatches(60+phase, time.Second)
		m.setBehaviors(m.relays[1:], behavior{dropRate: 1, deniesRepairs: true})
		m.publishBatches(1, fastInterval)
		m.setBehaviors(m.relays[1:], behavior{deniesRepairs: true})
		m.publishBatches(65, 200*time.Millisecond)
		require.Equal(t, 3, m.requireDelivery())
	}
}

func TestGapIsReportedInTimeBesideManyFrozenRelays(t *testing.T) {
	t.Parallel()
	for _, frozenCount := range []int{2, 7, 14, maxRelayCount - 1} {
		for _, firstIndex := range []int{0, 1, maxRelayCount - frozenCount} {
			t.Run(fmt.Sprintf("%d from index %d", frozenCount, firstIndex), func(t *testing.T) {
				m := newModel(t, 1, maxRelayCount)
				m.publishBatches(3, time.Second)
				m.discardHistory()
				m.setBehaviors(m.relays[firstIndex:][:frozenCount], behavior{isFrozen: true})
				m.subscribe(Config{Mode: Mode{Start: StartAfter, After: m.batches[0].GetHead()}})
				m.advance(3 * time.Second) // The start may need a search too.
				m.publishBatches(65, 200*time.Millisecond)
				require.Equal(t, 6, m.requireDelivery())
				require.LessOrEqual(t, m.maxUsedCount, 1+maxBackupLinks)
			})
		}
	}
}

// When its path returns, a subscriber must not start a handshake with every relay.
func TestIsolatedSubscriberDialsEveryRelayAtOnceOnlyOnce(t *testing.T) {
	m := newModel(t, 1, maxRelayCount)
	m.subscribe(Config{})
	m.publishBatches(20, fastInterval)
	m.setBehaviors(m.relays, behavior{isFrozen: true})
	m.advance(2 * DefaultConnectTimeout)
	m.maxLinkCount = 0
	m.advance(10 * time.Minute)
	require.LessOrEqual(t, m.maxLinkCount, 1+maxBackupLinks)
}
