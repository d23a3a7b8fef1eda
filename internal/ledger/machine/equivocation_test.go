package machine_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/ledger/beacon/beacontest"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/machine/machinetest"
	"github.com/streamjury/streamjury/internal/protocol"
)

// Leader 1 seals one round at four times. It shows each other member all of those logs, in any order, and signs each itself.
func TestLyingLeaderObtainsAtMostTwoValuesOfARound(t *testing.T) {
	const forkCount = 4
	random := rand.New(rand.NewPCG(1, 2))
	for _, memberCount := range []int{3, 5, 7} {
		c := newCluster(t, memberCount, beacontest.InsecureCurve{})
		c.advanceTime(time.Second)
		c.leaderID = 0
		c.advanceTime(time.Second)
		scheme, base := c.machine.GetScheme(), encodeSnapshot(t, c.machine)
		var forks []machine.View
		for index := range forkCount {
			var err error
			c.machine, err = restoreSnapshot(c, base)
			require.NoError(t, err)
			require.NoError(t, c.applySeal(c.now.Add(time.Duration(index)*time.Millisecond), c.windows[1:memberCount+1]...).Ignored)
			forks = append(forks, c.machine.GetView())
		}
		maxValueCount := 0
		for range 50 {
			sharesByFork := make([]map[protocol.ReplicaID][]byte, forkCount)
			for index, fork := range forks {
				share, err := beacon.NewMember(scheme, 1, machinetest.DeriveKey("member", 1), nil).
					SignShare(fork.BeaconState.Active, scheme.EncodeCheckpointMessage(fork.UnsignedCheckpoints[0]))
				require.NoError(t, err)
				sharesByFork[index] = map[protocol.ReplicaID][]byte{1: share}
			}
			for id := 2; id <= memberCount; id++ {
				c.startDriver(id)
				for _, index := range random.Perm(2 + random.IntN(forkCount-1)) {
					c.now = c.now.Add(time.Second)
					actions, err := c.drivers[id].Step(c.now, forks[index], false)
					require.NoError(t, err)
					report := new(apiv1.MemberReport)
					require.NoError(t, report.UnmarshalVT(actions.Broadcast))
					sharesByFork[index][protocol.ReplicaID(id)] = report.Shares[0].Signature
				}
			}
			valueCount := 0
			for index, fork := range forks {
				if _, err := scheme.CombineShares(fork.BeaconState.Active, scheme.EncodeCheckpointMessage(fork.UnsignedCheckpoints[0]), sharesByFork[index]); err == nil {
					valueCount++
				}
			}
			maxValueCount = max(maxValueCount, valueCount)
		}
		require.Equal(t, 2, maxValueCount, "%d members", memberCount)
	}
}
