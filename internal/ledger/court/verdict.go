package court

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// lateSeatCount is the number of pending seats at which a jury no longer waits for its full deadline.
const lateSeatCount = 4

func (c *Court) getMajority() int { return int(c.parameters.JurySize/2 + 1) }

// evaluatePanel ends the case's current panel if its outcome is certain or its deadline has passed.
func (c *Court) evaluatePanel(openCase *apiv1.Case, isOverdue bool) {
	panel := GetCurrentPanel(openCase)
	tally := CountVotes(panel)
	if isOverdue {
		tally.Abstaining, tally.Pending = tally.Abstaining+tally.Pending, 0
	}
	if isJury(panel) {
		c.policy.evaluateJury(openCase, panel, tally)
	} else {
		c.evaluateScreening(openCase, tally)
	}
}

func (c *Court) evaluateScreening(openCase *apiv1.Case, tally Tally) {
	passSeats := int(c.parameters.ScreeningPassSeats)
	isDismissed := tally.countAdverse()+tally.Pending+tally.Abstaining < passSeats
	switch {
	case tally.countAdverse() >= passSeats:
		openCase.RedrawCount = 0
		c.enqueueCase(openCase, apiv1.PanelKind_PANEL_KIND_FIRST_JURY)
	case GetCurrentPanel(openCase).IsInterrupted && (isDismissed || tally.Pending == 0):
		c.policy.concludeCase(openCase, apiv1.Verdict_VERDICT_EXPIRED)
	case isDismissed && !hasGainedBacking(openCase):
		c.policy.concludeCase(openCase, apiv1.Verdict_VERDICT_DISMISSED)
	case isDismissed, tally.Pending == 0:
		c.redrawPanel(openCase)
	}
}

// hasGainedBacking reports whether the flags that joined during a case's first screening outweigh those that obtained
// it. They have then paid for a screening of their own.
func hasGainedBacking(openCase *apiv1.Case) bool {
	var laterBacking uint64
	for _, flag := range openCase.Flags {
		if flag.FiledAtMs > GetCurrentPanel(openCase).DrawnAtMs {
			laterBacking += flag.Weight
		}
	}
	return openCase.RedrawCount == 0 && laterBacking > getBacking(openCase)/2
}

// evaluateJury belongs to rules 1 to 3.
func (c *Court) evaluateJury(openCase *apiv1.Case, panel *apiv1.Panel, tally Tally) {
	openCase.SharedOutage = openCase.SharedOutage || c.overlapsSharedOutage(openCase)
	// Colluders that vote first are over half of a bare majority too often, so this waits for more seats.
	if tally.Pending == 0 || tally.countDowntime() >= int(c.parameters.SupermajoritySeats) || panel.Kind == apiv1.PanelKind_PANEL_KIND_SECOND_JURY {
		openCase.SharedOutage = openCase.SharedOutage || c.showsSharedOutage(panel, tally)
	}
	majority := c.getMajority()
	requiredSeats := int(c.parameters.SupermajoritySeats)
	if panel.Kind == apiv1.PanelKind_PANEL_KIND_SECOND_JURY {
		requiredSeats = majority
	}
	ejectingSeats := tally.CountEjecting(openCase.SharedOutage)
	if openCase.SharedOutage {
		ejectingSeats += countSilenceSeats(openCase)
	}
	isSlashUndecided := tally.ObservedLoss < majority && tally.ObservedLoss+tally.Pending >= majority
	switch {
	case ejectingSeats >= requiredSeats && !isSlashUndecided:
		c.closeCase(openCase, selectEjection(tally, majority))
	case ejectingSeats >= requiredSeats, ejectingSeats >= majority && ejectingSeats+tally.Pending >= requiredSeats:
		c.shortenDeadline(openCase, panel)
	case ejectingSeats >= majority:
		c.enqueueCase(openCase, apiv1.PanelKind_PANEL_KIND_SECOND_JURY)
	case tally.Innocent >= majority:
		c.policy.concludeCase(openCase, apiv1.Verdict_VERDICT_ACQUITTED)
	default:
		c.policy.evaluateDowntime(openCase, tally)
	}
	if hasLivePanel(openCase) && tally.Pending <= lateSeatCount {
		c.shortenDeadline(openCase, panel)
	}
}

// selectEjection slashes only when slashingSeats saw the loss first-hand, so that a sponsor's record alone takes no stake.
func selectEjection(tally Tally, slashingSeats int) apiv1.Verdict {
	if tally.ObservedLoss >= slashingSeats {
		return apiv1.Verdict_VERDICT_EJECTED_AND_SLASHED
	}
	return apiv1.Verdict_VERDICT_EJECTED
}

// shortenDeadline gives the remaining seats 60% of the time that the others took, up to a limit, so that seats which
// never vote cannot delay an ejection or a redraw until the full deadline.
func (c *Court) shortenDeadline(openCase *apiv1.Case, panel *apiv1.Panel) {
	maxGracePeriod := c.epochLength / 4
	if CountVotes(panel).Guilty >= c.getMajority() {
		maxGracePeriod = c.epochLength / 2 // The other seats may need the next period of an intermittent loss.
	}
	gracePeriod := min(c.now.Sub(protocol.Timestamp(panel.DrawnAtMs))*3/5, maxGracePeriod)
	if !hasEvidence(openCase) {
		gracePeriod += minVotingPeriod // Jurors stop about this long before a deadline.
	}
	panel.DeadlineRound = min(panel.DeadlineRound, uint64(c.sealedRound)+c.countRounds(gracePeriod))
}

// redrawPanel replaces a panel in which no finding reached a majority, a bounded number of times.
func (c *Court) redrawPanel(openCase *apiv1.Case) {
	if openCase.RedrawCount >= c.parameters.MaxRedraws || GetCurrentPanel(openCase).IsInterrupted {
		c.policy.concludeCase(openCase, apiv1.Verdict_VERDICT_EXPIRED)
		return
	}
	openCase.RedrawCount++
	c.enqueueCase(openCase, GetCurrentPanel(openCase).Kind)
}

func (c *Court) closeCase(openCase *apiv1.Case, verdict apiv1.Verdict) {
	c.endPanel(openCase)
	accusedID := protocol.RelayID(openCase.AccusedId)
	openCase.Status, openCase.NextPanelKind = apiv1.CaseStatus_CASE_STATUS_CLOSED, apiv1.PanelKind_PANEL_KIND_UNSPECIFIED
	openCase.Verdict, openCase.ClosedAtMs = verdict, int64(c.now)
	delete(c.cases, protocol.CaseID(openCase.Id))
	delete(c.caseByAccused, accusedID)
	c.indexCase(openCase)
	c.settleCase(openCase)
	if !IsEjection(verdict) && len(openCase.Panels) > 0 {
		c.recordOutcome(accusedID, verdict == apiv1.Verdict_VERDICT_SUSPENDED && openCase.RulesVersion == 0)
	}
	closed := newCaseEffect(CaseClosed, openCase)
	if verdict == apiv1.Verdict_VERDICT_SUSPENDED {
		closed.UnreachableAtMs = c.getUnreachableTimeMs(GetCurrentPanel(openCase))
	}
	closed.RouteFinding = c.getRouteFinding(openCase)
	c.addEffect(closed)
	c.emitEvent(openCase, &apiv1.Event{Kind: &apiv1.Event_CaseClosed{CaseClosed: openCase}})
}
