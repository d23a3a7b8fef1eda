package publisher

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/stream/publishercore"
)

func TestPauseTrackerSubtractsOnlyLongPauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tracker pauseTracker
		origin := time.Now()
		newPeriod := func(startS, endS time.Duration) publishercore.ServicePeriod {
			return publishercore.ServicePeriod{Relay: 1, Start: origin.Add(startS * time.Second), End: origin.Add(endS * time.Second)}
		}
		// The process runs from 0 s, 30 s and 44 s on, and resumes at 70 s.
		for _, pause := range []time.Duration{19_500, 3500, 15_500} {
			ctx, cancel := context.WithTimeout(t.Context(), 10_500*time.Millisecond)
			tracker.run(ctx)
			cancel()
			time.Sleep(pause * time.Millisecond)
		}
		require.Equal(t,
			[]publishercore.ServicePeriod{newPeriod(0, 11), newPeriod(30, 55), newPeriod(70, 70), newPeriod(1, 5), newPeriod(30, 35)},
			tracker.subtractPauses([]publishercore.ServicePeriod{newPeriod(0, 70), newPeriod(1, 5), newPeriod(15, 20), newPeriod(28, 35)}))
	})
}
