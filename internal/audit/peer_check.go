package audit

import (
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
)

// planCheck returns the check with which a peer decides whether to flag suspect. The jury supplies the small tail.
func planCheck(now protocol.Timestamp, suspect *suspect) plan {
	epochLength := suspect.epochLength
	rule := checkRule{
		schedule: scheduleRule{initialSampleCount: 25, minFastPeriod: epochLength / 40, witnessCount: checkWitnessCount},
		fastRate: 1200, slowRate: 150, decayingSampleCount: 28,
		// Subscribers return within this time, and then report a later outage again.
		duration: epochLength / 2,
		// The misses must span more than the single burst that an honest relay is allowed.
		minLossScore: 6.3, minMissSpan: epochLength / 70,
		// The ledger marks a relay that is down for this long as absent, which ends the check.
		minFailureCount: 3, minFailureSpan: max(epochLength/8, min(epochLength/4, 10*time.Second)),
		endsOnOutage: !suspect.needsOutageCheck(suspect.lastReportAt),
	}
	// Reports that follow a clean check may come from a loss that recurs.
	if suspect.claimsOnlyGaps && suspect.cleanChecks.value == 0 {
		rule.schedule.initialSampleCount, rule.endsWhenClean = 35, true
	}
	if !suspect.claimsLoss(now) {
		rule.schedule.initialSampleCount = 1
	}
	// An honest relay's next burst may follow an epoch after the last.
	remaining := suspect.earlierMisses.firstEndAt.Add(epochLength * 9 / 10).Sub(now)
	if remaining > 0 {
		rule.duration = min(rule.duration, remaining)
	}
	policy := newCheckPolicy(rule, epochLength, now)
	if remaining > 0 {
		policy.misses = suspect.earlierMisses
	}
	suspect.check = policy
	return plan{epochLength: epochLength, deadline: now.Add(epochLength), expectsConcealment: suspect.claimsCutOff, policy: policy}
}
