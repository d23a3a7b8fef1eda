package subscriber

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/protocol/wire/wiretest"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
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

// The core may deliver live batches in the same step as the last values, and so before their end's marker.
func TestLiveMessageEndsTheLastValuesAndFollowsThem(t *testing.T) {
	frame := wiretest.Stream{Key: identity.GenerateKey()}.StartFirstRun().SignMessages(time.Now(),
		wire.Message{Subject: "a", Payload: []byte("replaced"), IsRetained: true}, wire.Message{Subject: "a", Payload: []byte("last"), IsRetained: true},
		wire.Message{Subject: "a", Payload: []byte("live"), IsRetained: true})
	header, _ := frame.DecodeHeader()
	r := reader{patterns: []wire.Pattern{{}}}
	r.start(Request{StartAtLatest: true}, &subscribercore.Action{}, header.FirstSequence+1)
	require.NoError(t, r.openBatch(delivery{header: header, frame: frame}))
	for _, expected := range []string{"last", "", "live"} {
		message, _, err := r.takeMessage()
		require.Equal(t, expected, string(message.Payload))
		require.Equal(t, expected == "", errors.Is(err, errLive))
		require.Equal(t, expected != "", message.IsRetained)
		require.Equal(t, max(message.Sequence, header.FirstSequence+1), r.cursor)
	}
}
