package publishercore

import (
	"bytes"
	"container/list"
	"errors"
	"fmt"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

const (
	// MaxRetainedSize bounds the repeats of all retained subjects of a stream, in bytes.
	MaxRetainedSize = 1 << 20
	// A value is due for a repeat once minSuffixSize and suffixFactor times the size of all values follow it. Repeats then add
	// at most a third to the stream, and a new subscriber reads less than relays keep of a stream unless memory is short.
	minSuffixSize = 2 * wire.MaxBatchSize
	suffixFactor  = 4
	// maxSealDelay exceeds the time from a message to its batch.
	maxSealDelay = time.Minute
)

// ErrPayloadTooLarge reports a payload above a limit.
var ErrPayloadTooLarge = errors.New("payload too large")

// lastValues holds the last message of each retained subject. The stream itself stores them, above Header.RetainedAfter. A
// value that falls too far behind is repeated before the next message, so that this suffix stays short, and a quiet stream quiet.
type lastValues struct {
	bySubject map[string]*list.Element
	// ordered has the *lastValue of each subject, by position.
	ordered list.List
	size    int
	// offset counts the bytes of the batches that were published beside the values.
	offset int64
	// lastMessage is the stream's last one that is no repeat.
	lastMessage messagePosition
}

type messagePosition struct {
	sequence   protocol.Sequence
	hour       payloadkey.Hour
	isRetained bool
}

type lastValue struct {
	// repeat has the Origin's time once its batch is sealed.
	repeat wire.Message
	// position is the value's last copy in the stream, which was published at offset, and in hour or the next.
	position protocol.Sequence
	offset   int64
	hour     payloadkey.Hour
}

func (v *lastValues) getOldest() *lastValue { return v.ordered.Front().Value.(*lastValue) }

// setValue copies the payload. An empty one removes the subject.
func (v *lastValues) setValue(value lastValue) {
	subject := value.repeat.Subject
	if element := v.bySubject[subject]; element != nil {
		v.size -= v.ordered.Remove(element).(*lastValue).repeat.GetSize()
		delete(v.bySubject, subject)
	}
	if len(value.repeat.Payload) == 0 {
		return
	} else if v.bySubject == nil {
		v.bySubject = map[string]*list.Element{}
	}
	value.repeat.Payload = bytes.Clone(value.repeat.Payload)
	v.bySubject[subject], v.size = v.ordered.PushBack(&value), v.size+value.repeat.GetSize()
}

func (v *lastValues) markOverdue() {
	for _, element := range v.bySubject {
		element.Value.(*lastValue).hour = 0
	}
}

// sealBatch dates the values above after, and returns the batch's RetainedAfter.
func (v *lastValues) sealBatch(after protocol.Sequence, networkTime time.Time) protocol.Sequence {
	if v.ordered.Len() == 0 {
		return 0
	}
	v.offset += wire.BatchOverhead
	for element := v.ordered.Back(); element != nil && element.Value.(*lastValue).position > after; element = element.Prev() {
		if origin := &element.Value.(*lastValue).repeat.Origin; origin.PublishedAtMicros == 0 {
			origin.PublishedAtMicros = networkTime.UnixMicro()
		}
	}
	// Only repeatAllValues moves every value above the last message. The suffix keeps that for as long as its hours allow.
	if last := v.lastMessage; last.sequence != 0 && !last.isRetained && last.hour+1 >= payloadkey.GetHour(networkTime) {
		return min(v.getOldest().position, last.sequence) - 1
	}
	return v.getOldest().position - 1
}

// publishBesideValues repeats the due values first, so that the stream's last message is never a repeat. Any message of a
// retained subject replaces its value.
func (s *Stream) publishBesideValues(now time.Time, message wire.Message) (protocol.Sequence, error) {
	v, repeat := &s.values, message
	repeat.IsRetained, repeat.Origin.Sequence = true, 1
	size := v.size + repeat.GetSize()
	if replaced := v.bySubject[message.Subject]; replaced != nil {
		message.IsRetained, size = true, size-replaced.Value.(*lastValue).repeat.GetSize()
	}
	if message.IsRetained && len(message.Payload) > 0 && size > max(MaxRetainedSize, v.size) { // Merged values may exceed the limit.
		return 0, fmt.Errorf("%w: the stream's retained values would take %d bytes, limit is %d", ErrPayloadTooLarge, size, MaxRetainedSize)
	}
	networkTime := s.config.GetNetworkTime()
	s.repeatValues(now, networkTime, message.GetSize())
	repeat.Origin.Sequence = s.addMessage(now, message)
	v.lastMessage = messagePosition{repeat.Origin.Sequence, payloadkey.GetHour(networkTime), message.IsRetained}
	if v.offset += int64(message.GetSize()); message.IsRetained {
		v.setValue(lastValue{repeat: repeat, position: repeat.Origin.Sequence, offset: v.offset, hour: payloadkey.GetHour(networkTime)})
	}
	return repeat.Origin.Sequence, nil
}

// repeatLostValues repeats the values without a message when a majority of the relays lacks one, and no batch of the history has it.
func (s *Stream) repeatLostValues(now time.Time) {
	if s.values.ordered.Len() == 0 || s.phase != phaseRunning || s.inheritance != nil || s.run.provisional != 0 || s.history.isFull() {
		return
	}
	position := s.values.getOldest().position
	lacksValue := func(feed *feed) bool {
		return feed.isAttached() && feed.followsRun && position <= feed.gapEnd && feed.gapEnd < s.getNextSequence() &&
			(position <= s.confirmation.confirmed || position < s.run.firstGeneration.GetFirstSequence()) && len(s.history.listRange(s.getReplayStart(), feed.gapEnd)) == 0
	}
	if s.countFeeds(lacksValue) >= s.getMajority() {
		s.repeatAllValues(now)
	}
}

func (s *Stream) repeatAllValues(now time.Time) {
	s.values.markOverdue()
	s.repeatValues(now, s.config.GetNetworkTime(), 0)
	s.SealBatch(now)
}

// repeatValues spreads the due repeats over the messages, about byteCount for each. It sends all values that would otherwise
// precede Header.GetLastValuesHour.
func (s *Stream) repeatValues(now, networkTime time.Time, byteCount int) {
	v, hour, sealHour := &s.values, payloadkey.GetHour(networkTime), payloadkey.GetHour(networkTime.Add(maxSealDelay))
	for range v.ordered.Len() {
		oldest := v.getOldest()
		isDue := oldest.hour < hour || v.offset-oldest.offset > int64(minSuffixSize+suffixFactor*v.size)
		if oldest.hour+1 >= sealHour && (!isDue || byteCount <= 0) {
			return
		} else if oldest.repeat.Origin.PublishedAtMicros == 0 {
			s.SealBatch(now)
		}
		size := oldest.repeat.GetSize()
		position := s.addMessage(now, oldest.repeat)
		byteCount, v.offset = byteCount-size, v.offset+int64(size)
		oldest.position, oldest.offset, oldest.hour = position, v.offset, hour
		v.ordered.MoveToBack(v.ordered.Front())
	}
}
