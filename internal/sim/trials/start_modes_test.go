package trials

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/trials/world"
	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

// Every subscriber has the dropper's mode.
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
			if start == apiv1.Start_START_NEW {
				require.NoError(t, checkEjections(result))
			} else {
				expectedfailure.Require(t, "samples-use-one-start-mode", checkEjections(result), "not ejected within three epochs")
			}
			require.NoError(t, checkHonestMembership(result))
			require.NoError(t, checkAuditShare(result))
		})
	}
}
