package publishercore

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStartWarnsWithoutRelaysAndProceedsWithOne(t *testing.T) {
	w := newWorld(t)
	p := w.addPublisher(nil)
	w.advanceTime(3 * ProgressTimeout)
	require.ErrorIs(t, p.tryPublish("a"), ErrWouldBlock)
	require.Len(t, p.warnings, 1)
	require.ErrorContains(t, p.warnings[0], "0 of 5 relays")
	p.connectRelays(0)
	p.publishAll("a")
	require.ErrorContains(t, p.flushMessages(), "1 of 5 relays")
	require.Equal(t, []string{"a"}, w.readStream(0, 0))
	p.connectRelays(1, 2)
	require.NoError(t, p.flushMessages())
}

func TestStreamSurvivesTheReplacementOfADeadMajority(t *testing.T) {
	for deadCount := 3; deadCount <= relayCount; deadCount++ {
		w := newWorld(t)
		p := w.startPublisher()
		for index := range deadCount {
			p.disconnectRelays(index)
		}
		p.publishAll("a")
		for added := relayCount; added < relayCount+deadCount; added++ {
			route := p.route
			route.Relays = append(slices.Clone(route.Relays[1:]), getRelayID(added))
			p.SetRoute(w.now, route)
			p.connectRelays(added)
			w.advanceTime(2 * ProgressTimeout)
		}
		require.NoError(t, p.flushMessages())
		p.publishConfirmed("b")
		require.Equal(t, []string{"a", "b"}, w.readStream(relayCount, 0), "%d dead relays", deadCount)
	}
}
