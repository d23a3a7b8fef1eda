package subscriber

import (
	"cmp"
	"errors"
	"maps"
	"slices"
)

// errLive follows the last values.
var errLive = errors.New("the last values have ended")

// lastValues reduces the messages through end to the last one, and the last of each retained subject.
type lastValues struct {
	end       Sequence
	bySubject map[string]Message
	last      Message
	// Once isFinished, unread holds the result.
	isFinished bool
	unread     []Message
}

// finish follows the message end. Before it, any value may still be replaced. v may be nil.
func (v *lastValues) finish(isSelected func(subject string) bool) {
	if v == nil || v.isFinished {
		return
	}
	values := slices.AppendSeq([]Message{v.last}, maps.Values(v.bySubject))
	values = slices.DeleteFunc(values, func(value Message) bool { return value.Sequence == 0 || !isSelected(value.Subject) })
	slices.SortFunc(values, func(left, right Message) int { return cmp.Compare(left.Sequence, right.Sequence) })
	v.isFinished, v.bySubject, v.unread = true, nil, slices.CompactFunc(values, func(left, right Message) bool { return left.Sequence == right.Sequence })
}

// takeLastValue is takeMessage until it has returned errLive.
func (r *reader) takeLastValue() (_ Message, exists bool, _ error) {
	v := r.lastValues
	for !v.isFinished {
		unread := r.messages
		switch next, exists := r.messages.TakeMessage(); {
		case !exists:
			return Message{}, false, nil
		case next.Sequence > v.end:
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
		r.cursor = v.end
	}
	if len(v.unread) == 0 {
		r.lastValues = nil
		return Message{}, false, errLive
	}
	next := v.unread[0]
	v.unread = v.unread[1:]
	return next, true, nil
}
