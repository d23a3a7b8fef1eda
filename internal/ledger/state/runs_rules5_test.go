package state_test

import (
	"bytes"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/runlog"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

// runUnderRules4And5 pins the behavior of rules 4, which have the bug.
func runUnderRules4And5(t *testing.T, test func(network runsNetwork, isFixed bool)) {
	for _, version := range []uint32{4, 5} {
		test(runsNetwork{launchNetworkWithRules(t, version, 5, largeStake, newOrder("quotes", 5, 500, 5000))}, version == 5)
	}
}

func TestRecreatedNameRepeatsNoGeneration(t *testing.T) {
	runUnderRules4And5(t, func(network runsNetwork, isFixed bool) {
		require.True(t, network.startRun(1, 0))
		used := network.getLog().GetGeneration()
		for id := range uint32(2) { // The stream in between has no run.
			network.MustSubmit(sponsor, &apiv1.CloseStream{StreamId: id + 1})
			network.CreateStreams(newOrder("quotes", 5, 500, 5000))
		}
		start := &apiv1.RunStart{Id: 2, Generation: used, KnownGeneration: network.GetStreamRuns(3).GetLog().GetGeneration()}
		network.Submit(publisher, &apiv1.UpdateRuns{Updates: []*apiv1.RunUpdate{{StreamId: 3, Start: start}}})
		require.Equal(t, isFixed, len(network.GetStreamRuns(3).GetLog().GetRuns()) == 0)
	})
}

func TestRunOfARestoreOutlastsEveryLeaseUntilItIsDeclaredDead(t *testing.T) {
	runUnderRules4And5(t, func(network runsNetwork, isFixed bool) {
		network.RecordRestore(network.GetTime())
		restoredGeneration := network.getLog().GetGeneration()
		require.Equal(t, isFixed, network.GetStreamRoute(1).GetRunStatus().GetRestoredGeneration() == restoredGeneration)
		network.AdvanceRound()
		network.AdvanceRound()
		version := network.GetStreamRoute(1).GetRouteVersion()
		require.True(t, network.startRun(1, 0))
		require.Nil(t, network.GetStreamRoute(1).GetRunStatus())
		require.Equal(t, isFixed, network.GetStreamRoute(1).GetRouteVersion() > version)
		network.AdvanceRound()
		require.Equal(t, isFixed, runlog.MayConfirm(network.getLog().Runs[0], network.GetTime().Add(30*24*time.Hour)))
		require.True(t, network.submitUpdate(sponsor, &apiv1.RunUpdate{StoppedThroughGeneration: restoredGeneration}))
		require.False(t, runlog.MayConfirm(network.getLog().Runs[0], network.GetTime()))
	})
}

func TestStreamThatIsCreatedAfterARestoreHasAHigherIDThanEveryLostOne(t *testing.T) {
	runUnderRules4And5(t, func(network runsNetwork, isFixed bool) {
		copyNetwork := func(source *statetest.Network) *statetest.Network {
			var snapshot bytes.Buffer
			require.NoError(t, source.WriteSnapshot(&snapshot))
			restored, err := state.ReadSnapshot(source.GetGenesis(), &snapshot)
			require.NoError(t, err)
			return source.Fork(t, restored)
		}
		orders := []*apiv1.StreamOrder{newOrder("forgotten", 5, 500, 5000), newOrder("other", 5, 500, 5000)}
		lostIDs := copyNetwork(network.Network).CreateStreams(orders...)
		for _, delay := range []time.Duration{0, time.Minute, time.Hour} { // Each restore loses the one before it.
			restored := copyNetwork(network.Network)
			restored.RecordRestore(network.GetTime().Add(delay))
			restarted := copyNetwork(restored)
			ids := restarted.CreateStreams(orders...)
			require.Equal(t, isFixed, ids[0] > lostIDs[1], "delay of %s", delay)
			require.NoError(t, copyNetwork(restarted).CheckInvariants())
			lostIDs = ids
		}
	})
}

func TestRestoreOfEarlierRulesOutlastsALostLease(t *testing.T) {
	const lostMaxOffline = 24 * time.Hour
	for version, expectedViolation := range map[uint32]string{3: "has no run", 4: "ends before the lease"} {
		network := runsNetwork{launchNetworkWithRules(t, version, 5, largeStake, newOrder("quotes", 5, 500, 5000))}
		network.RecordRestore(network.GetTime())
		var violation error
		if run := runlog.GetLastRun(network.getLog()); run == nil {
			violation = errors.New("the stream has no run of the restore")
		} else if run.MaxOfflineMs < lostMaxOffline.Milliseconds() {
			violation = errors.New("the run of the restore ends before the lease")
		}
		expectedfailure.Require(t, "restore-of-earlier-rules-misses-lease", violation, expectedViolation)
	}
}

func TestRestoreWithAWrongClockLeavesHalfOfTheStreamIDs(t *testing.T) {
	network := launchNetworkWithRules(t, 5, 5, largeStake, newOrder("quotes", 5, 500, 5000))
	network.RecordRestore(network.GetTime().Add(100 * 365 * 24 * time.Hour))
	require.Equal(t, math.MaxInt32, network.GetStreamCount())
}

func TestRouteStatesWhenTheOverlapOfAnEndedRunIsOver(t *testing.T) {
	runUnderRules4And5(t, func(network runsNetwork, isFixed bool) {
		endRun := func(id uint64, isOverlapping bool) {
			signer := wire.NewSigner(wire.SignerConfig{Key: publisher, Run: wire.Run{Generation: wire.Generation(network.getLog().GetGeneration()), ID: wire.RunID(id)}})
			signer.SetFlags(isOverlapping, false)
			end := runlog.NewEnd(wire.NewHeadProof(signer.SignRunEnd(network.GetTime().Time())))
			require.True(t, network.submitUpdate(publisher, &apiv1.RunUpdate{Ends: []*apiv1.EndedRun{{Id: id, End: end}}}))
		}
		getStatus := func() *apiv1.RunStatus { return network.GetStreamRoute(1).GetRunStatus() }
		require.True(t, network.startRun(1, 0))
		require.True(t, network.startRun(2, 0))
		endRun(2, true)
		require.Nil(t, getStatus(), "the first run's lease has no end yet")
		network.AdvanceRound()
		if require.Equal(t, isFixed, getStatus() != nil); !isFixed {
			return
		}
		require.Equal(t, network.getLog().GetGeneration(), getStatus().OverlapGeneration)
		require.Greater(t, protocol.Timestamp(getStatus().OverlapEndMs), network.GetTime().Add(runlog.DefaultMaxOffline))
		version := network.GetStreamRoute(1).GetRouteVersion()
		require.True(t, network.submitUpdate(sponsor, &apiv1.RunUpdate{StoppedThroughGeneration: getStatus().OverlapGeneration}))
		require.Zero(t, getStatus().OverlapEndMs)
		require.Greater(t, network.GetStreamRoute(1).GetRouteVersion(), version)

		require.True(t, network.startRun(3, 0))
		version = network.GetStreamRoute(1).GetRouteVersion()
		endRun(3, false)
		require.True(t, network.startRun(4, 0))
		require.Equal(t, version, network.GetStreamRoute(1).GetRouteVersion(), "a clean restart changes no route")
	})
}
