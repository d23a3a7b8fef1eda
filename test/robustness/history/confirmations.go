package history

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// RecordedRun is what the Go API told one publisher process. Line i is Messages[i].
type RecordedRun struct {
	Stream string
	// Incarnation counts the earlier streams of that name.
	Incarnation, Run int
	Messages         []PublishedMessage
	// ConfirmedCount first messages preceded a Flush or Close that returned nil.
	ConfirmedCount int
}

// PublishedMessage has the time just before the call of Publish, and its result.
type PublishedMessage struct {
	At       time.Duration
	Sequence uint64
}

// Reader is an application that follows a stream's name through any number of subscriptions, each resumed from the last cursor.
type Reader struct {
	Subscription
	Kind string
	// Incarnation is the first one whose closure had not been requested at SubscribedAt.
	Incarnation int
	// IsComplete is false for a reader that was stopped early, and so is owed nothing above its last delivery.
	IsComplete bool
}

// checkConfirmations is P9: each confirmed message that was published after a reader subscribed reaches it unaltered, once and
// in order, unless a gap has covered it before the reader passed its position.
func checkConfirmations(h *History, report reportFunc) {
	for index, reader := range h.Readers {
		checkReader(h, index, reader, report)
	}
}

func checkReader(h *History, index int, reader *Reader, report reportFunc) {
	for _, text := range reader.Errors {
		report("%s reader %d of %s: %s", reader.Kind, index, reader.Stream, text)
	}
	var previous Delivery
	for _, delivery := range reader.Deliveries {
		if delivery.Run < 0 || delivery.Sequence <= previous.Sequence {
			report("%s reader %d of %s received %+v after %+v", reader.Kind, index, reader.Stream, delivery, previous)
			return
		}
		previous = delivery
	}
	for _, run := range h.RecordedRuns {
		if lines, _ := reader.FindLostLines(run); len(lines) > 0 {
			report("%s reader %d of %s silently lacks %d confirmed lines of run %d, from line %d: %+v",
				reader.Kind, index, reader.Stream, len(lines), run.Run, lines[0], run.Messages[lines[0]])
		}
	}
}

// FindLostLines returns the owed lines of run that were neither delivered nor covered by a gap, and the number that were covered.
func (r *Reader) FindLostLines(run *RecordedRun) (lines []int, coveredCount int) {
	if run.Stream != r.Stream || run.Incarnation < r.Incarnation {
		return nil, 0
	}
	for line, message := range run.Messages[:run.ConfirmedCount] {
		index, isFound := slices.BinarySearchFunc(r.Deliveries, message.Sequence, func(d Delivery, sequence uint64) int { return cmp.Compare(d.Sequence, sequence) })
		switch {
		case isFound && r.Deliveries[index].Run == run.Run && r.Deliveries[index].Line == line:
		case isFound:
			lines = append(lines, line)
		case message.At <= r.SubscribedAt || !r.IsComplete && index == len(r.Deliveries):
		case r.hasGapBefore(index, message.Sequence):
			coveredCount++
		default:
			lines = append(lines, line)
		}
	}
	return lines, coveredCount
}

// hasGapBefore reports whether a gap that preceded delivery index covers sequence. A gap without an end ends at the next delivery.
func (r *Reader) hasGapBefore(index int, sequence uint64) bool {
	return slices.ContainsFunc(r.Gaps, func(gap Gap) bool {
		return gap.After < sequence && sequence <= gap.Through && gap.DeliveryCount <= index && (gap.Through != math.MaxInt64 || gap.DeliveryCount == index)
	})
}
