package cli_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/ledger/statementtest"
)

func TestBudgetFundsAStreamAndAppearsInTheBooks(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{EpochLength: 2 * time.Second})
	f.startRelays(5)
	f.mustRun("stream", "create", "quotes", "--pay-per-epoch", "100", "--funding", "0")
	require.Zero(t, f.queryObject("sponsor", "budget", "show")["monthly_limit"])
	require.Contains(t, f.run("sponsor", "budget", "set", "--monthly-limit", "1000", "--runway", "15s").error, "--runway is 15s, expected 16s")
	require.Empty(t, f.run("sponsor", "budget", "set", "--monthly-limit", "1000000000").error)
	require.Contains(t, f.run("sponsor", "budget", "set", "--monthly-limit", "1", "--runway", "18s").error, "warning: monthly_limit 1 is below pay_per_month")
	require.EqualValues(t, 18_000, f.queryObject("sponsor", "budget", "set", "--monthly-limit", "1000")["runway_ms"])
	f.Launch()
	f.WaitForEpoch(3)

	budget := f.queryObject("sponsor", "budget", "show")
	require.EqualValues(t, 1000, budget["spent"])
	require.Zero(t, budget["remaining"])
	require.InDelta(t, 100*29.5*24*1800, budget["pay_per_month"], 100*1.5*24*1800)
	require.EqualValues(t, -1000, f.queryBalanceLine("budget_funding", "")["amount"])
	require.Zero(t, f.queryRows("sponsor statement").sumColumn("shortfall"))
	_, err := statementtest.ReconcileAccounts(t.Context(), f.Client, f.Genesis)
	require.NoError(t, err)
}
