package audit

import (
	"hash/maphash"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/rules"
	"github.com/streamjury/streamjury/internal/subscribercore"
	"github.com/streamjury/streamjury/internal/ticket"
)

const (
	// maxReporters bounds the memory for duplicate reports. It exceeds the reports of one epoch at 6,000 relays.
	maxReporters = 1 << 20
	// backgroundComplaint is the share of a relay's service that a background audit stands for.
	backgroundComplaint = 0.01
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
	// unweighedReports wait for the target of their relay.
	unweighedReports map[protocol.RelayID][]*apiv1.Receipt
}

func newWatcher(config Config, parameters *policy, backgroundMessages float64) watcher {
	return watcher{
		engine: engine{config: config}, policy: parameters, backgroundMessages: backgroundMessages, reporterSeed: maphash.MakeSeed(),
		budget: budget{refillTime: scaleDuration(config.EpochLength, parameters.bucketEpochs)}, unweighedReports: map[protocol.RelayID][]*apiv1.Receipt{},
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

func (w *watcher) addComplaint(now time.Time, relay protocol.RelayID, share float64, isOutage bool) {
	if relay == w.config.Self {
		return
	}
	audited := w.suspects[relay]
	if audited == nil {
		audited = w.addSuspect(now, relay, w.policy, &w.budget)
	}
	audited.addComplaint(now, share, isOutage, w.config.EpochLength)
	w.scheduleSuspect(now, audited)
}

// addReport weighs a loss report by the relay's current traffic, for which it may have to wait.
func (w *watcher) addReport(now time.Time, receipt *apiv1.Receipt) {
	relay := protocol.RelayID(receipt.GetRelayId())
	if relay == w.config.Self {
		return
	}
	audited := w.suspects[relay]
	if audited == nil {
		audited = w.addSuspect(now, relay, w.policy, &w.budget)
	}
	if w.refreshTarget(now, audited, now.Add(-2*getRefreshInterval(w.config.EpochLength))) {
		w.addComplaint(now, relay, audited.getReportShare(receipt), receipt.GetUnavailable())
	} else if len(w.unweighedReports[relay]) < maxQueuedSamples {
		w.unweighedReports[relay] = append(w.unweighedReports[relay], receipt)
	}
}

// applyEvent extends that of the engine by the reports that have waited for a target.
func (w *watcher) applyEvent(now time.Time, event Event) {
	w.engine.applyEvent(now, event)
	fetched, isTarget := event.(TargetFetched)
	if !isTarget {
		return
	}
	for _, receipt := range w.unweighedReports[fetched.Relay] {
		if audited := w.suspects[fetched.Relay]; audited != nil {
			w.addComplaint(now, fetched.Relay, audited.getReportShare(receipt), receipt.GetUnavailable())
		}
	}
	delete(w.unweighedReports, fetched.Relay)
}

// getReportShare returns the share of the relay's service that a report stands for. Dividing by the probability of its
// right makes the expected sum of all reports independent of the traffic for which the rights were drawn.
func (s *suspect) getReportShare(receipt *apiv1.Receipt) float64 {
	ownRate, deliveries, subscriberCount := 1.0, 0.0, 0.0
	for _, stream := range s.streams {
		rate, count := float64(max(1, stream.GetMessagesPerEpoch())), float64(stream.GetSubscriberCount())
		deliveries, subscriberCount = deliveries+rate*count, subscriberCount+count
		if stream.GetStreamId() == receipt.GetTicket().GetStreamId() {
			ownRate = rate
		}
	}
	probability := float64(max(1, receipt.GetReportRight().GetProbabilityMillionths())) / ticket.Million
	return ticket.GetServiceShare(ownRate/max(ownRate, deliveries), 1/max(1, subscriberCount)) / probability
}
