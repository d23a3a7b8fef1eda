package publishercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/runlog"
	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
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
	require.NoError(t, startAfterRestore(time.Minute))
	expectedfailure.Require(t, "provisional-start-blames-earlier-restore", startAfterRestore(12*time.Second), "the ledger was restored from a backup")
}
