package court

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// maxJuriesBeforeRepeat bounds the second juries that are repeated because they could not sample the accused.
const maxJuriesBeforeRepeat = 6

// BlocksMaintenance reports whether the accused of an open case must stay on its streams. Flags alone do not keep it
// there, but a relay that has interrupted one case is heard before it can interrupt the next.
func BlocksMaintenance(openCase *apiv1.Case) bool {
	return IsSupported(openCase) || openCase.GetPreviousVerdict() == apiv1.Verdict_VERDICT_EXPIRED
}

// IsSupported reports whether a sentinel or a panel has seen the fault that a case of rules 2 examines.
func IsSupported(openCase *apiv1.Case) bool {
	return openCase.GetIsConfirmed() || len(openCase.GetSentinelEvidence()) > 0
}

// RequiresService reports whether a leaving relay must stay for an open case: a jury's majority has found it down, or
// has voted to eject it. Flags and screenings do not count, because colluders can obtain those against any relay.
func RequiresService(openCase *apiv1.Case) bool {
	return isDowntime(openCase.GetPreviousVerdict()) && (openCase.IsConfirmed || openCase.NeedsConnectionTest) || openCase.GetFollowUpAtMs() != 0 ||
		max(openCase.GetNextPanelKind(), GetCurrentPanel(openCase).GetKind()) == apiv1.PanelKind_PANEL_KIND_SECOND_JURY
}

// endOverdueCases counts every period in rounds, so a ledger outage ends nothing.
func (c *rules2) endOverdueCases() {
	epochRounds := c.countRounds(c.epochLength)
	for _, active := range selectCases(c.activeCases, func(*apiv1.Case) bool { return true }) {
		service := c.getService(active.AccusedId)
		if service != ServiceDown && active.NeedsConnectionTest {
			active.NeedsConnectionTest = false
			c.markChanged(active)
		}
		if !hasLivePanel(active) {
			c.expireIfObsolete(active, service, uint64(c.sealedRound) > active.QueuedRound+rules.WindowEpochs*epochRounds)
			continue
		}
		// A relay that owes no service may stop its process, so whatever jurors see from now on is no fault.
		panel := GetCurrentPanel(active)
		isReleased := service >= ServicePaused && panel.Task != taskConfirmRecord
		if isReleased {
			active.IsInterrupted, panel.IsInterrupted = true, true
		}
		// Unless it has guilty votes, a screening whose accused stays absent gives way to a jury that tries to reach it. A
		// jury tries that itself, or an accused could discard its jurors' evidence by withholding keepalives.
		isStalled := service == ServiceDown && active.NeedsConnectionTest && panel.IsInterrupted && !isJury(panel) && CountVotes(panel).Guilty == 0
		if isReleased || isStalled || active.Status == apiv1.CaseStatus_CASE_STATUS_VOTING && panel.DeadlineRound <= uint64(c.sealedRound) {
			c.evaluatePanel(active, true)
		} else if c.needsAnotherWatch(active) {
			c.redrawPanel(active)
		}
	}
	for len(c.flagQueue) > 0 && uint64(c.sealedRound) > c.flagQueue[0].waiting.QueuedRound+epochRounds {
		c.closeCase(c.flagQueue[0].waiting, apiv1.Verdict_VERDICT_EXPIRED)
	}
}

// expireIfObsolete closes a waiting case that no panel will hear in its present form. Without a timeout, an accusation waits
// for as long as the accused stays away, but in a case without flags: the flaggers get their deposits back, and later flags risk theirs.
func (c *rules2) expireIfObsolete(waiting *apiv1.Case, service Service, isOverdue bool) {
	// Flags are safe in a case that was interrupted or has absence evidence, and must not obtain panels for nothing.
	hasSafeFlags := waiting.IsInterrupted || waiting.AbsenceEvidence != nil
	awaitsJury := waiting.IsConfirmed || service == ServiceDown && waiting.NeedsConnectionTest
	hasTimeout := c.hasWaitTimeout(waiting)
	switch {
	case selectRecord(waiting) != nil:
	case isOverdue && (hasTimeout || service == ServiceActive && !waiting.IsInterrupted), service == ServiceEnded, service != ServiceDown && !hasAccusation(waiting):
		c.closeCase(waiting, apiv1.Verdict_VERDICT_EXPIRED)
	case hasSafeFlags && !awaitsJury, isOverdue && (len(waiting.Flags) > 0 || service == ServiceActive):
		c.closeCase(waiting, apiv1.Verdict_VERDICT_EXPIRED)
		c.continueCase(waiting, waiting.IsConfirmed)
	case service != ServiceActive && !hasTimeout && len(waiting.Flags) == 0 && uint64(c.sealedRound) > waiting.QueuedRound+c.countRounds(c.epochLength):
		waiting.QueuedRound = uint64(c.sealedRound)
		c.markChanged(waiting)
	}
}

// hasAccusation reports whether a case asks for more than a test of the accused's reachability.
func hasAccusation(record *apiv1.Case) bool {
	return len(record.Flags) > 0 || len(record.SentinelEvidence) > 0 || record.PreviousCaseId != 0
}

// concludeCase opens a further case for whatever the last panel left open: a relay that was down, an accusation that
// it could not sample, or a record that it did not hear.
func (c *rules2) concludeCase(openCase *apiv1.Case, verdict apiv1.Verdict) {
	panel := GetCurrentPanel(openCase)
	if panel.IsInterrupted && !isDowntime(verdict) {
		verdict = apiv1.Verdict_VERDICT_EXPIRED
	}
	isUnsampled := panel.IsInterrupted || panel.Task == taskConnect
	openCase.NeedsConnectionTest = c.isUnreachable(panel) || openCase.NeedsConnectionTest && panel.Task != taskConnect
	if isUnsampled && c.repeatSecondJury(openCase) {
		return
	}
	c.closeCase(openCase, verdict)
	hasUnheardRecord := slices.ContainsFunc(openCase.SentinelEvidence, func(evidence *apiv1.SentinelEvidence) bool {
		return isConclusive(evidence) && !evidence.EqualVT(panel.Record)
	})
	if isDowntime(verdict) || hasUnheardRecord || isUnsampled && hasAccusation(openCase) {
		c.continueCase(openCase, needsAnotherJury(openCase))
	}
}

func hasSampled(panel *apiv1.Panel) bool {
	return panel.GetTask() == taskSample && !panel.IsInterrupted
}

// needsAnotherJury reports whether a closed case's successor skips the screening: the accused is reachable and fails its
// samples, or a fault that a panel confirmed has no verdict. A verdict on downtime answers no charge of dropping.
func needsAnotherJury(closed *apiv1.Case) bool {
	panel := GetCurrentPanel(closed)
	if hasSampled(panel) {
		return closed.Verdict == apiv1.Verdict_VERDICT_UNPAID
	}
	return closed.IsConfirmed && (closed.Charge == apiv1.Charge_CHARGE_DROPPING || !isDowntime(closed.Verdict))
}

// repeatSecondJury keeps a first jury's guilty majority in force when the second could not sample the accused.
func (c *rules2) repeatSecondJury(openCase *apiv1.Case) bool {
	juries := slices.DeleteFunc(slices.Clone(openCase.Panels), func(panel *apiv1.Panel) bool { return !isJury(panel) })
	if len(juries) >= maxJuriesBeforeRepeat || c.getService(openCase.AccusedId) == ServiceEnded ||
		!slices.ContainsFunc(juries, func(jury *apiv1.Panel) bool { return CountVotes(jury).Guilty >= c.getMajority() }) {
		return false
	}
	c.enqueueCase(openCase, apiv1.PanelKind_PANEL_KIND_SECOND_JURY)
	return true
}

// continueCase opens the successor of a closed case. It inherits the sentinels' accusations that no panel answered.
func (c *rules2) continueCase(closed *apiv1.Case, isConfirmed bool) {
	panel := GetCurrentPanel(closed)
	var unheard []*apiv1.SentinelEvidence
	for _, evidence := range closed.SentinelEvidence {
		// Jurors acquit after rules.GetDowntimeWatch without a failure, so they may have voted before a late accusation.
		isAnswered := isDowntime(closed.Verdict) || hasSampled(panel) && evidence.FiledAtMs <= (panel.DrawnAtMs+closed.ClosedAtMs)/2
		if isConclusive(evidence) && !evidence.EqualVT(panel.GetRecord()) && !isConfirmedRecord(closed, evidence) || evidence.Record.HasPathFaults && !isAnswered {
			unheard = append(unheard, evidence.CloneVT())
		}
	}
	if c.getService(closed.AccusedId) == ServiceEnded && !slices.ContainsFunc(unheard, isConclusive) {
		return
	}
	var hint *apiv1.SamplingHint
	if isDowntime(closed.Verdict) && hasSampled(panel) && len(unheard) == 0 {
		// Jurors give no hint once the downtime has ended. A charge of dropping then gets the samples that it missed.
		if hint = c.selectMajorityHint(panel); hint == nil && closed.Charge != apiv1.Charge_CHARGE_DROPPING {
			hint = closed.SamplingHint.CloneVT()
		}
	}
	c.amendCase(protocol.RelayID(closed.AccusedId), closed.Charge, func(next *apiv1.Case) {
		next.PreviousCaseId, next.PreviousVerdict, next.SentinelEvidence = closed.Id, closed.Verdict, unheard
		next.NeedsConnectionTest, next.SamplingHint = closed.NeedsConnectionTest, hint
		next.ContingentSeatFees = addOwedFees(nil, closed.ContingentSeatFees...)
		next.FollowsMissingRoute = c.getRouteFinding(closed) != nil || closed.FollowsMissingRoute && closed.Verdict == apiv1.Verdict_VERDICT_EXPIRED
		if next.IsConfirmed = isConfirmed; isConfirmed {
			next.NextPanelKind = apiv1.PanelKind_PANEL_KIND_FIRST_JURY
		}
	})
}
