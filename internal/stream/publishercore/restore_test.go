package publishercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/runlog"
)

func TestProvisionalRunIsConfirmedDespiteAnEarlierRestore(t *testing.T) {
	startAfterRestore := func(delay time.Duration) error {
		w := newWorld(t)
		runlog.RecordRestore(&w.log, protocol.NewTimestamp(w.now), runlog.DefaultMaxOffline.Milliseconds())
		w.advanceTime(delay)
		p := w.addPublisher(nil, 0, 1, 2, 3, 4)
		p.isCutOffFromLedger = true
		p.publishAll("a")
		p.isCutOffFromLedger = false
		return p.flushMessages()
	}
	for _, delay := range []time.Duration{0, time.Second, 12 * time.Second, time.Minute} {
		require.NoError(t, startAfterRestore(delay), "delay of %v", delay)
	}
}
