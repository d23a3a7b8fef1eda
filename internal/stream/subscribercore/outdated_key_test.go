package subscribercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// subscribeWithUnknownKey subscribes while the first invalidCount relays show an invalid head proof, and the others none.
func (m *model) subscribeWithUnknownKey(start Start, invalidCount int) {
	for index, relay := range m.relays {
		relay.isEmpty, relay.hasUnknownKey = true, index < invalidCount
	}
	m.subscribe(Config{Mode: Mode{Start: start}})
	m.advance(2 * secondAckTimeout)
}

// requireStartAfterNewKey returns the start of a subscription whose first route lacks the key of two batches.
func (m *model) requireStartAfterNewKey(start Start) Action {
	m.t.Helper()
	m.publishBatches(2, time.Second)
	m.stopPublisher(false)
	m.subscribeWithUnknownKey(start, len(m.relays)-1)
	require.Empty(m.t, m.listActions(ActionStart))
	require.Less(m.t, m.countDials(), 4*len(m.relays))
	for _, relay := range m.relays {
		relay.isEmpty = false
	}
	m.replacePublisherKey()
	m.advance(2 * secondAckTimeout)
	m.requireNoGap()
	require.Len(m.t, m.listActions(ActionStart), 1)
	return m.listActions(ActionStart)[0]
}

func TestOutdatedKeyScenarios(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *model){
		"start_waits_for_the_publisher_key": func(t *testing.T, m *model) {
			start := m.requireStartAfterNewKey(StartNew)
			require.Equal(t, m.getHead(), start.After)
		},
		"latest_waits_for_the_publisher_key": func(t *testing.T, m *model) {
			start := m.requireStartAfterNewKey(StartLatest)
			require.Equal(t, m.getHead()-1, start.After)
		},
		"resume_after_a_revoked_run": func(t *testing.T, m *model) {
			revoked := m.hideBatches(startRun(1000, 0, false))
			m.publishBatches(2, time.Second)
			m.subscribe(Config{Mode: Mode{Start: StartAfter, After: revoked.GetHead()}})
			m.publishBatches(2, time.Second)
			hidden := m.latest
			m.run = startRun(1001, hidden.GetHead(), false) // The relays have shown the publisher the cursor.
			m.publishBatches(2, time.Second)
			m.requireOneGapAround(hidden)
			require.Len(t, m.listActions(ActionDeliver), 2)
		},
		"latest_starts_at_a_valid_frame_after_invalid_proofs": func(t *testing.T, m *model) {
			m.subscribeWithUnknownKey(StartLatest, len(m.relays))
			m.publishBatches(1, time.Second)
			require.Len(t, m.listActions(ActionDeliver), 1)
		},
	})
}

func TestMinorityOfInvalidProofsDelaysNoStart(t *testing.T) {
	t.Parallel()
	for relayCount := 1; relayCount <= 9; relayCount++ {
		for _, start := range []Start{StartNew, StartLatest} {
			m := newModel(t, 1, relayCount)
			m.subscribeWithUnknownKey(start, relayCount/2)
			require.Len(t, m.listActions(ActionStart), 1, "%d relays, start %d", relayCount, start)
		}
	}
}
