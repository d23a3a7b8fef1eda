package audit

import (
	"math/rand/v2"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/wire"
)

const (
	// maxTraceLength bounds the messages that a Trace holds, and the length of a gap that it believes.
	maxTraceLength = 4096
	// MaxClockOffset is the largest difference between two honest clocks, each off by 2 s, with a margin.
	MaxClockOffset = 5 * time.Second
)

// Arrival is one valid message of a Trace.
type Arrival struct {
	Sequence    protocol.Sequence
	PublishedAt time.Time
	ArrivedAt   time.Time
}

// Trace follows one subscription's frames in order. The relay promised to queue every statement of a head behind
// the messages up to that head, so a gap in a trace is the relay's doing, whatever the network and the clocks did.
type Trace struct {
	startHead protocol.Sequence
	head      protocol.Sequence
	isStalled bool
	// wasStalled is true when the relay did not claim to be current at some time in the window.
	wasStalled bool
	// isMissing has one element for each message that the relay owed in the window.
	isMissing []bool
	hasGap    bool
	isClosed  bool
	arrivals  []Arrival
}

// NewTrace starts a trace at a SubscribeAck.
func NewTrace(head protocol.Sequence, isStalled bool) *Trace {
	return &Trace{startHead: head, head: head, isStalled: isStalled, wasStalled: isStalled}
}

// RestartWindow discards what happened so far. An aged sample calls it when its window begins.
func (t *Trace) RestartWindow() { *t = *NewTrace(t.head, t.isStalled) }

// CloseWindow follows the count of the window's misses. A later gap is no miss, so CountBehind counts its messages.
func (t *Trace) CloseWindow() { t.isClosed = true }

// SetStalled records a change of the relay's claim to be current.
func (t *Trace) SetStalled(isStalled bool) {
	t.isStalled, t.wasStalled = isStalled, t.wasStalled || isStalled
}

// StateHead records the head of a Pong or a valid Checkpoint.
func (t *Trace) StateHead(head protocol.Sequence) {
	switch {
	case head <= t.head:
		return
	case t.head == 0:
		t.wasStalled = true // The relay knew no message of a stream that had some.
	case !t.isStalled && !t.isClosed:
		t.hasGap = true
		gapLength := uint64(head - t.head)
		if gapLength > maxTraceLength {
			gapLength = 1 // Sequence numbers jump when a publisher restarts, so only one message is certainly missing.
		}
		for range min(gapLength, uint64(maxTraceLength-len(t.isMissing))) {
			t.isMissing = append(t.isMissing, true)
		}
	}
	t.head = head
}

// AddMessage records a message whose signature is valid. The backlog and replays are ignored.
func (t *Trace) AddMessage(message wire.Message, arrivedAt time.Time) {
	if message.Sequence <= t.head {
		return
	}
	t.StateHead(message.Previous)
	t.head = message.Sequence
	if len(t.isMissing) < maxTraceLength {
		t.isMissing = append(t.isMissing, false)
		t.arrivals = append(t.arrivals, Arrival{Sequence: message.Sequence, PublishedAt: message.GetPublishTime(), ArrivedAt: arrivedAt})
	}
}

// GetHead returns the highest head that the relay has stated.
func (t *Trace) GetHead() protocol.Sequence { return t.head }

// HasGap reports whether the relay, while it claimed to be current, skipped a message.
func (t *Trace) HasGap() bool { return t.hasGap }

// WasStalled reports whether the relay disclaimed being current during the window.
func (t *Trace) WasStalled() bool { return t.wasStalled }

// GetArrivals returns the valid messages of the window, in order. Do not modify them.
func (t *Trace) GetArrivals() []Arrival { return t.arrivals }

// CountWindow returns the delivered and the missing messages in a window of the requested duration. A round
// trip or a late timer makes the observed time longer than requested; a random run of the messages then stands for
// the window, so that each message keeps the exposure that the threshold assumes.
func (t *Trace) CountWindow(requested, observed time.Duration, random *rand.Rand) (deliveredCount, missedCount int) {
	if len(t.isMissing) == 0 {
		return 0, 0
	}
	if count := len(t.arrivals); count > 1 {
		observed = max(observed, t.arrivals[count-1].PublishedAt.Sub(t.arrivals[0].PublishedAt))
	}
	length, start := len(t.isMissing), random.IntN(len(t.isMissing))
	if observed > requested {
		length = int(float64(length)*float64(requested)/float64(observed) + random.Float64())
	}
	for offset := range length {
		if t.isMissing[(start+offset)%len(t.isMissing)] {
			missedCount++
		} else {
			deliveredCount++
		}
	}
	return deliveredCount, missedCount
}

// ListOwedArrivals returns the witness's arrivals that the accused, whose trace t is, owes as well: those above its
// first head that the witness delivered before windowEnd. A witness may lie, so an old message proves nothing.
func (t *Trace) ListOwedArrivals(witness *Trace, openedAt, windowEnd time.Time) []Arrival {
	var owed []Arrival
	for _, arrival := range witness.arrivals {
		if arrival.Sequence > t.startHead && arrival.ArrivedAt.Before(windowEnd) && openedAt.Sub(arrival.PublishedAt) < MaxClockOffset {
			owed = append(owed, arrival)
		}
	}
	return owed
}

// CountBehind returns the number of owed arrivals that came more than deadline after the witness's, or not at all.
// Both times are on the auditor's clock. A gap is a miss instead, and is not counted here.
func (t *Trace) CountBehind(owed []Arrival, deadline time.Duration) (behindCount int) {
	own := t.arrivals
	for _, expected := range owed {
		for len(own) > 0 && own[0].Sequence < expected.Sequence {
			own = own[1:]
		}
		if len(own) == 0 || own[0].Sequence != expected.Sequence {
			if !t.hasGap {
				behindCount++
			}
		} else if own[0].ArrivedAt.Sub(expected.ArrivedAt) > deadline {
			behindCount++
		}
	}
	return behindCount
}
