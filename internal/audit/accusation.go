package audit

import (
	"time"

	"github.com/streamjury/streamjury/internal/rules"
)

// slowUntil slows the samples of a relay whose faults of class are proved, unless faults that weigh more remain to prove.
func (s *suspect) slowUntil(end time.Time, class faultClass) {
	if class != classPath || s.showsOnlyPathFaults() {
		s.provedUntil = end
	}
}

// takeAccusation returns a proof that is due on the ledger. After one of dropping, sampling waits for the jury. After
// one of downtime the evidence starts again, so that the next accusation proves further downtime.
func (w *watcher) takeAccusation(now time.Time, audited *suspect) (proof, bool) {
	epochLength := w.config.EpochLength
	interval := scaleDuration(epochLength, accusationEpochs)
	found, isProved := audited.findProof(now, classRelay, w.policy.logThreshold, epochLength)
	if !isProved && audited.showsOnlyPathFaults() {
		// Path faults only open a case and withhold what was measured, so a juror's certainty is enough.
		found, isProved = audited.findProof(now, classPath, jurorPolicy.logThreshold, epochLength)
	}
	if found.class == classPath {
		interval = epochLength
	}
	switch {
	case !isProved:
		return proof{}, false
	case now.Sub(audited.accusedAt[found.class]) < interval:
		audited.slowUntil(audited.accusedAt[found.class].Add(interval), found.class)
		return proof{}, false
	case found.class == classRelay:
		audited.pausedUntil = now.Add(interval)
	case found.downtime.getSpan() <= rules.GetExcusedRestart(epochLength):
		return proof{}, false
	default:
		for index := range audited.samplers {
			if current := audited.samplers[index].evidence; current != nil {
				current.restartClasses(now, found.class)
			}
		}
	}
	if audited.accusedAt[found.class] = now; found.class == classPath {
		audited.slowUntil(now.Add(interval), classPath)
	}
	w.budget.spendMessages(now, exchangeMessages)
	return found, true
}
