package audit

import (
	"math/rand/v2"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

// startModes lets a sentinel's rapid samples start as watchlists and resumed subscribers do, or a relay could skip for
// those alone. Nobody reports the audience's modes, so the samples move to those that fail. P2 assumes that an honest relay
// ignores the mode, and so holds for any choice.
type startModes struct {
	// skipCounts holds the samples with skips, by subscribercore.Start.
	skipCounts [subscribercore.StartLatest + 1]float64
	cursors    map[uint32]cursor
}

// cursor is the head of a stream that a sample saw last.
type cursor struct {
	head   protocol.Sequence
	seenAt time.Time
}

// unfailedModeWeight is that of a mode without skips. One skip then takes most of the samples, and the others are still tried.
const unfailedModeWeight = 0.25

// variesStartMode reports whether the samples of due draw their mode. A backlog costs messages, so they do only once samples without one have refuted the
// reports of skips. Fresh samples carry a proof on a small budget.
func (s *suspect) variesStartMode(due *sampler) bool {
	return s.tests[rapidSampler].refutations[allegesSkips].count > 0 && (due.index == rapidSampler || due.index == freshSampler && s.isSteady)
}

// drawMode uses a cursor only while the backlog behind it costs less than the window.
func (m *startModes) drawMode(now time.Time, order TicketOrder, random *rand.Rand) (drawn subscribercore.Mode) {
	var weightSum float64
	known, hasCursor := m.cursors[order.Stream.GetStreamId()]
	for index, skipCount := range m.skipCounts {
		start, weight := subscribercore.Start(index), unfailedModeWeight+skipCount
		if start == subscribercore.StartAfter && (!hasCursor || order.window.countMessages(now.Sub(known.seenAt)) > order.window.meanMessages) {
			continue
		}
		if weightSum += weight; random.Float64()*weightSum < weight {
			drawn.Start = start
		}
	}
	if drawn.Start == subscribercore.StartAfter {
		drawn.After = known.head
	}
	return drawn
}

// addSample takes an ended sample of the sentinel. A backlog may rightly delay the live feed, or have left the relay's history, so
// a sample with one counts only skips.
func (m *startModes) addSample(sample *Sample) {
	if sample.firstMode.Start != subscribercore.StartNew {
		sample.DiscardDowntime()
	}
	if sample.skipCount > 0 {
		m.skipCounts[sample.firstMode.Start]++
	}
	if m.cursors == nil {
		m.cursors = map[uint32]cursor{}
	}
	if head := sample.latest.GetHead(); head != 0 && head >= m.cursors[sample.Stream.GetStreamId()].head {
		m.cursors[sample.Stream.GetStreamId()] = cursor{head, sample.endedAt}
	}
}
