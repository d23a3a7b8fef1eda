package court

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// ActivateRules3 selects rules version 3, also for the open cases. Rules 2 must be in force.
func (c *Court) ActivateRules3() {
	c.rulesVersion = 3
	for _, openCase := range c.cases {
		openCase.RulesVersion = c.rulesVersion
		c.markChanged(openCase)
	}
}

// RequestConnectionTest asks for a jury that tries to reach a suspended relay. It has no Effects.
func (c *Court) RequestConnectionTest(accusedID protocol.RelayID) {
	if openCase := c.caseByAccused[accusedID]; openCase != nil {
		openCase.NeedsConnectionTest = true
		c.markChanged(openCase)
	}
}

// SkipRound takes the place of SealRound for a round that took no real time, so that it counts toward no period.
func (c *Court) SkipRound(round protocol.Round, now protocol.Timestamp) {
	c.sealedRound, c.now = round, now
	for _, openCase := range c.cases {
		if openCase.QueuedRound++; openCase.Status == apiv1.CaseStatus_CASE_STATUS_VOTING {
			GetCurrentPanel(openCase).DeadlineRound++
		}
		c.markChanged(openCase)
	}
}

// HasConfirmedDropping reports whether a panel has seen a fault in a case that examines dropping.
func HasConfirmedDropping(openCase *apiv1.Case) bool {
	return openCase.GetIsConfirmed() && openCase.Charge == apiv1.Charge_CHARGE_DROPPING
}

func (c *Court) isDormant(accusedID uint32) bool {
	accused, _ := c.ledger.GetRelayStanding(protocol.RelayID(accusedID))
	return accused.IsDormant
}

// hasWaitTimeout reports whether a case whose accused cannot be sampled expires like any other. An active relay cannot
// choose to have streams. One that stays away can choose to return, so a charge of dropping waits for it.
func (c *Court) hasWaitTimeout(waiting *apiv1.Case) bool {
	accused, _ := c.ledger.GetRelayStanding(protocol.RelayID(waiting.AccusedId))
	isIdle := accused.Service == ServicePaused && accused.Status == apiv1.RelayStatus_RELAY_STATUS_ACTIVE
	isAway := accused.IsDormant || accused.Status == apiv1.RelayStatus_RELAY_STATUS_MAINTENANCE
	return c.rulesVersion >= 3 && (isIdle || isAway && waiting.Charge != apiv1.Charge_CHARGE_DROPPING)
}

// subtractExemptPeriods returns what proved establishes outside of exemptPeriods, or nil if that is nothing.
func subtractExemptPeriods(proved *apiv1.SampleSummary, exemptPeriods []*apiv1.DowntimePeriod) *apiv1.SampleSummary {
	proved = proved.CloneVT()
	period := proved.Downtime
	for _, exempt := range exemptPeriods {
		isExempt := func(timeMs int64) bool { return exempt.StartedAtMs <= timeMs && timeMs <= exempt.EndedAtMs }
		if isExempt(proved.IntermittentUntilMs) {
			proved.IntermittentUntilMs = exempt.StartedAtMs
		}
		if period.EndedAtMs < exempt.StartedAtMs || period.StartedAtMs > exempt.EndedAtMs {
			continue
		}
		if period.DownMs -= GetOverlapMs(period, exempt.StartedAtMs, exempt.EndedAtMs); period.DownMs <= 0 {
			return nil
		}
		if isExempt(period.StartedAtMs) {
			period.StartedAtMs = exempt.EndedAtMs
		} else if isExempt(period.EndedAtMs) {
			period.EndedAtMs = exempt.StartedAtMs
		}
	}
	return proved
}
