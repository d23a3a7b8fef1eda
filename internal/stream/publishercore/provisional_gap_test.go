package publishercore

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

// checkCleanRestart returns an error unless a subscriber receives the messages of both runs without a gap.
func checkCleanRestart(t *testing.T, isLedgerDown bool) error {
	w := newWorld(t)
	first := w.startPublisher()
	first.publishConfirmed("a")
	first.closeCleanly()
	w.advanceTime(time.Second)
	second := w.addPublisher(nil, 0, 1, 2, 3, 4)
	second.isCutOffFromLedger = isLedgerDown
	second.publishAll("b")
	w.advanceTime(time.Second)
	if received := w.readStream(0, 0); !slices.Equal(received, []string{"a", "b"}) {
		return fmt.Errorf("the subscriber received %v", received)
	}
	return nil
}

func TestCleanRestartWithoutTheLedgerGivesNoGap(t *testing.T) {
	require.NoError(t, checkCleanRestart(t, false))
	expectedfailure.Require(t, "start-without-ledger-gives-gap", checkCleanRestart(t, true), `received \[a <uncertain> b\]`)
}
