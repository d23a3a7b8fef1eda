package audit

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat/distuv"

	"github.com/streamjury/streamjury/internal/protocol/rules"
)

func TestEvidenceWeightsSumToOne(t *testing.T) {
	sum := 0.0
	for _, class := range windowClasses {
		sum += class.weights[measureAnchored] + class.weights[measureOpening] + class.weights[measureMatched]
	}
	require.InDelta(t, 1, sum, 1e-9)
}

func TestJurorThresholdKeepsTheJuryBound(t *testing.T) {
	const colluding = rules.ColludingStakePercent / 100.0
	require.Less(t, distuv.Binomial{N: 21, P: colluding + (1-colluding)/jurorThreshold}.Survival(10), 1e-4)
}

// countProofs runs 1,000 audits for three epochs, of a relay that fails lossShare of the windows entirely. The auditor
// samples 30 times faster for a while after each failure.
func countProofs(lossShare, threshold float64) (proofCount int) {
	const epochLength, deliveriesPerS, windowMessages = 600 * time.Second, 50, 4
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		allowed := allowances{startedAt: scriptStart, periodLength: epochLength / periodsPerEpoch}
		gathered := evidence{weights: [measureCount]float64{1, 0}}
		var fastCount int
		for now := scriptStart; now.Sub(scriptStart) < rules.WindowEpochs*epochLength; fastCount-- {
			samplesPerS := 0.1
			if fastCount > 0 {
				samplesPerS *= 30
			}
			now = now.Add(scaleDuration(time.Second, random.ExpFloat64()/samplesPerS))
			if random.Float64() >= lossShare {
				continue
			}
			allowed.recordDeliveries(now, deliveriesPerS*epochLength.Seconds())
			sample := &Sample{openedAt: now, exposure: samplesPerS * windowMessages / deliveriesPerS}
			sample.loss[measureAnchored][classRelay], fastCount = windowMessages, 10
			if gathered.addSample(sample, &allowed); gathered.getLogValue(classRelay, &allowed) >= math.Log(threshold) {
				proofCount++
				break
			}
		}
	}
	return proofCount
}

func TestEvidenceSeparatesAllowedFromEjectedLoss(t *testing.T) {
	require.LessOrEqual(t, countProofs(rules.AllowedLoss, 20), 1000/20)
	require.Greater(t, countProofs(rules.EjectedLoss, 20), 990)
}
