package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
)

func TestRouteVersionsFollowTheLedger(t *testing.T) {
	for version := uint32(1); version <= genesis.MaxFormatVersion; version++ {
		network := statetest.NewNetworkWithRules(t, time.Minute, version)
		network.JoinRelays(10, network.GetParameters().GetMinStake())
		id := protocol.StreamID(network.CreateStreams(statetest.NewOrder("quotes", 5, 100, 10_000))[0])
		network.Launch()
		network.AdvanceEpochs(1)
		first := network.GetStreamRoute(id)
		require.EqualValues(t, 6, first.GetRouteVersion())
		for _, relay := range first.GetRelays()[:3] {
			network.MustSubmit(statetest.Owner, &apiv1.LeaveRelay{RelayId: relay.GetRelayId()})
			network.AdvanceEpochs(2)
		}
		last := network.GetStreamRoute(id)

		network.MustSubmit(statetest.Sponsor, &apiv1.CloseStream{StreamId: uint32(id)})
		for range 2 {
			require.Zero(t, protocol.CountLaterChanges(last, network.GetStream(id)))
			require.Positive(t, protocol.CountLaterChanges(first, network.GetStream(id)))
			network.AdvanceEpochs(6)
		}
	}
}
