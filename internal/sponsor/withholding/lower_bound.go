package withholding

import "math"

const (
	// maxBoundError bounds the probability that getLowerBound exceeds the true sum. It is about 2.4 standard errors.
	maxBoundError = 0.05
	// The scales run from minScaleMs, which rounding hides, to about five days.
	minScaleMs = 0.125
	scaleCount = 64
	scaleRatio = math.Sqrt2
)

// estimate is one receipt's unbiased contribution to a relay's loss.
type estimate struct{ valueMs, relativeVariance float64 }

// getLowerBound returns the Chernoff bound on the expected sum of independent estimates. It takes each as 1/relativeVariance
// events of a Poisson process. A further estimate never lowers the bound, and raises it by at most its value.
func getLowerBound(estimates []estimate) (boundMs float64) {
	for index := range scaleCount {
		scaleMs := minScaleMs * math.Pow(scaleRatio, float64(index))
		sumMs := scaleMs * math.Log(maxBoundError)
		for _, current := range estimates {
			if ratio := current.valueMs * current.relativeVariance / scaleMs; ratio > 0 {
				sumMs += current.valueMs * math.Log1p(ratio) / ratio
			} else {
				sumMs += current.valueMs
			}
		}
		boundMs = max(boundMs, sumMs)
	}
	return boundMs
}
