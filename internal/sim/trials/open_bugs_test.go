package trials

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/sim/adversary"
	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/trials/world"
	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

const promiseWindow = adversary.PromiseEpochCount * 10 * time.Minute

// runSmallNetwork runs the quick scenario with 100 relays and billed subscribers, and without its churn, droppers and false flags.
func runSmallNetwork(t *testing.T, adjust func(*world.Config)) *world.Result {
	t.Helper()
	run := loadQuickScenario(t)
	divideWorkload(run, 3)
	run.Droppers, run.Churn, run.Cartel.FlagsPerMin, run.Subscribers.BilledFraction = nil, scenario.Churn{}, 0, 1
	config := world.Config{Scenario: run, Seed: 1}
	adjust(&config)
	for index := range run.Droppers {
		run.Droppers[index].StartMinS, run.Droppers[index].StartMaxS = 60, 90
	}
	config.Traffic = world.NewTraffic(run)
	result, err := world.Run(t.Context(), config)
	require.NoError(t, err)
	return result
}

// checkEjections requires the ejection of every relay that lost a tenth of its deliveries.
func checkEjections(result *world.Result) error {
	dropperCount, remainingCount := 0, 0
	for _, dropper := range result.Droppers {
		if dropper.MaxLoss >= adversary.MinDropperLoss {
			if dropperCount++; !isEjectedWithin(dropper, promiseWindow) {
				remainingCount++
			}
		}
	}
	if remainingCount > 0 {
		return fmt.Errorf("%d of %d relays that lost at least 10%% were not ejected within three epochs", remainingCount, dropperCount)
	}
	return nil
}

func checkHonestPay(result *world.Result) error {
	if ratio := slices.Min(slices.Concat(result.HonestPayRatios, result.LossyPayRatios)); ratio < minHonestPayRatio {
		return fmt.Errorf("an honest relay kept %.1f%% of its pay, expected at least 99%%", 100*ratio)
	}
	return nil
}

func checkDropperPay(result *world.Result) error {
	var kept, limit float64
	for _, dropper := range result.Droppers {
		if !dropper.IsEjected() {
			kept, limit = kept+dropper.KeptPay, limit+dropper.PayTolerance+adversary.GetMaxUnpaidPay(dropper.EarnedPay, dropper.AssignedPay)
		}
	}
	if kept > limit {
		return fmt.Errorf("the remaining droppers kept %.0f of pay, expected at most %.0f", kept, limit)
	}
	return nil
}

func checkHonestMembership(result *world.Result) error {
	if count := result.Verdicts[apiv1.Verdict_VERDICT_EJECTED] + result.Verdicts[apiv1.Verdict_VERDICT_EJECTED_AND_SLASHED]; count > 0 {
		return fmt.Errorf("%d honest relays were ejected", count)
	}
	return nil
}

// maxHonestLoss is three deposits. A peer flags a relay with a poor link in about one run of six, and so more often in four runs with a probability of 0.5%.
const maxHonestLoss = 3 * 50

func TestHonestPeersRarelyLoseADeposit(t *testing.T) {
	t.Parallel()
	var total world.Result
	for seed := range uint64(4) {
		total.HonestNetGain += min(0, runSmallNetwork(t, func(config *world.Config) {
			config.Seed = seed + 1
			removeSentinel(config)
		}).HonestNetGain)
	}
	require.NoError(t, checkHonestDeposits(&total))
}

func checkHonestDeposits(result *world.Result) error {
	if result.HonestNetGain < -maxHonestLoss {
		return fmt.Errorf("honest relays lost %d more in deposits than they earned in rewards and seat fees", -result.HonestNetGain)
	}
	return nil
}

func checkAuditShare(result *world.Result) error {
	if share, _ := result.GetAuditShares(promiseWindow); share >= maxAuditShare {
		return fmt.Errorf("audit messages were %.2f%% of the deliveries of three epochs, expected under 1%%", 100*share)
	}
	return nil
}

// addBilledLiars places them on the positions of targetCount honest relays.
func addBilledLiars(run *scenario.Scenario, subscriberShare float64, targetCount int) {
	cartel := &run.Cartel
	cartel.SubscriberShare, cartel.BilledFraction, cartel.SubscriberPlacement, cartel.FlagTargetCount = subscriberShare, 1, scenario.PlacementChase, targetCount
}

// setLossOnSmallStreams puts the 1% of three in ten relays on streams with ten subscribers, beside streams with 2,000.
func setLossOnSmallStreams(config *world.Config) {
	run := config.Scenario
	run.Relays.LossyFraction, run.Relays.LossyPattern = 0.3, scenario.LossOneStream
	run.Tiers[0].Count, run.Tiers[0].SubscribersPerStream, run.Tiers[1].Count, run.Tiers[1].SubscribersPerStream = 10, 2000, 40, 10
	for index := range run.Tiers {
		run.Tiers[index].MessagesPerS, run.Tiers[index].LognormalSigma, run.Tiers[index].ActiveFraction = 0.2, 0, 1
	}
}

func addUnreachableRelay(config *world.Config) {
	config.Scenario.Droppers = setVariant(newDroppers(scenario.StrategyFakeOutage, 1, scenario.SelectAny, 1), scenario.VariantRefuse)
}

func addRandomDroppers(config *world.Config) {
	config.Scenario.Droppers = setVariant(newDroppers(scenario.StrategyRandom, 0.15, scenario.SelectAny, 5), scenario.VariantSkip)
}

func addLoadChange(run *scenario.Scenario, factor float64, duration scenario.Seconds) {
	run.Events = []scenario.Event{{Kind: scenario.EventRateChange, AtS: 120, DurationS: duration, Factor: factor, StreamFraction: 1}}
}

type promiseTest struct {
	name         string
	adjust       func(*world.Config)
	checkPromise func(*world.Result) error
}

// These are the controls of TestOpenBugs: its networks without their triggers.
func TestSmallNetworkKeepsItsPromises(t *testing.T) {
	t.Parallel()
	for _, test := range []promiseTest{
		{"random droppers", addRandomDroppers, func(result *world.Result) error {
			return errors.Join(checkEjections(result), checkAuditShare(result))
		}},
		{"deep fall in load", func(config *world.Config) {
			config.Scenario.Run.WarmupS = config.Scenario.Run.EpochS
			addRandomDroppers(config)
			addLoadChange(config.Scenario, 0.03, config.Scenario.Run.DurationS)
		}, checkAuditShare},
		{"billed liars", func(config *world.Config) {
			addRandomDroppers(config)
			config.Scenario.Cartel.SubscriberShare, config.Scenario.Cartel.BilledFraction = 0.15, 1
		}, func(result *world.Result) error { return errors.Join(checkEjections(result), checkAuditShare(result)) }},
		{"unreachable relay", addUnreachableRelay, checkEjections},
		{"colluders that refuse every sample of the sentinel", func(config *world.Config) {
			addUnreachableRelay(config)
			newCartelTactic(scenario.StrategySentinelOnly, scenario.VariantRefuse, 1, 0.15)(config)
		}, checkEjections},
		{"allowed loss while the load rises", func(config *world.Config) {
			config.Scenario.Relays.LossyFraction = 0.5
			addLoadChange(config.Scenario, 10, config.Scenario.Run.DurationS)
		}, checkHonestPay},
		{"allowed loss while the load rises and falls", func(config *world.Config) {
			config.Scenario.Relays.LossyFraction, config.Scenario.Relays.LossyPattern = 0.5, scenario.LossIndependent
			addLoadChange(config.Scenario, 10, 600)
		}, checkHonestPay},
		{"allowed loss with few billed accounts", func(config *world.Config) {
			config.Scenario.Relays.LossyFraction, config.Scenario.Relays.LossyPattern, config.Scenario.Subscribers.BilledFraction = 0.5, scenario.LossOneStream, 0.05
		}, checkHonestPay},
		{"loss on small streams", setLossOnSmallStreams, checkHonestMembership},
		{"random droppers that serve auditors", func(config *world.Config) {
			addRandomDroppers(config)
			newAuditorRecognition(1)(config)
			config.Scenario.Relays.LossyFraction = 0
		}, func(result *world.Result) error { return errors.Join(checkDropperPay(result), checkHonestPay(result)) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			require.NoError(t, test.checkPromise(runSmallNetwork(t, test.adjust)))
		})
	}
}

// After the fall in load, a burst of 1% of the preceding epoch length is more than 1% of its own epoch.
func TestBurstCostsPayOnlyInAnEpochAboveTheAllowance(t *testing.T) {
	t.Parallel()
	result := runSmallNetwork(t, func(config *world.Config) {
		config.Scenario.Relays.LossyFraction, config.Scenario.Relays.LossyPattern = 0.5, scenario.LossOneBurst
		addLoadChange(config.Scenario, 5, 480)
	})
	var allowedCount, deductedCount int
	for _, epoch := range result.LossyEpochs {
		if epoch.Loss > adversary.MaxHonestLossRate && epoch.DeductedPay > 0 {
			deductedCount++
		} else if epoch.Loss > 0 && epoch.Loss <= adversary.MaxHonestLossRate {
			allowedCount++
			require.LessOrEqual(t, epoch.DeductedPay, (1-minHonestPayRatio)*epoch.AssignedPay, "loss %.2f%%", 100*epoch.Loss)
		}
	}
	require.Positive(t, allowedCount)
	require.Positive(t, deductedCount)
}

// Each name is that of a file in journal/bugs.
func TestOpenBugs(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name            string
		adjust          func(*world.Config)
		checkPromise    func(*world.Result) error
		expectedPattern string
	}{
		{"allowed-loss-costs-pay", func(config *world.Config) {
			config.Scenario.Relays.LossyFraction, config.Scenario.Relays.LossyPattern, config.Scenario.Subscribers.BilledFraction = 0.5, scenario.LossOneSubscriber, 0.05
		}, checkHonestPay, "an honest relay kept"},
		{"billed-liars-burn-honest-pay", func(config *world.Config) {
			config.Scenario.Relays.LossyFraction = 0
			addBilledLiars(config.Scenario, 0.15, 3)
		}, checkHonestPay, "an honest relay kept"},
		{"confined-loss-stays-paid", func(config *world.Config) {
			config.Scenario.Droppers = setVariant(newDroppers(scenario.StrategyHotStreams, 0.1, scenario.SelectAny, 5), scenario.VariantSilence)
			newAuditorRecognition(1)(config)
		}, checkDropperPay, "the remaining droppers kept"},
		{"idle-tickets-eject-honest-relay", func(config *world.Config) {
			setLossOnSmallStreams(config)
			config.Scenario.Relays.LossyFraction = 0.1 // The budget could not complete the proofs against more.
			addBilledLiars(config.Scenario, 0.5, 60)
		}, checkHonestMembership, "honest relays were ejected"},
		{"path-fault-droppers-stay", func(config *world.Config) {
			config.Scenario.Droppers = setVariant(newDroppers(scenario.StrategyLate, 0.15, scenario.SelectAny, 5), scenario.VariantPeriodic)
		}, checkEjections, "not ejected within three epochs"},
		{"waves-of-skippers-stay", func(config *world.Config) {
			config.Scenario.Droppers = setVariant(newDroppers(scenario.StrategyAuditAware, 0.12, scenario.SelectAny, 30), scenario.VariantSkip)
		}, checkEjections, "not ejected within three epochs"},
		{"confined-loss-escapes-samples", func(config *world.Config) {
			config.Scenario.Droppers = setVariant(newDroppers(scenario.StrategyEstablishedOnly, 0.15, scenario.SelectAny, 5), scenario.VariantSkip)
			config.Scenario.Droppers[0].PeriodS = 900
		}, checkEjections, "not ejected within three epochs"},
		{"colluders-fake-shared-outage", func(config *world.Config) {
			addUnreachableRelay(config)
			newCartelTactic(scenario.StrategySentinelOnly, scenario.VariantRefuse, 0.5, 0.15)(config)
		}, checkEjections, "not ejected within three epochs"},
		{"provoked-flags-cost-deposits", func(config *world.Config) {
			removeSentinel(config)
			newCartelTactic(scenario.StrategyPeersOnly, scenario.VariantSkip, 1, 0.4)(config)
		}, checkHonestDeposits, "more in deposits"},
		{"audit-traffic-exceeds-limit", func(config *world.Config) {
			addRandomDroppers(config)
			addLoadChange(config.Scenario, 0.03, config.Scenario.Run.DurationS)
		}, checkAuditShare, "audit messages were"},
		{"idle-tickets-raise-audit-budget", func(config *world.Config) {
			addRandomDroppers(config)
			cartel := &config.Scenario.Cartel
			cartel.SubscriberShare, cartel.BilledFraction, cartel.SubscriberPlacement = 0.15, 1, scenario.PlacementHotStreams
		}, checkAuditShare, "audit messages were"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			var violation error
			for seed := uint64(1); seed <= 8 && violation == nil; seed++ {
				violation = test.checkPromise(runSmallNetwork(t, func(config *world.Config) {
					config.Seed = seed
					test.adjust(config)
				}))
			}
			expectedfailure.Require(t, test.name, violation, test.expectedPattern)
		})
	}
}

// A small network misses some droppers for other causes, so only those whose case became one of downtime count.
func TestRestartDoesNotDelayAnEjectionForSkips(t *testing.T) {
	t.Parallel()
	var violation error
	for seed := uint64(0); seed < maxScenarioSeeds && violation == nil; seed++ {
		result := runSmallNetwork(t, func(config *world.Config) {
			removeSentinel(config)
			config.Seed, config.EndsAtLastEjection = seed, true
			config.Scenario.Droppers = setVariant(newDroppers(scenario.StrategyRandom, 0.11, scenario.SelectAny, 3), scenario.VariantSkip)
			config.Scenario.Churn.RestartPerEpoch, config.Scenario.Churn.RestartDowntimeS = 0.5, 30
		})
		for _, dropper := range result.Droppers {
			hasFollowUp := slices.ContainsFunc(dropper.History, func(line string) bool { return strings.Contains(line, "FOLLOW_UP_JURY") })
			if hasFollowUp && !isEjectedWithin(dropper, promiseWindow) {
				violation = fmt.Errorf("with seed %d, relay %d got a follow-up jury and no ejection for its skips", seed, dropper.RelayID)
			}
		}
	}
	require.NoError(t, violation)
}
