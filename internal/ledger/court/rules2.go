package court

import (
	"cmp"
	"fmt"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// rules2 is the policy of rules versions 2 and 3. This file has its accusations; admission.go, budget.go, continuation.go
// and downtime.go have the rest, and rules3.go what version 3 changes.
type rules2 struct {
	*Court
	budget          *apiv1.PanelBudget
	upgradeEndRound protocol.Round
}

// ActivateRules2 selects rules version 2. Open cases close at no cost to anybody, because their jurors followed other
// rules, and those that a panel or a record supported continue as new cases. isUpgrade is true when relays have run
// under rules 1.
func (c *Court) ActivateRules2(isUpgrade bool) {
	closedCases := c.ListCases()
	for _, openCase := range closedCases {
		openCase.IsInterrupted = true
		c.closeCase(openCase, apiv1.Verdict_VERDICT_EXPIRED)
	}
	next := &rules2{Court: c, budget: new(apiv1.PanelBudget)}
	if c.policy = next; isUpgrade {
		next.upgradeEndRound = c.sealedRound + protocol.Round(c.countRounds(rules.UpgradeEpochs*c.epochLength))
	}
	for _, closed := range closedCases {
		if closed.Charge == apiv1.Charge_CHARGE_DROPPING && (len(closed.Panels) > 0 || selectRecord(closed) != nil) {
			next.continueCase(closed, slices.ContainsFunc(closed.Panels, isJury))
		}
	}
}

// getRules2 returns the budget and the checks that rules 2 and later share, or nil under rules 1.
func (c *Court) getRules2() *rules2 {
	switch current := c.policy.(type) {
	case *rules2:
		return current
	case *rules4:
		return current.rules2
	}
	return nil
}

// InterruptCase notes that a relay has become absent or has left its streams. Call it under rules 2 only. It has no
// Effects, so it may be called while others are being applied.
func (c *Court) InterruptCase(accusedID protocol.RelayID) {
	openCase := c.caseByAccused[accusedID]
	if openCase == nil {
		return
	}
	if panel := GetCurrentPanel(openCase); hasLivePanel(openCase) && panel.Task == taskSample {
		panel.IsInterrupted = true
	}
	openCase.IsInterrupted = len(openCase.Flags) > 0
	c.indexCase(openCase)
	c.markChanged(openCase)
}

func (c *rules2) getService(accusedID uint32) Service {
	accused, _ := c.ledger.GetRelayStanding(protocol.RelayID(accusedID))
	return accused.Service
}

// checkFlag accepts one flag against a relay that cannot be sampled now. It obtains a review on that relay's return.
func (c *rules2) checkFlag(flag *apiv1.Flag, accusation *apiv1.FlagRelay) error {
	flagger, _ := c.ledger.GetRelayStanding(protocol.RelayID(flag.FlaggerId))
	switch service := c.getService(accusation.AccusedId); {
	case flagger.LockedDeposits+protocol.Amount(flag.Deposit) > flagger.DepositLimit:
		return transaction.Reject(transaction.InsufficientFunds, "flagger %d has locked %d of the %d that it may risk, and the deposit is %d",
			flag.FlaggerId, flagger.LockedDeposits, flagger.DepositLimit, flag.Deposit)
	case service == ServiceEnded:
		return transaction.Reject(transaction.WrongState, "accused relay %d has served its notice", accusation.AccusedId)
	case service != ServiceActive && c.caseByAccused[protocol.RelayID(accusation.AccusedId)] != nil:
		return transaction.Reject(transaction.WrongState, "accused relay %d is absent or off its streams, and has an open case", accusation.AccusedId)
	}
	return c.checkDowntime(accusation.Charge == apiv1.Charge_CHARGE_UNAVAILABLE, false, accusation.Samples.GetDowntime())
}

// checkRecord limits each kind of record apart, so that weaker ones cannot keep a convicting one out of a case.
func (c *rules2) checkRecord(record *apiv1.SentinelRecord, isAddition bool) error {
	var sameKindCount int
	for _, other := range c.caseByAccused[protocol.RelayID(record.AccusedId)].GetSentinelEvidence() {
		if isSameKind(other.Record, record) {
			sameKindCount++
		}
	}
	chargesDowntime := record.Charge == apiv1.Charge_CHARGE_UNAVAILABLE
	switch {
	case record.HasPathFaults && !chargesDowntime:
		return transaction.Reject(transaction.Malformed, "has_path_faults is set with charge %v, expected CHARGE_UNAVAILABLE", record.Charge)
	case !record.HasPathFaults && record.Samples.LogEvidenceMillis < rules.RecordLogEvidenceMillis:
		return transaction.Reject(transaction.Malformed, "log_evidence_millis is %d, expected at least %d", record.Samples.LogEvidenceMillis, rules.RecordLogEvidenceMillis)
	case len(record.Stratum.GetClearedStreamIds()) > rules.MaxClearedStreams:
		return transaction.Reject(transaction.Malformed, "stratum has %d cleared_stream_ids, expected at most %d", len(record.Stratum.ClearedStreamIds), rules.MaxClearedStreams)
	case isAddition && sameKindCount >= maxSentinelRecordsPerCase:
		return rejectRecordCount(record.AccusedId)
	}
	return c.checkDowntime(chargesDowntime, chargesDowntime && !record.HasPathFaults, record.Samples.Downtime)
}

// isConclusive reports whether jurors may vote on the evidence: it is a record of relay faults at the threshold.
func isConclusive(evidence *apiv1.SentinelEvidence) bool {
	record := evidence.Record
	return !record.HasPathFaults && record.Samples.GetLogEvidenceMillis() >= rules.RecordLogEvidenceMillis &&
		(record.Charge == apiv1.Charge_CHARGE_DROPPING || record.Samples.Downtime != nil)
}

// selectRecord returns the conclusive record that the case's next jury hears, or nil. One of dropping goes first.
func selectRecord(openCase *apiv1.Case) (selected *apiv1.SentinelEvidence) {
	for _, evidence := range openCase.SentinelEvidence {
		if isConclusive(evidence) && !isConfirmedRecord(openCase, evidence) && (selected == nil || evidence.Record.Charge < selected.Record.Charge) {
			selected = evidence
		}
	}
	return selected
}

// reviseCase lets only a conclusive record end a running jury, and never the absence that the accused can time.
func (c *rules2) reviseCase(openCase *apiv1.Case, _ bool) {
	service := c.getService(openCase.AccusedId)
	if service != ServiceActive && len(openCase.Flags) > 0 {
		openCase.IsInterrupted = true
	}
	if service == ServiceDown && openCase.AbsenceEvidence != nil {
		openCase.NeedsConnectionTest = true
	}
	for _, evidence := range openCase.SentinelEvidence {
		c.backdateSuspicion(openCase, evidence.Record.Samples.GetDowntime())
	}
	c.applyPathFaults(openCase)
	panel := GetCurrentPanel(openCase)
	if record := selectRecord(openCase); record != nil && hasLivePanel(openCase) && c.supersedesPanel(record.Record, panel) {
		c.enqueueCase(openCase, panel.Kind)
	}
}

// supersedesPanel reports whether a conclusive record proves more than the running panel is about to.
func (c *rules2) supersedesPanel(record *apiv1.SentinelRecord, panel *apiv1.Panel) bool {
	if record.Charge == apiv1.Charge_CHARGE_DROPPING {
		return panel.Record.GetRecord().GetCharge() != record.Charge && CountVotes(panel).Guilty < c.getMajority()
	}
	return panel.Record == nil && CountVotes(panel).countAdverse() < c.getMajority()
}

// noteQueued keeps what the case's last panel established.
func (c *rules2) noteQueued(waiting *apiv1.Case) {
	waiting.RulesVersion, waiting.QueuedRound = max(2, c.rulesVersion), uint64(c.sealedRound)
	panel := GetCurrentPanel(waiting)
	if panel == nil {
		waiting.PriorDowntime = c.listDowntime(protocol.RelayID(waiting.AccusedId))
		waiting.SuspectedSinceMs = cmp.Or(waiting.SuspectedSinceMs, waiting.OpenedAtMs)
		for _, period := range waiting.PriorDowntime {
			c.backdateSuspicion(waiting, period)
		}
		return
	}
	c.updateSilenceHint(waiting)
	tally := CountVotes(panel)
	if panel.Task == taskSample && tally.countAdverse() >= max(1, int(c.parameters.ScreeningPassSeats)) {
		waiting.IsConfirmed = true
	}
	if isJury(panel) && panel.Downtime == nil && tally.countDowntime() >= c.getMajority() {
		c.recordDowntime(waiting, panel)
	}
}

// unlockForSlash reduces the deposits of the relay's own open flags, which would otherwise shield that stake.
func (c *rules2) unlockForSlash(relayID protocol.RelayID, amount protocol.Amount) (unlocked protocol.Amount) {
	for _, backed := range selectCases(c.cases, func(openCase *apiv1.Case) bool { return findFlag(openCase, relayID) != nil }) {
		flag := findFlag(backed, relayID)
		part := min(protocol.Amount(flag.Deposit), amount-unlocked)
		flag.Deposit, unlocked = flag.Deposit-uint64(part), unlocked+part
		c.markChanged(backed)
	}
	c.addEffect(Effect{Kind: DepositUnlocked, RelayID: relayID, Amount: unlocked})
	return unlocked
}

func (c *rules2) saveState(snapshot *apiv1.CourtSnapshot) {
	snapshot.PanelBudget, snapshot.UpgradeEndRound = c.budget, uint64(c.upgradeEndRound)
}

func (c *rules2) restoreState(snapshot *apiv1.CourtSnapshot) error {
	c.budget, c.upgradeEndRound = snapshot.PanelBudget, protocol.Round(snapshot.UpgradeEndRound)
	if c.budget.SpentBillionths > wholeBucket {
		return fmt.Errorf("spent_billionths is %d, expected at most %d", c.budget.SpentBillionths, wholeBucket)
	}
	return nil
}
