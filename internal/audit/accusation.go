package audit

import (
	"time"

	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// pathLogThreshold is low, because an accusation of path faults is no evidence, and a wrong one costs only a jury's
// samples. The weights of the tests alone put its error near a hundredth.
const pathLogThreshold = -1

// takeAccusation returns a proof that is due on the ledger. After one of skips, sampling waits for the jury. After any
// other the evidence starts again, so that the next accusation proves further loss.
func (w *watcher) takeAccusation(now time.Time, audited *suspect) (proof, bool) {
	epochLength := w.config.EpochLength
	found, isProved := w.findAccusation(now, audited)
	interval := scaleDuration(epochLength, accusationEpochs)
	if found.class == classPath {
		interval = epochLength
	}
	if !isProved {
		return proof{}, false
	} else if now.Sub(audited.accusedAt[found.class]) < interval {
		if found.class == classPath && audited.showsOnlyPathFaults() { // Two proofs are enough for a claim.
			audited.provedUntil = audited.accusedAt[classPath].Add(interval)
		}
		return proof{}, false
	}
	switch {
	case found.class == classRelay:
		audited.pausedUntil = now.Add(interval)
	case found.class == classDeclared && w.sponsor != 0: // Only a record in this one's follow-up window can eject.
		fromMs, _ := rules.GetFollowUpWindow(0, found.downtime.lastAt.UnixMilli(), epochLength)
		audited.provedUntil = time.UnixMilli(fromMs + 2) // The encoded period starts a millisecond before its first failure.
		audited.restartEvidence(audited.provedUntil, classDeclared)
	default:
		audited.restartEvidence(now, found.class)
	}
	audited.accusedAt[found.class] = now
	w.budget.spendMessages(exchangeMessages)
	return found, true
}

// findAccusation returns the strongest proof that no restart explains.
func (w *watcher) findAccusation(now time.Time, audited *suspect) (proof, bool) {
	epochLength := w.config.EpochLength
	found, isProved := audited.findProof(now, classRelay, w.policy.logThreshold, epochLength)
	if !isProved && audited.showsOnlyPathFaults() {
		found, isProved = audited.findProof(now, classPath, pathLogThreshold, epochLength)
	}
	if !isProved || found.class == classRelay {
		return found, isProved
	}
	if found.class == classDeclared && w.sponsor != 0 {
		return found.selectRecord(w.policy.logThreshold, epochLength)
	}
	span := found.downtime.getSpan()
	if audited.isTotallySilent() { // One sample can then outlast a restart.
		span = max(span, audited.focus.longestSilence)
	}
	return found, span > rules.GetExcusedRestart(epochLength)
}

func (s *suspect) restartEvidence(at time.Time, firstClass faultClass) {
	for index := range s.samplers {
		if current := s.samplers[index].evidence; current != nil {
			current.restartClasses(at, firstClass)
		}
	}
}
