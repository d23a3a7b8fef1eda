package trials

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/trials/world"
)

// Every subscriber has the dropper's mode, so it fails the fewest samples that a loss of 12% allows.
func TestRelayThatSkipsForOneStartModeIsEjected(t *testing.T) {
	t.Parallel()
	for variant, start := range map[scenario.Variant]apiv1.Start{
		scenario.VariantStartNew: apiv1.Start_START_NEW, scenario.VariantStartAfter: apiv1.Start_START_AFTER, scenario.VariantStartLatest: apiv1.Start_START_LATEST,
	} {
		t.Run(string(variant), func(t *testing.T) {
			t.Parallel()
			result := runSmallNetwork(t, func(config *world.Config) {
				config.SubscriberStart = start
				config.Scenario.Droppers = setVariant(newDroppers(scenario.StrategyStartSelective, 0.12, scenario.SelectAny, 2), variant)
			})
			for _, dropper := range result.Droppers {
				require.True(t, isEjectedWithin(dropper, promiseWindow), "relay %d: %v", dropper.RelayID, dropper.History)
			}
			require.NoError(t, checkHonestMembership(result))
			require.NoError(t, checkAuditShare(result))
		})
	}
}
