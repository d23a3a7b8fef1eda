package publishercore

import (
	"cmp"
	"math"
	"slices"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// inheritedOffset makes a value due for a repeat, because this publisher cannot resend it to an empty relay before that.
const inheritedOffset = math.MinInt64 / 2

// inheritance is the range (after, until] that holds the predecessor's last values. It is zero once they are known.
type inheritance struct {
	after, until protocol.Sequence
	// missingUntil ends the part that no relay has supplied. values are those above it, in order.
	missingUntil protocol.Sequence
	values       []lastValue
}

func (v *lastValues) isInheriting() bool { return v.inherited.until != 0 }

// inheritValues returns the latest proof up to previous, or the zero Header. An earlier one only lengthens the range. A replaced
// value is worse than none, so after a crash a majority must have stated its head.
func (s *Stream) inheritValues(previous protocol.Sequence, isUncertain bool) (last wire.Header) {
	for _, feed := range s.feeds {
		if feed.proof.GetHead() <= previous && feed.proof.IsAfter(last) {
			last = feed.proof
		}
	}
	switch {
	case last.RetainedAfter == 0 && last.GetHead() < previous:
		s.addWarning("no relay has shown the stream's last message, so any retained values are lost")
	case last.RetainedAfter == 0:
	case isUncertain && s.countFeeds((*feed).isAttached) < s.getMajority():
		s.addWarning("retained values are dropped, because only a minority of the relays shows where the last publisher stopped")
		last.RetainedAfter = 0
	default:
		s.values.inherited, s.actions.NeedsLastValues = inheritance{after: last.RetainedAfter, until: previous, missingUntil: previous}, true
	}
	return last
}

// GetInheritedRange returns the range (after, until] that is still to be fetched. It is empty once Publish waits for none.
func (s *Stream) GetInheritedRange() (after, until protocol.Sequence) {
	return s.values.inherited.after, s.values.inherited.missingUntil
}

// HandleInheritedBatches takes one relay's answer, which it overwrites. It uses the batches that lead up to the range's end
// without an omission, so a relay cannot hide a later value behind an earlier one.
func (s *Stream) HandleInheritedBatches(frames []wire.Frame) {
	inherited := &s.values.inherited
	var decrypter wire.Decrypter
	var earlier []lastValue
	for _, frame := range slices.Backward(frames) {
		header, err := s.config.Verifier.VerifyFrame(frame)
		if err != nil || header.Type != wire.TypeBatch || header.GetHead() != inherited.missingUntil || inherited.missingUntil <= inherited.after {
			continue
		}
		_, key := s.route.Secret.DeriveKey(s.config.Scope, header.KeyID.GetHour())
		messages, err := decrypter.DecryptBatch(frame, key)
		if err != nil { // A key has been replaced.
			break
		}
		if header.GetHead() == inherited.until {
			inherited.after = cmp.Or(header.RetainedAfter, inherited.until)
		}
		var retained []lastValue
		for message, exists := messages.TakeMessage(); exists; message, exists = messages.TakeMessage() {
			if message.IsRetained && message.Sequence > inherited.after {
				message.Origin = cmp.Or(message.Origin, wire.Origin{Sequence: message.Sequence, PublishedAtMicros: header.PublishedAtMicros})
				retained = append(retained, lastValue{repeat: message, position: message.Sequence, offset: inheritedOffset, hour: header.KeyID.GetHour()})
			}
		}
		slices.Reverse(retained)
		earlier, inherited.missingUntil = append(earlier, retained...), header.Previous
	}
	slices.Reverse(earlier)
	if inherited.values = append(earlier, inherited.values...); inherited.missingUntil <= inherited.after {
		s.EndInheritance()
	}
}

// EndInheritance lets Publish continue with the values that have arrived.
func (s *Stream) EndInheritance() {
	inherited := s.values.inherited
	if inherited.missingUntil > inherited.after {
		s.addWarning("retained values are dropped, because no relay has readable messages after sequence %d through %d", inherited.after, inherited.missingUntil)
	}
	for _, value := range inherited.values {
		s.values.setValue(value)
	}
	s.values.inherited, s.actions.HasProgress = inheritance{}, true
}
