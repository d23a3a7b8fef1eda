package audit

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	dropping    = apiv1.Charge_CHARGE_DROPPING
	unavailable = apiv1.Charge_CHARGE_UNAVAILABLE
	jury        = apiv1.PanelKind_PANEL_KIND_FIRST_JURY
	guilty      = apiv1.Finding_FINDING_GUILTY
	innocent    = apiv1.Finding_FINDING_INNOCENT
	chronic     = apiv1.Finding_FINDING_CHRONICALLY_UNAVAILABLE
	abstain     = apiv1.Finding_FINDING_ABSTAIN
)

// listHonestPatterns returns relays that lose exactly their 1% in each epoch.
func listHonestPatterns() map[string]behavior {
	target := newTarget()
	firstStreamShare := float64(target.Streams[0].MessagesPerEpoch) * float64(target.Streams[0].SubscriberCount) / GetOwedDeliveries(target)
	underReported := dropAtRandom(0.01)
	underReported.rateFactor = 3
	return map[string]behavior{
		"independent":    dropAtRandom(0.01),
		"one burst":      dropDuring(func(elapsed time.Duration) bool { return (elapsed+testEpoch-20*time.Second)%testEpoch < testEpoch/100 }),
		"one subscriber": {cutOffFraction: 0.01},
		"one stream": {drops: func(_, _ time.Duration, stream protocol.StreamID, random *rand.Rand) bool {
			return stream == 1 && random.Float64() < 0.01/firstStreamShare
		}},
		"thrice the reported traffic": underReported,
	}
}

func TestJurorRarelyFindsAnHonestRelayGuilty(t *testing.T) {
	for name, accused := range listHonestPatterns() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ballots := collectBallots(newCase(jury, dropping), 2*testEpoch, accused, 3000)
			require.LessOrEqual(t, getShare(ballots, guilty), JurorTail)
		})
	}
}

// isLateInPeriod is true in the last tenth of each third of an epoch, so that an audit starts with a clean period.
func isLateInPeriod(elapsed time.Duration) bool { return elapsed%(testEpoch/3) > testEpoch*3/10 }

func TestJurorFindsDroppersGuilty(t *testing.T) {
	for name, test := range map[string]struct {
		accused  behavior
		minShare float64
	}{
		"random 10%":           {dropAtRandom(0.1), 0.97},
		"total":                {dropAtRandom(1), 1},
		"subscriber selective": {behavior{cutOffFraction: 0.1}, 0.85},
		"on and off":           {dropDuring(func(elapsed time.Duration) bool { return elapsed%(100*time.Second) > 90*time.Second }), 0.8},
		"on and off, slowly":   {dropDuring(isLateInPeriod), 0.85},
	} {
		t.Run(name, func(t *testing.T) {
			require.GreaterOrEqual(t, getShare(collectBallots(newCase(jury, dropping), testEpoch, test.accused, 300), guilty), test.minShare)
		})
	}
}

func TestJurorCrossChecksWhenAFlagClaimsConcealment(t *testing.T) {
	courtCase := newCase(jury, dropping)
	courtCase.Flags[0].Accusation = &apiv1.FlagRelay{Samples: &apiv1.SampleSummary{ConcealedCount: 2}}
	require.Greater(t, getShare(collectBallots(courtCase, 2*testEpoch, behavior{cutOffFraction: 0.1, conceals: true}, 300), guilty), 0.85)
}

func TestCleanAuditLastsAnEpochAndARepeatCaseLonger(t *testing.T) {
	for priorCaseCount, expected := range []time.Duration{testEpoch, testEpoch * 3 / 2} {
		courtCase := newCase(jury, dropping)
		courtCase.PriorCaseCount = uint32(priorCaseCount)
		ballot := collectBallots(courtCase, 2*testEpoch, behavior{}, 1)[0]
		require.Equal(t, innocent, ballot.Finding)
		require.InDelta(t, expected.Milliseconds(), ballot.Samples.EndedAtMs-ballot.Samples.StartedAtMs, float64(testEpoch.Milliseconds())/5)
		require.Less(t, ballot.Samples.MessageCount, uint32(900))
	}
}

func TestJurorAbstainsOnLossThatItCannotProve(t *testing.T) {
	ballots := collectBallots(newCase(jury, dropping), 2*testEpoch, dropAtRandom(0.03), 300)
	require.Less(t, getShare(ballots, innocent), 0.2)
	require.Greater(t, getShare(ballots, abstain), 0.2)
	require.Greater(t, getShare(collectBallots(newCase(jury, dropping), 2*testEpoch, dropAtRandom(0.006), 300), innocent), 0.75)
}

func TestJurorKeepsItsBudget(t *testing.T) {
	for _, ballot := range collectBallots(newCase(jury, dropping), testEpoch, dropAtRandom(0.03), 200) {
		require.LessOrEqual(t, ballot.Samples.MessageCount, uint32(1020))
	}
}

func TestScreeningPassesDroppersAndDismissesHonestRelays(t *testing.T) {
	screening := newCase(apiv1.PanelKind_PANEL_KIND_SCREENING, dropping)
	require.Greater(t, getShare(collectBallots(screening, testEpoch/2, dropAtRandom(0.1), 300), guilty), 0.9)
	require.Greater(t, getShare(collectBallots(screening, testEpoch/2, dropDuring(isLateInPeriod), 300), guilty), 0.7)
	require.Less(t, getShare(collectBallots(screening, testEpoch/2, dropAtRandom(0.01), 300), guilty), 0.3)
}

func newSentinelCase(logEvidenceMillis uint32) *apiv1.Case {
	courtCase := newCase(jury, dropping)
	samples := &apiv1.SampleSummary{MissCount: 35, LogEvidenceMillis: logEvidenceMillis}
	courtCase.SentinelEvidence = []*apiv1.SentinelEvidence{{Record: &apiv1.SentinelRecord{Charge: dropping, Samples: samples}}}
	return courtCase
}

func TestSentinelRecordConvictsOnlyAtItsThresholdAndSlashesOnlyWithObservedLoss(t *testing.T) {
	require.Equal(t, innocent, collectBallots(newSentinelCase(16_118), testEpoch, behavior{}, 1)[0].Finding)
	unobserved := collectBallots(newSentinelCase(16_119), testEpoch, behavior{}, 1)[0]
	require.Equal(t, guilty, unobserved.Finding)
	require.False(t, unobserved.ObservedLoss)
	require.True(t, collectBallots(newSentinelCase(16_119), testEpoch, dropAtRandom(0.5), 1)[0].ObservedLoss)
}

func TestIsolatedJurorAbstains(t *testing.T) {
	for _, courtCase := range []*apiv1.Case{newCase(jury, dropping), newCase(jury, unavailable), newSentinelCase(20_000)} {
		require.Equal(t, 1.0, getShare(collectBallots(courtCase, testEpoch, behavior{isIsolated: true}, 20), abstain))
	}
}

func TestPermittedOutagesAreNeverChronic(t *testing.T) {
	for name, accused := range map[string]behavior{
		"one epoch": failDuring(func(elapsed time.Duration) bool { return elapsed > testEpoch/10 && elapsed < testEpoch*11/10 }),
		"a restart and an epoch": failDuring(func(elapsed time.Duration) bool {
			return elapsed < testEpoch/10 || (elapsed > testEpoch/2 && elapsed < testEpoch*3/2)
		}),
		"cut off from some publishers": {isDown: func(elapsed time.Duration, stream protocol.StreamID) bool {
			return stream%7 == 0 && elapsed < testEpoch
		}},
	} {
		t.Run(name, func(t *testing.T) {
			ballots := collectBallots(newCase(jury, unavailable), 2*testEpoch, accused, 200)
			require.Zero(t, getShare(ballots, chronic)+getShare(ballots, guilty))
		})
	}
}

func TestOutageInACaseOfDroppingIsChronic(t *testing.T) {
	ballots := collectBallots(newCase(jury, dropping), 2*testEpoch, failDuring(func(time.Duration) bool { return true }), 100)
	require.Equal(t, 1.0, getShare(ballots, chronic))
}

func TestLatenessIsChronicOnlyAboveTheAllowance(t *testing.T) {
	getChronicShare := func(fraction float64, jurorCount int) float64 {
		random := newRandom(1)
		accused := failDuring(func(time.Duration) bool { return random.Float64() < fraction })
		return getShare(collectBallots(newCase(jury, unavailable), 2*testEpoch, accused, jurorCount), chronic)
	}
	require.Greater(t, getChronicShare(0.1, 200), 0.9)
	require.LessOrEqual(t, getChronicShare(0.01, 1000), JurorTail)
}

func TestProlongedOrRepeatedOutagesAreChronic(t *testing.T) {
	for name, accused := range map[string]behavior{
		"for good":  failDuring(func(time.Duration) bool { return true }),
		"recurring": failDuring(func(elapsed time.Duration) bool { return elapsed%(200*time.Second) < 24*time.Second }),
	} {
		t.Run(name, func(t *testing.T) {
			require.Greater(t, getShare(collectBallots(newCase(jury, unavailable), 2*testEpoch, accused, 200), chronic), 0.9)
		})
	}
}

func TestPausedAuditorDoesNotCatchUp(t *testing.T) {
	juror := NewJurorAudit(testEpoch, Duty{Case: newCase(jury, dropping), SeatCount: 1, Deadline: testStart.Add(testEpoch)}, newTarget(), testStart, newRandom(1))
	sampleCount := 0
	for _, isDue := juror.Poll(testStart.Add(testEpoch / 2)); isDue; _, isDue = juror.Poll(testStart.Add(testEpoch / 2)) {
		sampleCount++
	}
	require.LessOrEqual(t, sampleCount, 2)
}
