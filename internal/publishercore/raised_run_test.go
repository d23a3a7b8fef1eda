package publishercore

import (
	"testing"
	"time"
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
