package relaycore

import (
	"fmt"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// NewStreamAck returns what the log states to a publisher.
func (l *Log) NewStreamAck(needsProof bool) *apiv1.StreamAck {
	ack := &apiv1.StreamAck{Head: uint64(l.head), GapEnd: uint64(l.GetGapEnd())}
	if needsProof {
		ack.HeadProof, ack.HasEarlierRun = l.ProveHead(), l.hasEarlierRun
	}
	if l.subscriberCursor > l.head {
		ack.SubscriberCursor = uint64(l.subscriberCursor)
	}
	return ack
}

// fillDelay covers the time from a gap to the first batch that the publisher or a peer sends for it.
const fillDelay = 2 * time.Second

// GetRepairHead returns RepairEnd.head for a Repair of (after, until]. While a gap of that range may be about to be filled, as
// after a move, that is the start of the gap, so that the client asks again before it gives the messages up.
func (l *Log) GetRepairHead(after, until protocol.Sequence, now protocol.Timestamp) protocol.Sequence {
	if gap, isFound := l.FindGap(after); isFound && gap.After < until && now.Sub(l.gapsChangedAt) < fillDelay {
		return gap.After
	}
	return l.head
}

// RecordCursor takes the start of a subscriber's feed. It reports whether the publisher must learn of it at once, because it
// lies in a later generation than the log's.
func (l *Log) RecordCursor(cursor protocol.Sequence, now protocol.Timestamp) (isUrgent bool) {
	generation := wire.GetGeneration(cursor)
	if cursor <= l.subscriberCursor || generation > wire.GetMaxGeneration(now.Time()) {
		return false
	}
	isUrgent = generation > max(l.GetRun().Generation, wire.GetGeneration(l.subscriberCursor))
	l.subscriberCursor = cursor
	return isUrgent
}

// NewSubscribeAck selects the start of a feed, which is its after_sequence. awaitsFill reports whether peers are being asked
// for the messages above a cursor that precedes the history.
func (l *Log) NewSubscribeAck(mode *apiv1.SetMode, awaitsFill func(cursor protocol.Sequence) bool) (*apiv1.SubscribeAck, error) {
	cursor := l.head
	switch mode.GetStart() {
	case apiv1.Start_START_NEW, apiv1.Start_START_REPAIR_ONLY:
	case apiv1.Start_START_AFTER:
		cursor = l.findStart(max(protocol.Sequence(mode.GetAfterSequence()), l.findCursorBefore(mode.GetSinceMicros())), awaitsFill)
	case apiv1.Start_START_LATEST:
		if cursor = l.GetLatestCursor(); l.latest.RetainedAfter != 0 {
			cursor = l.findStart(l.latest.RetainedAfter, awaitsFill)
		}
	default:
		return nil, fmt.Errorf("%w: unknown start %d", wire.ErrMalformedFrame, mode.GetStart())
	}
	ack := &apiv1.SubscribeAck{Head: uint64(l.head), HeadProof: l.ProveHead(), AfterSequence: uint64(cursor), HeadRestored: l.frameCount > 0 && !l.isHeadCurrent}
	if end, _ := l.RecordedEnd.DecodeHeader(); end.IsAfter(l.latest) { // An invalid proof has the zero Header.
		ack.RecordedEnd = l.RecordedEnd
	}
	return ack, nil
}

func (l *Log) findStart(after protocol.Sequence, awaitsFill func(cursor protocol.Sequence) bool) protocol.Sequence {
	cursor := max(after, l.floor)
	if oldest := l.GetOldestCursor(); cursor < oldest && !awaitsFill(cursor) {
		return oldest
	}
	return cursor
}
