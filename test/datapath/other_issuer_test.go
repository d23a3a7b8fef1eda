package datapath_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSubscriberOfAnotherIssuerCountsTowardTheAudience(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	n.issuers[int(n.stream)%issuerCount].stop()
	waitForCount := func(expected uint64) {
		n.ledger.WaitUntil("the ledger has the subscriber count", func() bool {
			stream, err := n.ledger.Client.GetStream(n.ctx, n.stream)
			require.NoError(t, err)
			return stream.GetStanding().GetSubscriberCount() == expected
		})
	}
	subscription, _ := n.subscribe()
	waitForCount(1)
	subscription.Close()
	waitForCount(0)
}
