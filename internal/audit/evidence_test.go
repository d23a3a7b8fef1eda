package audit

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat/distuv"
)

// getExceedanceRate returns how often the evidence ever reaches ln(1/tail) for a relay that loses allowanceCount
// allowances in clusters of clusterSize messages, while the auditor raises its rate after each miss.
func getExceedanceRate(allowanceCount float64, clusterSize int, tail float64) float64 {
	const trialCount, stepCount = 5000, 50
	random, exceedanceCount := newRandom(clusterSize), 0
	for range trialCount {
		var accumulated evidence
		for step, honestMean := 0, 3.0; step < stepCount; step++ {
			missedSampleCount := int(distuv.Poisson{Lambda: allowanceCount * honestMean / stepCount / float64(clusterSize), Src: random}.Rand())
			for range missedSampleCount {
				accumulated.addMisses(float64(clusterSize), honestMean)
			}
			if accumulated.getLogValue(1) >= -math.Log(tail) {
				exceedanceCount++
				break
			}
			honestMean = min(max(honestMean*(0.8+float64(missedSampleCount)), 3), 500)
		}
	}
	return float64(exceedanceCount) / trialCount
}

func TestEvidenceKeepsItsTailAtAnAdaptiveRateAndWithClusteredLoss(t *testing.T) {
	for _, clusterSize := range []int{1, 5, 40} {
		require.LessOrEqual(t, getExceedanceRate(1, clusterSize, 0.05), 0.05, "cluster size %d", clusterSize)
	}
	require.Greater(t, getExceedanceRate(5, 1, 0.05), 0.9, "five allowances must be detected")
}

func TestRelayThatGainsTrafficMaySpendTheLargerAllowanceOnItsOldStreams(t *testing.T) {
	grownTarget := newTarget()
	grownTarget.Streams = append(grownTarget.Streams, newTarget().Streams[0])
	grownTarget.Streams[20].SubscriberCount = uint32(10 * GetOwedDeliveries(newTarget()) / float64(grownTarget.Streams[20].MessagesPerEpoch))
	accused := dropAtRandom(0.1)
	for _, hasGrown := range []bool{false, true} {
		monitor := newSentinelModel(1, fullScaleDeliveries, nil).sentinel
		addReports(monitor, testStart, 0, 20, departure)
		relay, _ := monitor.SelectSuspect(testStart)
		examination := monitor.StartAudit(testStart, relay, newTarget())
		if hasGrown {
			examination.UpdateTarget(grownTarget)
		}
		_, isPositive := monitor.FinishAudit(runAudit(examination, newTarget(), accused, monitor.random), examination)
		require.Equal(t, !hasGrown, isPositive)
	}
}
