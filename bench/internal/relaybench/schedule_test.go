package relaybench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBatchIsSentAtOnceWhenIdleOrFullAndOtherwiseAfterTheInterval(t *testing.T) {
	var frames []*scheduledFrame
	for _, offset := range []time.Duration{1, 2, 3, 12, 13, 14, 50} {
		frames = batching{interval: 10, maxMessageCount: 3}.appendMessage(frames, offset)
	}
	require.Equal(t, []*scheduledFrame{
		{offset: 1, messageOffsets: []time.Duration{1}},
		{offset: 11, messageOffsets: []time.Duration{2, 3}},
		{offset: 14, messageOffsets: []time.Duration{12, 13, 14}},
		{offset: 50, messageOffsets: []time.Duration{50}},
	}, frames)
}
