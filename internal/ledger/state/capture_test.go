package state_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

func TestCapturedSnapshotIsUnchangedByLaterEntries(t *testing.T) {
	network := statetest.NewNetwork(t, time.Minute)
	network.JoinRelays(5, 10_000)
	var expected, actual bytes.Buffer
	require.NoError(t, network.WriteSnapshot(&expected))

	captured := network.CaptureSnapshot()
	written := make(chan error)
	go func() { written <- captured.Write(new(bytes.Buffer)) }()
	network.JoinRelays(5, 10_000)
	network.MustSubmit(statetest.Admin, &apiv1.Transfer{RecipientKey: statetest.Owner.Public().Bytes(), RecipientChecked: true, Amount: 1})
	network.AdvanceTime(2 * transaction.DefaultLifetime)

	require.NoError(t, <-written)
	require.NoError(t, captured.Write(&actual))
	require.Equal(t, expected.Bytes(), actual.Bytes())
}
