package overload

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRoundWaitsForTheAcceptQueueWithinALimit(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	gate := new(Gate)
	gate.WatchListener(listener)
	for range maxAcceptBacklog + 1 {
		client, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = client.Close() })
	}
	require.Eventually(t, func() bool { return gate.backlogs[0]() == maxAcceptBacklog+1 }, time.Minute, time.Millisecond)

	const maxPause = 50 * time.Millisecond
	startedAt := time.Now()
	gate.waitForAccepts(maxPause)
	require.GreaterOrEqual(t, time.Since(startedAt), maxPause)

	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	gate.waitForAccepts(time.Hour)
}
