package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/ledger/node"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

func TestLedgerServesButDoesNotGrowWhileAMembershipFileIsUnwritable(t *testing.T) {
	// No user can create a file below a regular file.
	parentPath := filepath.Join(t.TempDir(), "parent")
	require.NoError(t, os.WriteFile(parentPath, nil, 0o600))
	membershipPath, nodeKeys := filepath.Join(parentPath, "membership"), map[protocol.ReplicaID]identity.PrivateKey{}
	l := startAdministeredLedger(t, ledgertest.Config{NodeCount: 3, EpochLength: time.Minute, AdjustNode: func(id protocol.ReplicaID, config *node.Config) {
		if nodeKeys[id] = config.Key; id == 2 {
			config.MembershipPath = membershipPath
		}
	}})
	l.Fund(l.account, 70)
	l.requireBalance(70, 2)
	l.WaitUntil("node 2 reports the failure", func() bool { return l.GetNodeStatus(2).GetMembershipFileUnwritable() })

	// Without approvals the state machine rejects the change too, so it can be repeated until node 2's report has arrived.
	change := &apiv1.ChangeLedgerMembers{Add: genesis.NewMember(5, identity.GenerateKey(), "127.0.0.1:1", "127.0.0.1:2")}
	submitChange := func(id protocol.ReplicaID) error {
		_, err := newDirectClient(l.Cluster, id).Submit(l.NewContext(), l.AdminKey, transaction.NewBody(change))
		return err
	}
	for _, id := range l.GetRunningIDs() {
		l.WaitUntil("the node refuses the growth", func() bool {
			return strings.Contains(submitChange(id).Error(), "members [2] cannot write their membership files")
		})
	}
	l.requireBalance(70, l.ReplaceMember(3))

	require.NoError(t, errors.Join(os.Remove(parentPath), os.Mkdir(parentPath, 0o700)))
	l.WaitUntil("node 2 has repeated the write", func() bool { return !l.GetNodeStatus(2).GetMembershipFileUnwritable() })
	require.FileExists(t, membershipPath)
	for _, key := range nodeKeys {
		transaction.ApproveMemberChange(change, genesis.GetNetworkID(l.Genesis), key)
	}
	l.WaitUntil("the ledger grows", func() bool { return submitChange(1) == nil })
}
