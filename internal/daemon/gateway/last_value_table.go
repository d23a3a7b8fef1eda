package gateway

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/subscriber"
)

// lastValueTable applies the events of a subscription that starts at the latest, and so has the last values at its cursor.
type lastValueTable struct {
	bySubject map[string]subscriber.Message
	last      subscriber.Message
	cursor    subscriber.Sequence
	isLive    bool
	// gaps lie among the values with which the subscription started.
	gaps error
}

// applyEvent returns false once the table may lack a change.
func (t *lastValueTable) applyEvent(next *subscriber.Event) (isValid bool) {
	switch t.cursor = next.Cursor; next.Kind {
	case subscriber.EventLive:
		t.isLive = true
	case subscriber.EventMessage:
		if t.last = next.Message; next.IsRetained && len(next.Payload) > 0 {
			t.last.Payload = bytes.Clone(next.Payload) // It would keep its whole batch.
			t.bySubject[next.Subject] = t.last
		} else if next.IsRetained {
			delete(t.bySubject, next.Subject)
		}
	case subscriber.EventGap:
		t.gaps = errors.Join(t.gaps, next.Gap)
		return !t.isLive
	}
	return next.Err == nil
}

// listValues returns the values that match pattern, in their order.
func (t *lastValueTable) listValues(pattern wire.Pattern) (values []subscriber.Message) {
	for subject, value := range t.bySubject {
		if pattern.Matches(subject) && value.Sequence != t.last.Sequence {
			values = append(values, value)
		}
	}
	if t.last.Sequence != 0 && pattern.Matches(t.last.Subject) {
		values = append(values, t.last)
	}
	slices.SortFunc(values, func(left, right subscriber.Message) int { return cmp.Compare(left.Sequence, right.Sequence) })
	return values
}
