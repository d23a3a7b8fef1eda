package subscriber

import (
	"cmp"
	"errors"
	"maps"
	"slices"
)

// errLive follows the last values.
var errLive = errors.New("the last values have ended")

// lastValuesPosition is what a cursor cannot state: the last values are in the messages above After and through End, and those
// whose original sequence number is at most Returned have been returned.
type lastValuesPosition struct {
	After    Sequence `json:"after,string"`
	End      Sequence `json:"end,string"`
	Returned Sequence `json:"returned,string"`
}

// lastValues reduces the messages through End to the last one, and the last of each retained subject.
type lastValues struct {
	lastValuesPosition
	bySubject map[string]Message
	last      Message
	// Once isFinished, unread holds the result.
	isFinished bool
	unread     []Message
}

func newLastValues(position lastValuesPosition) *lastValues {
	return &lastValues{lastValuesPosition: position, bySubject: map[string]Message{}}
}

// finish follows the message End. Before it, any value may still be replaced. v may be nil.
func (v *lastValues) finish(isSelected func(subject string) bool) {
	if v == nil || v.isFinished {
		return
	}
	values := slices.AppendSeq([]Message{v.last}, maps.Values(v.bySubject))
	values = slices.DeleteFunc(values, func(value Message) bool { return value.Sequence <= v.Returned || !isSelected(value.Subject) })
	slices.SortFunc(values, func(left, right Message) int { return cmp.Compare(left.Sequence, right.Sequence) })
	v.isFinished, v.bySubject, v.unread = true, nil, slices.CompactFunc(values, func(left, right Message) bool { return left.Sequence == right.Sequence })
}

// getLastValuesPosition is zero unless the reader has returned some last values, and not all.
func (r *reader) getLastValuesPosition() lastValuesPosition {
	if r.lastValues == nil || r.lastValues.Returned == 0 || r.cursor != 0 {
		return lastValuesPosition{}
	}
	return r.lastValues.lastValuesPosition
}

// takeLastValue is takeMessage until it has returned errLive.
func (r *reader) takeLastValue() (_ Message, exists bool, _ error) {
	v := r.lastValues
	for !v.isFinished {
		unread := r.messages
		switch next, exists := r.messages.TakeMessage(); {
		case !exists:
			return Message{}, false, nil
		case next.Sequence > v.End:
			r.messages = unread
			v.finish(r.isSelected)
		case next.Sequence > r.after:
			message := r.convertMessage(&next)
			if message.IsLastValue = true; next.Origin.Sequence == 0 {
				v.last = message
			}
			if next.IsRetained && len(next.Payload) > 0 {
				v.bySubject[next.Subject] = message
			} else if next.IsRetained {
				delete(v.bySubject, next.Subject)
			}
		}
	}
	if len(v.unread) <= 1 {
		r.cursor = v.End
	}
	if len(v.unread) == 0 {
		r.lastValues = nil
		return Message{}, false, errLive
	}
	next := v.unread[0]
	v.unread, v.Returned = v.unread[1:], next.Sequence
	return next, true, nil
}
