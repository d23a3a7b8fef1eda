package machinestore_test

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/machine/machinetest"
	"github.com/streamjury/streamjury/internal/ledger/machinestore"
	"github.com/streamjury/streamjury/internal/ledger/replica"
	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
	"github.com/streamjury/streamjury/internal/ledger/replica/storage"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// runKeygen applies the steps of the given members until they have none left.
func runKeygen(t *testing.T, ledger *machinestore.Machine, ids ...int) {
	for range 4 {
		for _, id := range ids {
			member := beacon.NewMember(ledger.GetMachine().GetScheme(), protocol.ReplicaID(id), machinetest.DeriveKey("member", id), rand.NewChaCha8([32]byte{byte(id)}))
			message, err := member.CreateKeygenMessage(ledger.GetMachine().GetBeaconState())
			require.NoError(t, err)
			if message != nil {
				entry, err := (&apiv1.Entry{Kind: &apiv1.Entry_Keygen{Keygen: message}}).MarshalVT()
				require.NoError(t, err)
				_, err = ledger.Apply(0, [][]byte{entry})
				require.NoError(t, err)
			}
		}
	}
}

// encodeBackupAfterAddition returns a backup of three founders and an added member 4, in which runningIDs have worked on
// the next key.
func encodeBackupAfterAddition(t *testing.T, initial *apiv1.Genesis, runningIDs []int) *bytes.Buffer {
	ledger, network := openMachine(t, initial, vfs.NewMem()), genesis.GetNetworkID(initial)
	require.NoError(t, ledger.Reset())
	runKeygen(t, ledger, 1, 2, 3)
	change := &apiv1.ChangeLedgerMembers{Add: machinetest.NewMember(4)}
	for id := 1; id <= 2; id++ {
		transaction.ApproveMemberChange(change, network, machinetest.DeriveKey("member", id))
	}
	body := transaction.NewBody(change)
	body.RequestId, body.ExpiresAtMs = make([]byte, transaction.RequestIDSize), int64(machinetest.StartTime.Add(time.Minute))
	_, err := ledger.Apply(0, [][]byte{machine.EncodeTransaction(transaction.Sign(machinetest.DeriveKey("admin", 0), network, body))})
	require.NoError(t, err)
	require.Len(t, ledger.GetRequirements().Members, 4)
	runKeygen(t, ledger, runningIDs...)

	snapshot, err := ledger.Snapshot(replica.ScopeFull)
	require.NoError(t, err)
	var backup bytes.Buffer
	require.NoError(t, storage.EncodeSnapshot(&backup, network, consensus.SnapshotMetadata{}, snapshot.Save))
	return &backup
}

func TestLineageStartsWithVotersThatCanRunAndSign(t *testing.T) {
	type ids = []protocol.ReplicaID
	for name, test := range map[string]struct {
		rulesVersion uint32
		runningIDs   []int
		lostIDs      ids
		restoringID  int
		// expectedVoterIDs is nil for a refusal.
		expectedVoterIDs ids
		isKeyDiscarded   bool
	}{
		"added member never started":           {3, []int{1, 2, 3}, nil, 1, ids{1, 2, 3}, false},
		"added member started":                 {3, []int{1, 2, 3, 4}, nil, 4, ids{1, 2, 3, 4}, false},
		"approved key needs the added member":  {3, []int{1, 2, 3}, ids{3}, 1, ids{1, 2, 4}, false},
		"candidate never started":              {4, []int{1, 2, 3}, ids{3}, 1, ids{1, 2}, false},
		"candidate joined":                     {4, []int{1, 2, 3, 4}, nil, 4, ids{1, 2, 3, 4}, false},
		"too few hold the approved key":        {3, []int{1, 2, 3, 4}, ids{3, 4}, 1, ids{1, 2}, true},
		"too few can approve the pending key":  {3, nil, ids{3, 4}, 1, ids{1, 2}, false},
		"restore on a member after the backup": {3, []int{1, 2, 3, 4}, nil, 5, nil, false},
		"restore on a member declared lost":    {3, []int{1, 2, 3, 4}, ids{1}, 1, nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			initial, fileSystem := machinetest.NewGenesis(3, time.Minute), vfs.NewMem()
			initial.FormatVersion = test.rulesVersion
			store, err := storage.Open(fileSystem, "/replica", genesis.GetNetworkID(initial))
			require.NoError(t, err)
			defer store.Close()
			restored := openMachine(t, initial, fileSystem)
			voterIDs, err := restored.StartLineage(store, machinestore.LineageOptions{
				ID: 1, Name: "restored", Backup: encodeBackupAfterAddition(t, initial, test.runningIDs), LostMemberIDs: test.lostIDs,
				NodeKey: machinetest.DeriveKey("member", test.restoringID).Public(),
			})
			if test.expectedVoterIDs == nil {
				require.ErrorContains(t, err, "belongs to no voter")
				return
			}
			require.NoError(t, err)
			require.Equal(t, test.expectedVoterIDs, voterIDs)
			require.Equal(t, test.isKeyDiscarded, restored.GetMachine().GetBeaconState().Active == nil)
		})
	}
}

func TestRestoreRefusesALostMemberThatNeverExisted(t *testing.T) {
	initial, fileSystem := machinetest.NewGenesis(3, time.Minute), vfs.NewMem()
	store, err := storage.Open(fileSystem, "/replica", genesis.GetNetworkID(initial))
	require.NoError(t, err)
	defer store.Close()
	_, err = openMachine(t, initial, fileSystem).StartLineage(store, machinestore.LineageOptions{ID: 1, Name: "restored", LostMemberIDs: []protocol.ReplicaID{4}})
	require.ErrorContains(t, err, "lost member 4")
}
