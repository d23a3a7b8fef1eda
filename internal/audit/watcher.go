package audit

import (
	"hash/maphash"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/rules"
	"github.com/streamjury/streamjury/internal/subscribercore"
)

const (
	// maxReporters bounds the memory for duplicate reports. It exceeds the reports of one epoch at 6,000 relays.
	maxReporters = 1 << 20
	// accusationEpochs is the least time between two accusations of one class: the voting period of a jury on a record.
	accusationEpochs = 0.25
)

// watcher is what a Peer and a Sentinel share: they turn complaints into suspects, and proofs into accusations.
type watcher struct {
	engine
	policy *policy
	budget budget

	positions    []Position
	backgroundAt time.Time
	// backgroundMessages is the expected cost of one background audit.
	backgroundMessages float64

	// reporters holds the hashed keys that reported in this epoch length and in those before.
	reporters    [subscribercore.ReportIntervalEpochs + 1]map[uint64]struct{}
	reportersAt  time.Time
	reporterSeed maphash.Seed
}

func newWatcher(config Config, parameters *policy, backgroundMessages float64) watcher {
	return watcher{
		engine: engine{config: config}, policy: parameters, backgroundMessages: backgroundMessages, reporterSeed: maphash.MakeSeed(),
		budget: budget{refillTime: scaleDuration(config.EpochLength, parameters.bucketEpochs)},
	}
}

// GetWakeTime implements Core.
func (w *watcher) GetWakeTime() time.Time {
	return subscribercore.GetEarliest(w.getWakeTime(), w.backgroundAt)
}

// getCapacity sizes a bucket so that its capacity and its refill together average perEpoch over rules.WindowEpochs.
func (w *watcher) getCapacity(status *apiv1.NetworkStatus, perEpoch float64) cost {
	capacity := perEpoch * rules.WindowEpochs * w.policy.bucketEpochs / (rules.WindowEpochs + w.policy.bucketEpochs)
	total := max(1, status.GetDeliveriesPerEpoch())
	capped := rules.CapBudgetedDeliveries(total, int(status.GetActiveRelayCount()))
	return cost{messages: capacity, frames: capacity * float64(capped) / float64(total)}
}

// applyNetwork enlarges a bucket that cannot pay for one check, and keeps its refill. Reports alone cannot spend more
// than the refill of such a bucket, because it starts at the fill at which they barely start a check.
func (w *watcher) applyNetwork(now time.Time, network NetworkUpdated) {
	const initialFill = 0.8
	watched, unwatched := float64(network.WatchedDeliveries), float64(network.UnwatchedDeliveries)
	capacity := w.getCapacity(network.Status, w.policy.watchedShare*watched+w.policy.unwatchedShare*unwatched)
	factor := max(1, peerCheckMessages*unwatched/max(1, watched+unwatched)/max(1, capacity.frames))
	if w.budget.updatedAt.IsZero() {
		w.budget.fill, w.budget.updatedAt = initialFill, now
	}
	capacity.add(capacity, factor-1)
	w.budget.capacity, w.budget.refillTime, w.positions = capacity, scaleDuration(w.config.EpochLength, w.policy.bucketEpochs*factor), network.Positions
	w.scheduleBackground(now)
}

func (w *watcher) scheduleBackground(now time.Time) {
	perRefill := w.policy.backgroundShare * w.budget.capacity.frames * w.budget.getFill(now) / w.backgroundMessages
	w.backgroundAt = time.Time{}
	if refills := w.config.Random.ExpFloat64() / perRefill; refills < 1 && len(w.positions) > 0 {
		w.backgroundAt = now.Add(scaleDuration(w.budget.refillTime, refills))
	}
}

// drawBackground returns a random position when a background audit is due.
func (w *watcher) drawBackground(now time.Time) (Position, bool) {
	if !isDue(now, w.backgroundAt) {
		return Position{}, false
	}
	w.scheduleBackground(now)
	return w.positions[w.config.Random.IntN(len(w.positions))], true
}

// admitReporter reports whether receipt is the first of its subscriber key in two to three epochs.
func (w *watcher) admitReporter(now time.Time, receipt *apiv1.Receipt) bool {
	if w.budget.capacity.messages == 0 {
		return false
	}
	if now.Sub(w.reportersAt) >= w.config.EpochLength || len(w.reporters[0]) >= maxReporters {
		w.reporters, w.reportersAt = [...]map[uint64]struct{}{{}, w.reporters[0], w.reporters[1]}, now
	}
	reporter := maphash.Bytes(w.reporterSeed, receipt.GetTicket().GetSubscriberKey())
	for _, reporters := range w.reporters {
		if _, isDuplicate := reporters[reporter]; isDuplicate {
			return false
		}
	}
	w.reporters[0][reporter] = struct{}{}
	return true
}

func (w *watcher) addComplaint(now time.Time, relay protocol.RelayID, isOutage bool) {
	if relay == w.config.Self {
		return
	}
	audited := w.suspects[relay]
	if audited == nil {
		audited = w.addSuspect(now, relay, w.policy, &w.budget)
	}
	audited.addComplaint(now, isOutage, w.config.EpochLength)
	w.scheduleSuspect(now, audited)
}

// addReport also renews the target, which may lack the reporter's stream.
func (w *watcher) addReport(now time.Time, receipt *apiv1.Receipt) {
	relay := protocol.RelayID(receipt.GetRelayId())
	w.addComplaint(now, relay, receipt.GetUnavailable())
	if audited := w.suspects[relay]; audited != nil {
		w.refreshTarget(now, audited, now.Add(-2*getRefreshInterval(w.config.EpochLength)))
	}
}
