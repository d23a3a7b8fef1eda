package audit

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat/distuv"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// Evidence bounds every tail, so the tests compare it with testTail, at which few trials show a violation.
	testTail = 0.02
	// refutationProbability is the binomial tail below which an exceedance count refutes testTail.
	refutationProbability = 1e-3
	quietStream           = protocol.StreamID(6)
)

// requireTailBound runs trialCount trials, each of which returns its highest log evidence.
func requireTailBound(t *testing.T, trialCount int, runTrial func(seed int) float64) {
	t.Helper()
	exceedanceCount := 0
	for seed := range trialCount {
		if runTrial(seed) >= -math.Log(testTail) {
			exceedanceCount++
		}
	}
	require.Greater(t, distuv.Binomial{N: float64(trialCount), P: testTail}.Survival(float64(exceedanceCount-1)), refutationProbability,
		"%d of %d trials reached the log evidence of tail %g", exceedanceCount, trialCount, testTail)
}

// newQuietStreamTarget adds quietStream, which has 1% of the deliveries and 0.1 messages in the longest window.
func newQuietStreamTarget() *apiv1.AuditTarget {
	target := newUniformTarget(int(quietStream) - 1)
	target.Streams = append(target.Streams, &apiv1.AuditStream{StreamId: uint32(quietStream), SponsorId: 1, MessagesPerEpoch: 2, SubscriberCount: 150})
	return target
}

// listFullAllowanceRelays returns relays that fail exactly HonestLossFraction of their deliveries in every epoch.
// Those with a rateFactor of weightMargin use up that margin too.
func listFullAllowanceRelays() map[string]*honestRelay {
	independent, grownTarget := newConstantCondition(HonestLossFraction), newUniformTarget(5)
	for _, stream := range grownTarget.Streams {
		stream.MessagesPerEpoch *= 3
	}
	periodicStall := func(epochs float64, _ protocol.StreamID) float64 {
		return newIntervalCondition(0, HonestLossFraction)(math.Mod(10*epochs, 1), 0)
	}
	return map[string]*honestRelay{
		"independent loss":                {target: newTarget(), drop: independent, rateFactor: weightMargin},
		"burst at the start of an epoch":  {target: newUniformTarget(1), drop: newBurstCondition(0), rateFactor: weightMargin},
		"burst across a window boundary":  {target: newTarget(), drop: newBurstCondition(0.495), rateFactor: weightMargin},
		"loss at 3 times the rate":        {target: newTarget(), drop: independent, rateFactor: 3},
		"quiet stream dropped":            {target: newQuietStreamTarget(), drop: newStreamCondition(quietStream)},
		"independent delay":               {target: newTarget(), delay: independent, rateFactor: weightMargin},
		"delay at 3 times the rate":       {target: newTarget(), delay: independent, rateFactor: 3},
		"stalls after the rate has grown": {target: newUniformTarget(5), laterTarget: grownTarget, stall: periodicStall, rateFactor: 3},
		"quiet stream refused":            {target: newQuietStreamTarget(), refuse: newStreamCondition(quietStream)},
	}
}

func TestSentinelEvidenceKeepsItsTailAtTheFullLossAllowance(t *testing.T) {
	for name, accused := range listFullAllowanceRelays() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireTailBound(t, 40, accused.getSentinelLogEvidence)
		})
	}
}

func TestJurorEvidenceKeepsItsTailAtTheFullLossAllowance(t *testing.T) {
	for name, accused := range listFullAllowanceRelays() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, charge := range []apiv1.Charge{dropping, unavailable} {
				requireTailBound(t, 500, func(seed int) float64 { return accused.getJurorLogEvidence(seed, charge) })
			}
		})
	}
}

// With many streams few samples repeat a stream that has failed, so an earlier failure and the outage form one group.
func TestPermittedOutageAfterOtherFailuresIsExcused(t *testing.T) {
	const trialCount = 60
	late := newConstantCondition(HonestLossFraction)
	for name, newRelay := range map[string]func(startEpochs float64) honestRelay{
		"late messages and a stall": func(startEpochs float64) honestRelay {
			return honestRelay{delay: late, stall: newIntervalCondition(startEpochs, startEpochs+1)}
		},
		"short restart and an outage": func(startEpochs float64) honestRelay {
			return honestRelay{refuse: newIntervalCondition(0.01, 0.02, startEpochs, startEpochs+1)}
		},
		"late messages, an outage and slow reconnection": func(startEpochs float64) honestRelay {
			return honestRelay{delay: late, refuse: func(epochs float64, stream protocol.StreamID) float64 {
				return newIntervalCondition(startEpochs, startEpochs+1+0.05*float64(stream%5))(epochs, stream)
			}}
		},
		"late messages, an outage and a short restart": func(startEpochs float64) honestRelay {
			return honestRelay{delay: late, refuse: newIntervalCondition(startEpochs, startEpochs+1, startEpochs+1.4, startEpochs+1.5)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range trialCount {
				accused := newRelay(0.3 + 0.3*float64(seed)/trialCount)
				accused.target, accused.networkDeliveries = newUniformTarget(200), 1_000_000
				require.Less(t, accused.getSentinelLogEvidence(seed), -math.Log(SentinelTail), "sentinel, seed %d", seed)
				require.Less(t, accused.getJurorLogEvidence(seed, unavailable), -math.Log(JurorTail), "juror, seed %d", seed)
			}
		})
	}
}

// A failure on a healthy stream, and the successes that follow it, must not split the outage of the other streams.
func TestPartitionFromSomePublishersAmongOtherFailuresIsExcused(t *testing.T) {
	stall := func(epochs float64, stream protocol.StreamID) float64 {
		if stream%5 != 0 {
			return 0
		}
		return newIntervalCondition(0.2, 1.2)(epochs, stream)
	}
	late, refused := newConstantCondition(HonestLossFraction), newConstantCondition(HonestLossFraction/2)
	for name, accused := range map[string]honestRelay{
		"late messages, 5 equal streams":    {target: newUniformTarget(5), stall: stall, delay: late},
		"late messages, 20 unequal streams": {target: newTarget(), stall: stall, delay: late},
		"refusals, 5 equal streams":         {target: newUniformTarget(5), stall: stall, refuse: refused},
		"refusals, 20 unequal streams":      {target: newTarget(), stall: stall, refuse: refused},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireTailBound(t, 40, accused.getSentinelLogEvidence)
			requireTailBound(t, 500, func(seed int) float64 { return accused.getJurorLogEvidence(seed, unavailable) })
		})
	}
}

func TestPermittedOutageFourEpochsAfterASuspensionIsNotChronic(t *testing.T) {
	courtCase := newCase(jury, dropping)
	courtCase.PriorCaseCount, courtCase.PriorSuspensionCount = 1, 1
	courtCase.FirstSuspensionAtMs = int64(testStart.Add(-testEpoch * 29 / 10))
	// The outage includes the voting deadline.
	accused := failDuring(func(elapsed time.Duration) bool { return elapsed > testEpoch*11/10 })
	require.Zero(t, getShare(collectBallots(courtCase, 2*testEpoch, accused, 50), chronic))
}
