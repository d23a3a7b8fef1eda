package state_test

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
	"github.com/streamjury/streamjury/verifier"
)

// The first release wrote these exports, and computed these state hashes, from statetest.Workload. Never rewrite them.
func TestVersion1ExportsReplayExactly(t *testing.T) {
	for path, stateHash := range map[string]string{
		"testdata/seed6-v1.export.gz":  "28715d5f3dd12ac658195f286b9673035cc5b58195014d08dce51b416ab7ad93",
		"testdata/seed11-v1.export.gz": "1f62ee0f377ff62a864d614e34a0f459bd2174fcfc70f7e9929754f88aea0d16",
		"testdata/seed36-v1.export.gz": "996d459b53db6ccb1fa5acfd6ac81567b913e136198a1c91eec8b77f50c5fc84",
	} {
		t.Run(path, func(t *testing.T) {
			t.Parallel()
			require.Equal(t, stateHash, replayExport(t, path).GetHash().String())
		})
	}
}

// The second and third release wrote these exports in the same way. Odd seeds began under rules 1. Never rewrite them.
func TestVersion2And3ExportsReplayExactly(t *testing.T) {
	for path, stateHash := range map[string]string{
		"testdata/seed100-v2.export.gz": "27b8095a0cf7a663355599a5245b0508d38ef2fd417c77a7a8807f2276b8254e",
		"testdata/seed101-v2.export.gz": "c35739e4c3aa1de104dab2f1fbb44367ffe10b969ca95053bea1fd13fdb222ba",
		"testdata/seed200-v3.export.gz": "3109791896a0e071e66fe87fbd31e7c9972202995f59517e6fd00460b2992572",
		"testdata/seed201-v3.export.gz": "996ce6445b2fcac9d579bf74886615dbdf92415cadef522f69ff5ff76b77054d",
	} {
		t.Run(path, func(t *testing.T) {
			t.Parallel()
			hasher := sha256.New()
			hashStoredState(t, hasher, replayExport(t, path))
			require.Equal(t, stateHash, hex.EncodeToString(hasher.Sum(nil)))
		})
	}
}

// replayExport verifies a compressed export, requires each of its records from a new machine, and returns the final state.
func replayExport(t *testing.T, path string) *state.State {
	compressed, err := os.ReadFile(path)
	require.NoError(t, err)
	openExport := func() io.Reader {
		export, err := gzip.NewReader(bytes.NewReader(compressed))
		require.NoError(t, err)
		return export
	}
	_, err = verifier.Verify(t.Context(), openExport(), verifier.Options{Concurrency: 2})
	require.NoError(t, err)

	export := openExport()
	header, err := history.ReadExportHeader(export)
	require.NoError(t, err)
	ledger, err := machine.New(header.Genesis, nil)
	require.NoError(t, err)
	for index := range header.Checkpoint.RecordCount {
		encoded, err := history.ReadFrame(export, index)
		require.NoError(t, err)
		record := new(apiv1.HistoryRecord)
		require.NoError(t, record.UnmarshalVT(encoded))
		require.Equal(t, encoded, ledger.Apply(record.Entry).Record, "record %d", index)
	}
	return ledger.GetState()
}

// requireFixedByRules2 runs one scenario under each version, and requires the fault under rules 1 only.
func requireFixedByRules2(t *testing.T, isCorrect func(t *testing.T, network *statetest.Network) bool) {
	requireFixedByRules(t, 2, isCorrect)
}

// lastLegacyVersion is the last version of the rules that package legacy implements.
const lastLegacyVersion = 3

// requireFixedByLegacyRules3 is requireFixedByRules for a scenario whose figures hold only up to lastLegacyVersion.
func requireFixedByLegacyRules3(t *testing.T, isCorrect func(t *testing.T, network *statetest.Network) bool) {
	requireFixedWithin(t, 3, lastLegacyVersion, isCorrect)
}

// requireFixedByRules runs one scenario under the version before fixedVersion, where it requires the fault, and under each later one.
func requireFixedByRules(t *testing.T, fixedVersion uint32, isCorrect func(t *testing.T, network *statetest.Network) bool) {
	requireFixedWithin(t, fixedVersion, state.MaxRulesVersion, isCorrect)
}

func requireFixedWithin(t *testing.T, fixedVersion, lastVersion uint32, isCorrect func(t *testing.T, network *statetest.Network) bool) {
	for version := fixedVersion - 1; version <= lastVersion; version++ {
		t.Run(fmt.Sprint("rules ", version), func(t *testing.T) {
			t.Parallel()
			network := statetest.NewNetworkWithRules(t, epochLength, version)
			require.Equal(t, version >= fixedVersion, isCorrect(t, network))
			require.Equal(t, network.GetHash(), forkNetwork(t, network).GetHash())
		})
	}
}

func populateAndLaunch(network *statetest.Network, relayCount int, orders ...*apiv1.StreamOrder) *statetest.Network {
	network.JoinRelays(relayCount, largeStake)
	network.CreateStreams(orders...)
	network.Launch()
	return network
}

func TestRulesActivateAtTheEndOfTheEpoch(t *testing.T) {
	network := populateAndLaunch(statetest.NewNetworkWithRules(t, epochLength, 1), 5, newOrder("quotes", 5, 500, 5000))
	closure := &apiv1.CloseStreams{StreamIds: []uint32{1}}
	hash := network.GetHash()
	require.Equal(t, transaction.WrongState, network.Submit(sponsor, closure).RejectionCode)
	require.Equal(t, transaction.Unauthorized, network.Submit(sponsor, &apiv1.ActivateRules{Version: 2}).RejectionCode)
	require.Equal(t, transaction.Malformed, network.Submit(admin, &apiv1.ActivateRules{Version: state.MaxRulesVersion + 1}).RejectionCode)
	require.Equal(t, hash, network.GetHash(), "a node of version 1 records none of these")

	network.MustSubmit(admin, &apiv1.ActivateRules{Version: 2})
	network.AdvanceTime(epochLength - 2*time.Second)
	network = forkNetwork(t, network)
	require.Equal(t, []uint32{1, 2}, []uint32{network.GetStatus().RulesVersion, network.GetStatus().NextRulesVersion})
	network.AdvanceRound()
	require.Equal(t, []uint32{2, 0}, []uint32{network.GetStatus().RulesVersion, network.GetStatus().NextRulesVersion})
	network.MustSubmit(sponsor, closure)
	network.MustSubmit(admin, &apiv1.ActivateRules{Version: 2})
	require.Equal(t, transaction.Malformed, network.Submit(admin, &apiv1.ActivateRules{Version: 1}).RejectionCode)
}

func TestRules1GiveLaterFieldsNoMeaning(t *testing.T) {
	network := statetest.NewNetworkWithRules(t, epochLength, 1)
	join, order := network.NewJoin(largeStake), newOrder("quotes", 5, 500, 5000)
	join.Capacity, order.Settings.DeclaredMessagesPerS = 7, 7
	network.MustSubmit(owner, join)
	require.Zero(t, network.GetRelay(1).Capacity)
	result := network.Submit(sponsor, &apiv1.CreateStreams{Streams: []*apiv1.StreamOrder{order}})
	require.Equal(t, "StreamSettings has 2 bytes of unknown fields", result.RejectionReason)
}

func TestUnknownFieldIsNeverRecorded(t *testing.T) {
	requireFixedByRules2(t, func(_ *testing.T, network *statetest.Network) bool {
		transfer := &apiv1.Transfer{RecipientKey: owner.Public().Bytes(), Amount: 1}
		transfer.ProtoReflect().SetUnknown([]byte{0xf8, 0x01, 0x01})
		return network.ApplyTransaction(sponsor.Public(), network.NewBody(transfer)).Unchanged
	})
}

func TestRejectionReasonIsNotHashed(t *testing.T) {
	requireFixedByRules2(t, func(t *testing.T, network *statetest.Network) bool {
		body := network.NewBody(&apiv1.Transfer{RecipientKey: []byte{1}, Amount: 1})
		result := network.ApplyTransaction(admin.Public(), body).Result
		require.Contains(t, result.RejectionReason, "public key has 1 bytes")
		repeat := forkNetwork(t, network).ApplyTransaction(admin.Public(), body).Result
		require.Equal(t, transaction.Malformed, repeat.RejectionCode)
		require.NotEmpty(t, repeat.RejectionReason)
		return network.GetStoredResult(result).RejectionReason == "" && !bytes.Contains(writeSnapshot(t, network), []byte("public key has"))
	})
}

func TestDistantLaunchOfAVersion1NetworkCanBeCorrected(t *testing.T) {
	network := statetest.NewNetworkWithRules(t, epochLength, 1)
	submitLaunch := func(delay time.Duration) apiv1.RejectionCode {
		return network.Submit(admin, &apiv1.LaunchNetwork{LaunchTimeMs: int64(network.GetTime().Add(delay))}).RejectionCode
	}
	require.Zero(t, submitLaunch(300*24*time.Hour))
	require.Equal(t, transaction.WrongState, submitLaunch(time.Minute))
	network.MustSubmit(admin, &apiv1.ActivateRules{Version: 2})
	network.AdvanceRound()
	require.Zero(t, submitLaunch(time.Minute))
	network.AdvanceTime(time.Minute)
	require.EqualValues(t, 1, network.GetEpoch())
	require.Equal(t, transaction.WrongState, submitLaunch(time.Minute))
}

func listActivatedVersions(network *statetest.Network) (versions []uint32) {
	for _, event := range network.Events {
		if activation := event.GetRulesActivated(); activation != nil {
			versions = append(versions, activation.Version)
		}
	}
	return versions
}

func TestActivationPassesThroughEachVersion(t *testing.T) {
	network := populateAndLaunch(statetest.NewNetworkWithRules(t, epochLength, 1), 5, newOrder("quotes", 5, 500, 5000))
	network.MustSubmit(admin, &apiv1.ActivateRules{Version: 3})
	network.AdvanceEpochs(1)
	require.Equal(t, []uint32{2, 3}, listActivatedVersions(network))
	require.EqualValues(t, 3, forkNetwork(t, network).GetRulesVersion())
}

func TestRules3KeepOpenCases(t *testing.T) {
	network := launchNetworkWithRules(t, 2, 30, largeStake, newOrder("quotes", 5, 500, 5000))
	network.MustSubmit(admin, &apiv1.ActivateRules{Version: 3})
	network.AdvanceTime(epochLength - 10*time.Second)
	accusedID := getHolder(network, 1, 0)
	network.MustSubmit(service, newSentinelRecord(accusedID))
	network.AdvanceEpochs(1)
	require.Equal(t, []uint32{3}, listActivatedVersions(network))
	require.EqualValues(t, 1, network.GetRelay(accusedID).OpenCaseId)
}

func TestFirstSealCorrectsAGenesisFromTheFuture(t *testing.T) {
	for version, isCorrected := range map[uint32]bool{2: false, 3: true} {
		created := newWorkloadState(t, version)
		now := created.GetTime().Add(-2 * time.Hour)
		created.SealRound(now)
		created.SealRound(now.Add(-time.Hour))
		require.Equal(t, isCorrected, created.GetTime() == now, "rules %d", version)
	}
}

// The stream has no deposit, so no payment reports the relay.
func TestActivationOfRules3ReportsTheLaterWithdrawalOfALeavingRelay(t *testing.T) {
	network := populateAndLaunch(statetest.NewNetworkWithRules(t, epochLength, 2), 5, newOrder("quotes", 5, 600, 0))
	network.MustSubmit(admin, &apiv1.ActivateRules{Version: 3})
	network.AdvanceTime(epochLength * 3 / 4)
	network.MustSubmit(owner, &apiv1.LeaveRelay{RelayId: 1})
	network.AdvanceTime(epochLength/4 - epochLength/300)
	previousEpoch := network.GetRelay(1).WithdrawableEpoch
	outcome := network.SealRound(network.GetNextEpochEnd())
	require.Equal(t, previousEpoch+1, network.GetRelay(1).WithdrawableEpoch)
	require.Contains(t, outcome.Changes.Relays, protocol.RelayID(1))
}
