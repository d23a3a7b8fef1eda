package relaycore_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/stream/relaycore"
)

// uplinkModel is a fluid model of a relay behind a drop-tail queue. Rates are in bytes a second.
type uplinkModel struct {
	linkRate                     float64
	bufferDelay, baseRoundTrip   time.Duration
	limit                        relaycore.UplinkLimit
	ignoresLimit                 bool
	now                          time.Time
	byteRate, backlog, linkQueue float64
	sentBytes, droppedBytes      float64
	// kernelBacklog has been written, and keeps the link full whatever the limit.
	kernelBacklog float64
	// foreignDelay is added to each sample, whatever the relay sends.
	foreignDelay time.Duration
}

// advanceSample offers load times the link's rate for the duration of one sample. Dropped bytes return to the backlog.
func (m *uplinkModel) advanceSample(load float64) {
	const step = time.Millisecond
	sample := relaycore.UplinkSample{QueueDelay: time.Duration(m.linkQueue/m.linkRate*float64(time.Second)) + m.foreignDelay}
	sample.Duration = max(50*time.Millisecond, sample.QueueDelay+m.baseRoundTrip+25*time.Millisecond).Truncate(step)
	for range sample.Duration / step {
		m.backlog += load * m.linkRate * step.Seconds()
		sent := min(m.backlog, 4*m.linkRate*step.Seconds()) // TCP's windows bound a burst.
		if allowed := m.byteRate * step.Seconds(); m.byteRate > 0 && !m.ignoresLimit && sent > allowed {
			sent, sample.HasDelayedFeed = allowed, true
		}
		released := min(m.kernelBacklog, max(m.linkRate*m.bufferDelay.Seconds()-m.linkQueue, 0))
		delivered := min(m.linkQueue+released+sent, m.linkRate*step.Seconds())
		m.linkQueue, m.kernelBacklog = m.linkQueue+released+sent-delivered, m.kernelBacklog-released
		sample.AcknowledgedBytes += int64(delivered)
		dropped := max(m.linkQueue-m.linkRate*m.bufferDelay.Seconds(), 0)
		m.linkQueue, m.backlog = m.linkQueue-dropped, m.backlog-sent+dropped
		m.sentBytes, m.droppedBytes, sample.SentBytes = m.sentBytes+sent, m.droppedBytes+dropped, sample.SentBytes+int64(sent)
	}
	m.now = m.now.Add(sample.Duration)
	m.byteRate = m.limit.AddSample(m.now, sample)
}

func (m *uplinkModel) advanceTime(load float64, duration time.Duration) {
	for end := m.now.Add(duration); m.now.Before(end); {
		m.advanceSample(load)
	}
}

// checkDrain triples the load for 4 s. The backlog must then wait in the relay, and drain within twice the least possible time.
func (m *uplinkModel) checkDrain(load float64) error {
	m.advanceTime(3*load, 4*time.Second)
	leastSeconds := 4 * (3*load - 1) / (1 - load)
	m.sentBytes, m.droppedBytes = 0, 0
	for startedAt := m.now; m.backlog > 0.01*m.linkRate; m.advanceSample(load) {
		if elapsed := m.now.Sub(startedAt); elapsed.Seconds() > 2*leastSeconds {
			return fmt.Errorf("backlog remains after %s, expected at most twice %.1f s", elapsed, leastSeconds)
		}
	}
	if m.droppedBytes > 0.01*m.sentBytes {
		return fmt.Errorf("link dropped %.0f of %.0f bytes", m.droppedBytes, m.sentBytes)
	}
	if m.advanceTime(load, 10*time.Second); m.byteRate != 0 {
		return fmt.Errorf("limit of %.0f bytes a second outlasts the congestion", m.byteRate)
	}
	return nil
}

func TestBacklogDrainsWithoutLossWithinTwiceTheLeastTime(t *testing.T) {
	for _, mbit := range []float64{5, 100, 10_000} {
		for _, bufferMs := range []time.Duration{70, 100, 300, 1000} {
			for _, roundTripMs := range []time.Duration{0, 30, 150} {
				for _, load := range []float64{0.5, 0.64, 0.85} {
					m := uplinkModel{linkRate: mbit * 1e6 / 8, bufferDelay: bufferMs * time.Millisecond, baseRoundTrip: roundTripMs * time.Millisecond}
					assert.NoError(t, m.checkDrain(load), "%g Mbit/s, buffer of %s, round trip of %s, load %g", mbit, m.bufferDelay, m.baseRoundTrip, load)
				}
			}
		}
	}
}

func TestLimitOutlastsABurstThatTheKernelHolds(t *testing.T) {
	m := uplinkModel{linkRate: 1e7, bufferDelay: 100 * time.Millisecond, kernelBacklog: 2e8}
	m.advanceTime(0.64, time.Second)
	for m.kernelBacklog > 0 {
		require.Positive(t, m.byteRate, "%.0f bytes are still in the kernel", m.kernelBacklog)
		m.advanceSample(0.64)
	}
}

func TestDrainCheckFindsARelayWithoutALimit(t *testing.T) {
	m := uplinkModel{linkRate: 1e6, bufferDelay: 100 * time.Millisecond, ignoresLimit: true}
	require.ErrorContains(t, m.checkDrain(0.64), "link dropped")
}

func TestDelayThatTheRelayDoesNotCauseLeavesNoLastingBacklog(t *testing.T) {
	for _, delayMs := range []time.Duration{10, 30, 45, 60, 200} {
		m := uplinkModel{linkRate: 1e8, bufferDelay: 100 * time.Millisecond, foreignDelay: time.Second / 10}
		m.advanceSample(0.3)
		var maxBacklogSeconds float64
		for m.foreignDelay = delayMs * time.Millisecond; m.now.Before(time.Time{}.Add(10 * time.Minute)); m.advanceSample(0.3) {
			maxBacklogSeconds = max(maxBacklogSeconds, m.backlog/(0.3*m.linkRate))
		}
		assert.Less(t, maxBacklogSeconds, 2.0, "delay of %s", m.foreignDelay)
	}
}

// A loss-based flow keeps the queue long and unsteady, whatever the relay sends.
func TestLimitYieldsLittleToAnotherSendersQueue(t *testing.T) {
	const load = 0.3
	m := uplinkModel{linkRate: 1e7, bufferDelay: 100 * time.Millisecond}
	for range 2 {
		m.limit.AddBaseline(int64(load*m.linkRate*relaycore.BaselineInterval.Seconds()), relaycore.BaselineInterval)
	}
	for index := range 1000 {
		m.foreignDelay = time.Duration(100+index%4*index%3*50) * time.Millisecond
		m.advanceSample(load)
		require.Less(t, m.backlog/(load*m.linkRate), 1.0, "backlog in seconds after sample %d", index)
	}
}

func TestLimitThatStartsAfterABurstDelaysTheNextLittle(t *testing.T) {
	for _, mbit := range []float64{20, 1000} {
		m := uplinkModel{linkRate: mbit * 1e6 / 8, bufferDelay: 400 * time.Millisecond}
		m.linkQueue = 0.3 * m.linkRate
		m.advanceTime(0, time.Second)
		m.backlog = 0.3 * m.linkRate
		m.advanceTime(0, 1500*time.Millisecond)
		assert.Zero(t, m.backlog, "%g Mbit/s", mbit)
	}
}
