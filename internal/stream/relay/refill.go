package relay

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relaycore"
)

// Only the peers have a stopped stream's last values, so an empty relay must fetch them before the next one restarts.
const (
	// refillRate bounds the attempts per second over all empty streams. Their handshakes then take about a third of a core.
	refillRate = 256
	// maxRefillCount bounds the concurrent fetches of history from before a stream's first frame.
	maxRefillCount = 32
)

// refillOutcome is the state of the last request to one peer.
type refillOutcome uint8

const (
	refillUnasked refillOutcome = iota
	refillPending
	refillFailed
	// refillAnswered is the outcome of a peer that is empty or is refilling too.
	refillAnswered
	refillWitnessed
)

func (o refillOutcome) hasAnswered() bool { return o >= refillAnswered }

// refillState shows whether a relay that was new to the stream, or has returned to it, has caught up. Until then it is no witness of the stream's end.
type refillState struct {
	isComplete bool
	// peers is nil once isComplete.
	peers    map[uint32]refillOutcome
	lastPeer uint32
	// unprovenRun precedes the log's run, and ended before isComplete.
	unprovenRun wire.RunID
}

// restartRefillLocked follows a return to the stream. Its peers and the ledger may have had runs meanwhile.
func (st *stream) restartRefillLocked() {
	st.refill, st.lastRunID, st.hasNoRun = refillState{}, 0, false
	st.follower.cancelAll()
	st.follower.dialCount, st.follower.attempts = 0, followAttempts{}
}

func (st *stream) countRefillPeersLocked(outcomes ...refillOutcome) (count int) {
	for _, peer := range st.listPeers() {
		if slices.Contains(outcomes, st.refill.peers[peer.GetRelayId()]) {
			count++
		}
	}
	return count
}

// reviewRefillLocked completes the refill once the log has each confirmed batch of which a copy remains. Such a batch was
// on a majority, so a majority of witnesses makes up for peers that fail.
func (st *stream) reviewRefillLocked() {
	r, run := &st.refill, st.log.GetRun()
	switch {
	case r.isComplete:
		return
	case st.hasPublisher || st.follower.currentCount > 0:
	case run.ID != 0 && run.ID == st.lastRunID && st.log.HasRunEnded(),
		len(r.peers) > 0 && st.countRefillPeersLocked(refillUnasked, refillPending) == 0 &&
			(st.countRefillPeersLocked(refillFailed) == 0 || st.countRefillPeersLocked(refillWitnessed) > len(st.route.Load().GetRelays())/2):
		r.unprovenRun = 0
	default:
		return
	}
	r.isComplete, r.peers = true, nil
}

func (st *stream) recordRunChangeLocked(previous wire.RunID) {
	if r := &st.refill; previous != st.log.GetRun().ID {
		if r.unprovenRun = previous; r.isComplete {
			r.unprovenRun = 0
		}
	}
}

// getUnprovenRunLocked returns StreamAck.unproven_run_id.
func (st *stream) getUnprovenRunLocked() wire.RunID {
	if st.refill.isComplete {
		return st.refill.unprovenRun
	}
	return st.log.GetRun().ID
}

// startRefillRequestLocked reports whether the refill needs the peer's answer, which a feed that stays open would never give.
func (st *stream) startRefillRequestLocked(peer uint32) bool {
	r := &st.refill
	if r.isComplete || r.peers[peer].hasAnswered() {
		return false
	} else if r.peers == nil {
		r.peers = map[uint32]refillOutcome{}
	}
	r.peers[peer], r.lastPeer = refillPending, peer
	return true
}

func (st *stream) endRefillRequestLocked(peer uint32, hasAnswered, isWitness bool) {
	switch peers := st.refill.peers; {
	case peers[peer] != refillPending:
	case isWitness:
		peers[peer] = refillWitnessed
	case hasAnswered:
		peers[peer] = refillAnswered
	default:
		peers[peer] = refillFailed
	}
	st.reviewRefillLocked()
}

// acceptsRefillGapLocked reports whether one peer's later frame suffices, because no subscriber would be given its gap.
func (st *stream) acceptsRefillGapLocked() bool {
	return !st.refill.isComplete && st.log.GetRun().ID != 0 && !st.follower.isNeeded
}

// needsRefillLocked limits the requests for an empty stream that the ledger has shown without a run.
func (st *stream) needsRefillLocked() bool {
	return !st.refill.isComplete && (st.mayHaveRunLocked() || st.follower.dialCount < followedPeerCount)
}

func (st *stream) mayHaveRunLocked() bool { return !st.hasNoRun || st.log.GetRun().ID != 0 }

// isRefillDialDueLocked reports whether the first request to a further peer need not wait. The refill's first request leaves
// the publisher time to connect, and one that repeats a failure backs off.
func (st *stream) isRefillDialDueLocked(now time.Time) bool {
	r := &st.refill
	return len(r.peers) > 0 && st.mayHaveRunLocked() &&
		(r.peers[r.lastPeer] != refillPending || now.Sub(st.follower.dialedAt) >= minFollowDelay) && st.countRefillPeersLocked(refillUnasked) > 0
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
	case !st.refill.isComplete && st.countRefillPeersLocked(refillUnasked) > 0:
		return true
	case !st.refill.isComplete && st.countRefillPeersLocked(refillPending) > 0 && now.Sub(f.dialedAt) < fillTimeout:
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
