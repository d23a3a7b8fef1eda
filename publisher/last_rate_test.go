package publisher

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/stream/publishercore"
)

func TestConsecutivePublishersReportRarelyAndKeepTheRateAfterACrash(t *testing.T) {
	const epochLength, runCount = 10 * time.Minute, 6000
	now, record, reportCount := time.Unix(1_800_000_000, 0), new(apiv1.Stream), 0
	var estimate publishercore.Rate
	for range runCount {
		now = now.Add(epochLength / runCount)
		estimate = publishercore.Rate{MessagesPerEpoch: estimate.GetValue(now, epochLength) + 2, UpdatedAt: now}
		if rate, isDue := selectLastRate(record, uint64(estimate.MessagesPerEpoch), now, epochLength); isDue {
			record.MessagesPerEpoch, record.RateReportedAtMs = rate, now.UnixMilli()
			reportCount++
		}
	}
	require.LessOrEqual(t, reportCount, 32, "the free units of one stream")
	require.InEpsilon(t, runCount, record.MessagesPerEpoch, 0.2)
	rate, isDue := selectLastRate(record, 2, now.Add(epochLength/20), epochLength)
	require.True(t, isDue)
	require.InEpsilon(t, record.MessagesPerEpoch, rate, 0.2)
}
