package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newDelayedRelay(delay time.Duration) modelRelay {
	return modelRelay{getUpstreamDelay: func(time.Duration) time.Duration { return delay }}
}

func TestPublishersDelayIsNoFaultOfARelay(t *testing.T) {
	stream := modelStream{frameInterval: 500 * time.Millisecond}
	for _, isPaired := range []bool{false, true} {
		for delay := 3 * time.Second; delay < 100*time.Second; delay += 1700 * time.Millisecond {
			for _, spread := range []time.Duration{0, 3 * modelDeadline} {
				model := sampleModel{stream: stream, target: newDelayedRelay(delay + spread), control: newDelayedRelay(delay)}
				require.Zero(t, model.runWindow(0, isPaired).loss, "delay %s, spread %s", delay, spread)
			}
			require.True(t, sampleModel{stream: stream, target: newDelayedRelay(delay)}.runWindow(0, isPaired).hasLoss(), "delay %s at the target alone", delay)
		}
	}
}

func TestDeadPublisherIsNoFaultOfARelay(t *testing.T) {
	stalled := modelRelay{stalls: []timeRange{{time.Second, never}}}
	for now := time.Second; now < 100*time.Second; now += time.Second {
		model := sampleModel{stream: modelStream{frameInterval: time.Second, stoppedAt: time.Millisecond}, target: stalled, control: stalled}
		model.now = now
		require.Zero(t, model.runWindow(0, false).loss, "after %s", now)
	}
}

func TestLatenessAboveTheDeclaredRateIsNoFaultOfARelay(t *testing.T) {
	const declaredRate = 2
	// The stream has 4 messages a second from time 0, and the target's link carries the declared 2.
	excess := modelStream{frameInterval: time.Second, speedUpFactor: 4}
	limited := modelRelay{getUpstreamDelay: func(publishedAt time.Duration) time.Duration { return max(0, publishedAt) }}
	// The stream has 1 message a second, and the target works off a backlog of 100 s at the declared 2.
	steady := modelStream{frameInterval: time.Second}
	draining := modelRelay{getUpstreamDelay: func(publishedAt time.Duration) time.Duration { return max(0, 50*time.Second-publishedAt/2) }}
	for _, isPaired := range []bool{false, true} {
		for now := 10 * time.Second; now < 80*time.Second; now += 1300 * time.Millisecond {
			for name, model := range map[string]sampleModel{"excess": {stream: excess, target: limited}, "backlog": {stream: steady, target: draining}} {
				model.now = now
				require.Zero(t, model.runWindow(declaredRate, isPaired).loss, "%s at %s", name, now)
				require.True(t, model.runWindow(100*declaredRate, false).hasLoss(), "%s at %s, below the declared rate", name, now)
			}
		}
	}
}

func TestDeclaredRateExcusesOnlyARelayThatKeepsIt(t *testing.T) {
	const declaredRate = 50
	stream := modelStream{frameInterval: 25 * time.Millisecond}
	for name, target := range map[string]modelRelay{
		"stalled": {stalls: []timeRange{{time.Second, never}}},
		"silent": {getUpstreamDelay: func(publishedAt time.Duration) time.Duration {
			return never * min(1, max(0, publishedAt))
		}},
		"at half of that rate": {getUpstreamDelay: func(publishedAt time.Duration) time.Duration { return max(0, publishedAt) * 3 / 5 }},
	} {
		for now := 2 * time.Minute; now < testWindow; now += time.Minute {
			model := sampleModel{stream: stream, target: target}
			model.now = now
			require.True(t, model.runWindow(declaredRate, false).hasLoss(), "%s at %s", name, now)
		}
	}
}

func TestDiscardedDowntimeKeepsSkips(t *testing.T) {
	sample := sampleModel{
		stream: modelStream{frameInterval: time.Second},
		target: modelRelay{skips: []timeRange{{2 * time.Second, 3 * time.Second}}, outages: []timeRange{{5 * time.Second, never}}},
	}.runWindow(0, false)
	require.Positive(t, sample.getDowntimeLoss())
	sample.DiscardDowntime()
	require.Zero(t, sample.getDowntimeLoss())
	require.EqualValues(t, 1, sample.getLoss(classRelay))
}
