package publisher_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/publisher"
)

func TestReusedStreamIDTakesNoMessageOfTheEarlierStream(t *testing.T) {
	n := startNetwork(t)
	n.config.StreamNames = nil
	reused := n.route.CloneVT()
	reused.Name = "free"
	for _, isRemovedFirst := range []bool{false, true} {
		opened := n.openPublisher()
		n.ledger.WaitUntil("the publisher has the route", func() bool {
			_, err := opened.FindStream(streamName)
			return err == nil
		})
		require.NoError(t, n.publishConfirmed(opened, "before the restore"))
		if isRemovedFirst {
			opened.RemoveStream(n.stream)
		}
		opened.ApplyRoute(reused)
		_, err := opened.Publish(n.ctx, n.stream, []byte("premium"))
		require.ErrorIs(t, err, publisher.ErrUnknownStream)
		_, err = opened.FindStream("free")
		require.ErrorIs(t, err, publisher.ErrUnknownStream)
	}
}
