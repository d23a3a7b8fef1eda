package publishercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// setLaterRoute gives the informed relays the route that follows the first.
func (w *world) setLaterRoute(relays []int, informed ...int) {
	route := Route{Version: 1}
	for _, index := range relays {
		route.Relays = append(route.Relays, getRelayID(index))
	}
	for _, index := range informed {
		w.relays[index].route = route
	}
}

func TestStandbyOnAnOutdatedRouteHasAMinorityRunIfOneRelayKnowsOfTheMove(t *testing.T) {
	w := newWorldWithSharedTime(t)
	first := w.startPublisher()
	first.changeRoute(1, 2, 3, 4, 5)
	w.setLaterRoute([]int{1, 2, 3, 4, 5}, 2)
	first.publishConfirmed("a")
	first.disconnectRelays(1, 2)
	standby := w.addPublisher(nil, 0, 1, 2)
	standby.publishAll("standby")
	require.ErrorContains(t, standby.flushMessages(), "later route")
	require.True(t, w.relays[0].latest.RunID.IsMinority())
	first.publishConfirmed("b")

	standby.connectRelays(3)
	standby.publishConfirmed("c")
	w.advanceTime(time.Second)
	require.False(t, w.relays[0].latest.RunID.IsMinority())
}

func TestSupersededPublisherOnAnOutdatedRouteConfirmsNothingIfOneRelayKnowsOfTheMove(t *testing.T) {
	for _, relays := range [][]int{{1, 2, 3, 4, 5}, {0, 1, 2, 3, 4, 5, 6}} {
		w := newWorldWithSharedTime(t)
		superseded := w.startPublisher()
		superseded.disconnectRelays(3, 4)
		w.setLaterRoute(relays, 2)
		standby := w.addPublisher(nil, 3, 4)
		standby.changeRoute(relays...)
		standby.publishConfirmed("standby")
		superseded.publishAll("superseded")
		require.ErrorIs(t, superseded.flushMessages(), ErrUnconfirmed)
		superseded.changeRoute(relays...)
		require.ErrorIs(t, superseded.flushMessages(), ErrSuperseded)
	}
}

func TestOutdatedRouteConfirmsWithHalfOfTheLaterOne(t *testing.T) {
	for _, relays := range [][]int{{2, 3, 4, 5, 6}, {3, 4, 5, 6}, {4}, {0, 1, 2, 3, 4, 5, 6, 7, 8, 9}} {
		w := newWorldWithSharedTime(t)
		w.setLaterRoute(relays, 0, 1, 2, 3, 4)
		for _, payload := range []string{"a", "b"} {
			p := w.startPublisher()
			p.publishConfirmed(payload)
			require.False(t, w.relays[4].latest.RunID.IsMinority())
			p.closeCleanly()
		}
		require.Equal(t, []string{"a", "b"}, w.readStream(4, wire.Position{}))
	}
}

func TestMoveHasNoGapIfTheRelaysLearnOfItFirst(t *testing.T) {
	w := newWorldWithSharedTime(t)
	p, relays := w.startPublisher(), []int{4, 5, 6, 7, 8}
	w.setLaterRoute(relays, 0, 1, 2, 3, 4)
	p.publishAll("a")
	w.advanceTime(time.Minute)
	p.changeRoute(relays...)
	p.publishConfirmed("b")
	require.Equal(t, []string{"a", "b"}, w.readStream(5, wire.Position{}))
}

func TestFalseRouteOfAMinorityBlocksNoConfirmation(t *testing.T) {
	w := newWorldWithSharedTime(t)
	w.setLaterRoute([]int{5, 6, 7, 8, 9}, 0, 1)
	w.startPublisher().publishConfirmed("a")
	require.False(t, w.relays[4].latest.RunID.IsMinority())
}
