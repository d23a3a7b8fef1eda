package court

import (
	"cmp"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// maxDowntimePeriods bounds a relay's record. Beyond it, neighboring periods merge.
const maxDowntimePeriods = 16

// ListDownRelays returns the relays, in no particular order, that a jury has just found down or that a sentinel
// accuses of downtime. They count toward a shared outage like absent ones. Under rules 3 an accusation needs a period,
// which one of a missing route lacks: the sponsor's own resolver or routes may be at fault.
func (c *Court) ListDownRelays() (relayIDs []protocol.RelayID) {
	chargesDowntime := func(evidence *apiv1.SentinelEvidence) bool {
		return evidence.Record.Charge == apiv1.Charge_CHARGE_UNAVAILABLE && (c.rulesVersion < 3 || evidence.Record.Samples.GetDowntime() != nil)
	}
	for _, active := range c.activeCases {
		if active.SamplingHint.GetIsSilent() {
			continue
		}
		isRecent := c.now.Sub(protocol.Timestamp(active.OpenedAtMs)) <= c.epochLength
		if isRecent && isDowntime(active.PreviousVerdict) || active.FollowUpAtMs != 0 || slices.ContainsFunc(active.SentinelEvidence, chargesDowntime) {
			relayIDs = append(relayIDs, protocol.RelayID(active.AccusedId))
		}
	}
	return relayIDs
}

// checkDowntime validates the period of a flag, record or ballot. claimsDowntime is its charge or finding.
func (c *rules2) checkDowntime(claimsDowntime, isPeriodRequired bool, period *apiv1.DowntimePeriod) error {
	windowMs := rules.WindowEpochs * c.epochLength.Milliseconds()
	switch {
	case claimsDowntime && c.sealedRound < c.upgradeEndRound:
		return transaction.Reject(transaction.WrongState, "no downtime is heard before round %d, while relays change their release", c.upgradeEndRound)
	case period == nil && isPeriodRequired:
		return transaction.Reject(transaction.Malformed, "samples.downtime is missing")
	case period == nil:
		return nil
	case len(period.ProtoReflect().GetUnknown()) != 0:
		return transaction.Reject(transaction.Malformed, "samples.downtime has %d bytes of unknown fields", len(period.ProtoReflect().GetUnknown()))
	// The ledger's time lags behind the auditors' until the first seal after an outage.
	case period.StartedAtMs <= 0 || period.EndedAtMs < period.StartedAtMs || period.EndedAtMs > int64(c.now)+windowMs:
		return transaction.Reject(transaction.Malformed, "samples.downtime has started_at_ms %d and ended_at_ms %d, and the ledger time is %d",
			period.StartedAtMs, period.EndedAtMs, c.now)
	case period.DownMs < 0 || period.DownMs > period.EndedAtMs-period.StartedAtMs:
		return transaction.Reject(transaction.Malformed, "down_ms is %d, expected 0 to %d", period.DownMs, period.EndedAtMs-period.StartedAtMs)
	}
	return nil
}

// AcceptsDowntimeCharges is false for rules.UpgradeEpochs after an upgrade to rules 2 or 4.
func (c *Court) AcceptsDowntimeCharges() bool {
	current := c.getRules2()
	return current == nil || c.sealedRound >= current.upgradeEndRound
}

// assessVote decides for each seat whether its own finding ejects, so that an ejection for downtime needs the same
// seats as any other.
func (c *rules2) assessVote(openCase *apiv1.Case, vote *apiv1.Vote) error {
	ballot, panel := vote.Ballot, GetCurrentPanel(openCase)
	findsDowntime := ballot.Finding == apiv1.Finding_FINDING_UNAVAILABLE
	switch {
	case ballot.Finding == apiv1.Finding_FINDING_CHRONICALLY_UNAVAILABLE:
		return transaction.Reject(transaction.Malformed, "finding %v belongs to rules 1, expected FINDING_UNAVAILABLE with samples.downtime", ballot.Finding)
	case ballot.IsUnreachable && !findsDowntime:
		return transaction.Reject(transaction.Malformed, "is_unreachable is set with finding %v, expected FINDING_UNAVAILABLE", ballot.Finding)
	case ballot.UnreachableControlCount > ballot.ControlCount:
		return transaction.Reject(transaction.Malformed, "unreachable_control_count %d exceeds control_count %d", ballot.UnreachableControlCount, ballot.ControlCount)
	case ballot.Samples.GetIntermittentUntilMs() > max(0, ballot.Samples.GetDowntime().GetEndedAtMs()):
		return transaction.Reject(transaction.Malformed, "intermittent_until_ms %d exceeds the downtime's ended_at_ms %d",
			ballot.Samples.GetIntermittentUntilMs(), ballot.Samples.GetDowntime().GetEndedAtMs())
	}
	if err := c.checkDowntime(findsDowntime, findsDowntime && isJury(panel), ballot.Samples.GetDowntime()); err != nil {
		return err
	}
	if findsDowntime && isJury(panel) && !witnessesSharedOutage(ballot) {
		proved := &apiv1.SampleSummary{Downtime: getVotedDowntime(panel, vote), IntermittentUntilMs: ballot.Samples.IntermittentUntilMs}
		if panel.Record != nil {
			proved.IntermittentUntilMs = panel.Record.Record.Samples.IntermittentUntilMs
		}
		accusedID := protocol.RelayID(openCase.AccusedId)
		proved = subtractExemptPeriods(proved, c.ledger.ListExemptPeriods(accusedID))
		vote.ExceedsExcusedDowntime = proved != nil && ExceedsExcuse(openCase, c.listDowntime(accusedID), proved, c.epochLength)
	}
	return nil
}

// listDowntime returns copies of the periods that count toward the relay's ejection. An outage is known to be shared
// only some time after it began, so all periods from before the last one are excused. Before rules 5 it changes the state, so no query may call it.
func (c *rules2) listDowntime(relayID protocol.RelayID) (periods []*apiv1.DowntimePeriod) {
	if c.rulesVersion < 5 {
		c.pruneRecord(relayID)
	}
	for _, period := range c.records[relayID].GetDowntime() {
		if !c.isExpiredDowntime(period) && period.StartedAtMs > int64(c.ledger.GetLastSharedOutageTime(relayID)) {
			periods = append(periods, period.CloneVT())
		}
	}
	return periods
}

// getVotedDowntime returns what an adverse vote proves. Samples cannot precede the draw, and a guilty vote proves a
// fault at some time in the panel.
func getVotedDowntime(panel *apiv1.Panel, vote *apiv1.Vote) *apiv1.DowntimePeriod {
	if vote.Ballot.Finding != apiv1.Finding_FINDING_UNAVAILABLE {
		return &apiv1.DowntimePeriod{StartedAtMs: panel.DrawnAtMs, EndedAtMs: vote.CastAtMs}
	}
	if record := panel.Record.GetRecord(); record.GetCharge() == apiv1.Charge_CHARGE_UNAVAILABLE {
		return record.Samples.Downtime
	}
	period := vote.Ballot.Samples.Downtime.CloneVT()
	period.StartedAtMs, period.EndedAtMs = max(period.StartedAtMs, panel.DrawnAtMs), max(period.EndedAtMs, panel.DrawnAtMs)
	period.DownMs = min(period.DownMs, period.EndedAtMs-period.StartedAtMs)
	return period
}

// getProvedDowntime returns the strongest claim of which seatCount seats support each part, or nil if fewer found a
// fault. seatCount is a majority, so colluders can neither move the period nor enlarge its downtime.
func getProvedDowntime(panel *apiv1.Panel, seatCount int) *apiv1.DowntimePeriod {
	var startsMs, endsMs, downsMs []int64
	for _, vote := range panel.Votes {
		if finding := vote.Ballot.Finding; finding != apiv1.Finding_FINDING_UNAVAILABLE && finding != apiv1.Finding_FINDING_GUILTY {
			continue
		}
		period := getVotedDowntime(panel, vote)
		for range vote.SeatCount {
			startsMs, endsMs, downsMs = append(startsMs, period.StartedAtMs), append(endsMs, period.EndedAtMs), append(downsMs, period.DownMs)
		}
	}
	if len(startsMs) < seatCount {
		return nil
	}
	slices.Sort(startsMs)
	slices.Sort(endsMs)
	slices.Sort(downsMs)
	startMs, endMs := startsMs[len(startsMs)-seatCount], endsMs[seatCount-1]
	return &apiv1.DowntimePeriod{StartedAtMs: startMs, EndedAtMs: endMs, DownMs: min(downsMs[len(downsMs)-seatCount], endMs-startMs)}
}

// evaluateDowntime waits briefly for the remaining seats, whose votes outweigh colluders that understate the downtime.
// Ejecting seats shorten nothing: colluders could otherwise add votes of downtime to end a jury that is about to eject.
func (c *rules2) evaluateDowntime(openCase *apiv1.Case, tally Tally) {
	panel := GetCurrentPanel(openCase)
	switch {
	case tally.Pending == 0 && tally.countAdverse() >= c.getMajority():
		c.concludeCase(openCase, c.recordDowntime(openCase, panel))
	case tally.Pending == 0:
		c.redrawPanel(openCase)
	case tally.Unavailable >= int(c.parameters.SupermajoritySeats):
		panel.DeadlineRound = min(panel.DeadlineRound, uint64(c.sealedRound)+c.countRounds(2*minVotingPeriod))
	case tally.Unavailable >= c.getMajority():
		c.shortenDeadline(openCase, panel)
	}
}

// recordDowntime takes the pay for what a majority proved, and returns the verdict. Only what a supermajority proved
// counts toward a later ejection, which would otherwise be as likely as one wrong majority.
func (c *rules2) recordDowntime(openCase *apiv1.Case, panel *apiv1.Panel) apiv1.Verdict {
	proof := newCaseEffect(DowntimeProved, openCase)
	panel.Downtime = getProvedDowntime(panel, c.getMajority())
	proof.Downtime = panel.Downtime.CloneVT()
	c.addEffect(proof)

	record := c.ensureRecord(proof.RelayID)
	if period := getProvedDowntime(panel, int(c.parameters.SupermajoritySeats)); openCase.SharedOutage {
		record.Downtime = nil
	} else if period != nil {
		if counted := subtractExemptPeriods(&apiv1.SampleSummary{Downtime: period}, c.ledger.ListExemptPeriods(proof.RelayID)); counted != nil {
			record.Downtime = appendDowntime(record.Downtime, counted.Downtime)
		}
	}
	accused, _ := c.ledger.GetRelayStanding(proof.RelayID)
	if c.isUnreachable(panel) && accused.Service < ServicePaused && accused.Status != apiv1.RelayStatus_RELAY_STATUS_UNBONDING {
		return apiv1.Verdict_VERDICT_SUSPENDED
	}
	return apiv1.Verdict_VERDICT_UNPAID
}

// appendDowntime merges the two neighbors with the shortest span when the list is full, which only weakens the claim.
func appendDowntime(periods []*apiv1.DowntimePeriod, added *apiv1.DowntimePeriod) []*apiv1.DowntimePeriod {
	periods = append(periods, added)
	slices.SortStableFunc(periods, func(first, second *apiv1.DowntimePeriod) int {
		return cmp.Compare(first.StartedAtMs, second.StartedAtMs)
	})
	if len(periods) <= maxDowntimePeriods {
		return periods
	}
	getSpanMs := func(index int) int64 { return periods[index+1].EndedAtMs - periods[index].StartedAtMs }
	var shortest int
	for index := range len(periods) - 1 {
		if getSpanMs(index) < getSpanMs(shortest) {
			shortest = index
		}
	}
	first, second := periods[shortest], periods[shortest+1]
	first.DownMs = max(first.DownMs, second.DownMs, first.DownMs+second.DownMs-GetOverlapMs(first, second.StartedAtMs, second.EndedAtMs))
	first.EndedAtMs = max(first.EndedAtMs, second.EndedAtMs)
	return slices.Delete(periods, shortest+1, shortest+2)
}

func (c *Court) isUnreachable(panel *apiv1.Panel) bool {
	return countSeats(panel, (*apiv1.CastVote).GetIsUnreachable) >= c.getMajority()
}

// getUnreachableTimeMs returns 0 without a majority. Colluders that vote late cannot move the result past every honest vote.
func (c *Court) getUnreachableTimeMs(panel *apiv1.Panel) int64 {
	var timesMs []int64
	for _, vote := range panel.GetVotes() {
		if vote.Ballot.GetIsUnreachable() {
			timesMs = append(timesMs, slices.Repeat([]int64{vote.CastAtMs}, int(vote.SeatCount))...)
		}
	}
	if len(timesMs) < c.getMajority() {
		return 0
	}
	slices.Sort(timesMs)
	return timesMs[len(timesMs)-c.getMajority()]
}

// overlapsSharedOutage includes the epoch before the case, in which its evidence may have been gathered.
func (c *Court) overlapsSharedOutage(openCase *apiv1.Case) bool {
	outageTime := c.ledger.GetLastSharedOutageTime(protocol.RelayID(openCase.AccusedId))
	return outageTime != 0 && outageTime >= protocol.Timestamp(openCase.OpenedAtMs).Add(-c.epochLength)
}

// showsSharedOutage reports whether a majority found the accused down, and over half of those seats could not reach many
// of their control relays either. Under rules 1 no ballot has these fields.
func (c *Court) showsSharedOutage(panel *apiv1.Panel, tally Tally) bool {
	return tally.countDowntime() >= c.getMajority() && 2*countSeats(panel, witnessesSharedOutage) > tally.countDowntime()
}

func witnessesSharedOutage(ballot *apiv1.CastVote) bool {
	return ballot.Finding == apiv1.Finding_FINDING_UNAVAILABLE && ballot.UnreachableControlCount > 0 &&
		100*uint64(ballot.UnreachableControlCount) >= rules.UnreachableControlPercent*uint64(ballot.ControlCount)
}

// selectMajorityHint returns the hint that a majority of a jury's seats gave, or nil.
func (c *Court) selectMajorityHint(panel *apiv1.Panel) *apiv1.SamplingHint {
	for _, vote := range panel.GetVotes() {
		hint := vote.Ballot.Samples.GetHint()
		if countSeats(panel, func(ballot *apiv1.CastVote) bool { return ballot.Samples.GetHint().EqualVT(hint) }) >= c.getMajority() {
			return hint.CloneVT()
		}
	}
	return nil
}

// backdateSuspicion takes a period that a jury proved or a sentinel alleges, or nil. A restart does not count.
func (c *rules2) backdateSuspicion(openCase *apiv1.Case, period *apiv1.DowntimePeriod) {
	if period.GetEndedAtMs()-period.GetStartedAtMs() > rules.GetExcusedRestart(c.epochLength).Milliseconds() {
		openCase.SuspectedSinceMs = min(openCase.SuspectedSinceMs, period.StartedAtMs)
	}
}

// applyPathFaults sends a sentinel's accusation of path faults to a jury, unless flags have obtained one. The sentinel
// is as certain as a juror, and a screening would miss a relay that fails a tenth of its subscriptions.
func (c *rules2) applyPathFaults(openCase *apiv1.Case) {
	if slices.ContainsFunc(openCase.Panels, isJury) || openCase.IsConfirmed && openCase.Charge == apiv1.Charge_CHARGE_DROPPING {
		return
	}
	for _, evidence := range openCase.SentinelEvidence {
		if !evidence.Record.HasPathFaults {
			continue
		}
		openCase.SamplingHint = evidence.Record.Samples.Hint.CloneVT()
		if hasLivePanel(openCase) || openCase.NextPanelKind == apiv1.PanelKind_PANEL_KIND_SCREENING {
			openCase.RedrawCount = 0
			c.enqueueCase(openCase, apiv1.PanelKind_PANEL_KIND_FIRST_JURY)
		}
	}
}

// delaysSampling reports whether a case's first panel would sample too early. Intermittent downtime must outlast an excused
// outage, which takes longer than its proof. After a verdict on a record, the sentinel's next one would replace the panel.
func (c *rules2) delaysSampling(waiting *apiv1.Case) bool {
	switch hint := waiting.SamplingHint; {
	case len(waiting.Panels) > 0 || waiting.IsConfirmed:
		return false
	case hint != nil:
		return waiting.RulesVersion < 3 && !hint.IsMostlyDown && !hint.IsAged && c.now.Sub(protocol.Timestamp(waiting.SuspectedSinceMs)) < rules.GetDowntimeWatch(c.epochLength)
	}
	return waiting.PreviousVerdict == apiv1.Verdict_VERDICT_UNPAID && !IsSupported(waiting) && uint64(c.sealedRound) < waiting.QueuedRound+c.countRounds(c.epochLength)
}

// getHintedSeatMessages returns a seat's message budget. A repeated jury no longer assumes that the accused is mostly down.
func getHintedSeatMessages(waiting *apiv1.Case) uint64 {
	hint, count := waiting.SamplingHint, uint64(rules.DowntimeSeatMessages)
	if hint.IsMostlyDown && !slices.ContainsFunc(waiting.Panels, isJury) {
		count = rules.OutageSeatMessages
	}
	if hint.IsLate && !hint.IsTotal { // A control receives each batch of a whole window too.
		count *= 3
	} else if hint.IsLate || hint.IsAged || !hint.IsTotal {
		count *= 2
	}
	return count
}
