package relay

import (
	"context"
	"fmt"
	"time"

	"github.com/streamjury/streamjury/internal/stream/relaycore"
)

// Only the peers have a stopped stream's last values, so an empty relay must fetch them before the next one restarts.
const (
	// refillRate bounds the attempts per second over all empty streams. Their handshakes then take about a third of a core.
	refillRate = 256
	// maxRefillCount bounds the concurrent fetches of history from before a stream's first frame.
	maxRefillCount = 32
)

// mayBeOutdatedLocked reports whether the log's frames come only from peers that may have missed the stream's last batches.
func (st *stream) mayBeOutdatedLocked() bool {
	run := st.log.GetRun()
	return run.ID != 0 && !st.follower.hasBeenCurrent && (run.ID != st.lastRunID || !st.log.HasRunEnded())
}

// acceptsRefillGapLocked reports whether one peer's later frame suffices, because no subscriber would be given its gap.
func (st *stream) acceptsRefillGapLocked() bool {
	return st.mayBeOutdatedLocked() && !st.follower.isNeeded
}

// needsRefillLocked reports whether the stream is empty or may be outdated, and has attempts left. A confirmed batch may remain
// on a single peer, so an outdated stream asks each.
func (st *stream) needsRefillLocked() bool {
	dialCount := st.follower.dialCount
	return st.log.GetRun().ID == 0 && dialCount < followedPeerCount || st.mayBeOutdatedLocked() && dialCount < len(st.listPeers())
}

// allowFollowLocked leaves the rate of followLimiter to the streams that have lost their publisher.
func (st *stream) allowFollowLocked() bool {
	return st.needsRefillLocked() && st.server.refillLimiter.Allow() || st.follower.isNeeded && st.server.followLimiter.Allow()
}

// waitForFetch returns once the stream may dial a peer for gap. The caller calls release after that exchange.
func (st *stream) waitForFetch(ctx context.Context, gap relaycore.Gap) (release func(), err error) {
	st.mutex.Lock()
	isRefill := gap.Until <= st.filler.refillEnd
	st.mutex.Unlock()
	if !isRefill {
		return func() {}, st.server.fillLimiter.Wait(ctx)
	}
	return func() { st.server.refillSlots.Release(1) }, st.server.refillSlots.Acquire(ctx, 1)
}

func (st *stream) isRefilling(now time.Time) bool {
	st.mutex.Lock()
	defer st.mutex.Unlock()
	f := &st.follower
	switch gap, hasGap := st.log.FindGap(st.filler.floor); {
	case !st.unassignedAt.IsZero() || st.hasNoRun || len(st.listPeers()) == 0:
		return false
	case st.needsRefillLocked():
		return true
	case (st.log.GetRun().ID == 0 || st.mayBeOutdatedLocked()) && len(f.cancelByPeer) > 0 && now.Sub(f.dialedAt) < fillTimeout:
		return true
	default:
		return st.filler.isRunning && hasGap && gap.Until <= st.filler.refillEnd
	}
}

// CheckRefill returns an error until each stream has its last values, or has asked its peers in vain. It then never fails again.
func (s *Server) CheckRefill() error {
	if s.isRefilled.Load() {
		return nil
	}
	count, now := 0, s.config.Now()
	for _, st := range s.listStreams() {
		if st.isRefilling(now) {
			count++
		}
	}
	if count > 0 {
		return fmt.Errorf("%d streams are fetching their last values from peers", count)
	}
	s.isRefilled.Store(true)
	return nil
}
