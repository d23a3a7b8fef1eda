// Package runs summarizes the repeated measurements of a benchmark.
package runs

import "slices"

// GetMedian returns the median of a figure, or 0 without measurements.
func GetMedian[Measurement any](measurements []Measurement, getFigure func(Measurement) float64) float64 {
	var values []float64
	for _, measurement := range measurements {
		values = append(values, getFigure(measurement))
	}
	if slices.Sort(values); len(values) == 0 {
		return 0
	}
	return (values[(len(values)-1)/2] + values[len(values)/2]) / 2
}

// GetRatio returns the median of a figure for streamjury divided by its median for peer, or 0 without either.
func GetRatio[Measurement any](bySystem map[string][]Measurement, peer string, getFigure func(Measurement) float64) float64 {
	if peerMedian := GetMedian(bySystem[peer], getFigure); peerMedian != 0 {
		return GetMedian(bySystem["streamjury"], getFigure) / peerMedian
	}
	return 0
}
