package state_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/expectedfailure"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
)

func TestOutageCostsTheSamePayAcrossAnEpochEnd(t *testing.T) {
	measurePay := func(start time.Duration) uint64 {
		network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, 3), 5)
		network.AdvanceTime(start)
		runOutage(network, time.Minute, 1)
		network.AdvanceTime(2*epochLength - start)
		return network.GetRelay(1).TotalPaid
	}
	var violation error
	if expected, paid := measurePay(time.Minute), measurePay(epochLength-30*time.Second); paid > expected+1 {
		violation = fmt.Errorf("the relay was paid %d, expected %d as for the same outage within an epoch", paid, expected)
	}
	expectedfailure.Require(t, "outage-across-epoch-end-is-paid", violation)
}

func TestAssignmentAfterLedgerOutageCostsNoPay(t *testing.T) {
	measureUnpaidMs := func(assignsStream bool) int64 {
		network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, 3), 5)
		network.AdvanceTime(time.Minute)
		network.SealAndReveal(network.GetTime().Add(time.Minute))
		if assignsStream {
			network.CreateStreams(newOrder("scores", 5, 5*600, 1<<30))
		}
		runOutage(network, 8*time.Second, 1) // Shorter than the interval between keepalives.
		network.AdvanceEpochs(1)
		return getPayment(getLastSettlement(network), 1).UnpaidMs
	}
	require.Zero(t, measureUnpaidMs(false))
	var violation error
	if unpaidMs := measureUnpaidMs(true); unpaidMs > 0 {
		violation = fmt.Errorf("a relay that never stopped has unpaid_ms %d, expected 0", unpaidMs)
	}
	expectedfailure.Require(t, "assignment-after-ledger-outage-is-unpaid", violation)
}
