package cli_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/protocol"
)

func (f *fixture) queryBalanceLine(item, periodFlags string) map[string]any {
	return f.queryRows("account statement "+f.sponsor.Public().String()+" "+periodFlags).selectRows("holding", "balance").selectRows("item", item)[0]
}

func TestStatementOfAPassedPeriodNeverChanges(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{AdjustGenesis: func(initial *apiv1.Genesis) { initial.Parameters.RoundMs = 1000 }, EpochLength: time.Minute})
	for range 3 {
		period := "--to " + time.Now().Format(time.RFC3339Nano)
		first := f.queryBalanceLine("closing", period)
		f.Fund(f.sponsor.Public(), 5000)
		require.Equal(t, first, f.queryBalanceLine("closing", period))
	}
}

func TestConsecutiveStatementsListEachMovementOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{AdjustGenesis: func(initial *apiv1.Genesis) { initial.Parameters.RoundMs = 1000 }, EpochLength: time.Minute})
	for range 3 {
		f.Fund(f.sponsor.Public(), 5000)
		closing := f.queryBalanceLine("closing", "")
		require.EqualValues(t, f.getBalance(f.sponsor.Public()), closing["amount"])
		f.Fund(f.sponsor.Public(), 7)
		nextPeriod := fmt.Sprint("--from ", closing["to"])
		require.Equal(t, closing["amount"], f.queryBalanceLine("opening", nextPeriod)["amount"])
		require.EqualValues(t, 7, f.queryBalanceLine("transfer", nextPeriod)["amount"])
	}
}

func TestSponsorStatementCoversItsPeriod(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{EpochLength: 4 * time.Second})
	f.startRelays(5)
	f.mustRun("stream", "create", "quotes", "--pay-per-epoch", "5000", "--funding", "500000")
	for _, name := range []string{"a", "b", "c"} {
		f.mustRun("stream", "create", name, "--pay-per-epoch", fmt.Sprint(math.MaxInt64), "--funding", "0")
	}
	f.Launch()
	f.WaitForEpoch(3)
	charged := f.queryRows("sponsor statement --stream quotes --to-epoch 2")
	require.Positive(t, charged.sumColumn("amount"))

	epochs := f.queryRows("epoch list --to-epoch 2")
	require.Equal(t, charged, f.queryRows(fmt.Sprint("sponsor statement --stream quotes --to ", epochs[1]["end"])))
	require.Equal(t, float64(math.MaxUint64), epochs[1]["total_shortfall"])
	require.Empty(t, f.queryRows("sponsor statement --to-epoch 0"))
	require.Empty(t, f.queryRows("relay quality --all --to 2020-01"))

	f.mustRun("stream", "close", "quotes")
	f.mustRun("stream", "create", "quotes", "--pay-per-epoch", "5000", "--funding", "500000")
	require.Equal(t, charged, f.queryRows("sponsor statement --stream quotes --to-epoch 2"))
	f.WaitForEpoch(protocol.Epoch(f.GetStatus().Epoch + 2))
	require.Equal(t, []any{1.0, 5.0}, f.queryRows("sponsor statement --stream quotes --by-stream").getColumn("stream_id"))
}
