package audit

import (
	"cmp"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// measuringCore keeps the results of its sentinel's samples.
type measuringCore struct {
	Core
	sampleCount  int
	measurements []*Measurement
}

func (c *measuringCore) Step(now time.Time, event Event) []Action {
	if ended, isEnded := event.(SampleEnded); isEnded {
		if c.sampleCount++; ended.Sample.GetMeasurement() != nil {
			c.measurements = append(c.measurements, ended.Sample.GetMeasurement())
		}
	}
	return c.Core.Step(now, event)
}

// runSweeps runs runCount sentinels for three epochs each.
func runSweeps(position modelPosition, runCount int, reportTimes []time.Duration) *measuringCore {
	core := new(measuringCore)
	for seed := range runCount {
		m := newAuditModel([]modelPosition{position}, seed)
		core.Core = NewSentinel(m.newConfig(), 1)
		m.startWatcher(core, NetworkUpdated{WatchedDeliveries: 30_000_000}, reportTimes)
		m.runUntil(testWindow, func(*apiv1.TransactionBody) bool { return false })
	}
	return core
}

func TestSweepMeasuresAvailabilityLossAndDelay(t *testing.T) {
	const upstreamDelay = 300 * time.Millisecond
	for name, c := range map[string]struct {
		relay              modelRelay
		stoppedAt          time.Duration
		frameInterval      time.Duration
		availability, loss float64
	}{
		"honest":                {availability: 1},
		"skips 0.8%":            {relay: modelRelay{skipRate: 0.008}, frameInterval: time.Millisecond, availability: 1, loss: 0.008},
		"skips 10%":             {relay: modelRelay{skipRate: 0.1}, availability: 1, loss: 0.1},
		"down":                  {relay: modelRelay{outages: []timeRange{{0, never}}}},
		"the publisher is down": {stoppedAt: -5 * time.Minute},
	} {
		position := newPositions(1, c.relay)[0]
		position.stream.stoppedAt, position.relay.getUpstreamDelay = c.stoppedAt, func(time.Duration) time.Duration { return upstreamDelay }
		position.stream.frameInterval = cmp.Or(c.frameInterval, position.stream.frameInterval)
		measurements := runSweeps(position, 100, nil).measurements
		require.GreaterOrEqual(t, len(measurements), 100, name)
		var availableCount, lostCount, deliveredCount float64
		for _, measured := range measurements {
			if measured.IsAvailable {
				availableCount, lostCount = availableCount+1, lostCount+float64(measured.LostCount)
				for _, batch := range measured.Batches {
					deliveredCount += float64(batch.MessageCount)
					require.InDelta(t, upstreamDelay, batch.Delay, float64(modelRoundTrip), name)
				}
			}
		}
		require.InDelta(t, c.availability, availableCount/float64(len(measurements)), 0.02, name)
		tolerance := 3.5 * math.Sqrt(c.loss/max(1, deliveredCount))
		require.LessOrEqual(t, tolerance, 0.3*c.loss, "%s: too few messages to measure the loss within 30%%", name)
		require.InDelta(t, c.loss, lostCount/max(1, lostCount+deliveredCount), tolerance, name)
	}
}

func TestComplaintsAddSamplesAndNoMeasurements(t *testing.T) {
	position := newPositions(1, modelRelay{})[0]
	quiet, accused := runSweeps(position, 10, nil), runSweeps(position, 10, listTimes(0, testWindow, 5*time.Second))
	require.Greater(t, accused.sampleCount, 3*len(accused.measurements))
	require.InEpsilon(t, len(quiet.measurements), len(accused.measurements), 0.2)
}
