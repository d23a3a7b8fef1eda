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
	// unusedMessages is the last NetworkStatus.unused_panel_messages.
	unusedMessages uint64

	population   population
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
	return watcher{engine: engine{config: config}, policy: parameters, backgroundMessages: backgroundMessages, reporterSeed: maphash.MakeSeed()}
}

// GetWakeTime implements Core.
func (w *watcher) GetWakeTime() time.Time {
	return subscribercore.GetEarliest(w.getWakeTime(), w.backgroundAt)
}

// resizeBudget lets funds give out perEpoch on average over any window. A process that starts after the first epoch may
// replace one that has spent its budget, so it starts with half.
func (w *watcher) resizeBudget(now time.Time, funds *budget, status *apiv1.NetworkStatus, perEpoch float64) {
	if funds.window == 0 {
		if *funds = newRefilledBudget(now, w.config.EpochLength); status.GetEpoch() > 1 {
			funds.fill /= 2
		}
	}
	capacity := perEpoch * rules.WindowEpochs / rules.CapacitiesPerWindow
	budgetedShare := 1 - float64(status.GetUnbudgetedDeliveriesPerEpoch())/float64(max(1, status.GetDeliveriesPerEpoch()))
	funds.setCapacity(now, cost{messages: capacity, frames: capacity * budgetedShare})
}

func (w *watcher) applyNetwork(now time.Time, network NetworkUpdated) {
	perEpoch := w.policy.watchedShare*float64(network.WatchedDeliveries) + w.policy.unwatchedShare*float64(network.UnwatchedDeliveries)
	w.resizeBudget(now, &w.budget, network.Status, perEpoch)
	w.positions = network.Positions
	w.scheduleBackground(now)
}

// takeUnusedMessages gives a sentinel its sponsor's part of what the panels have left unused since the last update.
func (w *watcher) takeUnusedMessages(now time.Time, network NetworkUpdated) {
	total := network.Status.GetUnusedPanelMessages()
	if w.unusedMessages > 0 && total > w.unusedMessages {
		part := float64(network.WatchedDeliveries) / float64(max(1, network.WatchedDeliveries, network.Status.GetDeliveriesPerEpoch()))
		w.budget.spendMessages(now, -part*float64(total-w.unusedMessages))
	}
	w.unusedMessages = max(w.unusedMessages, total)
}

func (w *watcher) scheduleBackground(now time.Time) {
	perWindow := w.policy.backgroundShare * rules.CapacitiesPerWindow * w.budget.capacity.frames / w.backgroundMessages
	w.backgroundAt = time.Time{}
	if windows := w.config.Random.ExpFloat64() / perWindow; windows < 1 && len(w.positions) > 0 && w.budget.refill(now) > 0 {
		w.backgroundAt = now.Add(scaleDuration(w.budget.window, windows))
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

// admitReporter reports whether receipt is the first of its kind and subscriber key in two to three epochs.
func (w *watcher) admitReporter(now time.Time, receipt *apiv1.Receipt) bool {
	if w.budget.capacity.messages == 0 {
		return false
	}
	if now.Sub(w.reportersAt) >= w.config.EpochLength || len(w.reporters[0]) >= maxReporters {
		w.reporters, w.reportersAt = [...]map[uint64]struct{}{{}, w.reporters[0], w.reporters[1]}, now
	}
	reporter := maphash.Bytes(w.reporterSeed, receipt.GetTicket().GetSubscriberKey())
	if receipt.GetUnavailable() {
		reporter++
	}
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
	audited.population, w.population.relayCount = &w.population, len(w.positions)
	audited.addComplaint(now, isOutage, w.config.EpochLength)
	w.scheduleSuspect(now, audited)
}

// addReport also renews the target, which may lack the reporter's stream.
func (w *watcher) addReport(now time.Time, receipt *apiv1.Receipt) {
	relay := protocol.RelayID(receipt.GetRelayId())
	w.addComplaint(now, relay, receipt.GetUnavailable())
	if audited := w.suspects[relay]; audited != nil {
		audited.countReport(receipt.GetTicket().GetStreamId(), w.config.EpochLength)
		w.refreshTarget(now, audited, now.Add(-2*getRefreshInterval(w.config.EpochLength)))
	}
}
