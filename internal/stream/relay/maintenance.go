package relay

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/streamjury/streamjury/internal/platform/timer"
)

// ticker fires at each multiple of connectionCheckInterval, and at the multiples of maintenanceInterval that are requested. Each tick
// that an idle relay omits saves it as much CPU time as five deliveries. It is safe for concurrent use.
type ticker struct {
	timer       timer.Precise
	startedAt   time.Time
	isRequested atomic.Bool
	// mutex guards dueAt, which is relative to startedAt. No other mutex is acquired while it is held.
	mutex sync.Mutex
	dueAt time.Duration
}

type tick struct {
	dueAt                            time.Time
	checksConnections, checksStreams bool
}

func newTicker(precise timer.Precise) *ticker {
	t := &ticker{timer: precise, startedAt: time.Now(), dueAt: timer.Never}
	t.requestTick()
	return t
}

// requestTick causes a check of the links and streams within maintenanceInterval. Whatever still needs one after that must repeat the request.
func (t *ticker) requestTick() {
	if !t.isRequested.Load() && !t.isRequested.Swap(true) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.scheduleLocked(maintenanceInterval)
	}
}

func (t *ticker) scheduleLocked(interval time.Duration) {
	if now := time.Since(t.startedAt); now.Truncate(interval)+interval < t.dueAt {
		t.dueAt = now.Truncate(interval) + interval
		t.timer.Reset(t.dueAt - now)
	}
}

// waitForTick turns missed ticks into one. It returns false after timer.Close.
func (t *ticker) waitForTick() (fired tick, hasFired bool) {
	hasFired = t.timer.Wait()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	hasPassed := func(interval time.Duration) bool { return time.Since(t.startedAt).Truncate(interval) >= t.dueAt }
	fired = tick{t.startedAt.Add(t.dueAt), hasPassed(connectionCheckInterval), t.isRequested.Swap(false) || hasPassed(streamCheckInterval)}
	t.dueAt = timer.Never
	t.scheduleLocked(connectionCheckInterval)
	return fired, hasFired
}

func (s *Server) runMaintenance() {
	for meter := new(bandwidthMeter); ; {
		fired, hasFired := s.ticker.waitForTick()
		if !hasFired {
			return
		}
		if time.Since(fired.dueAt) > timerResolution || s.GetQueueDelay() >= time.Millisecond {
			s.ticker.requestTick()
		}
		for _, sh := range s.shards {
			sh.delay.sendProbe(fired.dueAt, sh.Post)
		}
		for _, sh := range s.shards {
			sh.Execute(sh.checkPublishers)
		}
		if fired.checksConnections {
			for _, sh := range s.shards {
				sh.Execute(sh.checkConnections)
			}
			s.shedTraffic(meter)
		}
		if !fired.checksStreams {
			continue
		}
		now := s.config.Now()
		for _, st := range s.listStreams() {
			if isExpired := st.checkTimeouts(now); isExpired {
				s.removeExpiredStream(st, now)
			}
		}
	}
}

// requestTickLocked follows each change of the stream's sources, and each tick. Only a stream that takes every frame from its
// publisher, in time, has no timeout within streamCheckInterval.
func (st *stream) requestTickLocked(now time.Time) {
	hasTimelyPublisher := st.hasPublisher && !st.isPublisherLateLocked(now) && now.Sub(st.publisherSeenAt)+streamCheckInterval <= st.server.config.getSilenceTimeout()
	usesPeers := len(st.follower.cancelByPeer)+len(st.ringPeers) > 0 || st.needsPeerRingLocked() || st.filler.isRunning || !st.filler.retryAt.IsZero()
	if !hasTimelyPublisher || usesPeers || !st.unassignedAt.IsZero() {
		st.server.ticker.requestTick()
	}
}
