package subscribercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// claimOutage returns the outage time that the subscriber claims in epochs 1 and 2, for a primary that fails from start to end.
func claimOutage(t *testing.T, failure behavior, streamDeadline, start, end time.Duration) (claimed [2]time.Duration) {
	const interval = 100 * time.Millisecond
	m := newModel(t, 1, 5)
	m.route.Deadline = streamDeadline
	m.subscribe(Config{})
	m.publishBatches(int(origin.Add(start).Sub(m.now)/interval), interval)
	m.relays[0].setBehavior(failure)
	m.publishBatches(int((end-start)/interval), interval)
	m.relays[0].setBehavior(behavior{})
	m.publishBatches(int(time.Minute/interval), interval)
	return m.closeAndSumOutages()
}

func (m *model) closeAndSumOutages() (claimed [2]time.Duration) {
	m.step(Event{Kind: EventClose})
	for _, step := range m.steps {
		for _, action := range step.actions {
			if action.Kind == ActionClaim {
				claimed[action.Claim.Epoch-1] += action.Claim.Loss.OutageTime
			}
		}
	}
	return claimed
}

func TestLastRedialDelayIsNoOutageOfThePrimary(t *testing.T) {
	const shortDeadline, firstPart = 500 * time.Millisecond, 15 * time.Second
	for lastPart := time.Second; lastPart < 12*time.Second; lastPart += 1300 * time.Millisecond {
		downtime := firstPart + lastPart
		claimed := claimOutage(t, behavior{isDown: true}, shortDeadline, time.Minute, time.Minute+downtime)
		require.LessOrEqual(t, claimed[0], downtime)
		require.GreaterOrEqual(t, claimed[0], downtime-shortDeadline-maxRedialDelay)

		claimed = claimOutage(t, behavior{isDown: true}, deadline, epochLength-firstPart, epochLength+lastPart)
		require.Equal(t, firstPart-deadline, claimed[0])
		require.LessOrEqual(t, claimed[1], lastPart)
	}
}

func TestUnansweredDialIsNoOutageOfAPrimaryThatHasReturned(t *testing.T) {
	const maxWait = maxTimeoutFactor*DefaultConnectTimeout + maxRedialDelay + dialAttemptInterval
	for _, streamDeadline := range []time.Duration{500 * time.Millisecond, deadline} {
		for downtime := 1800 * time.Millisecond; downtime < time.Minute; downtime += 1800 * time.Millisecond {
			// The relay returns in the middle of an epoch, and just before its end.
			for _, end := range []time.Duration{time.Minute + downtime, epochLength - 3*time.Second} {
				for _, failure := range []behavior{{isFrozen: true}, {isDown: true}} {
					claimed := claimOutage(t, failure, streamDeadline, end-downtime, end)
					require.LessOrEqual(t, claimed[0]+claimed[1], downtime, "deadline %v, end %v, isDown %t", streamDeadline, end, failure.isDown)
					require.GreaterOrEqual(t, claimed[0], downtime-maxWait)
				}
			}
		}
	}
}

func TestSlowDialExcusesNoOutage(t *testing.T) {
	const interval, downtime, handshakeDelay = 100 * time.Millisecond, 100 * time.Millisecond, 4 * time.Second
	m := newModel(t, 1, 5)
	m.route.Deadline = 500 * time.Millisecond
	m.subscribe(Config{})
	m.publishBatches(100, interval)
	m.relays[0].setBehavior(behavior{isDown: true})
	m.publishBatches(int(downtime/interval), interval)
	m.relays[0].setBehavior(behavior{})
	m.relays[0].handshakeDelay = handshakeDelay
	m.publishBatches(600, interval)
	require.GreaterOrEqual(t, m.closeAndSumOutages()[0], handshakeDelay-2*m.route.Deadline)
}

func TestDeadlineOfAnEarlierEpochOffsetsNoWait(t *testing.T) {
	for _, firstPart := range []time.Duration{3 * time.Second, 7 * time.Second, 40 * time.Second} {
		for _, lastPart := range []time.Duration{time.Second, 5 * time.Second, 10 * time.Second} {
			claimed := claimOutage(t, behavior{isFrozen: true}, deadline, epochLength-firstPart, epochLength+lastPart)
			require.LessOrEqual(t, claimed[1], lastPart, "firstPart %v", firstPart)
		}
	}
}
