package relay

import (
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relaycore"
)

const (
	// minHistoryBytes holds the batches of one read until they are written, however they fall into segments. A stream has it
	// whatever the others take, unless its equal share of Limits.TotalHistoryBytes is smaller. It always has its last batch.
	minHistoryBytes = 4 * relaycore.MaxChunkBytes
	// A stream's history for repairs is Limits.StreamHistoryBytes and 1/repairShareDivisor of the free memory, and at most
	// twice that share, which leaves any stream several times as much for a burst.
	repairShareDivisor = 16
	// unreadShareDivisor gives the share of Limits.TotalHistoryBytes that the feeds which are behind can count on together,
	// whatever the other batches take.
	unreadShareDivisor = 4
	// backpressureFactor is the least lag that causes backpressure, as a multiple of the history for repairs. It is above 1
	// so that a backlog of that history alone causes none.
	backpressureFactor = 2
	// maxDetachedCursors bounds the cursors that one stream keeps for closed feeds.
	maxDetachedCursors = 256
)

// detachedCursor keeps a closed feed's backlog unread until expiry.
type detachedCursor struct {
	cursor protocol.Sequence
	expiry time.Time
}

// getHistoryLimitsLocked returns what the stream may retain now for repairs, of recent batches, and for feeds that are behind.
// All shrink with the free memory, so streams that compete for it end with equal shares and never take all of it.
func (st *stream) getHistoryLimitsLocked() (repairBytes, recentBytes, unreadBytes int) {
	s, limits := st.server, &st.server.config.Limits
	freeBytes := limits.TotalHistoryBytes - int(s.committedBytes.Load())
	shareBytes := freeBytes / repairShareDivisor
	minBytes := max(min(minHistoryBytes, limits.TotalHistoryBytes/max(int(s.streamCount.Load()), 1)), st.log.GetLastSegmentBytes())
	repairBytes = max(min(limits.StreamHistoryBytes, shareBytes)+shareBytes, minBytes)
	recentBytes = max(freeBytes, minBytes)
	return repairBytes, recentBytes, max(recentBytes, limits.TotalHistoryBytes/unreadShareDivisor-int(s.unreadBytes.Load()))
}

// getReclaimableLimit is the limit for unread batches, except that reclaimable ones count as used memory.
func (s *Server) getReclaimableLimit() int {
	totalBytes := s.config.Limits.TotalHistoryBytes
	return max(totalBytes-int(s.historyBytes.Load()), totalBytes/unreadShareDivisor-int(s.unreadBytes.Load()+s.reclaimableBytes.Load()))
}

// recordBacklogLocked makes the stream's old batches reclaimable for the retention time, instead of evicting them. A cursor
// shows only what was written to one connection, so a subscriber that is behind may return for any of them.
func (st *stream) recordBacklogLocked(now time.Time) { st.backlogSeenAt = protocol.NewTimestamp(now) }

func (st *stream) recordBacklog(now time.Time) {
	st.mutex.Lock()
	defer st.mutex.Unlock()
	st.recordBacklogLocked(now)
}

// getLagLimits returns the lags at which a feed starts and stops causing backpressure. Backpressure delays every
// subscriber, so it starts only when the lag approaches half of what the stream can retain.
func (st *stream) getLagLimits() (startBytes, stopBytes int64) {
	st.mutex.Lock()
	defer st.mutex.Unlock()
	repairBytes, _, unreadBytes := st.getHistoryLimitsLocked()
	maxBytes, minBytes := (st.log.GetByteCount()-st.reclaimableBytes+unreadBytes)/4, backpressureFactor*repairBytes
	startBytes = int64(min(max(maxBytes-repairBytes, minBytes), maxBytes))
	return startBytes, max(startBytes-int64(repairBytes), startBytes/2)
}

// getReconnectTime returns how long a subscriber may take to notice that its connection or relay has failed, and to come here.
func (c *Config) getReconnectTime() time.Duration { return c.getSilenceTimeout() + handshakeTimeout }

// detachCursorLocked keeps the backlog of a subscriber whose connection ends. One that has let its ticket expire may have
// been stopped, and has the whole retention time to return.
func (st *stream) detachCursorLocked(sub *subscriber, now time.Time) {
	duration, hasExpired := st.server.config.getReconnectTime(), !now.Before(sub.access.expiry)
	if hasExpired {
		duration = wire.GetRetentionTime(st.server.config.EpochLength)
	}
	if !sub.isLive || !hasExpired && sub.cursor >= st.log.GetHead() {
		return
	}
	if st.recordBacklogLocked(now); len(st.detachedCursors) >= maxDetachedCursors {
		return
	}
	if st.detachedCursors == nil {
		st.detachedCursors = make(map[identity.PublicKey]detachedCursor)
	}
	st.detachedCursors[sub.access.subscriberKey] = detachedCursor{sub.cursor, now.Add(duration)}
}

// attachCursor follows the start of a live feed, whose own cursor keeps its backlog from then on.
func (st *stream) attachCursor(key identity.PublicKey) {
	st.mutex.Lock()
	defer st.mutex.Unlock()
	delete(st.detachedCursors, key)
}

func (st *stream) getOldestCursorLocked(now time.Time) (attached, detached protocol.Sequence) {
	attached, detached = maxSequence, maxSequence
	for _, group := range st.fanOuts {
		if group != nil {
			attached = min(attached, protocol.Sequence(group.oldestCursor.Load()))
		}
	}
	for key, kept := range st.detachedCursors {
		if kept.cursor < st.log.GetFloor() || now.After(kept.expiry) {
			delete(st.detachedCursors, key)
		} else {
			detached = min(detached, kept.cursor)
		}
	}
	return attached, detached
}

// updateByteCountsLocked follows a change to a log that had previousBytes.
func (st *stream) updateByteCountsLocked(previousBytes int) {
	addedBytes, addedReclaimableBytes := st.log.GetByteCount()-previousBytes, st.log.GetReclaimableBytes()-st.reclaimableBytes
	st.server.historyBytes.Add(int64(addedBytes))
	st.server.reclaimableBytes.Add(int64(addedReclaimableBytes))
	st.server.committedBytes.Add(int64(addedBytes - addedReclaimableBytes))
	st.reclaimableBytes += addedReclaimableBytes
}

func (st *stream) trimLogLocked(now time.Time) {
	config := &st.server.config
	attached, detached := st.getOldestCursorLocked(now)
	retention := relaycore.Retention{
		OldestCursor:      min(attached, detached),
		RecentSince:       protocol.NewTimestamp(now).Add(-config.getReconnectTime()),
		OldestReceiveTime: protocol.NewTimestamp(now).Add(-wire.GetRetentionTime(config.EpochLength)),
	}
	if !st.isRemoved.Load() {
		retention.MaxBytes, retention.MaxRecentBytes, retention.MaxUnreadBytes = st.getHistoryLimitsLocked()
		if st.backlogSeenAt >= retention.OldestReceiveTime {
			retention.MaxReclaimableBytes = min(st.server.getReclaimableLimit(), retention.MaxUnreadBytes)
		}
	}
	previousBytes := st.log.GetByteCount()
	st.log.Trim(retention)
	unreadBytes := st.log.GetBytesAfter(retention.OldestCursor)
	st.updateByteCountsLocked(previousBytes)
	st.server.unreadBytes.Add(int64(unreadBytes - st.unreadBytes))
	if st.unreadBytes = unreadBytes; attached < st.log.GetFloor() {
		st.scheduleFanOutsLocked()
	}
}
