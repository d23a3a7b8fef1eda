package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/beacon/beacontest"
	"github.com/streamjury/streamjury/internal/ledger/machine/machinetest"
	"github.com/streamjury/streamjury/internal/ledger/transaction"
)

func TestMemberThatNeverStartsCostsNoFaultTolerance(t *testing.T) {
	c := newCluster(t, 3, beacontest.InsecureCurve{})
	c.advanceTime(time.Second)
	c.launchNetwork(time.Second)
	c.submitAsAdmin(transaction.NewBody(&apiv1.ChangeLedgerMembers{Add: machinetest.NewMember(4)}))
	c.advanceTime(2 * time.Second)
	c.drivers[3] = nil
	require.Positive(t, c.countRevealsDuring(2*testEpochLength))
	require.Len(t, c.settlements, 2)

	c.startDriver(4)
	require.Positive(t, c.countRevealsDuring(testEpochLength))
	require.Len(t, c.machine.GetBeaconState().Active.Holders, 4)
}
