package node_test

import (
	"bytes"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/ledger/node"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/verifier"
)

func TestExportStartsAtASavedStateAfterAChangeOfMembers(t *testing.T) {
	l := startAdministeredLedger(t, ledgertest.Config{NodeCount: 3, EpochLength: time.Second})
	l.Launch()
	var export bytes.Buffer
	require.ErrorIs(t, l.Client.ExportSince(l.NewContext(), time.Now().Add(-time.Hour), &export), client.ErrNotFound)
	addedID := l.ReplaceMember(1)
	l.WaitUntilServing(addedID)
	l.WaitUntil("the new key is active", func() bool { return len(l.GetNodeStatus(2).GetParticipants()) == 3 })
	changedAt := time.Now()
	l.WaitUntil("the members have saved a state", func() bool {
		export.Reset()
		now := time.Now()
		if l.Client.ExportSince(l.NewContext(), now, &export) != nil {
			return false
		}
		report, err := verifier.Verify(t.Context(), &export, verifier.Options{GenesisHash: l.Client.NetworkID(), From: now})
		require.NoError(t, err)
		require.True(t, report.IsAuthenticated)
		return report.StartTime.After(changedAt) && slices.Contains(report.KeyHolderIDs, uint64(addedID))
	})

	for _, request := range []*apiv1.GetProofRequest{{CaseId: 1}, {Epoch: 1, RelayId: 1}, {Epoch: 1 << 40}} {
		_, err := l.Client.GetProof(l.NewContext(), request)
		require.ErrorIs(t, err, client.ErrNotFound)
	}
}

func TestWipedNodeRecoversWhileItsPeersOfferASignedState(t *testing.T) {
	registries := map[protocol.ReplicaID]*prometheus.Registry{}
	l := startAdministeredLedger(t, ledgertest.Config{NodeCount: 3, EpochLength: time.Second, AdjustNode: func(id protocol.ReplicaID, config *node.Config) {
		registries[id] = prometheus.NewRegistry()
		config.Metrics = registries[id]
	}})
	l.Fund(l.account, 70)
	fundedRound := l.GetStatus().SealedRound
	l.WipeNode(3)
	forEachNode(func(id protocol.ReplicaID) {
		l.WaitUntil("the node offers a state after the transfer", func() bool {
			families, err := registries[id].Gather()
			require.NoError(t, err)
			for _, family := range families {
				if family.GetName() == "streamjury_ledger_signed_state_round" {
					return family.Metric[0].Gauge.GetValue() > float64(fundedRound)
				}
			}
			return false
		})
	}, 1, 2)
	l.StartNode(3)
	l.Fund(l.account, 7)
	l.requireBalance(77, 3)
	requireValidExport(t, l.Cluster, 3)
}

func TestExportStartsAtAStateOfASmallerLedger(t *testing.T) {
	l := startAdministeredLedger(t, ledgertest.Config{NodeCount: 3, EpochLength: time.Second})
	forEachNode(func(id protocol.ReplicaID) {
		l.WaitUntil("the node has saved two states", func() bool {
			paths, err := filepath.Glob(filepath.Join(l.GetDirectory(id), "states", "*[0-9]"))
			return err == nil && len(paths) >= 2
		})
	}, 1, 2)
	since := time.Now()
	for range 2 {
		l.WaitUntilServing(l.ReplaceMember(0))
	}
	l.StopNode(3)
	var export bytes.Buffer
	require.NoError(t, l.Client.ExportSince(l.NewContext(), since, &export))
	_, err := verifier.Verify(t.Context(), &export, verifier.Options{GenesisHash: l.Client.NetworkID(), From: since})
	require.NoError(t, err)
}
