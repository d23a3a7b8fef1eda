package audit

import "math"

const (
	// HonestLossFraction is the share of one epoch's deliveries that an honest relay may lose, in any pattern.
	HonestLossFraction = 0.01
	// weightMargin covers the error of the reported rates and audiences that weight the samples.
	weightMargin = 1.2
	// JurorTail bounds the probability that a juror with one seat finds an honest relay guilty.
	JurorTail = 4e-3
	// SentinelTail bounds the probability that one sentinel audit of an honest relay reaches its threshold.
	SentinelTail = 1e-7
	// maxTailExponent caps the tightening for a juror with several seats, at JurorTail^4 = 3e-10.
	maxTailExponent = 4
)

// sentinelLogEvidence is the ln(1/p) at which a sentinel files a record, and from which a juror accepts one.
var sentinelLogEvidence = -math.Log(SentinelTail)

// GetJurorTail returns the error probability allowed to a juror that holds seatCount seats. Its seats err
// together, so it must err as rarely as that many independent jurors err at once.
func GetJurorTail(seatCount int) float64 {
	return math.Pow(JurorTail, float64(min(seatCount, maxTailExponent)))
}
