package relay

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// delaySampleCount probes cover two seconds.
	delaySampleCount = 8
	// The delay falls by at most 1/decayDivisor with each probe, so from its limit to 1 ms in 21 s. A moment without a delay
	// would otherwise release a flood of short batches.
	decayDivisor = 16
	// timerResolution exceeds the delay of a probe in an idle process.
	timerResolution = 2 * time.Millisecond
)

// delayMeter measures how long a task waits for the host, the Go scheduler and an event loop. It averages the latest probes but
// the longest, so that one pause of the process is no overload (journal/overload.md). It is safe for concurrent use.
type delayMeter struct {
	mean atomic.Int64

	mutex sync.Mutex
	// samples is a ring buffer.
	samples   [delaySampleCount]time.Duration
	nextIndex int
	// pendingDueAt is zero unless a probe waits.
	pendingDueAt time.Time
}

// sendProbe passes a task to post, which must not run it at once, and measures the time from dueAt until it runs. While the last
// probe still waits, it records that one's age instead.
func (m *delayMeter) sendProbe(dueAt time.Time, post func(task func())) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.pendingDueAt.IsZero() {
		m.recordSampleLocked()
		return
	}
	m.pendingDueAt = dueAt
	post(func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.recordSampleLocked()
		m.pendingDueAt = time.Time{}
	})
}

func (m *delayMeter) recordSampleLocked() {
	m.samples[m.nextIndex], m.nextIndex = time.Since(m.pendingDueAt), (m.nextIndex+1)%delaySampleCount
	sum := -slices.Max(m.samples[:])
	for _, sample := range m.samples {
		sum += sample
	}
	m.mean.Store(max(int64(min(sum/(delaySampleCount-1)-timerResolution, maintenanceInterval)), m.mean.Load()*(decayDivisor-1)/decayDivisor))
}

// GetQueueDelay returns that of the slowest shard, which is 0 while the relay has spare processor time.
func (s *Server) GetQueueDelay() (delay time.Duration) {
	for _, sh := range s.shards {
		delay = max(delay, time.Duration(sh.delay.mean.Load()))
	}
	return delay
}
