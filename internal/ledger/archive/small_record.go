package archive

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// A small record, such as a transfer, has at most maxSmallRecordBytes and one event, which moves money. The archive
// refers to it instead of copying it: a copy would cost more than applying the record, and reading it back is cheap.
const maxSmallRecordBytes = 1 << 10

var (
	outcomeField    = getFieldNumber(&apiv1.HistoryRecord{}, "outcome")
	eventsField     = getFieldNumber(&apiv1.Outcome{}, "events")
	timeField       = getFieldNumber(&apiv1.Event{}, "time_ms")
	moneyMovedField = getFieldNumber(&apiv1.Event{}, "money_moved")
	movementsField  = getFieldNumber(&apiv1.Movements{}, "movements")
)

func getFieldNumber(message proto.Message, name protoreflect.Name) protowire.Number {
	return message.ProtoReflect().Descriptor().Fields().ByName(name).Number()
}

// findField returns the first field of message with number, without its tag and length, and the fields after it. value
// is nil when the field is absent or message is malformed.
func findField(message []byte, number protowire.Number) (value, rest []byte) {
	for {
		found, wireType, tagSize := protowire.ConsumeTag(message)
		if tagSize < 0 {
			return nil, nil
		}
		valueSize := protowire.ConsumeFieldValue(found, wireType, message[tagSize:])
		if valueSize < 0 {
			return nil, nil
		}
		if value, message = message[tagSize:][:valueSize], message[tagSize+valueSize:]; found != number {
			continue
		}
		if wireType == protowire.BytesType {
			value, _ = protowire.ConsumeBytes(value)
		}
		return value, message
	}
}

// smallRecordDecoder reuses its movements, so it does not allocate.
type smallRecordDecoder struct{ movements []*apiv1.Movement }

// decodeRecord returns no movements unless record is small and well formed. They are valid until the next call.
func (d *smallRecordDecoder) decodeRecord(record []byte) (timeMs int64, movements []*apiv1.Movement) {
	if len(record) > maxSmallRecordBytes {
		return 0, nil
	}
	outcome, _ := findField(record, outcomeField)
	event, rest := findField(outcome, eventsField)
	if len(rest) > 0 {
		return 0, nil
	}
	moneyMoved, _ := findField(event, moneyMovedField)
	count := 0
	for encoded, rest := findField(moneyMoved, movementsField); encoded != nil; encoded, rest = findField(rest, movementsField) {
		if count == len(d.movements) {
			d.movements = append(d.movements, &apiv1.Movement{Source: new(apiv1.Holding), Destination: new(apiv1.Holding)})
		}
		movement := d.movements[count]
		*movement.Source = apiv1.Holding{AccountKey: movement.Source.AccountKey[:0]}
		*movement.Destination = apiv1.Holding{AccountKey: movement.Destination.AccountKey[:0]}
		*movement = apiv1.Movement{Source: movement.Source, Destination: movement.Destination}
		if count++; movement.UnmarshalVT(encoded) != nil {
			return 0, nil
		}
	}
	encodedTime, _ := findField(event, timeField)
	unsignedTime, _ := protowire.ConsumeVarint(encodedTime)
	return int64(unsignedTime), d.movements[:count]
}

// readSmallRecords returns the events of the small records from startIndex up to but excluding endIndex.
func (a *Archive) readSmallRecords(startIndex, endIndex uint64) (events []*apiv1.Event, err error) {
	err = a.config.History.ScanRecords(startIndex, endIndex, func(index uint64, record []byte) error {
		decoded, err := decodeEvents(record)
		if events = append(events, decoded...); err == nil && len(decoded) != 1 {
			return fmt.Errorf("record %d has %d events, and the archive expects 1", index, len(decoded))
		}
		return err
	})
	return events, err
}
