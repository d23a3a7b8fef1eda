package court

import (
	"fmt"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// rules1 is the policy of rules version 1. It is frozen: every decision, its faults included, is in recorded histories.
type rules1 struct {
	*Court
	budget auditBudget
}

func (c *rules1) checkFlag(*apiv1.Flag, *apiv1.FlagRelay) error { return nil }

// chargeFlag counts the flag in a class that has no limit but the total.
func (c *rules1) chargeFlag() { c.budget.addSpending(classConfirmed, 1, c.now) }

func (c *rules1) checkRecord(record *apiv1.SentinelRecord, isAddition bool) error {
	if isAddition && len(c.caseByAccused[protocol.RelayID(record.AccusedId)].GetSentinelEvidence()) >= maxSentinelRecordsPerCase {
		return rejectRecordCount(record.AccusedId)
	}
	return nil
}

// reviseCase replaces any running panel when the case gains its first evidence.
func (c *rules1) reviseCase(openCase *apiv1.Case, hadEvidence bool) {
	if hasEvidence(openCase) && !hadEvidence {
		openCase.RedrawCount = 0
		c.enqueueCase(openCase, apiv1.PanelKind_PANEL_KIND_FIRST_JURY)
	}
}

func (c *rules1) noteQueued(*apiv1.Case) {}

func (c *rules1) advanceCases() {
	c.budget.expireSpending(c.now)
	for _, overdue := range append(selectCases(c.activeCases, c.isOverdue), c.flagQueue.listOpenedBefore(c.now.Add(-c.epochLength))...) {
		if overdue.Status == apiv1.CaseStatus_CASE_STATUS_VOTING {
			c.evaluatePanel(overdue, true)
		} else {
			c.closeCase(overdue, apiv1.Verdict_VERDICT_EXPIRED)
		}
	}
	c.admitCases()
}

func (c *rules1) settleReservation(panel *apiv1.Panel) {
	c.budget.settleReservation(panel.AdmissionClass, c.getReservation(panel), estimateSpending(panel), c.now)
}

func (c *rules1) assessVote(*apiv1.Case, *apiv1.Vote) error { return nil }

func (c *rules1) evaluateDowntime(openCase *apiv1.Case, tally Tally) {
	switch ejectingSeats, majority := tally.CountEjecting(openCase.SharedOutage), c.getMajority(); {
	case ejectingSeats+tally.Pending >= majority:
		// An ejection is still possible.
	case tally.countAdverse() >= majority:
		c.closeCase(openCase, apiv1.Verdict_VERDICT_SUSPENDED)
	case tally.Pending == 0:
		c.redrawPanel(openCase)
	}
}

func (c *rules1) concludeCase(openCase *apiv1.Case, verdict apiv1.Verdict) {
	c.closeCase(openCase, verdict)
}

func (c *rules1) unlockForSlash(protocol.RelayID, protocol.Amount) protocol.Amount { return 0 }

func (c *rules1) saveState(snapshot *apiv1.CourtSnapshot) { snapshot.Spending = c.budget.spending }

func (c *rules1) restoreState(snapshot *apiv1.CourtSnapshot) error {
	c.budget.spending = snapshot.GetSpending()
	for _, spending := range c.budget.spending {
		if len(spending.MessageCounts) != classCount {
			return fmt.Errorf("spending has %d classes, expected %d", len(spending.MessageCounts), classCount)
		}
		for class, messageCount := range spending.MessageCounts {
			c.budget.committed[class] += messageCount
		}
	}
	for _, openCase := range selectCases(c.activeCases, hasLivePanel) {
		panel := GetCurrentPanel(openCase)
		if int(panel.AdmissionClass) >= classCount {
			return fmt.Errorf("case %d has admission class %v, which rules 1 lack", openCase.Id, panel.AdmissionClass)
		}
		c.budget.reserve(panel.AdmissionClass, c.getReservation(panel))
	}
	return nil
}
