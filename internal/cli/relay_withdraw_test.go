package cli_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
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
	f.WaitUntil("the last epoch of the unbonding has begun", func() bool { // A late round postpones it.
		epoch := f.GetStatus().Epoch
		record, err := f.Client.GetRelay(f.NewContext(), 1)
		require.NoError(t, err)
		return epoch+1 >= record.WithdrawableEpoch
	})
	require.Equal(t, "withdrawn", f.queryObject("relay", "withdraw", "--owner-key", ownerKeyPath)["status"])
	require.GreaterOrEqual(t, f.GetStatus().Epoch, uint64(withdrawableEpoch))
}
