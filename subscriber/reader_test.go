package subscriber

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol/wire"
)

func TestSinceDropsOnlyAGapThatALaterBatchProvesToBeEarlier(t *testing.T) {
	since := time.Unix(1_800_000_000, 0)
	for name, header := range map[string]wire.Header{"earlier": {}, "overlapping": {IsOverlapping: true}, "provisional": {IsProvisional: true}} {
		r, gap := reader{since: since}, &GapError{After: 9<<26 | 2, Through: 12 << 26, IsUncertain: true}
		header.PublishedAtMicros = since.Add(-time.Second).UnixMicro()
		require.NoError(t, r.acceptGap(gap))
		require.NoError(t, r.openBatch(delivery{header: header}))
		require.Equal(t, name == "earlier", r.openBatch(delivery{endsBacklog: true}) == nil, name)
		require.Error(t, r.acceptGap(gap), "a gap in the live feed waits for nothing")
	}
}

func TestRetriesRepeatNoErrorEvent(t *testing.T) {
	var failures failureSeries
	var reported []bool
	for _, err := range []error{fmt.Errorf("%w: closed", ErrUnknownStream), fmt.Errorf("%w: absent", ErrUnknownStream), context.DeadlineExceeded, ErrUnknownStream, ErrDenied} {
		reported = append(reported, failures.addFailure(err))
	}
	require.Equal(t, []bool{true, false, false, false, true}, reported)
}
