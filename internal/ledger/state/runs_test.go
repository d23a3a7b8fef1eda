package state_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/runlog"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

type runsNetwork struct{ *statetest.Network }

func launchRunsNetwork(t *testing.T) runsNetwork {
	return runsNetwork{launchNetworkWithRules(t, 4, 5, largeStake, newOrder("quotes", 5, 500, 5000))}
}

func (n runsNetwork) getLog() *apiv1.RunLog { return n.GetStreamRuns(1).GetLog() }

func (n runsNetwork) newStart(id, lockID uint64) *apiv1.RunStart {
	known := n.getLog().GetGeneration()
	return &apiv1.RunStart{Id: id, LockId: lockID, KnownGeneration: known, Generation: max(known+1, uint64(wire.GetMinGeneration(n.GetTime().Time())))}
}

// submitUpdate reports whether update has changed the log.
func (n runsNetwork) submitUpdate(signer identity.PrivateKey, update *apiv1.RunUpdate) bool {
	before := n.getLog()
	update.StreamId = 1
	n.Submit(signer, &apiv1.UpdateRuns{Updates: []*apiv1.RunUpdate{update}})
	return !before.EqualVT(n.getLog())
}

func (n runsNetwork) startRun(id, lockID uint64) bool {
	return n.submitUpdate(publisher, &apiv1.RunUpdate{Start: n.newStart(id, lockID)})
}

func (n runsNetwork) endRun(signer identity.PrivateKey, id uint64) bool {
	return n.submitUpdate(signer, &apiv1.RunUpdate{Ends: []*apiv1.EndedRun{{Id: id, End: &apiv1.RunEnd{LastSequence: 7}}}})
}

func (n runsNetwork) mayConfirm(id uint64) bool {
	run := runlog.FindRun(n.getLog(), id)
	return run != nil && runlog.MayConfirm(run, n.GetTime())
}

func TestRunStartIsACompareAndSwapOfTheCurrentKey(t *testing.T) {
	network := launchRunsNetwork(t)
	routeVersion, outdated := network.GetStream(1).GetRouteVersion(), network.newStart(2, 0)
	require.True(t, network.startRun(1, 0))
	outdated.Generation++
	require.False(t, network.submitUpdate(publisher, &apiv1.RunUpdate{Start: outdated}))
	require.False(t, network.submitUpdate(statetest.Sponsor, &apiv1.RunUpdate{Start: network.newStart(2, 0)}))
	future := network.newStart(2, 0)
	future.Generation = uint64(runlog.GetMaxGeneration(network.GetTime())) + 1
	require.False(t, network.submitUpdate(publisher, &apiv1.RunUpdate{Start: future}))

	require.True(t, network.startRun(1, 0))
	require.Len(t, network.getLog().GetRuns(), 1, "a higher generation of the last run adds none")
	require.True(t, network.endRun(publisher, 1))
	require.False(t, network.startRun(1, 0), "an ended run stays ended")
	require.Equal(t, routeVersion, network.GetStream(1).GetRouteVersion())
}

func TestSupersededRunMayConfirmUntilMaxOfflineAfterTheNextSeal(t *testing.T) {
	network := launchRunsNetwork(t)
	network.startRun(1, 0)
	network.MustSubmit(statetest.Sponsor, &apiv1.UpdateStreams{Updates: []*apiv1.StreamUpdate{{StreamId: 1, MaxOfflineMs: new(int64(5000))}}})
	network.startRun(2, 0)
	network = runsNetwork{forkNetwork(t, network.Network)}
	sealedAt := network.GetTime().Add(20 * time.Minute) // Both starts may have happened at the end of this outage.
	network.SealAndReveal(sealedAt)
	require.Equal(t, int64(sealedAt.Add(time.Hour+(35+33)*time.Second)), runlog.FindRun(network.getLog(), 1).GetLeaseEndMs(), "run 1 may have read the earlier setting")
}

func TestLockSponsorAndLateEndEachStopASupersededRun(t *testing.T) {
	network := launchRunsNetwork(t)
	for id, lockID := range []uint64{0, 8, 9, 0, 9} {
		require.True(t, network.startRun(uint64(id+1), lockID))
	}
	require.False(t, network.mayConfirm(3))
	stop := &apiv1.RunUpdate{StoppedThroughGeneration: runlog.FindRun(network.getLog(), 1).GetGeneration()}
	require.False(t, network.submitUpdate(publisher, stop))
	require.True(t, network.submitUpdate(statetest.Sponsor, stop))
	require.True(t, network.endRun(publisher, 4))
	for id, isExpected := range []bool{false, true, false, false, true} {
		require.Equal(t, isExpected, network.mayConfirm(uint64(id+1)), "run %d", id+1)
	}
}

func TestRunLogOfACrashLoopIsBoundedAndStillOverlaps(t *testing.T) {
	network := launchRunsNetwork(t)
	for id := range uint64(100) {
		if id%16 == 0 {
			network.AdvanceRound()
		}
		require.True(t, network.startRun(id+1, 0))
	}
	runs := network.getLog().GetRuns()
	require.Len(t, runs, 16)
	require.Zero(t, runs[0].GetId())
	require.True(t, runlog.MayConfirm(runs[0], network.GetTime()))
}

func TestReplacedKeyEndsOnlyItsOwnRunAlsoAfterTheClosure(t *testing.T) {
	network, nextKey := launchRunsNetwork(t), statetest.DeriveKey("next")
	network.startRun(1, 0)
	require.Zero(t, submitPublisherKey(network.Network, nextKey))
	require.Equal(t, []*apiv1.FormerPublisher{{Key: publisher.Public().Bytes(), LastGeneration: network.getLog().GetGeneration()}}, network.GetStreamRoute(1).GetFormerPublishers())
	require.False(t, network.startRun(2, 0))
	require.True(t, network.submitUpdate(nextKey, &apiv1.RunUpdate{Start: network.newStart(2, 0)}))
	network.MustSubmit(statetest.Sponsor, &apiv1.CloseStream{StreamId: 1})
	require.False(t, network.submitUpdate(nextKey, &apiv1.RunUpdate{Start: network.newStart(3, 0)}))

	require.True(t, network.IsKnownSigner(publisher.Public()))
	require.False(t, network.endRun(publisher, 2))
	require.True(t, network.endRun(publisher, 1))
	require.Nil(t, network.GetLastRoute(1).GetLastRun().GetEnd())
	require.True(t, network.endRun(nextKey, 2))
	require.Equal(t, uint64(7), network.GetLastRoute(1).GetLastRun().GetEnd().GetLastSequence())
}

func TestRestoreAddsARunAboveEveryForgottenGeneration(t *testing.T) {
	network := launchRunsNetwork(t)
	network.startRun(1, 0)
	restoredAt := network.GetTime().Add(time.Minute)
	network.RecordRestore(restoredAt)
	require.Equal(t, uint64(runlog.GetMaxGeneration(restoredAt)), network.getLog().GetGeneration())
	network.SealAndReveal(restoredAt.Add(time.Second))
	require.True(t, network.startRun(1, 0))
	runs := network.getLog().GetRuns()
	require.Len(t, runs, 2)
	require.True(t, runlog.MayConfirm(runs[0], network.GetTime()))

	network.CreateStreams(newOrder("forgotten", 5, 500, 5000))
	require.Len(t, network.GetStreamRuns(2).GetLog().GetRuns(), 1)
	network.SealAndReveal(restoredAt.Add(time.Hour))
	network.CreateStreams(newOrder("new", 5, 500, 5000))
	require.Nil(t, network.GetStreamRuns(3).GetLog())
}

func TestOnlyEffectiveRunUpdatesAreFree(t *testing.T) {
	network := launchRunsNetwork(t)
	for id := range uint64(400) { // The key has 288 free units, and no balance.
		if id%16 == 0 {
			network.AdvanceRound()
		}
		require.True(t, network.startRun(id+1, 0))
		require.True(t, network.endRun(publisher, id+1))
	}
	newEnd := func(id uint64) *apiv1.EndedRun {
		return &apiv1.EndedRun{Id: id, End: &apiv1.RunEnd{LastSequence: 7, TimeMs: -1, MessagesPerKiloepoch: 1 << 63, HeadProof: make([]byte, wire.ProofSize)}}
	}
	for id := uint64(1000); id < 1800; id += 2 { // The largest update has a start and two ends.
		if id%16 == 0 {
			network.AdvanceRound()
		}
		require.True(t, network.startRun(id, 0))
		require.True(t, network.submitUpdate(publisher, &apiv1.RunUpdate{Start: network.newStart(id+1, 1), Ends: []*apiv1.EndedRun{newEnd(id), newEnd(id + 1)}}))
		require.Empty(t, network.getLog().Runs[0].End.HeadProof, "an earlier proof")
		require.Len(t, runlog.GetEndProof(network.getLog()), wire.ProofSize)
	}
	var code apiv1.RejectionCode
	for range 400 {
		code = network.Submit(publisher, &apiv1.UpdateRuns{Updates: []*apiv1.RunUpdate{{StreamId: 1}}}).GetRejectionCode()
	}
	require.Equal(t, transaction.FeeUnpaid, code)
}

func TestOneTransactionRegistersAThousandStreams(t *testing.T) {
	network := statetest.NewNetworkWithRules(t, 10*time.Minute, 4)
	var orders []*apiv1.StreamOrder
	var updates []*apiv1.RunUpdate
	generation := uint64(wire.GetMinGeneration(network.GetTime().Time()))
	for index := range runlog.MaxBatchSize {
		orders = append(orders, newOrder(fmt.Sprint("stream-", index), 5, 500, 5000))
		updates = append(updates, &apiv1.RunUpdate{StreamId: uint32(index + 1), Start: &apiv1.RunStart{Id: 1, Generation: generation, LockId: 1}})
	}
	network.CreateStreams(orders...)
	network.MustSubmit(publisher, &apiv1.UpdateRuns{Updates: updates})
	require.Equal(t, generation, network.GetStreamRuns(protocol.StreamID(len(orders))).GetLog().GetGeneration())
}
