package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

func newIdlePositions(relay modelRelay) []modelPosition {
	return []modelPosition{{stream: modelStream{frameInterval: 30 * time.Second, heartbeatCount: 1 << 20}, relay: relay, subscriberCount: 100}}
}

func TestRelayOfIdleStreamsOwesItsHeartbeats(t *testing.T) {
	for name, relay := range map[string]modelRelay{"unreachable": {outages: []timeRange{{0, never}}}, "silent": {isSilent: true}} {
		for seed := range 4 {
			model := newAuditModel(newIdlePositions(relay), seed)
			model.otherRelayCount = 200
			record := model.runUntilRecord(testEpochLength)
			require.NotNil(t, record, "%s, seed %d", name, seed)
			require.Zero(t, model.getTarget().GetStreams()[0].GetMessagesPerEpoch())
			ballot, _ := newAuditModel(model.positions, seed).runSeat(newJuryCase(record.GetSamples().GetHint(), rules.LeastCountingSeatMessages))
			require.Equal(t, apiv1.Finding_FINDING_UNAVAILABLE, ballot.GetFinding(), "%s, seed %d", name, seed)
		}
	}
}

func TestRelayWithoutSubscribersMustServeSamples(t *testing.T) {
	for isDown, relay := range map[bool]modelRelay{true: {outages: []timeRange{{0, never}}}, false: {refusalRate: 0.01}} {
		positions := []modelPosition{{stream: modelStream{frameInterval: time.Second}, relay: relay}}
		require.Equal(t, isDown, newAuditModel(positions, 1).runUntilRecord(testEpochLength) != nil)
		require.Equal(t, isDown, newAuditModel(positions, 1).runCase(newJuryCase(totalHint, rules.CountingSeatMessages)))
	}
}

func TestHonestRelayOfIdleStreamsIsNotEjected(t *testing.T) {
	for seed := range 10 {
		require.Nil(t, newAuditModel(newIdlePositions(modelRelay{}), seed).runUntilRecord(testWindow), "seed %d", seed)
		for _, relay := range []modelRelay{{}, {refusalRate: 0.01}, {outages: []timeRange{{time.Minute, time.Minute + testEpochLength}}}} {
			require.False(t, newAuditModel(newIdlePositions(relay), seed).runCase(newJuryCase(nil, 400)), "seed %d", seed)
		}
	}
}
