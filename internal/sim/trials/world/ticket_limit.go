package world

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// applyTicket sets the feed's limit, and sends the frames that have waited for it.
func (w *world) applyTicket(receiver *feed, shown *apiv1.Ticket) {
	held := receiver.heldFrames
	receiver.batchLimit, receiver.heldFrames = ticket.GetBatchLimitAt(uint32(receiver.relay.id), shown.GetRelayId(), shown.GetBatchLimit()), nil
	for _, header := range held {
		w.forwardFrame(receiver, header)
	}
}

// holdFrame counts header against the ticket, or reports that the feed is paused before it. A relay counts over all
// connections of a key, and goes on with heartbeats until it holds a batch.
func (f *feed) holdFrame(header wire.Header) bool {
	if f.batchLimit == 0 || header.MessageCount == 0 && len(f.heldFrames) == 0 {
		return false
	}
	var sentCount uint32
	for _, other := range f.run.feeds {
		if other.relay == f.relay {
			sentCount += other.sentCount
		}
	}
	if sentCount >= f.batchLimit {
		f.heldFrames = append(f.heldFrames, header)
		return true
	}
	f.sentCount++
	return false
}
