package publishercore

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// restoreDisks restarts relays that are disconnected, on images from before the first run.
func (w *world) restoreDisks(relays ...int) {
	for _, index := range relays {
		w.relays[index] = modelRelay{mayHaveForgotten: true}
	}
}

func TestRelaysThatForgotATakeoverConfirmNoSupersededRun(t *testing.T) {
	for _, restored := range [][]int{{0}, {0, 1, 2}} {
		w := newWorldWithSharedTime(t)
		superseded := w.startPublisher()
		superseded.disconnectRelays(0, 1, 2)
		standby := w.startStandby()
		standby.Stop(errClosed)
		w.restoreDisks(restored...)
		superseded.connectRelays(restored...)
		superseded.publishConfirmed("superseded")
		w.requireGapReport(standby, 0, 3, 4)
	}
}

func TestRelaysThatForgotATakeoverWitnessNoSupersededEnd(t *testing.T) {
	w := newWorldWithSharedTime(t)
	superseded := w.startPublisher()
	superseded.disconnectRelays(0, 1, 2)
	w.startStandby().Stop(errClosed)
	superseded.End(w.now, errClosed)
	w.restoreDisks(0, 1, 2)
	superseded.connectRelays(0, 1, 2)
	w.advanceTime(2 * ProgressTimeout)
	require.False(t, w.startPublisher().election.isCertain)
}

func TestRollingRebootHasNoGapAndNoDelay(t *testing.T) {
	w := newWorldWithSharedTime(t)
	p := w.startPublisher()
	generation, startedAt := p.getGeneration(), w.now
	for _, rebooted := range [][]int{{0, 1}, {2, 3}, {4}} {
		p.disconnectRelays(rebooted...)
		w.restoreDisks(rebooted...)
		p.connectRelays(rebooted...)
		p.publishConfirmed("a")
		w.waitUntil(func() bool { return w.relays[rebooted[0]].head == p.history.head })
	}
	require.Less(t, w.now.Sub(startedAt), time.Second)
	w.advanceTime(2 * ProgressTimeout)
	require.Equal(t, generation, p.getGeneration())
}

func TestStreamFlowsThroughOneRebootedRelayWithoutSharedTime(t *testing.T) {
	w := newWorld(t)
	p := w.startPublisher()
	p.disconnectRelays(0, 1, 2, 3, 4)
	w.restoreDisks(0)
	p.connectRelays(0)
	p.publishAll("a")
	w.advanceTime(2 * ProgressTimeout)
	require.Contains(t, w.readStream(0, wire.Position{}), "a")
}

func (p *testPublisher) countGapWarnings() (count int) {
	for _, warning := range p.warnings {
		if strings.Contains(warning.Error(), "a new run starts with a possible gap") {
			count++
		}
	}
	return count
}

// restoreRelaysAfterEmptyRun connects relays 0 to 3 on old disks. They have the proof of an empty run from a subscriber of
// relay 4, so they discard message "a" of the run before it.
func restoreRelaysAfterEmptyRun(t *testing.T) (*world, *testPublisher) {
	w := newWorldWithSharedTime(t)
	p := w.startPublisher()
	p.disconnectRelays(0, 1, 2, 3, 4)
	w.restoreDisks(0, 1, 2, 3, 4)
	p.publishAll("a")
	p.connectRelays(4)
	w.advanceTime(ProgressTimeout + time.Second)
	require.Equal(t, 1, p.countGapWarnings())
	p.disconnectRelays(4)
	for index := range 4 {
		w.relays[index].latest, w.relays[index].proof = w.relays[4].latest, w.relays[4].proof
		w.relays[index].log.RaiseRun(w.relays[4].latest.GetRun(), w.relays[4].proof, protocol.NewTimestamp(w.now))
	}

	p.warnings = nil
	p.connectRelays(0, 1, 2, 3)
	return w, p
}

func TestReturnOnOldDisksCausesOnePossibleGap(t *testing.T) {
	w, p := restoreRelaysAfterEmptyRun(t)
	w.advanceTime(time.Minute)
	require.Equal(t, 1, p.countGapWarnings())
	require.NoError(t, p.flushMessages())
	for index := range 3 { // The publisher resends no confirmed batch, so relay 3 must fill its gap from a peer.
		require.Equal(t, p.history.head, w.relays[index].log.GetHead())
		require.Zero(t, w.relays[index].log.GetGapEnd())
	}
}

func TestRunAfterAnEmptyRunConfirmsNoMessageThatATakeoverReplaced(t *testing.T) {
	for _, omitsForkEnd := range []bool{false, true} {
		w, p := restoreRelaysAfterEmptyRun(t)
		w.advanceTime(time.Second)
		for index := range 3 { // Without the proof, the standby's run does not follow "a", and opens no gap for it.
			w.relays[index] = modelRelay{omitsForkEnd: omitsForkEnd}
		}
		w.startStandby().Stop(errClosed)
		require.ErrorIs(t, p.flushMessages(), ErrUnconfirmed, "omitsForkEnd is %t", omitsForkEnd)
	}
}
