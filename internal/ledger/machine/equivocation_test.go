package machine_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/ledger/beacon/beacontest"
	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

// Leader 1 shows members 2 and 3 a seal of the same round with different times. Each run is one of those two logs.
func TestLyingLeaderObtainsOneValueOfARound(t *testing.T) {
	var signatures [][]byte
	var rounds []uint64
	var publicKeys [][]byte
	for _, absentID := range []int{2, 3} {
		c := newCluster(t, 3, beacontest.InsecureCurve{})
		c.advanceTime(time.Second)
		c.drivers[absentID] = nil
		c.now = c.now.Add(time.Duration(absentID) * time.Millisecond)
		require.Equal(t, 1, c.countRevealsDuring(200*time.Millisecond))
		checkpoint, scheme := c.machine.GetCheckpoint(), c.machine.GetScheme()
		require.NoError(t, scheme.Verify(checkpoint.PublicKey, beacon.SignedMessage{Message: scheme.EncodeCheckpointMessage(checkpoint), Signature: checkpoint.Signature}))
		signatures, rounds, publicKeys = append(signatures, checkpoint.Signature), append(rounds, checkpoint.Round), append(publicKeys, checkpoint.PublicKey)
	}
	require.Len(t, slices.Compact(rounds), 1)
	require.Equal(t, publicKeys[0], publicKeys[1])
	var violation error
	if !bytes.Equal(signatures[0], signatures[1]) {
		violation = errors.New("one member of three has two valid values of one round to choose from")
	}
	expectedfailure.Require(t, "lying-leader-biases-a-round", violation, "two valid values of one round")
}
