package trials

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"gonum.org/v1/gonum/floats"

	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/trials/world"
)

// The totals of the load `delivered`, which every generated workload has.
const (
	generatedStreamCount       = 40_000
	generatedSubscriptionCount = 2_000_000
	generatedDeliveriesPerS    = 300_000
)

// Only the first four of the generated workloads may guide a change of the audit. The others measure it.
const (
	generatedWorkloadCount = 12
	generatedPrefix        = "generated-"
)

func drawLogUniform(random *rand.Rand, minimum, maximum float64) float64 {
	return minimum * math.Pow(maximum/minimum, random.Float64())
}

// drawShares returns one share of a total for each tier, none of them under a fiftieth.
func drawShares(random *rand.Rand, tierCount int) []float64 {
	shares := make([]float64, tierCount)
	for index := range shares {
		shares[index] = drawLogUniform(random, 1, 25)
	}
	floats.Scale(1/floats.Sum(shares), shares)
	return shares
}

// generateWorkload returns the tiers and bursts of workload number index, as the text that follows base.toml.
func generateWorkload(index int) string {
	random := rand.New(rand.NewPCG(uint64(index), 1))
	hotCount, warmCount := int(drawLogUniform(random, 50, 1000)), int(drawLogUniform(random, 1000, 10_000))
	counts := []int{hotCount, warmCount, generatedStreamCount - hotCount - warmCount}
	subscriptionShares, deliveryShares := drawShares(random, len(counts)), drawShares(random, len(counts))
	var text strings.Builder
	for tier, count := range counts {
		subscriptionCount := subscriptionShares[tier] * generatedSubscriptionCount
		fmt.Fprintf(&text, "[[stream_tier]]\nname = \"tier%d\"\ncount = %d\nmessages_per_s = %f\nsubscribers_per_stream = %f\n",
			tier, count, deliveryShares[tier]*generatedDeliveriesPerS/subscriptionCount, subscriptionCount/float64(count))
		fmt.Fprintf(&text, "lognormal_sigma = %f\nactive_fraction = %f\nrelays_min = %d\nrelays_max = %d\npay_per_epoch = %d\n",
			drawLogUniform(random, 0.5, 1.8), drawLogUniform(random, 0.05, 1), []int{20, 8, 5}[tier], []int{30, 20, 9}[tier], []int{20_000, 2000, 200}[tier])
	}
	fmt.Fprintf(&text, "[[event]]\nkind = \"rate_change\"\nat_s = 20\nduration_s = 10\ninterval_s = %d\nend_s = 2880\nstream_fraction = %f\nfactor = %f\n",
		int(drawLogUniform(random, 30, 300)), drawLogUniform(random, 0.01, 0.1), drawLogUniform(random, 3, 30))
	return text.String()
}

// listGeneratedExperiments returns the headline's droppers on each generated workload, with up to a tenth of the honest
// relays near their allowance.
func listGeneratedExperiments() (experiments []*experiment) {
	for index := 1; index <= generatedWorkloadCount; index++ {
		name, random := fmt.Sprint(generatedPrefix, index), rand.New(rand.NewPCG(uint64(index), 2))
		lossyFraction, lossRate := drawLogUniform(random, 0.01, 0.1), drawLogUniform(random, 0.003, 0.009)
		experiments = append(experiments, &experiment{
			name: name, workload: "base " + name, runCount: 4, maxP99: 300 * time.Second,
			droppers: newDroppers(scenario.StrategyAuditAware, 0.1, scenario.SelectAny, 60),
			adjust: func(config *world.Config) {
				config.Scenario.Relays.LossyFraction, config.Scenario.Relays.LossyLossRate = lossyFraction, lossRate
			},
		})
	}
	return experiments
}
