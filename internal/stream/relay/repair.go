package relay

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

func (f *feed) queueRepair(request *apiv1.Repair) error {
	if len(f.repairs) >= wire.MaxPendingRepairs {
		return newRefusal(apiv1.CloseCode_CLOSE_CODE_OVERLOADED, "client has over %d unanswered repairs", wire.MaxPendingRepairs)
	}
	f.shard.counters.RepairRequestCount++
	st, after, until := f.stream, protocol.Sequence(request.GetAfterSequence()), protocol.Sequence(request.GetUntilSequence())
	st.mutex.Lock()
	defer st.mutex.Unlock()
	f.repairs = append(f.repairs, pendingRepair{
		requestID: request.GetRequestId(), cursor: after, until: min(until, st.log.GetHead()),
		head: st.log.GetRepairHead(after, until, protocol.NewTimestamp(st.server.config.Now())),
	})
	return nil
}

// pendingRepair is the rest, (cursor, until], of a Repair, and the head that its RepairEnd states.
type pendingRepair struct {
	requestID           uint64
	cursor, until, head protocol.Sequence
}

// sendRepairChunk continues the oldest repair with one write.
func (f *feed) sendRepairChunk() (cost int, isSent bool) {
	repair := &f.repairs[0]
	chunk := f.stream.readView(repair.cursor, repair.until).chunk
	if cost = len(chunk.Frames) + writeCost; f.isWaitingForOutput || !f.spendReplayCredit(cost) {
		return 0, false
	}
	var output []byte
	for rest := chunk.Frames; len(rest) > 0; {
		batch, _ := wire.SplitFrame(rest) // The log holds whole frames.
		output = append(output, wire.EncodeControl(wire.TypeRepairData, &apiv1.RepairData{RequestId: repair.requestID, Frame: batch})...)
		rest = rest[len(batch):]
	}
	if repair.cursor = chunk.Last; chunk.Last == 0 || chunk.Last >= repair.until {
		output = append(output, wire.EncodeControl(wire.TypeRepairEnd, &apiv1.RepairEnd{RequestId: repair.requestID, Head: uint64(repair.head)})...)
		if f.repairs = f.repairs[1:]; len(f.repairs) == 0 {
			f.repairs = nil
		}
	}
	f.shard.counters.RepairDeliveryCount += uint64(chunk.MessageCount)
	f.shard.counters.RepairBytes += uint64(len(output))
	f.sendFrames(output)
	return cost, true
}
