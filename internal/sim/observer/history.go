package observer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/sim/record"
)

// recordHistories needs the final state for the launch time, and for the accusations that no event has shown.
func (o *Observer) recordHistories(state *FinalState) {
	cases := map[uint64]*apiv1.Case{}
	for _, described := range slices.Concat(state.OpenCases, o.closedCases) {
		cases[described.Id] = described
	}
	for _, id := range slices.Sorted(maps.Keys(cases)) {
		outcome := o.getOutcome(cases[id].AccusedId)
		outcome.History = append(outcome.History, o.listCaseSteps(cases[id], state.Status.GetLaunchTimeMs())...)
		slices.SortStableFunc(outcome.History, func(a, b record.CaseStep) int { return cmp.Compare(a.AtS, b.AtS) })
	}
}

func (o *Observer) listCaseSteps(described *apiv1.Case, launchTimeMs int64) (steps []record.CaseStep) {
	convertTime := func(timeMs int64) float64 { return float64(timeMs-launchTimeMs) / 1000 }
	addStep := func(timeMs int64, kind, detail string) {
		steps = append(steps, record.CaseStep{AtS: convertTime(timeMs), CaseID: described.Id, Kind: kind, Detail: detail})
	}
	for _, flag := range described.Flags {
		if !o.isCartel(flag.FlaggerId) {
			addStep(flag.FiledAtMs, "flag", describeAccusation(flag.GetAccusation().GetCharge(), flag.GetAccusation().GetSamples()))
		}
	}
	for _, evidence := range described.SentinelEvidence {
		filed, kind := evidence.GetRecord(), "record"
		if filed.GetHasPathFaults() {
			kind = "path_fault_accusation"
		}
		addStep(evidence.FiledAtMs, kind, describeAccusation(filed.GetCharge(), filed.GetSamples()))
	}
	for _, panel := range described.Panels {
		if len(panel.Seats) == 0 {
			continue // It was never drawn.
		}
		detail := fmt.Sprintf("%d messages a seat; %s by %.0f s", panel.SeatMessageBudget, describeVotes(panel), convertTime(getLastVoteMs(panel)))
		if confirmed := panel.Downtime; confirmed != nil {
			detail += fmt.Sprintf("; confirmed %.0f to %.0f s", convertTime(confirmed.StartedAtMs), convertTime(confirmed.EndedAtMs))
		}
		if panel.IsInterrupted {
			detail += "; interrupted"
		}
		addStep(panel.DrawnAtMs, formatEnum(panel.Kind, "PANEL_KIND_"), detail)
	}
	if len(steps) > 0 && described.Verdict != apiv1.Verdict_VERDICT_UNSPECIFIED {
		detail := GetVerdictName(described.Verdict)
		if described.SharedOutage {
			detail += "; it overlapped a shared outage"
		}
		addStep(described.ClosedAtMs, "verdict", detail)
	}
	return steps
}

func describeAccusation(charge apiv1.Charge, samples *apiv1.SampleSummary) string {
	return fmt.Sprintf("%s; %d of %d samples failed", formatEnum(charge, "CHARGE_"), samples.GetMissCount()+samples.GetUnavailableCount(), samples.GetSampleCount())
}

func describeVotes(panel *apiv1.Panel) string {
	seatCounts, parts := map[apiv1.Finding]uint32{}, []string{fmt.Sprintf("%d seats", len(panel.Seats))}
	for _, vote := range panel.Votes {
		seatCounts[vote.GetBallot().GetFinding()] += vote.SeatCount
	}
	for _, finding := range slices.Sorted(maps.Keys(seatCounts)) {
		parts = append(parts, fmt.Sprintf("%d %s", seatCounts[finding], formatEnum(finding, "FINDING_")))
	}
	return strings.Join(parts, ", ")
}
