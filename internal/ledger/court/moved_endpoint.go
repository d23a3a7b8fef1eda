package court

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// RecordMove notes, from rules 5 on, that the relay has changed its endpoint while a panel samples it.
func (c *Court) RecordMove(relayID protocol.RelayID) {
	openCase := c.caseByAccused[relayID]
	if panel := GetCurrentPanel(openCase); c.rulesVersion >= 5 && panel.GetTask() == taskSample && hasLivePanel(openCase) && panel.MovedAtMs == 0 {
		panel.MovedAtMs = int64(c.now)
		c.markChanged(openCase)
	}
}

// mayCountFormerEndpoint reports whether the misses of ballot may be failed dials of an endpoint that the accused had left.
func mayCountFormerEndpoint(panel *apiv1.Panel, ballot *apiv1.CastVote) bool {
	return panel.MovedAtMs != 0 && !ballot.FollowsMoves && ballot.Samples.GetDowntime().GetEndedAtMs() >= panel.MovedAtMs
}
