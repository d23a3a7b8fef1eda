package trials

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/sim/adversary"
	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/trials/world"
)

func TestJuriesWithLimitedTicketsEjectAgedAndLateDroppers(t *testing.T) {
	t.Parallel()
	run, err := scenario.Load("testdata/aged_and_late.toml")
	require.NoError(t, err)
	result, err := world.Run(t.Context(), world.Config{Scenario: run, Traffic: world.NewTraffic(run), Seed: 1, EndsAtLastEjection: true})
	require.NoError(t, err)
	require.Len(t, result.Droppers, 3)
	for _, dropper := range result.Droppers {
		require.True(t, isEjectedWithin(dropper, adversary.PromiseEpochCount*run.Run.EpochS.Duration()), dropper.Table.Strategy)
	}
	require.NoError(t, checkHonestMembership(result))
}
