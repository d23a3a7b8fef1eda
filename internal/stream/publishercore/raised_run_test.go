package publishercore

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// A subscriber's head proof raises a relay's run, so that it discards the remaining batches of the run before.
func TestRelayWithAProofOfTheNextRunConfirmsMessages(t *testing.T) {
	for _, nextPayloads := range [][]string{nil, {"next"}} {
		w := newWorld(t)
		p := w.addPublisher(nil, 0, 1)
		w.advanceTime(ProgressTimeout + time.Second)
		p.disconnectRelays(0, 1)
		p.publishAll("minority")
		p.connectRelays(2)
		w.advanceTime(time.Second)
		for _, index := range []int{0, 1, 3, 4} {
			w.relays[index].latest, w.relays[index].proof = w.relays[2].latest, w.relays[2].proof
		}
		p.connectRelays(0, 1, 3, 4)
		p.publishConfirmed(nextPayloads...)
	}
}

// A restarted relay has the later run from its run file, and no head.
func TestEarlierRunFillsNoSendWindowOfARelayThatHasLeftIt(t *testing.T) {
	for _, isConfirmed := range []bool{false, true} {
		w := newWorld(t)
		p := w.addPublisher(nil, 0, 1)
		w.advanceTime(ProgressTimeout + time.Second)
		p.publishAll(slices.Repeat([]string{strings.Repeat("x", wire.MaxPayloadSize)}, 3*maxInFlightBytes/wire.MaxPayloadSize)...)
		p.connectRelays(2)
		w.waitUntil(func() bool { return w.relays[2].latest.GetRun().Generation > p.election.claimed })
		if isConfirmed {
			require.NoError(t, p.flushMessages())
		}
		p.disconnectRelays(0, 1, 2)
		stored := w.relays[2]
		for index := range relayCount {
			w.relays[index] = modelRelay{latest: stored.latest, proof: stored.proof}
			w.relays[index].log.RaiseRun(stored.latest.GetRun(), stored.proof, protocol.NewTimestamp(w.now))
		}
		p.connectRelays(0, 1, 2, 3, 4)
		p.publishConfirmed("next")
	}
}

func TestEarlierRunFillsNoSendWindowOfARelayThatFollowsAnotherPublisher(t *testing.T) {
	w := newWorld(t)
	p := w.startPublisher()
	p.publishConfirmed(slices.Repeat([]string{strings.Repeat("x", wire.MaxPayloadSize)}, 3*maxInFlightBytes/wire.MaxPayloadSize)...)
	p.disconnectRelays(0, 1, 2, 3, 4)
	standby := w.startPublisher()
	standby.Stop(errClosed)
	p.supersedeUnknownRuns(w.now, standby.getGeneration()+1)
	for index, stored := range w.relays[:relayCount] {
		w.relays[index] = modelRelay{latest: stored.latest, proof: stored.proof}
		w.relays[index].log.RaiseRun(stored.latest.GetRun(), stored.proof, protocol.NewTimestamp(w.now))
	}
	p.connectRelays(0, 1, 2, 3, 4)
	p.publishConfirmed("next")
}
