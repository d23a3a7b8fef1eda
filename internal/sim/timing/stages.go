package timing

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"time"
)

// lastMachineCount is the number of a stage's last machines that a summary describes.
const lastMachineCount = 3

// StageSummary has its times in seconds since the first machine started. A stage starts when half of the machines have
// finished the previous one.
type StageSummary struct {
	Stage  Stage   `json:"stage"`
	StartS float64 `json:"start_s"`
	// HalfS, NinetyS and LastS count an unfinished machine with the time of its last sample.
	HalfS              float64 `json:"half_s"`
	NinetyS            float64 `json:"ninety_s"`
	LastS              float64 `json:"last_s"`
	UnfinishedMachines []int   `json:"unfinished_machines,omitempty"`
	// UsageByDuty covers all machines from StartS to NinetyS.
	UsageByDuty  map[string]Usage `json:"usage_by_duty"`
	LastMachines []MachineSummary `json:"last_machines"`
	// Overloaded lists the machines that had almost no idle time from StartS to NinetyS.
	Overloaded []MachineSummary `json:"overloaded,omitempty"`
}

// MachineSummary describes one machine in one stage.
type MachineSummary struct {
	Machine            int     `json:"machine"`
	Duty               string  `json:"duty"`
	EndS               float64 `json:"end_s"`
	VerifyMicroseconds float64 `json:"verify_us"`
	Usage              Usage   `json:"usage"`
}

// SummarizeStages takes records by machine index, and stops after a stage that half of the machines did not finish.
func SummarizeStages(records map[int]*Record) (summaries []StageSummary) {
	records = maps.Clone(records)
	maps.DeleteFunc(records, func(_ int, record *Record) bool { return record == nil || len(record.Samples) == 0 })
	if len(records) == 0 {
		return nil
	}
	origin := slices.MinFunc(slices.Collect(maps.Values(records)), func(a, b *Record) int { return a.Samples[0].Time.Compare(b.Samples[0].Time) }).Samples[0].Time
	startS := 0.0
	for _, stage := range ListStages() {
		summary, machineCount := summarizeStage(records, stage, origin, startS)
		if machineCount == 0 {
			continue
		}
		if summaries = append(summaries, summary); stage != StageDrain { // The ledger's check runs beside the drain.
			startS = summary.HalfS
		}
		if 2*len(summary.UnfinishedMachines) > machineCount {
			break
		}
	}
	return summaries
}

func summarizeStage(records map[int]*Record, stage Stage, origin time.Time, startS float64) (summary StageSummary, machineCount int) {
	summary = StageSummary{Stage: stage, StartS: startS, UsageByDuty: map[string]Usage{}}
	measureUntil := func(endS float64, records ...*Record) Usage {
		return MeasureUsage(origin.Add(time.Duration(startS*1e9)), origin.Add(time.Duration(endS*1e9)), records...)
	}
	describeMachine := func(machine int, endS float64) MachineSummary {
		record := records[machine]
		return MachineSummary{Machine: machine, Duty: record.Duty, EndS: endS, VerifyMicroseconds: record.VerifyMicroseconds, Usage: measureUntil(endS, record)}
	}
	var machines []MachineSummary
	byDuty, indexes := map[string][]*Record{}, slices.Sorted(maps.Keys(records))
	for _, machine := range indexes {
		record := records[machine]
		byDuty[record.Duty] = append(byDuty[record.Duty], record)
		end, hasWork := record.StageEnds[stage]
		if !hasWork {
			continue
		}
		if end.IsZero() {
			summary.UnfinishedMachines, end = append(summary.UnfinishedMachines, machine), record.Samples[len(record.Samples)-1].Time
		}
		machines = append(machines, describeMachine(machine, end.Sub(origin).Seconds()))
	}
	if len(machines) == 0 {
		return summary, 0
	}
	slices.SortStableFunc(machines, func(a, b MachineSummary) int { return cmp.Compare(a.EndS, b.EndS) })
	getEnd := func(share float64) float64 { return machines[int(math.Ceil(share*float64(len(machines))))-1].EndS }
	summary.HalfS, summary.NinetyS, summary.LastS = getEnd(0.5), getEnd(0.9), getEnd(1)
	summary.LastMachines = machines[max(0, len(machines)-lastMachineCount):]
	for duty, group := range byDuty {
		summary.UsageByDuty[duty] = measureUntil(summary.NinetyS, group...)
	}
	for _, machine := range indexes {
		if described := describeMachine(machine, summary.NinetyS); described.Usage.IsOverloaded() {
			summary.Overloaded = append(summary.Overloaded, described)
		}
	}
	return summary, len(machines)
}

// WriteStages prints summaries.
func WriteStages(output io.Writer, summaries []StageSummary) {
	for _, stage := range summaries {
		fmt.Fprintf(output, "%s: from %.1f s; half done at %.1f s, 90%% at %.1f s, all at %.1f s\n", stage.Stage, stage.StartS, stage.HalfS, stage.NinetyS, stage.LastS)
		for _, duty := range slices.Sorted(maps.Keys(stage.UsageByDuty)) {
			fmt.Fprintf(output, "  %s: %s\n", duty, stage.UsageByDuty[duty])
		}
		last := stage.LastMachines[len(stage.LastMachines)-1]
		fmt.Fprintf(output, "  last, machine %d (%s, %.0f µs a signature): %s\n", last.Machine, last.Duty, last.VerifyMicroseconds, last.Usage)
		overloaded := map[string][]int{}
		for _, machine := range stage.Overloaded {
			overloaded[machine.Duty] = append(overloaded[machine.Duty], machine.Machine)
		}
		for _, duty := range slices.Sorted(maps.Keys(overloaded)) {
			fmt.Fprintf(output, "  overloaded: %s machines %v\n", duty, overloaded[duty])
		}
		if len(stage.UnfinishedMachines) > 0 {
			fmt.Fprintf(output, "  unfinished: machines %v\n", stage.UnfinishedMachines)
		}
	}
}
