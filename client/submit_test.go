package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// Rules 2 cannot remember the later expiry of an unpaid copy, so they must not acknowledge that copy.
func TestRepeatFromAnEmptiedAccountReturnsTheFirstResult(t *testing.T) {
	t.Parallel()
	payer := identity.GenerateKey()
	cluster := ledgertest.Start(t, ledgertest.Config{
		Accounts: map[identity.PublicKey]protocol.Amount{payer.Public(): 1001}, AdjustGenesis: func(initial *apiv1.Genesis) { initial.FormatVersion = 2 },
	})
	newTransfer := func(requestKey string, lifetime time.Duration) *apiv1.TransactionBody {
		body := transaction.NewBody(&apiv1.Transfer{RecipientKey: cluster.AdminKey.Public().Bytes(), Amount: 1000})
		body.RequestId, body.ExpiresAtMs = client.DeriveRequestID(requestKey), time.Now().Add(lifetime).UnixMilli()
		return body
	}
	_, err := cluster.Client.Submit(cluster.NewContext(), payer, newTransfer("first", 10*time.Minute))
	require.NoError(t, err)
	_, err = cluster.Client.Submit(cluster.NewContext(), payer, newTransfer("first", 20*time.Minute))
	require.NoError(t, err)
	_, err = cluster.Client.Submit(cluster.NewContext(), payer, newTransfer("second", 20*time.Minute))
	require.ErrorContains(t, err, "needs a fee")

	laterCopy, err := cluster.Client.Sign(payer, newTransfer("first", 20*time.Minute))
	require.NoError(t, err)
	_, err = cluster.Client.SubmitSigned(cluster.NewContext(), laterCopy)
	require.ErrorContains(t, err, "already has a result")
}
