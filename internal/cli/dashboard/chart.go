package dashboard

import (
	"fmt"
	"math"
	"strings"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/figures"
)

// The plot area within the SVG view box of templates/chart.html.
const (
	plotLeft, plotRight = 44.0, 432.0
	plotTop, plotBottom = 10.0, 150.0

	maxBarWidth        = 28.0
	maxXLabelCount     = 6
	maxYIntervalCount  = 4
	barWidthPerSpacing = 0.72
)

// A chartKind selects bars for an amount per epoch, or a line for a level.
type chartKind int

const (
	barChart chartKind = iota
	lineChart
)

// chart is the geometry of one series over epochs.
type chart struct {
	Title, StatusClass string
	XTicks, YTicks     []tick
	Columns            []column
	IsLine             bool
	// LinePath and AreaPath are SVG path data.
	LinePath, AreaPath string
}

type tick struct {
	Position float64
	Label    string
}

// column is one epoch: the area that selects it, and its bar or point.
type column struct {
	Left, Width, Center                  float64
	BarLeft, BarWidth, BarTop, BarHeight float64
	// Epoch and Value are formatted.
	Epoch, Value string
	IsUnknown    bool
}

// newChart plots getValue for every epoch of the range. An epoch without an element has a bar of 0, or a gap in the
// line. getValue must accept nil.
func newChart[Record any, Element interface {
	*Record
	GetEpoch() uint64
}](title string, kind chartKind, statusClass string, epochs *apiv1.EpochRange, elements []Element, getValue func(Element) uint64) chart {
	c := chart{Title: title, StatusClass: statusClass, IsLine: kind == lineChart}
	if elements = figures.FillEpochs(elements, epochs.FirstEpoch, epochs.LastEpoch); len(elements) == 0 {
		return c
	}
	var maxValue uint64
	for _, element := range elements {
		maxValue = max(maxValue, getValue(element))
	}
	yStep := chooseStep(float64(maxValue), maxYIntervalCount)
	yIntervalCount := max(1, math.Ceil(float64(maxValue)/yStep))
	getY := func(value float64) float64 {
		return roundCoordinate(plotBottom - (plotBottom-plotTop)*value/(yStep*yIntervalCount))
	}
	for interval := range int(yIntervalCount) + 1 {
		c.YTicks = append(c.YTicks, tick{Position: getY(float64(interval) * yStep), Label: formatCompact(float64(interval) * yStep)})
	}

	firstEpoch, epochCount := epochs.FirstEpoch, float64(len(elements))
	spacing := (plotRight - plotLeft) / epochCount
	getX := func(epoch uint64) float64 { return plotLeft + spacing*(float64(epoch-firstEpoch)+0.5) }
	xStep := uint64(chooseStep(epochCount, maxXLabelCount))
	for epoch := (firstEpoch + xStep - 1) / xStep * xStep; epoch <= epochs.LastEpoch; epoch += xStep {
		c.XTicks = append(c.XTicks, tick{Position: roundCoordinate(getX(epoch)), Label: formatNumber(epoch)})
	}

	barWidth := min(spacing*barWidthPerSpacing, maxBarWidth)
	for index, element := range elements {
		epoch := firstEpoch + uint64(index)
		x, y := getX(epoch), getY(float64(getValue(element)))
		plotted := column{
			Left: roundCoordinate(x - spacing/2), Width: roundCoordinate(spacing), Center: roundCoordinate(x),
			BarLeft: roundCoordinate(x - barWidth/2), BarWidth: roundCoordinate(barWidth), BarTop: y, BarHeight: roundCoordinate(plotBottom - y),
			Epoch: formatNumber(epoch), Value: formatNumber(getValue(element)),
		}
		if c.IsLine && element == nil {
			plotted.Value, plotted.IsUnknown = "not recorded", true
		}
		c.Columns = append(c.Columns, plotted)
	}
	if c.IsLine {
		c.LinePath, c.AreaPath = buildPaths(c.Columns)
	}
	return c
}

// GetLastColumn returns nil for an empty chart.
func (c chart) GetLastColumn() *column {
	if len(c.Columns) == 0 {
		return nil
	}
	return &c.Columns[len(c.Columns)-1]
}

// buildPaths starts a subpath for each run of known columns.
func buildPaths(columns []column) (linePath, areaPath string) {
	var line, area strings.Builder
	for index, point := range columns {
		if point.IsUnknown {
			continue
		}
		if index == 0 || columns[index-1].IsUnknown {
			fmt.Fprintf(&line, "M%v %v", point.Center, point.BarTop)
			fmt.Fprintf(&area, "M%v %v", point.Center, plotBottom)
		}
		fmt.Fprintf(&line, "L%v %v", point.Center, point.BarTop)
		fmt.Fprintf(&area, "L%v %v", point.Center, point.BarTop)
		if index == len(columns)-1 || columns[index+1].IsUnknown {
			fmt.Fprintf(&area, "V%vZ", plotBottom)
		}
	}
	return line.String(), area.String()
}

// chooseStep returns the smallest of 1, 2, 5, 10, 20, ... that covers extent in maxIntervalCount intervals.
func chooseStep(extent, maxIntervalCount float64) float64 {
	for power := 1.0; ; power *= 10 {
		for _, factor := range []float64{1, 2, 5} {
			if factor*power*maxIntervalCount >= extent {
				return factor * power
			}
		}
	}
}

func roundCoordinate(coordinate float64) float64 { return math.Round(coordinate*10) / 10 }
