package datapath_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/subscriber"
)

func TestTimeoutsOfNextKeepTheConnectionAndCloseEndsIt(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	subscription, _ := n.subscribe()
	for range 50 {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Millisecond)
		_, err := subscription.Next(ctx)
		cancel()
		require.ErrorIs(t, err, context.DeadlineExceeded)
		n.exchangeMessages(subscription, 1)
	}
	require.Zero(t, subscription.GetStats().InvalidFrames)
	require.Zero(t, subscription.GetStats().Failovers)
	time.AfterFunc(20*time.Millisecond, subscription.Close)
	_, err := subscription.Next(t.Context())
	require.ErrorIs(t, err, subscriber.ErrClosed)
}

// Frames that waited in the socket for the application would count as the relay's lateness.
func TestSubscriptionReadsAheadOfAnApplicationThatCallsNextOftenButTooRarely(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	subscription, _ := n.subscribe()
	var unread [][]byte
	for readCount := uint64(1); subscription.GetStats().Messages < readCount+100; readCount++ {
		require.Less(t, readCount, uint64(2000), "the subscription reads no faster than the application")
		unread = append(unread, n.publishBatches(2)...)
		n.requireMessages(subscription, unread[:1])
		unread = unread[1:]
	}
	n.requireMessages(subscription, unread)
}
