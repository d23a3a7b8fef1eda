package court

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// Colluders hold over a third of about one jury in a hundred. Its majority then only obtains a second jury, and two juries
// that each outlast the excuses take longer than P3 allows. Rules 3 therefore draw such a watch of a silence again at once.

// isBlockedWatch reports whether a majority of a watch's seats has seen no frame, but over a third has voted for no fault.
func isBlockedWatch(panel *apiv1.Panel) bool {
	tally := CountVotes(panel)
	return panel.Kind == apiv1.PanelKind_PANEL_KIND_FIRST_JURY && panel.Task == taskSample && panel.SeatMessageBudget == leastSeatMessages &&
		tally.countAdverse() == 0 && 2*tally.Pending > len(panel.Seats) && 3*tally.Pending < 2*len(panel.Seats)
}

func isUnblockedJury(panel *apiv1.Panel) bool { return isJury(panel) && !isBlockedWatch(panel) }

// needsAnotherWatch leaves the jurors of an honest relay the time to get a heartbeat and vote.
func (c *rules2) needsAnotherWatch(active *apiv1.Case) bool {
	panel := GetCurrentPanel(active)
	return c.rulesVersion >= 3 && WatchesSilence(active) && isBlockedWatch(panel) && !panel.IsInterrupted && active.RedrawCount == 0 && c.parameters.MaxRedraws > 0 &&
		c.now.Sub(protocol.Timestamp(panel.DrawnAtMs)) > rules.GetExcusedRestart(c.epochLength)
}
