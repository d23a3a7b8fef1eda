package publishercore

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/expectedfailure"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/wire"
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

// Relays 0 to 3 get the proof of an empty run from a subscriber of relay 4, so they discard the batch of the run before it.
func TestReturnOnOldDisksCausesOnePossibleGap(t *testing.T) {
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
	w.advanceTime(time.Minute)
	var violation error
	if count := p.countGapWarnings(); count > 1 {
		violation = fmt.Errorf("one return on old disks started %d runs with a possible gap in a minute", count)
	}
	expectedfailure.Require(t, "old-disks-repeat-possible-gap", violation)
}
