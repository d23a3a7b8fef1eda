package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLateRoundExplainsOnlyPayWithinIt(t *testing.T) {
	h := newValidHistory()
	h.RelayOutages[0].End, h.RelayOutages[0].StoppedUntil = 21*time.Second, 21*time.Second
	require.Empty(t, h.FindOpenBug("served_time"))
	h.Export[0].SealTimeMs, h.Export[4].SealTimeMs = 19_000, 22_000
	require.Equal(t, "return-in-late-round-is-backdated", h.FindOpenBug("served_time"))
	h.Export[0].SealTimeMs = 20_000
	require.Empty(t, h.FindOpenBug("served_time"))
}

func TestLostKeepalivesExplainOnlyUnpaidTimeAfterALedgerFault(t *testing.T) {
	h := newValidHistory()
	h.ListSettlements()[0].Payments[0].UnpaidMs += 2_000
	require.Empty(t, h.FindOpenBug("unpaid_time"))
	h.Faults = []Fault{{Interval: newInterval(0, 2), Kind: "ledger pause"}}
	require.Equal(t, "lost-keepalives-lengthen-unpaid-time", h.FindOpenBug("unpaid_time"))
	h.ListSettlements()[0].Payments[0].UnpaidMs++
	require.Empty(t, h.FindOpenBug("unpaid_time"))
}
