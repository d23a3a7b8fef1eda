package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdleTimeoutCountsFromTheLastData(t *testing.T) {
	for name, test := range map[string]struct {
		hasTriedAllNodes bool
		receivedBytes    int64
		expectedDelay    time.Duration
	}{
		"data":                    {true, minProgressBytes, 11 * time.Second},
		"a ping":                  {true, 50, 10 * time.Second},
		"data in a first attempt": {false, minProgressBytes, 10 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			current := &attempt{node: &nodeConnection{receivedBytes: new(byteCounter)}}
			current.hasTriedAllNodes.Store(test.hasTriedAllNodes)
			startedAt, expired := time.Now(), make(chan time.Time)
			current.startTimer(10*time.Second, func() { expired <- time.Now() })
			time.Sleep(time.Second)
			current.node.receivedBytes.addBytes(test.receivedBytes)
			require.Equal(t, test.expectedDelay, (<-expired).Sub(startedAt), name)
		})
	}
}
