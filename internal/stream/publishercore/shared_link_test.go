package publishercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
)

// startSharingPublisher returns a publisher whose relays keep acknowledging other streams while *areLinksActive.
func (w *world) startSharingPublisher(areLinksActive *bool) *testPublisher {
	return w.startConfiguredPublisher(func(config *Config, _ *Route) {
		config.Budget = NewBudget(1 << 20)
		config.GetLastAckTime = func(protocol.RelayID) time.Time {
			if *areLinksActive {
				return w.now
			}
			return time.Time{}
		}
	})
}

func TestRareTurnsAtAMajorityAreAStallOnlyOnSilentLinks(t *testing.T) {
	for _, areLinksActive := range []bool{true, false} {
		w := newWorld(t)
		p := w.startSharingPublisher(&areLinksActive)
		for index := 2; index < relayCount; index++ {
			p.links[index].turnInterval = 2 * ProgressTimeout
		}
		p.publishAll(newPayloads(100, 10_000)...)
		w.advanceTime(5 * time.Minute)
		if !areLinksActive {
			require.ErrorContains(t, p.flushMessages(), "buffer overflowed")
			continue
		}
		require.NoError(t, p.flushMessages())
		require.Empty(t, p.warnings)
	}
}

func TestUnansweredAttachIsNotRepeated(t *testing.T) {
	w := newWorld(t)
	p := w.addPublisher(nil, 0, 1, 2, 3, 4)
	p.links[0].isSilent = true
	w.advanceTime(time.Minute)
	require.Equal(t, 1, p.links[0].attachCount)
}

func TestUnansweredBatchIsResentOnlyAfterASilenceOrAnAnswerWithoutIt(t *testing.T) {
	w, areLinksActive := newWorld(t), true
	p := w.startSharingPublisher(&areLinksActive)
	w.advanceTime(time.Second)
	p.links[0].isSilent, p.links[1].isSilent = true, true
	p.publishConfirmed("a")
	w.advanceTime(3 * ProgressTimeout)
	require.Equal(t, []int{1, 1}, []int{p.links[0].attachCount, p.links[1].attachCount})

	require.NoError(t, p.HandleAck(w.now, getRelayID(0), w.relays[0].newAck()))
	p.Tick(w.now.Add(maintenanceInterval))
	w.advanceTime(time.Second)
	require.Equal(t, []int{2, 1}, []int{p.links[0].attachCount, p.links[1].attachCount})

	areLinksActive = false
	w.advanceTime(2 * ProgressTimeout)
	require.Equal(t, 2, p.links[1].attachCount)
}
