package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

func TestBatchOfEventsConfirmsOnlyOneOfSimilarLength(t *testing.T) {
	newBatch := func(count int) *apiv1.WatchEventsResponse {
		batch := &apiv1.WatchEventsResponse{NextSequence: uint64(1 + count)}
		for index := range count {
			batch.Events = append(batch.Events, &apiv1.Event{TimeMs: int64(index)})
		}
		return batch
	}
	for counts, expected := range map[[2]int]bool{{0, 0}: true, {0, 1}: false, {1, 2}: true, {1, 100}: false, {100, 60}: true} {
		require.Equal(t, expected, haveSameStart(newBatch(counts[0]), newBatch(counts[1])), counts)
	}
}
