package trials

import (
	"fmt"
	"io"
	"slices"
	"strings"
)

const outcomeColumn = "required outcome"

// markdownTable orders its rows and columns by their first cell.
type markdownTable struct {
	heading       string
	rows, columns []string
	cells         map[[2]string]string
}

func (t *markdownTable) setCell(row, column, text string) {
	if t.cells == nil {
		t.cells = map[[2]string]string{}
	}
	if !slices.Contains(t.rows, row) {
		t.rows = append(t.rows, row)
	}
	if !slices.Contains(t.columns, column) {
		t.columns = append(t.columns, column)
	}
	t.cells[[2]string{row, column}] = text
}

func (t *markdownTable) writeTo(text *strings.Builder) {
	if len(t.rows) == 0 {
		return
	}
	fmt.Fprintf(text, "\n| %s | %s |\n|%s\n", t.heading, strings.Join(t.columns, " | "), strings.Repeat("---|", 1+len(t.columns)))
	for _, row := range t.rows {
		fmt.Fprintf(text, "| %s |", row)
		for _, column := range t.columns {
			fmt.Fprintf(text, " %s |", t.cells[[2]string{row, column}])
		}
		text.WriteString("\n")
	}
}

// WriteMarkdown writes the tables of docs/benchmarks.md: the misses, the droppers of the plain experiments, those of the
// mixed ones, and the figures of each whole network. A missed figure is bold.
func (r *Report) WriteMarkdown(output io.Writer) error {
	misses, droppers := &markdownTable{heading: "missed"}, &markdownTable{heading: "experiment and dropper"}
	mixed, networks := &markdownTable{heading: "strategy"}, &markdownTable{heading: "experiment"}
	for _, figure := range r.Figures {
		value := figure.Unit.formatValue(figure.Value)
		if figure.TrialCount > 0 {
			value = fmt.Sprintf("%.0f of %d", figure.Value*float64(figure.TrialCount), figure.TrialCount)
		}
		if figure.IsMissed() {
			row := figure.Experiment + ": " + figure.Measure
			misses.setCell(row, "measured", figure.Unit.formatValue(figure.Value))
			misses.setCell(row, "95% interval", figure.formatInterval())
			misses.setCell(row, "target", figure.formatTarget())
			value = "**" + value + "**"
		}
		switch {
		case figure.Column == "":
		case figure.Dropper == "":
			networks.setCell(figure.Experiment, figure.Column, value)
		case !strings.Contains(figure.Experiment, "mixed"):
			droppers.setCell(figure.Experiment+": "+figure.Dropper, figure.Column, value)
		case figure.Column == outcomeColumn:
			mixed.setCell(figure.Dropper, figure.Experiment, value)
		}
	}
	var text strings.Builder
	for _, table := range []*markdownTable{misses, droppers, mixed, networks} {
		table.writeTo(&text)
	}
	_, err := io.WriteString(output, text.String())
	return err
}
