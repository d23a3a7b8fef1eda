package relay

import (
	"sort"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/wire"
)

// maxEvictedRunEnds bounds the runEnds below the floor. They let a subscriber report a loss that it cannot repair.
const maxEvictedRunEnds = 16

// runEnd is the last message before a jump in sequence numbers, which a restart of the publisher causes.
type runEnd struct {
	sequence protocol.Sequence
	proof    wire.HeadProof
}

// recordRunEnd keeps the proof of head before the sequence numbers jump.
func (h *history) recordRunEnd() {
	if proof := h.proveHeadMessage(); proof != nil {
		h.runEnds = append(h.runEnds, runEnd{sequence: h.head, proof: proof})
	}
	for len(h.runEnds) > maxEvictedRunEnds && h.runEnds[maxEvictedRunEnds].sequence <= h.floor {
		h.runEnds = h.runEnds[1:]
	}
}

// recordCheckpoint keeps frame, which the caller must not modify.
func (h *history) recordCheckpoint(sequence protocol.Sequence, frame wire.Frame) {
	if sequence >= h.checkpointSequence {
		h.checkpoint, h.checkpointSequence = frame, sequence
	}
}

// proveHeadMessage returns nil when the relay never had the message at head.
func (h *history) proveHeadMessage() wire.HeadProof {
	if len(h.segments) == 0 {
		return h.evictedHeadProof
	}
	last := h.segments[len(h.segments)-1].batch
	last.entries = last.entries[len(last.entries)-1:]
	return wire.NewHeadProof(last.getFrames())
}

// findProof returns SubscribeAck.head_proof for a subscription that ends at until, or nil.
func (h *history) findProof(until protocol.Sequence) wire.HeadProof {
	var proof wire.HeadProof
	if until >= h.head {
		proof = h.proveHeadMessage()
	}
	if until == noEnd {
		if h.checkpoint != nil && (proof == nil || h.checkpointSequence > h.head) {
			return wire.NewHeadProof(h.checkpoint)
		}
		return proof
	}
	if proof != nil {
		return proof
	}
	if count := sort.Search(len(h.runEnds), func(index int) bool { return h.runEnds[index].sequence > until }); count > 0 {
		return h.runEnds[count-1].proof
	}
	if h.checkpoint != nil {
		return wire.NewHeadProof(h.checkpoint)
	}
	return nil
}
