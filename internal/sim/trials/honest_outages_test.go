package trials

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/sim/trials/world"
)

func runOutage(t *testing.T, tested *experiment, length float64) *world.Result {
	return runSmallNetwork(t, func(config *world.Config) {
		config.Traffic = world.NewTraffic(config.Scenario)
		tested.adjust(config)
		config.OutageRelayCount, config.Outage.Length = 2, config.Outage.Length*length
	})
}

func TestExcusedOutagesEjectNobody(t *testing.T) {
	t.Parallel()
	for _, tested := range listHonestOutageExperiments() {
		t.Run(tested.name, func(t *testing.T) {
			t.Parallel()
			result := runOutage(t, tested, 1)
			require.NoError(t, checkHonestMembership(result))
			require.Positive(t, result.JuryCount)
		})
	}
}

func TestOutageOfThreeEpochsEjects(t *testing.T) {
	t.Parallel()
	tested := listHonestOutageExperiments()[6]
	require.Positive(t, runOutage(t, tested, 3).Verdicts[apiv1.Verdict_VERDICT_EJECTED], tested.name)
}
