package cli_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

func TestWithdrawalWaitsForTheLastEpochOfUnbonding(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{EpochLength: 3 * time.Second})
	ownerKeyPath := f.getPath("sponsor.key")
	f.Submit(f.sponsor, f.Client.NewJoinRelay(f.sponsor.Public(), identity.GenerateKey(), "127.0.0.1:1", 5000))
	f.Launch()
	f.WaitForEpoch(1)
	withdrawableEpoch := f.queryObject("relay", "leave", "--owner-key", ownerKeyPath)["withdrawable_epoch"].(float64)
	f.WaitForEpoch(protocol.Epoch(withdrawableEpoch - 1))
	require.Equal(t, "withdrawn", f.queryObject("relay", "withdraw", "--owner-key", ownerKeyPath)["status"])
	require.GreaterOrEqual(t, f.GetStatus().Epoch, uint64(withdrawableEpoch))
}
