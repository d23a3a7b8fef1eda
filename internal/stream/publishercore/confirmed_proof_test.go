package publishercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol/wire"
)

func TestStoppedPublisherProvesItsLastConfirmedBatchUnlessAMajorityHasIt(t *testing.T) {
	for _, crashed := range [][]int{{0, 1}, {0, 1, 2}} {
		w := newWorld(t)
		p := w.startPublisher()
		p.publishConfirmed("a")
		p.publishConfirmed("b")
		expected := wire.NewHeadProof(w.listFrames(4, wire.TypeBatch)[1])
		w.advanceTime(2 * wire.GetRetentionTime(p.config.EpochLength))
		require.Empty(t, p.history.batches)
		p.disconnectRelays(crashed...)
		p.publishAll("c")
		w.advanceTime(time.Second)
		p.Stop(ErrSuperseded)
		if len(crashed) < p.getMajority() {
			expected = nil
		}
		require.Equal(t, expected, p.TakeActions().ConfirmedProof)
	}
}
