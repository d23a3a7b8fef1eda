package subscribercore

import (
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// Start selects where a live feed begins. Its values are those of the wire format.
type Start uint8

const (
	// StartNew begins above the relay's head.
	StartNew Start = iota
	// StartAfter begins above Mode.After.
	StartAfter
	// StartLatest begins at the latest retained batch.
	StartLatest
	// StartRepairOnly has no live feed.
	StartRepairOnly
)

// Mode is what a link asks of its relay.
type Mode struct {
	Start Start
	After protocol.Sequence
	// SinceMicros, unless 0, lets StartAfter begin later: at any batch that was published before this Unix time.
	SinceMicros int64
}

// LinkEventKind selects the fields of a LinkEvent that are set.
type LinkEventKind uint8

const (
	// LinkTick is due at Link.GetWakeTime.
	LinkTick LinkEventKind = iota
	// LinkAck is a SubscribeAck: Header (of the head proof, or zero), After, IsStalled, IsRestored, HasInvalidProof,
	// IsUnauthenticated, RecordedEnd.
	LinkAck
	// LinkFrame is a Batch, Heartbeat or RunEnd of the live feed: Header and, for a Batch, Frame.
	LinkFrame
	// LinkInvalid is a frame that failed decoding or verification: Err.
	LinkInvalid
	// LinkGap is a Gap: After, Until.
	LinkGap
	// LinkStatus is a Status: IsStalled.
	LinkStatus
	// LinkPong is a Pong: Head.
	LinkPong
	// LinkRepairData is a repaired Batch: Header, Frame.
	LinkRepairData
	// LinkRepairEnd ends the answer to the oldest unanswered Repair: Head.
	LinkRepairEnd
	// LinkClosed is a failed dial, a refusal or the connection's end: Err, IsUnassigned, Header (as in LinkAck).
	LinkClosed
	// LinkQueued means that the dial waits behind others of the same host. It and the later kinds are a dial's progress.
	LinkQueued
	// LinkDequeued starts a queued dial, and its timeout anew.
	LinkDequeued
	// LinkConnected means that the relay's host has accepted the dial's TCP connection. A driver may omit it.
	LinkConnected
)

// LinkEvent is one decoded frame, or another event of one connection.
type LinkEvent struct {
	Kind      LinkEventKind
	IsStalled bool
	// IsRestored is SubscribeAck.head_restored: the relay may have missed runs after Header.
	IsRestored bool
	// HasInvalidProof means that Header is zero because the head proof failed verification.
	HasInvalidProof bool
	// IsUnauthenticated is true when others than the relay can alter the connection's frames.
	IsUnauthenticated bool
	// IsUnassigned is true when the relay does not carry the stream.
	IsUnassigned bool
	// Header has a verified signature.
	Header wire.Header
	// RecordedEnd, unless nil, is the verified SubscribeAck.recorded_end. A Link ignores it.
	RecordedEnd *wire.Header
	// After, Until and Head are the relay's unsigned claims.
	After, Until, Head protocol.Sequence
	// Frame and Err are opaque to a Link, and may be nil. A Subscription returns them to its driver.
	Frame wire.Frame
	Err   error
}

func (e LinkEvent) isFromRelay() bool {
	return e.Kind > LinkTick && e.Kind < LinkClosed || e.Header.RunID != 0
}

// Count is an amount of traffic.
type Count struct{ Batches, Messages uint64 }

// Observation is what one LinkEvent showed.
type Observation struct {
	// Fault is the fault that the event revealed. One that persists, such as silence, may be returned repeatedly.
	Fault Fault
	// Delivered is a valid batch that was not late, and Late one that was.
	Delivered, Late Count
	// Missed is what the live feed omitted before this frame. It is exact within a publisher run whose previous frame
	// the link has seen, and otherwise a lower bound. An invalid frame counts as one batch without messages, and the
	// batch that it replaced is not counted again.
	Missed Count
	// ShouldPing asks the caller to send a Ping.
	ShouldPing bool
}
