package subscriber

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol/wire"
)

const (
	cursorSeedCount = 300
	// readerVectorPath holds the first subscription of vectorSeedCount seeds, which web/subscriber/test/reader.test.ts replays.
	readerVectorPath, vectorSeedCount = "testdata/reader_vectors.jsonl", 48
)

var update = flag.Bool("update", false, "rewrite the reader's test vectors")

// drawRequest returns a request of any kind of start, for a subscription that starts after startCount frames.
func (h *modelHistory) drawRequest(random *rand.Rand, startCount int) (request Request) {
	earlier := h.frames[random.IntN(startCount)].header
	switch random.IntN(8) {
	case 0, 1:
		request.StartAtLatest = true
	case 2:
		request.Since = earlier.GetPublishTime()
	case 3:
		request.AfterSequence = max(earlier.GetHead()-Sequence(random.IntN(2)), Oldest)
	case 4:
		request.AfterSequence = getFirstCursor(modelStreamID + 1)
	}
	if random.IntN(3) == 0 {
		request.Subjects = []string{"a", "b"}
	}
	return request
}

// getResumingRequest follows the documentation of GetCursor, and uses what a cursor file adds.
func getResumingRequest(first Request, position readerPosition) Request {
	request := Request{Subjects: first.Subjects, Since: first.Since, AfterSequence: position.Cursor}
	if position.lastValues.Returned != 0 {
		request.AfterSequence, request.lastValues = position.lastValues.After, position.lastValues
	} else if position.Cursor == 0 {
		request.StartAtLatest = true
	}
	return request
}

func listSequences(events []readerEvent) (sequences []Sequence) {
	for _, event := range events {
		if event.Kind == EventMessage {
			sequences = append(sequences, event.Sequence)
		}
	}
	return sequences
}

// checkResumption compares the events that a subscription had yet to return with those of one that resumed from its position.
// Only a position before the first run may repeat messages, and precede some that the subscription was not owed.
func checkResumption(position readerPosition, remaining, resumed []readerEvent) error {
	expected, actual := listSequences(remaining), listSequences(resumed)
	if position.Cursor != 0 && isBeforeFirstRun(position.Cursor) {
		actual = actual[max(0, len(actual)-len(expected)):]
	}
	if !slices.Equal(expected, actual) {
		return fmt.Errorf("the messages are %v, expected %v", actual, expected)
	}
	for _, gap := range remaining {
		if gap.Kind == EventGap && gap.After < gap.Through && !slices.ContainsFunc(resumed, func(other readerEvent) bool {
			return other.Kind == EventGap && other.After < gap.Through && gap.After < other.Through
		}) {
			return fmt.Errorf("no gap overlaps (%d, %d]", gap.After, gap.Through)
		}
	}
	return nil
}

func TestCursorResumesWithEveryUnreturnedEvent(t *testing.T) {
	t.Parallel()
	var vectors []byte
	counts := map[string]int{}
	for seed := range uint64(cursorSeedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		history := drawHistory(random)
		startCount := history.evictedCount + 1 + random.IntN(len(history.frames)-history.evictedCount)
		request := history.drawRequest(random, startCount)
		first := history.readEvents(t, request, startCount)
		for index, position := range first.listPositions() {
			resuming, resumeCount := getResumingRequest(request, position), len(history.frames)
			if resuming.StartAtLatest { // Later last values would replace these.
				resumeCount = startCount
			}
			resumed := history.readEvents(t, resuming, resumeCount)
			require.NoError(t, checkResumption(position, first.Events[index:], resumed.Events), "seed %d, before event %d, at %+v", seed, index, position)
			if position.lastValues.Returned != 0 {
				counts["among last values"]++
			}
		}
		if first.Start.HasGap && !request.StartAtLatest {
			counts["gap at the start"]++
		}
		if seed < vectorSeedCount {
			encoded, err := json.Marshal(first)
			require.NoError(t, err)
			vectors = append(append(vectors, encoded...), '\n')
		}
	}
	require.Len(t, counts, 2)
	if *update {
		require.NoError(t, os.WriteFile(readerVectorPath, vectors, 0o644))
	}
	expected, err := os.ReadFile(readerVectorPath)
	require.NoError(t, err)
	require.Equal(t, string(expected), string(vectors))
}

func TestResumptionCheckFindsPlantedViolations(t *testing.T) {
	base := wire.GetMinGeneration(time.Now()).GetFirstSequence()
	position := readerPosition{Cursor: base}
	remaining := []readerEvent{{Kind: EventGap, After: base, Through: base + 1}, {Kind: EventMessage, Sequence: base + 2}}
	require.NoError(t, checkResumption(position, remaining, remaining))
	require.ErrorContains(t, checkResumption(position, remaining, remaining[1:]), "no gap")
	require.ErrorContains(t, checkResumption(position, remaining, remaining[:1]), "the messages")
	require.ErrorContains(t, checkResumption(position, remaining, slices.Concat([]readerEvent{{Kind: EventMessage, Sequence: base}}, remaining)), "the messages")
}
