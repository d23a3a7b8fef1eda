package publisher_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

func TestPublisherWithOneRelayAndAFastClockDatesNoServiceAhead(t *testing.T) {
	n := startNetworkWithEpochLength(t, 24*time.Hour) // The test ends before enough rounds have corrected the clock.
	for _, server := range n.relays[1:] {
		require.NoError(t, server.Close())
	}
	n.config.Now = newOffsetClock(1)
	sender := n.openPublisher()
	_, err := sender.Publish(n.ctx, n.stream, []byte("a"))
	require.NoError(t, err)
	n.ledger.WaitUntil("the relay serves the stream", func() bool { return len(sender.ListServingRelays(n.stream)) > 0 })
	for _, id := range n.ledger.GetRunningIDs() {
		n.ledger.StopNode(id)
	}
	n.ledger.WaitUntil("the publisher has lost the ledger", func() bool { return !sender.IsConnected() })
	var violation error
	if lead := time.Until(sender.CloseAndGetServiceEnd()); lead > time.Hour {
		violation = fmt.Errorf("service is dated %v ahead", lead)
	}
	expectedfailure.Require(t, "uncorroborated-clock-misdates-service", violation, "service is dated")
}
