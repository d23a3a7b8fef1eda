package state_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

func TestStoppedRelayIsNotPaid(t *testing.T) {
	for _, stop := range []time.Duration{28 * time.Second, 58 * time.Second} {
		network := launchMeteredStream(statetest.NewNetwork(t, epochLength), 5)
		network.AdvanceTime(time.Minute)
		runOutage(network, stop, 1)
		network.AdvanceTime(2*epochLength - time.Minute - stop)
		var violation error
		if excess := time.Duration(network.GetRelay(1).TotalPaid)*time.Second - (2*epochLength - stop); excess > 0 {
			violation = fmt.Errorf("relay 1 was paid for %v of a stop of %v", excess, stop)
		}
		expectedfailure.Require(t, "ends-of-a-stop-are-paid", violation, "paid for 28s of")
	}
}
