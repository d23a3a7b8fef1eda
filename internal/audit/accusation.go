package audit

import (
	"time"

	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// pathLogThreshold is low, because an accusation of path faults is no evidence, and a wrong one costs only a jury's
// samples. The weights of the tests alone put its error near a hundredth.
const pathLogThreshold = -1

// throttleUntil slows the samples of a relay whose faults of class are proved, unless faults that weigh more remain to prove.
func (s *suspect) throttleUntil(end time.Time, class faultClass) {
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
		found, isProved = audited.findProof(now, classPath, pathLogThreshold, epochLength)
	}
	if found.class == classPath {
		interval = epochLength
	}
	switch {
	case !isProved:
		return proof{}, false
	case now.Sub(audited.accusedAt[found.class]) < interval:
		audited.throttleUntil(audited.accusedAt[found.class].Add(interval), found.class)
		return proof{}, false
	case found.class == classRelay:
		audited.pausedUntil = now.Add(interval)
	case !audited.outlastsRestart(found, epochLength):
		return proof{}, false
	default:
		for index := range audited.samplers {
			if current := audited.samplers[index].evidence; current != nil {
				current.restartClasses(now, found.class)
			}
		}
	}
	audited.accusedAt[found.class] = now
	w.budget.spendMessages(now, exchangeMessages)
	return found, true
}

// outlastsRestart reports whether found's failures span more than a restart. One sample of a total silence can show that.
func (s *suspect) outlastsRestart(found proof, epochLength time.Duration) bool {
	span := found.downtime.getSpan()
	if court.AllegesSilence(found.sampler.describeFailures(found.downtime)) {
		span = max(span, s.focus.longestSilence)
	}
	return span > rules.GetExcusedRestart(epochLength)
}

// takeIntermittentRecord returns a proof of declared faults that no outage explains, once they have outlasted one.
func (w *watcher) takeIntermittentRecord(now time.Time, current *sampler) (proof, bool) {
	epochLength := w.config.EpochLength
	start := current.history.getEpisodeStart(epochLength)
	found := proof{class: classDeclared, sampler: current, isIntermittent: true, downtime: current.history.estimateDowntime(classDeclared, start, now, epochLength)}
	excusedUntil := found.downtime.firstAt.Add(rules.GetExcusedOutage(epochLength))
	if now.Before(current.suspect.pausedUntil) || current.history.getRecurrenceMs(found.downtime.lastAt, epochLength) <= excusedUntil.UnixMilli() {
		return proof{}, false
	}
	if found.logValue = current.replayWithoutPartition(classDeclared, start); found.logValue < w.policy.logThreshold {
		return proof{}, false
	}
	current.suspect.pausedUntil = now.Add(scaleDuration(epochLength, accusationEpochs))
	w.budget.spendMessages(now, exchangeMessages)
	return found, true
}
