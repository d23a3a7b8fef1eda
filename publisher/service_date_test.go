package publisher_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
	require.LessOrEqual(t, time.Until(sender.CloseAndGetServiceEnd()), time.Hour)
}

func TestEndedServiceIsDatedOnce(t *testing.T) {
	n := startNetwork(t)
	sender := n.openPublisher()
	require.NoError(t, n.publishConfirmed(sender, "a"))
	minEnd := time.Now().Add(2 * time.Millisecond) // Service within one millisecond gets no date.
	n.ledger.WaitUntil("every relay's service grows", func() bool {
		require.NoError(t, n.publishConfirmed(sender, "b"))
		return sender.CountServiceAfter(n.stream, minEnd) >= relayCount
	})
	n.ledger.WaitUntil("the publisher's time is confirmed, without which it dates nothing", sender.IsTimeConfirmed)
	firstCount, secondCount := sender.CloseAndSaveServiceAgain(n.stream)
	require.Positive(t, firstCount)
	require.Zero(t, secondCount)
}

// To the publisher, a ledger that is behind its own clock and the relays' looks like one that has not sealed since an outage.
func TestOldLedgerTimeDoesNotLimitTheRelaysTime(t *testing.T) {
	const outageLength = 12 * time.Hour
	n := startNetworkWithEpochLength(t, 24*time.Hour)
	n.config.Now = func() time.Time { return time.Now().Add(outageLength) }
	sender := n.openPublisher()
	n.ledger.WaitUntil("the publisher has the ledger", sender.IsConnected)
	expectedTime := n.config.Now()
	now, isSynchronized := sender.GetTimeWithRelayOffset(outageLength)
	if isSynchronized { // On a slow host, later rounds have already proved that the ledger's time is current.
		t.Skip("the view has corrected its clock")
	}
	require.WithinDuration(t, expectedTime, now, time.Hour)
}
