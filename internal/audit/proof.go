package audit

import (
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// proof states that the faults up to class exceed the allowance.
type proof struct {
	class    faultClass
	logValue float64
	sampler  *sampler
	// downtime is unset for classRelay.
	downtime downtime
}

// findProof returns the first class, from firstClass, whose evidence has reached logThreshold.
func (s *suspect) findProof(now time.Time, firstClass faultClass, logThreshold float64, epochLength time.Duration) (proof, bool) {
	for class := firstClass; class < classCount; class++ {
		for index := range s.samplers {
			current := &s.samplers[index]
			if current.evidence == nil {
				continue
			}
			found := proof{class: class, sampler: current, logValue: current.evidence.getLogValue(class, &s.allowances)}
			if found.logValue < logThreshold || s.countFailed() < s.policy.minFailures {
				continue
			} else if class == classRelay {
				return found, true
			}
			found.downtime = current.estimateEpisode(now, class, epochLength)
			if found.downtime.failedCount > 0 {
				return found, true
			}
		}
	}
	return proof{}, false
}

// estimateEpisode covers the recent failures up to class that no accusation has used. The sampler must have evidence.
func (s *sampler) estimateEpisode(now time.Time, class faultClass, epochLength time.Duration) downtime {
	start := slices.MaxFunc([]time.Time{s.evidence.restartedAt[class], s.history.getEpisodeStart(epochLength)}, time.Time.Compare)
	return s.history.estimateDowntime(class, start, now, epochLength)
}

// summarizeSamples describes the audit for the ledger. found may be the zero proof.
func (s *suspect) summarizeSamples(now time.Time, found proof) *apiv1.SampleSummary {
	summary := &apiv1.SampleSummary{
		StartedAtMs: min(s.allowances.startedAt.UnixMilli(), now.UnixMilli()), EndedAtMs: now.UnixMilli(), Commitment: slices.Clone(s.commitment[:]),
		SampleCount: s.sampleCount, MissCount: s.failedCounts[classRelay], UnavailableCount: s.failedCounts[classDeclared] + s.failedCounts[classPath],
		LogEvidenceMillis: uint32(1000 * max(0, found.logValue)),
	}
	if found.class != classRelay {
		summary.Downtime, summary.Hint = found.downtime.encodePeriod(), found.sampler.describeFailures(found.downtime)
	}
	return summary
}

func (p proof) getCharge() apiv1.Charge {
	if p.class == classRelay {
		return apiv1.Charge_CHARGE_DROPPING
	}
	return apiv1.Charge_CHARGE_UNAVAILABLE
}
