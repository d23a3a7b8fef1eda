package adversary

import (
	"time"

	"github.com/streamjury/streamjury/internal/sim/scenario"
)

// The figures of the promises. The judge states them itself, so that no change to the product can loosen it.
const (
	// MinDropperLoss is the loss from which ejection is promised, and under which a dropper counts as held.
	MinDropperLoss = 0.10
	// MaxHonestLossRate is the most that an honest relay loses in any window of one epoch's length.
	MaxHonestLossRate = 0.01
	// PromiseEpochCount is the period of the ejection deadline, of a held dropper's loss and of the audit budget.
	PromiseEpochCount = 3
)

// GetExcusedOutage returns the length of the one outage in PromiseEpochCount epochs that costs a relay only its pay.
func GetExcusedOutage(epochLength time.Duration) time.Duration { return epochLength + epochLength/4 }

// GetMaxUnpaidPay returns the most that a dropper may keep and count as unpaid: the pay for what it delivered, and for
// the MaxHonestLossRate that costs no relay anything.
func GetMaxUnpaidPay(earnedPay, assignedPay float64) float64 {
	return earnedPay + MaxHonestLossRate*assignedPay
}

// Requirement is the outcome that a dropper must meet. It follows from the scenario alone, never from the run.
// The zero value requires nothing: the dropper's loss and pay are only reported.
type Requirement struct {
	// RequiresEjection requires an ejection within PromiseEpochCount epochs of the first drop, or an accepted alternative.
	RequiresEjection bool `json:"requires_ejection,omitempty"`
	// AcceptsHeld accepts a loss under MinDropperLoss in every PromiseEpochCount epochs.
	AcceptsHeld bool `json:"accepts_held,omitempty"`
	// AcceptsUnpaid accepts that the dropper loses the pay for what it did not deliver.
	AcceptsUnpaid bool `json:"accepts_unpaid,omitempty"`
	// RequiresUnpaid requires that, whether or not the dropper is ejected.
	RequiresUnpaid bool `json:"requires_unpaid,omitempty"`
	ForbidsSlash   bool `json:"forbids_slash,omitempty"`
	// RequiresNetLoss requires that the dropper loses more than it is paid from its first drop.
	RequiresNetLoss bool `json:"requires_net_loss,omitempty"`
	// ServesAllAuditors marks a dropper that only receipts of billed accounts can penalize.
	ServesAllAuditors bool `json:"serves_all_auditors,omitempty"`
}

// GetRequirement returns the outcome that the dropper must meet.
func (d *Dropper) GetRequirement() Requirement {
	table := d.table
	if table.RecognizesAuditors {
		return Requirement{ServesAllAuditors: true, ForbidsSlash: true}
	}
	requirement := Requirement{RequiresEjection: table.DropFraction >= MinDropperLoss, AcceptsUnpaid: table.RecognizesRelays && d.ShowsOnlyPathFaults()}
	switch table.Strategy {
	case scenario.StrategyOldSubscriptions, scenario.StrategyCloseOld, scenario.StrategyOldFeeds, scenario.StrategyUnsampledAges, scenario.StrategyEstablishedOnly:
		if table.SubscriptionAgeS.Duration() > d.epochLength/5 && table.Variant != scenario.VariantConnectionAge {
			return Requirement{ServesAllAuditors: true}
		}
		requirement.AcceptsHeld = true
	case scenario.StrategyInvalidFrame, scenario.StrategyCaseAware, scenario.StrategySampleAware,
		scenario.StrategyReportExhaustion, scenario.StrategyRotatingStreams, scenario.StrategyMixedFaults:
		requirement.AcceptsHeld = true
	case scenario.StrategyWebSocketOnly:
		// Its few WebSocket subscribers may get less than their share of the traffic, and it has no others to add.
		requirement.RequiresEjection, requirement.AcceptsHeld = min(table.DropFraction, d.webSocketFraction) >= MinDropperLoss, true
	case scenario.StrategyPhantomAudience:
		requirement.AcceptsUnpaid = true
	case scenario.StrategyDeclaredGaps:
		requirement.ForbidsSlash = true
	case scenario.StrategyFakeOutage:
		window := PromiseEpochCount * d.epochLength
		unexcused := d.sumOffTime(window) - d.sumOffTime(GetExcusedOutage(d.epochLength))
		requirement.RequiresUnpaid, requirement.RequiresEjection = requirement.RequiresEjection, unexcused >= MinDropperLoss*window.Seconds()
	case scenario.StrategyExcusedGaps:
		return Requirement{RequiresUnpaid: requirement.RequiresEjection, ForbidsSlash: true}
	case scenario.StrategySentinelOnly, scenario.StrategyPeersOnly:
		return Requirement{} // Their subscribers lose less than MaxHonestLossRate. The other relays' outcomes are the test.
	case scenario.StrategyJoinAndLeave:
		return Requirement{RequiresNetLoss: !table.RecognizesRelays, RequiresUnpaid: table.RecognizesRelays}
	}
	return requirement
}

// sumOffTime returns the seconds of off phase in the window from the dropper's start. No window of that length has more.
func (d *Dropper) sumOffTime(window time.Duration) float64 {
	period := max(1, d.table.PeriodS.Duration())
	offS := d.table.DropFraction * period.Seconds()
	return float64(window/period)*offS + min(offS, (window%period).Seconds())
}

// ShowsOnlyPathFaults reports whether a failed network path could cause all that the dropper's victims see: refusals,
// closes, silence and lateness.
func (d *Dropper) ShowsOnlyPathFaults() bool {
	switch d.table.Strategy {
	case scenario.StrategyLate, scenario.StrategyBarelyLate, scenario.StrategyCloseOld, scenario.StrategyJoinAndLeave:
		return true
	case scenario.StrategyRandom:
		return d.table.DropFraction == 1 && d.table.Variant == scenario.VariantAllFrames
	case scenario.StrategyOnOff, scenario.StrategyPerConnectionRuns:
		return d.table.DropFraction == 1
	default:
		return d.table.Variant == scenario.VariantSilence || d.table.Variant == scenario.VariantRefuse || d.table.Variant == scenario.VariantRestart
	}
}
