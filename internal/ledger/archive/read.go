package archive

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// getValue returns nil for a missing key.
func (a *Archive) getValue(key []byte) ([]byte, error) {
	value, closer, err := a.database.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("read archive key %x: %w", key, err)
	}
	defer closer.Close()
	return slices.Clone(value), nil
}

// getEventAt is getEvent for the location that is stored at key, and returns nil if there is none.
func (a *Archive) getEventAt(key []byte, matches func(*apiv1.Event) bool) (*apiv1.Event, error) {
	location, err := a.getValue(key)
	if location == nil {
		return nil, err
	}
	return a.getEvent(location, matches)
}

// getEvent returns the event at location, a sequence number and a record index. Past the retention it reads that record.
func (a *Archive) getEvent(location []byte, matches func(*apiv1.Event) bool) (*apiv1.Event, error) {
	value, err := a.getValue(encodeKey(eventTable, decodeNumber(location, 0)))
	if err != nil {
		return nil, err
	} else if value == nil {
		return a.readRecordedEvent(decodeNumber(location, 1), matches)
	}
	event := &apiv1.Event{}
	return event, event.UnmarshalVT(value)
}

func (a *Archive) readRecordedEvent(recordIndex uint64, matches func(*apiv1.Event) bool) (found *apiv1.Event, _ error) {
	err := a.config.History.ScanRecords(recordIndex, recordIndex+1, func(_ uint64, record []byte) error {
		events, err := decodeEvents(record)
		if index := slices.IndexFunc(events, matches); index >= 0 {
			found = events[index]
		}
		return err
	})
	return found, err
}

type direction bool

const (
	ascending  direction = false
	descending direction = true
)

// scan visits the keys from first to last, both included, until visit returns false or an error. visit receives a
// key without its table byte, and may not retain its arguments.
func (a *Archive) scan(first, last []byte, order direction, visit func(key, value []byte) (bool, error)) (err error) {
	if slices.Compare(first, last) > 0 {
		return nil
	}
	iterator, err := a.database.NewIter(&pebble.IterOptions{LowerBound: first, UpperBound: append(last, 0)})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	start, advance := iterator.First, iterator.Next
	if order == descending {
		start, advance = iterator.Last, iterator.Prev
	}
	for valid := start(); valid; valid = advance() {
		value, err := iterator.ValueAndErr()
		if err != nil {
			return err
		}
		if continues, err := visit(iterator.Key()[1:], value); !continues || err != nil {
			return err
		}
	}
	return nil
}

// scanEpochs visits the decoded values whose keys continue prefix with an epoch from first to last.
func scanEpochs[Message any, Pointer interface {
	*Message
	UnmarshalVT([]byte) error
}](a *Archive, prefix []byte, first, last uint64, visit func(epoch uint64, message Pointer)) error {
	firstKey, lastKey := slices.Concat(prefix, encodeNumbers(first)), slices.Concat(prefix, encodeNumbers(last, math.MaxUint64))
	return a.scan(firstKey, lastKey, ascending, func(key, value []byte) (bool, error) {
		message := Pointer(new(Message))
		if err := message.UnmarshalVT(value); err != nil {
			return false, err
		}
		visit(decodeNumber(key, len(prefix)/8), message)
		return true, nil
	})
}
