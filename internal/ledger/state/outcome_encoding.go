package state

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// The charges of a settlement take most of the time to encode its outcome, so their groups are measured and encoded on every core.

// The numbers of Outcome.events, Event.epoch_settled and Settlement.charges.
var (
	eventsField     = new(apiv1.Outcome).ProtoReflect().Descriptor().Fields().ByName("events").Number()
	settlementField = new(apiv1.Event).ProtoReflect().Descriptor().Fields().ByName("epoch_settled").Number()
	chargesField    = new(apiv1.Settlement).ProtoReflect().Descriptor().Fields().ByName("charges").Number()
)

// AppendEvents appends the generated encoding of an Outcome that has only events.
func AppendEvents(buffer []byte, events []*apiv1.Event) []byte {
	for _, event := range events {
		if settlement := event.GetEpochSettled(); len(settlement.GetCharges()) > groupSize {
			buffer = appendSettlement(buffer, event.TimeMs, settlement)
			continue
		}
		size := event.SizeVT()
		buffer = slices.Grow(appendFieldHeader(buffer, eventsField, size), size)
		buffer = buffer[:len(buffer)+size]
		_, _ = event.MarshalToSizedBufferVT(buffer) // The generated encoders have no failure path.
	}
	return buffer
}

func appendFieldHeader(buffer []byte, number protowire.Number, size int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(buffer, number, protowire.BytesType), uint64(size))
}

// measureCharges returns the encoded size of the charges up to the end of each group.
func measureCharges(charges []*apiv1.StreamCharge) (endOffsets []int) {
	endOffsets = collectInParallel(charges, func(group []*apiv1.StreamCharge) []int { return []int{(&apiv1.Settlement{Charges: group}).SizeVT()} })
	for index := 1; index < len(endOffsets); index++ {
		endOffsets[index] += endOffsets[index-1]
	}
	return endOffsets
}

func appendSettlement(buffer []byte, timeMs int64, settlement *apiv1.Settlement) []byte {
	charges := settlement.Charges
	settlement.Charges = nil
	others, _ := settlement.MarshalVT()
	settlement.Charges = charges
	laterFields := others
	for len(laterFields) > 0 {
		number, _, size := protowire.ConsumeField(laterFields)
		if number > chargesField {
			break
		}
		laterFields = laterFields[size:]
	}

	groups, endOffsets := slices.Collect(slices.Chunk(charges, groupSize)), measureCharges(charges)
	chargesSize := endOffsets[len(endOffsets)-1]
	header, _ := (&apiv1.Event{TimeMs: timeMs}).MarshalVT()
	header = appendFieldHeader(header, settlementField, len(others)+chargesSize)
	size := len(header) + len(others) + chargesSize
	buffer = slices.Grow(appendFieldHeader(buffer, eventsField, size), size)
	buffer = append(append(buffer, header...), others[:len(others)-len(laterFields)]...)
	encodedCharges := buffer[len(buffer) : len(buffer)+chargesSize]
	runInParallel(len(groups), func(index int) {
		_, _ = (&apiv1.Settlement{Charges: groups[index]}).MarshalToSizedBufferVT(encodedCharges[:endOffsets[index]])
	})
	return append(buffer[:len(buffer)+chargesSize], laterFields...)
}
