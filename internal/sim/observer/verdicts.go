package observer

import (
	"fmt"
	"slices"
	"strings"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sim/record"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

// promisedJurySize is the number of seats that P1 promises.
const promisedJurySize = 21

// GetVerdictName returns a verdict in lower case, without its prefix.
func GetVerdictName(verdict apiv1.Verdict) string { return formatEnum(verdict, "VERDICT_") }

func formatEnum(value fmt.Stringer, prefix string) string {
	return strings.ToLower(strings.TrimPrefix(value.String(), prefix))
}

// IsEjection reports whether verdict removes the accused for good.
func IsEjection(verdict apiv1.Verdict) bool {
	return verdict == apiv1.Verdict_VERDICT_EJECTED || verdict == apiv1.Verdict_VERDICT_EJECTED_AND_SLASHED
}

// CountEjectingSeats returns the seats of panel whose holders voted to eject. It counts the drawn seats, and does not
// trust a vote's own seat count.
func CountEjectingSeats(panel *apiv1.Panel) (seatCount int) {
	votesToEject := map[uint32]bool{}
	for _, vote := range panel.GetVotes() {
		finding := vote.GetBallot().GetFinding()
		if finding == apiv1.Finding_FINDING_GUILTY || finding == apiv1.Finding_FINDING_UNAVAILABLE && vote.ExceedsExcusedDowntime {
			votesToEject[vote.JurorId] = true
		}
	}
	for _, holder := range panel.GetSeats() {
		if votesToEject[holder] {
			seatCount++
		}
	}
	return seatCount
}

func (o *Observer) countFlags(accusation *apiv1.Case) {
	if added := len(accusation.Flags) - o.flagCounts[accusation.Id]; added > 0 {
		o.record.FlagCount += added
		o.flagCounts[accusation.Id] += added
	}
}

func (o *Observer) recordPanel(accusation *apiv1.Case) {
	o.countFlags(accusation)
	if len(accusation.Panels) == 0 {
		return
	}
	panel := accusation.Panels[len(accusation.Panels)-1]
	if panel.Kind == apiv1.PanelKind_PANEL_KIND_SCREENING {
		o.record.ScreeningCount++
	} else {
		o.record.JuryCount++
	}
	for _, holder := range panel.Seats {
		o.record.SeatCount++
		if o.isCartel(holder) {
			o.record.CartelSeatCount++
		}
	}
}

func (o *Observer) recordVerdict(closed *apiv1.Case, reportedAt time.Duration) (isEjection bool) {
	o.countFlags(closed)
	delete(o.flagCounts, closed.Id)
	o.markPartiesChanged(closed)
	o.record.VerdictCounts[GetVerdictName(closed.Verdict)]++
	o.record.SentinelRecordCount += len(closed.SentinelEvidence)
	o.measureRecordWait(closed, reportedAt)
	o.closedCases = append(o.closedCases, closed)
	accused := o.getOutcome(closed.AccusedId)
	accused.SlashedAmount += protocol.Amount(closed.SlashedAmount)
	switch closed.Verdict {
	case apiv1.Verdict_VERDICT_SUSPENDED:
		accused.SuspensionCount++
		o.suspensionTimes[closed.AccusedId] = append(o.suspensionTimes[closed.AccusedId], reportedAt)
	case apiv1.Verdict_VERDICT_ACQUITTED, apiv1.Verdict_VERDICT_DISMISSED:
		if len(closed.SentinelEvidence) > 0 || closed.AbsenceEvidence != nil {
			break
		}
		for _, flag := range closed.Flags {
			o.getOutcome(flag.FlaggerId).LostDeposits += protocol.Amount(flag.Deposit)
			if o.isCartel(flag.FlaggerId) {
				o.record.RefutedCartelFlagCount++
			}
		}
	}
	if !IsEjection(closed.Verdict) {
		return false
	}
	if accused.EjectedAt == nil {
		accused.EjectedAt = &reportedAt
	}
	for _, panel := range closed.Panels {
		if len(panel.Seats) == promisedJurySize && 2*CountEjectingSeats(panel) > promisedJurySize {
			return true
		}
	}
	o.AddProblem("P1: case %d ejected relay %d without the majority of a %d-seat jury", closed.Id, closed.AccusedId, promisedJurySize)
	return true
}

// measureRecordWait converts the case's ledger times by the time at which its verdict was reported.
func (o *Observer) measureRecordWait(closed *apiv1.Case, reportedAt time.Duration) {
	index := slices.IndexFunc(closed.SentinelEvidence, func(evidence *apiv1.SentinelEvidence) bool { return !evidence.GetRecord().GetHasPathFaults() })
	if index < 0 {
		return
	}
	convertTime := func(timeMs int64) time.Duration {
		return reportedAt + time.Duration(timeMs-closed.ClosedAtMs)*time.Millisecond
	}
	wait := workload.Interval{Start: convertTime(closed.SentinelEvidence[index].FiledAtMs), End: reportedAt}
	var running *apiv1.Panel
	filedAt := wait.Start
	for _, panel := range closed.Panels {
		if drawnAt := convertTime(panel.DrawnAtMs); drawnAt >= wait.Start {
			wait.End = min(wait.End, drawnAt)
		} else if len(panel.Seats) > 0 {
			running = panel
		}
	}
	// No false flag can cause a follow-up jury, which continues the case of a record of declared loss. A record of skips must replace it.
	if running.GetKind() == apiv1.PanelKind_PANEL_KIND_FOLLOW_UP_JURY && closed.SentinelEvidence[index].GetRecord().GetCharge() == apiv1.Charge_CHARGE_UNAVAILABLE {
		wait.Start = min(wait.End, max(wait.Start, convertTime(getLastVoteMs(running))))
	}
	relayIndex, _ := o.FindRelayIndex(closed.AccusedId) // recordFinalRelay reports an unknown relay.
	o.record.RecordWaits = append(o.record.RecordWaits, record.RecordWait{Interval: wait, RelayIndex: relayIndex, FollowUpTime: wait.Start - filedAt})
}

// getLastVoteMs returns the time of the draw for a panel without votes.
func getLastVoteMs(panel *apiv1.Panel) int64 {
	lastMs := panel.DrawnAtMs
	for _, vote := range panel.Votes {
		lastMs = max(lastMs, vote.CastAtMs)
	}
	return lastMs
}

func (o *Observer) markPartiesChanged(closed *apiv1.Case) {
	o.changedRelayIDs[closed.AccusedId] = true
	for _, flag := range closed.Flags {
		o.changedRelayIDs[flag.FlaggerId] = true
	}
	for _, panel := range closed.Panels {
		for _, vote := range panel.Votes {
			o.changedRelayIDs[vote.JurorId] = true
		}
	}
}
