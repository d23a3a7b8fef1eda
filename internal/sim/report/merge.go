package report

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/record"
	"github.com/streamjury/streamjury/internal/sim/timing"
)

// run is the union of a run's partial results.
type run struct {
	*record.Measurements
	*record.CoordinatorRecord
	plan               *plan.Plan
	processCounts      map[plan.Role]int
	ledgerDowntimes    []record.LedgerDowntime
	unfinishedMachines []int
	machineCount       int
	toleratesFaults    bool
}

// ReadPartials reads every partial result in and below directories.
func ReadPartials(directories ...string) ([]*record.Partial, error) {
	var partials []*record.Partial
	for _, directory := range directories {
		err := filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
			if isPartial, _ := filepath.Match(record.PartialPattern, filepath.Base(path)); err != nil || !isPartial {
				return err
			}
			partial, err := record.ReadPartial(path)
			partials = append(partials, partial)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return partials, nil
}

// New merges partials, which must include the coordinator's, and judges the run. When a machine has several,
// a finished one counts, and otherwise the last.
func New(partials []*record.Partial) (*Report, error) {
	merged, err := mergePartials(partials)
	if err != nil {
		return nil, err
	}
	report := merged.measureRun()
	report.Stages = SummarizeStages(partials)
	merged.checkPromises(report)
	return report, nil
}

// SummarizeStages also accepts the partials of a run that failed in its set-up.
func SummarizeStages(partials []*record.Partial) []timing.StageSummary {
	records := map[int]*timing.Record{}
	for _, partial := range partials {
		records[partial.Machine] = partial.Timing
	}
	return timing.SummarizeStages(records)
}

func mergePartials(partials []*record.Partial) (*run, error) {
	byMachine := map[int]*record.Partial{}
	var coordinator *record.Partial
	for _, partial := range partials {
		if previous := byMachine[partial.Machine]; previous == nil || partial.IsFinished || !previous.IsFinished {
			byMachine[partial.Machine] = partial
			if partial.Coordinator != nil {
				coordinator = partial
			}
		}
	}
	if coordinator == nil {
		return nil, fmt.Errorf("none of the %d files named %s is the coordinator's", len(partials), record.PartialPattern)
	}
	if coordinator.LaunchTime == 0 {
		return nil, errors.New("the run did not reach traffic start")
	}
	if index := slices.IndexFunc(partials, func(partial *record.Partial) bool {
		return partial.PlanID != coordinator.PlanID || partial.LaunchTime != 0 && partial.LaunchTime != coordinator.LaunchTime
	}); index >= 0 {
		return nil, fmt.Errorf("a partial result of machine %d belongs to another run: it has plan_id %s and launch_time_ms %d, expected %s and %d",
			partials[index].Machine, partials[index].PlanID, partials[index].LaunchTime, coordinator.PlanID, coordinator.LaunchTime)
	}
	runPlan, err := plan.New(coordinator.Coordinator.Input)
	if err != nil {
		return nil, fmt.Errorf("scenario of the coordinator's partial result: %w", err)
	}
	for _, dropper := range coordinator.Coordinator.Droppers {
		if dropper.TableIndex < 0 || dropper.TableIndex >= len(runPlan.Scenario.Droppers) {
			return nil, fmt.Errorf("the coordinator's partial result names dropper table %d of %d", dropper.TableIndex, len(runPlan.Scenario.Droppers))
		}
	}
	merged := &run{
		Measurements: record.NewMeasurements(), CoordinatorRecord: coordinator.Coordinator,
		plan: runPlan, processCounts: map[plan.Role]int{}, unfinishedMachines: []int{},
	}
	for machine := range runPlan.Hosts {
		partial := byMachine[machine]
		if partial == nil || !partial.IsFinished {
			merged.unfinishedMachines = append(merged.unfinishedMachines, machine)
		}
		if partial == nil {
			continue
		}
		merged.machineCount++
		merged.Merge(partial.Measurements)
		merged.ledgerDowntimes = append(merged.ledgerDowntimes, partial.LedgerDowntimes...)
		merged.toleratesFaults = merged.toleratesFaults || partial.ToleratesFaults
		for role, count := range partial.ProcessCounts {
			merged.processCounts[role] += count
		}
	}
	return merged, nil
}
