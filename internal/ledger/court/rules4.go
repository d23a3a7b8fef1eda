package court

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

const (
	screening    = apiv1.PanelKind_PANEL_KIND_SCREENING
	firstJury    = apiv1.PanelKind_PANEL_KIND_FIRST_JURY
	secondJury   = apiv1.PanelKind_PANEL_KIND_SECOND_JURY
	followUpJury = apiv1.PanelKind_PANEL_KIND_FOLLOW_UP_JURY
)

// rules4 is the policy of rules versions 4 and 5. Skips eject on one proof. Any other loss ejects on two confirmations that no
// single outage explains. This file has the life of a case, rules4_admission.go its panels and rules4_verdict.go their
// outcomes. audit_pool.go has the budget. The checks of accusations and the timeouts are those of rules2.
type rules4 struct{ *rules2 }

// ActivateRules4 selects rules version 4. Rules 3 must be in force. Open cases close at no cost to anybody, because their
// jurors followed other rules, and supported charges of dropping continue as new cases. isUpgrade is true when relays
// have run under rules 3.
func (c *Court) ActivateRules4(isUpgrade bool) {
	next, closedCases := &rules4{c.getRules2()}, c.ListCases()
	for _, openCase := range closedCases {
		openCase.IsInterrupted, openCase.NeedsConnectionTest = true, false
		c.closeCase(openCase, apiv1.Verdict_VERDICT_EXPIRED)
	}
	for _, record := range c.records {
		record.Downtime = nil // These periods are no confirmations: a restart may have caused them.
	}
	next.budget = &apiv1.PanelBudget{Pool: new(apiv1.AuditPool)}
	if c.policy, c.rulesVersion = next, 4; isUpgrade {
		next.upgradeEndRound = c.sealedRound + protocol.Round(c.countRounds(rules.UpgradeEpochs*c.epochLength))
	}
	for _, closed := range closedCases {
		if closed.Charge == apiv1.Charge_CHARGE_DROPPING && (len(closed.Panels) > 0 || closed.PreviousCaseId != 0 || selectRecord(closed) != nil) {
			next.continueCase(closed, closed.IsConfirmed)
		}
	}
}

// ActivateRules5 selects rules version 5, which keep the policy of rules 4 and its open cases. Rules 4 must be in force.
func (c *Court) ActivateRules5() { c.rulesVersion = 5 }

// reviseCase lets a conclusive record end a running panel. In the follow-up window it must eject, or the accused could end the jury with one.
func (c *rules4) reviseCase(openCase *apiv1.Case, _ bool) {
	if c.getService(openCase.AccusedId) != ServiceActive && len(openCase.Flags) > 0 {
		openCase.IsInterrupted = true
	}
	c.applyPathFaults(openCase)
	c.reviseTotalLoss(openCase)
	panel := GetCurrentPanel(openCase)
	record := selectRecord(openCase).GetRecord()
	if record == nil || !hasLivePanel(openCase) {
		return
	}
	isEjecting := record.Charge == apiv1.Charge_CHARGE_DROPPING || c.repeatsConfirmation(openCase, record.Samples.Downtime)
	isInWindow := panel.Kind == followUpJury && panel.CountsFromMs >= c.getFollowUpWindow(openCase).FromMs
	if (isEjecting || !isInWindow) && c.supersedesPanel(record, panel) {
		c.enqueueCase(openCase, panel.Kind)
	}
}

// reviseTotalLoss follows a sentinel that no longer alleges a total loss. It replaces a first jury with the least budget, if the pool affords more.
func (c *rules4) reviseTotalLoss(openCase *apiv1.Case) {
	index := slices.IndexFunc(openCase.SentinelEvidence, func(evidence *apiv1.SentinelEvidence) bool {
		return evidence.FiledAtMs == int64(c.now) && evidence.Record.HasPathFaults && !evidence.Record.Samples.GetHint().GetIsMostlyDown()
	})
	if index < 0 || !openCase.SamplingHint.GetIsMostlyDown() {
		return
	}
	openCase.SamplingHint = openCase.SentinelEvidence[index].Record.Samples.Hint.CloneVT()
	if panel := GetCurrentPanel(openCase); hasLivePanel(openCase) && panel.Kind == firstJury && panel.SeatMessageBudget == rules.LeastCountingSeatMessages &&
		c.getCountingSeatMessages(openCase) > rules.LeastCountingSeatMessages {
		c.redrawPanel(openCase)
	}
}

// noteQueued keeps what the case's last panel established.
func (c *rules4) noteQueued(waiting *apiv1.Case) {
	waiting.RulesVersion, waiting.QueuedRound = c.rulesVersion, uint64(c.sealedRound)
	panel := GetCurrentPanel(waiting)
	tally := CountVotes(panel)
	if panel.GetTask() != taskSample || tally.countAdverse() < max(1, int(c.parameters.ScreeningPassSeats)) {
		return
	}
	waiting.IsConfirmed = true
	switch hint := selectCommonHint(panel); {
	case len(waiting.SentinelEvidence) > 0:
	case hint != nil && tally.countDowntime() > tally.Guilty:
		waiting.SamplingHint = hint
	case !isJury(panel): // An earlier screening may have seen only a restart.
		if waiting.SamplingHint = nil; tally.Guilty > tally.countDowntime() {
			waiting.Charge = apiv1.Charge_CHARGE_DROPPING
		}
	}
}

// selectCommonHint returns the hint that the most seats gave, or nil.
func selectCommonHint(panel *apiv1.Panel) (selected *apiv1.SamplingHint) {
	var maxSeatCount int
	for _, vote := range panel.Votes {
		hint := vote.Ballot.Samples.GetHint()
		seatCount := countSeats(panel, func(ballot *apiv1.CastVote) bool { return hint != nil && hint.EqualVT(ballot.Samples.GetHint()) })
		if seatCount > maxSeatCount {
			selected, maxSeatCount = hint.CloneVT(), seatCount
		}
	}
	return selected
}

// concludeCase opens a further case only for what the last panel could not hear: a later record, or an accused that left
// its streams. That case has no flags, so the flaggers get their deposits back.
func (c *rules4) concludeCase(openCase *apiv1.Case, verdict apiv1.Verdict) {
	panel := GetCurrentPanel(openCase)
	if panel.IsInterrupted && c.repeatSecondJury(openCase) {
		return
	}
	switch {
	case isDowntime(verdict):
	case openCase.FollowUpAtMs != 0:
		verdict = apiv1.Verdict_VERDICT_UNPAID // An earlier jury has confirmed the accusation.
	case panel.IsInterrupted:
		verdict = apiv1.Verdict_VERDICT_EXPIRED
	}
	c.closeCase(openCase, verdict)
	// The open case keeps a suspension in force through a restart or a maintenance.
	isUnheard := panel.IsInterrupted && panel.Downtime == nil || verdict == apiv1.Verdict_VERDICT_SUSPENDED
	if record := selectRecord(openCase); isUnheard || record != nil && !record.EqualVT(panel.Record) {
		c.continueCase(openCase, isUnheard && openCase.IsConfirmed)
	}
}

// isConfirmedRecord reports whether a jury of rules 4 has confirmed the declared loss in evidence. The case then goes on.
func isConfirmedRecord(record *apiv1.Case, evidence *apiv1.SentinelEvidence) bool {
	return record.RulesVersion >= 4 && slices.ContainsFunc(record.Panels, func(panel *apiv1.Panel) bool {
		return panel.Downtime != nil && evidence.EqualVT(panel.Record)
	})
}

// awaitsRecord reports whether only a sentinel's records have confirmed a case. The next costs less than a follow-up jury,
// unless the loss is total.
func awaitsRecord(waiting *apiv1.Case) bool {
	return waiting.NextPanelKind == followUpJury && selectRecord(waiting) == nil && !waiting.SamplingHint.GetIsMostlyDown() &&
		!slices.ContainsFunc(waiting.Panels, func(panel *apiv1.Panel) bool { return panel.Task == taskSample && panel.Downtime != nil }) &&
		!slices.ContainsFunc(waiting.SentinelEvidence, func(evidence *apiv1.SentinelEvidence) bool { return evidence.Record.HasPathFaults })
}

// closeUnrepeatedCases ends the cases that have awaited a record until the end of their follow-up window.
func (c *rules4) closeUnrepeatedCases() {
	for _, waiting := range selectCases(c.activeCases, awaitsRecord) {
		if window := c.getFollowUpWindow(waiting); int64(c.now) > max(window.FromMs, window.UntilMs) {
			c.closeCase(waiting, apiv1.Verdict_VERDICT_UNPAID)
		}
	}
}

// NewRestartAnnouncement returns what an accused submits when its process starts, or nil if no panel of record needs that.
func NewRestartAnnouncement(record *apiv1.Case) *apiv1.CastVote {
	panel := GetCurrentPanel(record)
	if record.GetRulesVersion() < 4 || record.Status != apiv1.CaseStatus_CASE_STATUS_VOTING || panel.Task != taskSample || panel.RestartedAtMs != 0 {
		return nil
	}
	return &apiv1.CastVote{CaseId: record.Id, PanelIndex: uint32(len(record.Panels) - 1), AnnouncesRestart: true}
}

// recordRestart keeps a panel's first announcement. A second restart within its epoch can only be the excused outage.
func (c *Court) recordRestart(openCase *apiv1.Case, signerID protocol.RelayID) error {
	if uint32(signerID) != openCase.AccusedId {
		return transaction.Reject(transaction.Unauthorized, "relay %d announces a restart in case %d against relay %d", signerID, openCase.Id, openCase.AccusedId)
	}
	panel := GetCurrentPanel(openCase)
	if panel.RestartedAtMs != 0 { // An accepted announcement pays no fee.
		return transaction.Reject(transaction.Conflict, "relay %d already announced a restart to the current panel of case %d", signerID, openCase.Id)
	}
	panel.RestartedAtMs = int64(c.now)
	c.markChanged(openCase)
	return nil
}
