package publishercore

import (
	"errors"
	"testing"

	"github.com/streamjury/streamjury/internal/expectedfailure"
)

func TestRelayThatJoinsDuringAPartitionConfirmsNoSupersededRun(t *testing.T) {
	w := newWorld(t)
	superseded := w.startPublisher()
	superseded.disconnectRelays(0, 1, 2)
	w.addPublisher(nil, 0, 1, 2).publishConfirmed("standby")
	w.relays[0] = modelRelay{} // Another relay takes the position, on the first publisher's side.
	superseded.connectRelays(0)
	superseded.publishAll("superseded")
	var violation error
	if superseded.flushMessages() == nil {
		violation = errors.New("a message below the standby's run is confirmed, and that run's subscribers ignore it")
	}
	expectedfailure.Require(t, "move-during-partition-revives-run", violation)
}
