package court

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// observationDivisor gives the part of the pool's capacity that one jury may spend on a slash. In a small network more would leave the
// sentinel nothing for the next dropper.
const observationDivisor = 16

// requestRecordPanel pays the seats on a record of skips to observe them, from rules 5 on. It leaves what follow-up juries need,
// because no promise needs a slash.
func (c *rules4) requestRecordPanel(waiting *apiv1.Case) (panelRequest, bool) {
	request, isReady := c.rules2.requestPanel(waiting)
	if waiting.RulesVersion < 5 || selectRecord(waiting).Record.Charge != apiv1.Charge_CHARGE_DROPPING {
		return request, isReady
	}
	affordable := min(c.convertToMessages(c.getAvailable(c.getFollowUpReserve())), c.getCapacity()/observationDivisor) / uint64(c.parameters.JurySize)
	if affordable >= c.scaleSeatMessages(waiting, rules.LeastObservingSeatMessages) {
		request.seatMessages = min(affordable, c.scaleSeatMessages(waiting, rules.ObservingSeatMessages))
	}
	return request, isReady
}

// ObservesRecord reports whether the seats of panel have the budget for the test of rules.ObservationError.
func ObservesRecord(record *apiv1.Case, panel *apiv1.Panel) bool {
	return record.GetRulesVersion() >= 5 && panel.GetTask() == taskConfirmRecord && panel.GetSeatMessageBudget() >= rules.LeastObservingSeatMessages
}

// getSlashingSeats returns the number of seats that must observe the loss themselves for a slash.
func (c *rules4) getSlashingSeats(openCase *apiv1.Case, panel *apiv1.Panel) int {
	if ObservesRecord(openCase, panel) {
		return rules.ObservingSeats
	}
	return c.getMajority()
}
