package trials

import (
	"fmt"
	"io"
	"math"
	"strconv"
	"text/tabwriter"
)

// Unit selects how a figure is printed.
type Unit uint8

// The units.
const (
	UnitCount Unit = iota
	UnitSeconds
	UnitPercent
	UnitProbability
)

// Target is the range that a promise allows. The zero value sets no target.
type Target struct {
	IsSet    bool
	Min, Max float64
}

func newMaxTarget(limit float64) Target { return Target{IsSet: true, Min: math.Inf(-1), Max: limit} }

func newMinTarget(limit float64) Target { return Target{IsSet: true, Min: limit, Max: math.Inf(1)} }

// Figure is one measured result of one experiment.
type Figure struct {
	Experiment string
	Measure    string
	// Dropper and Column locate the figure in the Markdown tables. Without a Column it appears there only if it is missed.
	Dropper, Column string
	// TrialCount is set for a rate.
	TrialCount int
	Unit       Unit
	Estimate
	Target Target
}

// IsMissed reports whether the measured value is outside the target.
func (f Figure) IsMissed() bool {
	return f.Target.IsSet && !(f.Value >= f.Target.Min && f.Value <= f.Target.Max)
}

// Report holds the figures of all experiments, in their order.
type Report struct{ Figures []Figure }

// ListMisses returns the figures that miss their target.
func (r *Report) ListMisses() (misses []Figure) {
	for _, figure := range r.Figures {
		if figure.IsMissed() {
			misses = append(misses, figure)
		}
	}
	return misses
}

// WriteTable writes one line for each figure.
func (r *Report) WriteTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	experiment := ""
	for _, figure := range r.Figures {
		if figure.Experiment != experiment {
			experiment = figure.Experiment
			fmt.Fprintf(table, "\n%s\tmeasured\t95%% interval\ttarget\t\n", experiment)
		}
		var outcome string
		if figure.IsMissed() {
			outcome = "MISSED"
		} else if figure.Target.IsSet {
			outcome = "met"
		}
		fmt.Fprintf(table, "  %s\t%s\t%s\t%s\t%s\n", figure.Measure, figure.Unit.formatValue(figure.Value), figure.formatInterval(), figure.formatTarget(), outcome)
	}
	return table.Flush()
}

func (f Figure) formatInterval() string {
	if f.Low == f.High {
		return ""
	}
	return f.Unit.formatValue(f.Low) + " to " + f.Unit.formatValue(f.High)
}

func (f Figure) formatTarget() string {
	switch {
	case !f.Target.IsSet:
		return ""
	case math.IsInf(f.Target.Max, 1):
		return ">= " + f.Unit.formatValue(f.Target.Min)
	default:
		return "<= " + f.Unit.formatValue(f.Target.Max)
	}
}

func (u Unit) formatValue(value float64) string {
	switch {
	case math.IsInf(value, 1):
		return "unbounded"
	case u == UnitSeconds:
		return fmt.Sprintf("%.0f s", value)
	case u == UnitPercent:
		return fmt.Sprintf("%.2f%%", 100*value)
	case u == UnitProbability:
		return strconv.FormatFloat(value, 'g', 3, 64)
	default:
		return fmt.Sprintf("%.0f", value)
	}
}
