package state_test

import (
	"testing"

	"github.com/streamjury/streamjury/internal/protocol"
)

func TestAccusationsWithoutARouteExcuseNoOtherRelay(t *testing.T) {
	requireCourtFixedByRules3(t, func(_ *testing.T, n *courtNetwork) bool {
		unresolvedIDs := n.GetStream(1).RelayIds[2 : 2+courtRelayCount/5]
		outageKinds["refusing"](n)
		for n.GetEpoch() <= 3 && n.getAccused().Status != relayEjected {
			n.reportPathFaults(n.accusedID)
			for _, relayID := range unresolvedIDs {
				n.reportPathFaults(protocol.RelayID(relayID)) // The record has no period.
			}
			n.runAudits(epochLength / 2)
		}
		return n.getAccused().Status == relayEjected
	})
}
