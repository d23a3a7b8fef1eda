package publishercore

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

// closeEmptyRunAfterCrash returns the generation of a run that follows a crash, and ends cleanly without a message.
func (w *world) closeEmptyRunAfterCrash() wire.Generation {
	crashed := w.startPublisher()
	crashed.publishConfirmed("a")
	crashed.Stop(errClosed)
	empty := w.startPublisher()
	empty.closeCleanly()
	return empty.getGeneration()
}

func (w *world) getLastBatch() wire.Header {
	batches := w.listFrames(0, wire.TypeBatch)
	header, err := batches[len(batches)-1].DecodeHeader()
	require.NoError(w.t, err)
	return header
}

func TestUncertaintyEndsAtAnEmptyRunThatEndedCleanly(t *testing.T) {
	w := newWorld(t)
	empty := w.closeEmptyRunAfterCrash()
	w.startPublisher().closeCleanly()
	w.startPublisher().publishConfirmed("b")
	require.True(t, w.getLastBatch().IsPreviousUncertain)
	require.Equal(t, empty.GetFirstSequence(), w.getLastBatch().GetUncertaintyEnd())
}

func TestLaterFaultExtendsTheUncertaintyOfAnEmptyRun(t *testing.T) {
	for name, startLast := range map[string]func(*world) *testPublisher{
		"another crash": func(w *world) *testPublisher {
			w.startPublisher().Stop(errClosed)
			return w.startPublisher()
		},
		"unreachable relay": func(w *world) *testPublisher { return w.addPublisher(nil, 0, 1, 2, 3) },
		"relay fails during the claim": func(w *world) *testPublisher {
			last := w.addPublisher(nil, 0, 1, 2, 3, 4)
			w.waitUntil(func() bool { return last.phase == phaseClaiming })
			w.restartRelays(4)
			return last
		},
	} {
		w := newWorld(t)
		w.closeEmptyRunAfterCrash()
		last := startLast(w)
		last.publishConfirmed("b")
		require.Equal(t, last.getGeneration().GetFirstSequence(), w.getLastBatch().GetUncertaintyEnd(), name)
	}
}

func TestCleanRestartWithOneRelayDownIsNoGap(t *testing.T) {
	clean, hiding := newWorld(t), newWorld(t)
	first := clean.startPublisher()
	first.publishAll("a")
	first.closeCleanly()
	hideConfirmedRun(hiding, 1, 2)
	for index := 1; index < relayCount; index++ {
		require.Equal(t, clean.relays[index].newAck(true).String(), hiding.relays[index].newAck(true).String(), "the reachable relays answer alike in both histories")
	}

	for _, w := range []*world{clean, hiding} {
		w.addPublisher(w.orderByTime, 1, 2, 3, 4).publishConfirmed("b")
	}
	require.Equal(t, []string{"a", "<uncertain>", "b"}, hiding.readStream(4, wire.Position{}))
	var violation error
	if !slices.Equal([]string{"a", "b"}, clean.readStream(4, wire.Position{})) {
		violation = errors.New("a subscriber reports a possible gap although it has every message")
	}
	expectedfailure.Require(t, "clean-restart-gap", violation, "possible gap although it has every message")
}

func TestCleanRestartIsNoGapIfASlowRelayFollowsItsPeer(t *testing.T) {
	w := newWorld(t)
	first := w.startPublisher()
	first.publishAll("a")
	first.closeCleanly()
	second := w.addPublisher(nil, 0, 1, 2, 3, 4)
	second.links[0].nextTurnAt = w.now.Add(2 * minorityTimeout)
	w.advanceTime(2*minorityTimeout - stepDuration)
	w.relays[0].latest, w.relays[0].proof = w.relays[1].latest, w.relays[1].proof
	second.publishConfirmed("b")
	require.Equal(t, []string{"a", "b"}, w.readStream(4, wire.Position{}))
}

func TestEndReachesARestartedRelayThatHasItFromAPeer(t *testing.T) {
	w := newWorld(t)
	first := w.startPublisher()
	first.publishConfirmed("a")
	first.disconnectRelays(4)
	w.restartRelays(4)
	first.End(w.now, errClosed)
	w.waitUntil(first.IsEndStored)
	w.copyFrames(0, 4)
	w.relays[4].isWitness = false // Only a publisher's frame makes a witness.
	first.connectRelays(4)
	first.closeCleanly()

	head := w.relays[0].latest.GetHead()
	w.startPublisher().publishConfirmed("b")
	require.Equal(t, []string{"b"}, w.readStream(0, head))
}
