package audit

import (
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat/distuv"

	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// computeSharedProbability returns the probability that a survey shows a shared outage if downShare of the controls is unreachable.
func computeSharedProbability(survey outageSurvey, downShare float64) (probability float64) {
	for failedCount := range rules.ControlRelayCount + 1 {
		next, weight := survey, distuv.Binomial{N: rules.ControlRelayCount, P: downShare}.Prob(float64(failedCount))
		next.addResult(&seat{suspect: new(suspect), juror: new(Juror)}, SurveyEnded{AttemptCount: rules.ControlRelayCount, FailedCount: failedCount})
		if next.surveyCount == 0 {
			probability += weight * computeSharedProbability(next, downShare)
		} else if 100*next.worst.FailedCount >= rules.UnreachableControlPercent*next.worst.AttemptCount {
			probability += weight
		}
	}
	return probability
}

// In the worst case the colluders are the relays behind the partition. A case has at most two juries that meet a shared outage.
func TestTwoJuriesRarelyOverlookTheSmallestSharedOutage(t *testing.T) {
	const share = rules.ColludingStakePercent / 100.0
	wrongShare := share + (1-share)*(1-computeSharedProbability(outageSurvey{}, share))
	require.Less(t, 2*computeJuryError(wrongShare), court.MaxJuryError)
}

func TestOtherDroppersRarelyLookLikeASharedOutage(t *testing.T) {
	require.Less(t, computeSharedProbability(outageSurvey{}, 0.05), 0.22)
}
