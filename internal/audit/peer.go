package audit

import (
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

const (
	// probeMessages counts the two hops of a probe and the two of its receipt.
	probeMessages = exchangeMessages + exchangeMessages
	// forwardedReportMessages counts a loss report, and the call that takes it to a sentinel.
	forwardedReportMessages = 1 + exchangeMessages
)

// Peer audits the other relays of a relay's streams. It sends probes through them, takes their subscribers' loss
// reports, and flags a relay whose samples fail.
//
// A peer can afford about one check in an epoch, and hears of a dropper only once or twice, but so do dozens of other
// peers. It therefore keeps no score. A complaint starts a short check, which only failed samples prolong.
type Peer struct {
	watcher
	// forwarding bounds the reports that go to a sentinel, which pays for them. No check can starve it.
	forwarding *budget
	// The accounts renew the budget and forwarding.
	account, forwardingAccount localAccount
	// unroutedSamples holds each relay's failed samples without a route, until a probe of it ends.
	unroutedSamples map[protocol.RelayID][]*Sample
}

// NewPeer returns the Core of relay config.Self. It has no budget until the first NetworkUpdated.
func NewPeer(config Config) *Peer {
	peer := &Peer{watcher: newWatcher(config, &peerPolicy, probeMessages), forwarding: new(budget), account: localAccount{reserve: maxCheckMessages}, unroutedSamples: map[protocol.RelayID][]*Sample{}}
	peer.judgeSample, peer.fitBudget = peer.continueCheck, peer.scaleCheck
	return peer
}

// Step implements Core.
func (p *Peer) Step(now time.Time, event Event) []Action {
	if ended, isEnded := event.(SampleEnded); isEnded && ended.Sample.LacksRoute && ended.Sample.getDowntimeLoss() > 0 {
		p.applyEvent(now, Tick{})
		p.probeMissingRoute(now, ended.Sample)
	} else {
		p.applyEvent(now, event)
	}
	if position, isDue := p.drawBackground(now); isDue {
		p.budget.spendMessages(probeMessages)
		p.actions = append(p.actions, SendProbe{position})
	}
	switch event := event.(type) {
	case NetworkUpdated:
		earned := p.policy.watchedShare*float64(event.WatchedDeliveries) + p.policy.unwatchedShare*float64(event.UnwatchedDeliveries)
		p.account.renewBudget(now, p.budget, event.Status, earned, p.config.EpochLength)
		p.forwardingAccount.renewBudget(now, p.forwarding, event.Status, forwardingShare*getForwardingDeliveries(event), p.config.EpochLength)
		p.positions = event.Positions
		p.scheduleBackground(now)
	case ForwardingFailed:
		p.startCheck(now, protocol.RelayID(event.Receipt.GetRelayId()), event.Receipt.GetUnavailable())
	case LossReported:
		p.applyLossReport(now, event)
	case ProbeEnded:
		for _, sample := range p.unroutedSamples[event.Relay] {
			sample.LacksRoute = !event.IsUnreachable
			p.applySample(now, sample)
		}
		delete(p.unroutedSamples, event.Relay)
		// A missing receipt shows nothing, because many subscribers never sign and many positions have none.
		if float64(event.Receipt.GetMissedCount()) > rules.AllowedLoss*float64(event.Receipt.GetReceivedCount()) {
			p.startCheck(now, event.Relay, false)
		}
	}
	return p.actions
}

// probeMissingRoute defers sample until a probe ends. A proxy reports a failed lookup and a host that is down alike,
// and a probe uses no proxy.
func (p *Peer) probeMissingRoute(now time.Time, sample *Sample) {
	audited := sample.sampler.suspect
	if len(p.unroutedSamples[audited.relay]) == 0 {
		audited.budget.spendMessages(probeMessages)
		p.actions = append(p.actions, SendProbe{Position{Stream: protocol.StreamID(sample.Stream.GetStreamId()), Relay: audited.relay}})
	}
	p.unroutedSamples[audited.relay] = append(p.unroutedSamples[audited.relay], sample)
}

// getForwardingDeliveries counts at least half of the mean relay's deliveries. A peer's own would not pay for one report
// on quiet streams.
func getForwardingDeliveries(network NetworkUpdated) float64 {
	own := float64(network.WatchedDeliveries + network.UnwatchedDeliveries)
	mean := float64(network.Status.GetDeliveriesPerEpoch()) / float64(max(1, network.Status.GetActiveRelayCount()))
	return max(own, mean/2) * float64(network.WatchedDeliveries+network.UnansweredDeliveries) / max(1, own)
}

// applyLossReport checks the reported relay, or forwards the report where a sentinel can check it better.
func (p *Peer) applyLossReport(now time.Time, report LossReported) {
	funds := p.budget
	if report.HasSentinel {
		funds = p.forwarding
	}
	switch {
	case !p.admitReporter(now, report.Receipt, funds):
	case !report.HasSentinel:
		p.budget.spendAvailable(1)
		p.startCheck(now, protocol.RelayID(report.Receipt.GetRelayId()), report.Receipt.GetUnavailable())
	case p.forwarding.getBalance() > 0: // A small network's budget may hold less than one report.
		p.forwarding.spendMessages(forwardedReportMessages)
		p.actions = append(p.actions, ForwardReport{Receipt: report.Receipt})
	}
}

// startCheck pays what the budget has toward a first stage, and runs the stage with the probability that this part pays
// for. Peers whose budgets are too small for a check thus take turns, and no number of complaints causes a debt.
//
// An outage may be a restart, or affect few subscribers, or recur. Its check therefore waits until a restart has ended, and then
// takes many brief samples slowly.
func (p *Peer) startCheck(now time.Time, relay protocol.RelayID, isOutage bool) {
	audited, stageMessages := p.suspects[relay], firstStageMessages
	if isOutage {
		stageMessages = min(laterStageMessages, max(firstStageMessages, p.budget.getBalance()))
	}
	if audited != nil {
		stageMessages = min(stageMessages*audited.rateScale, audited.budget.capacity-audited.budget.getBalance())
	}
	if relay == p.config.Self || stageMessages <= 0 || p.config.Random.Float64() >= p.budget.spendAvailable(stageMessages) {
		return
	}
	if audited == nil {
		audited = p.addSuspect(now, relay, p.policy, &budget{capacity: laterStageMessages})
	}
	if audited.countFailed() == 0 && isOutage != audited.checksOutage {
		var hint *apiv1.SamplingHint
		if audited.checksOutage, audited.pausedUntil = isOutage, (time.Time{}); isOutage {
			hint, audited.pausedUntil = &apiv1.SamplingHint{IsTotal: true}, now.Add(rules.GetExcusedRestart(p.config.EpochLength))
		}
		audited.samplers[freshSampler].setHint(hint, p.config.EpochLength)
	}
	audited.suspectedAt = now
	audited.budget.addBalance(stageMessages)
	p.scheduleSuspect(now, audited)
}

// scaleCheck gives a check as many samples of fast streams as of slow ones. It pays the difference as startCheck does.
// It ends the check of a relay that already has a jury.
func (p *Peer) scaleCheck(now time.Time, audited *suspect) {
	if audited.target.GetHasJury() { // A further flag would change nothing.
		p.budget.spendMessages(-max(0, audited.budget.getBalance()))
		p.removeSuspect(audited)
		return
	}
	factor := audited.getCostFactor()
	if factor <= audited.rateScale {
		return
	}
	fill := audited.budget.getFill()
	if missing := fill * laterStageMessages * (factor - audited.rateScale); missing > 0 && p.config.Random.Float64() >= p.budget.spendAvailable(missing) {
		fill = 0
	}
	audited.rateScale = factor
	audited.budget.renewBalance(factor*laterStageMessages, fill*factor*laterStageMessages, audited.budget.getSpent())
}

// continueCheck refills a check after a failed sample, or flags the relay and takes back what the check has left.
func (p *Peer) continueCheck(now time.Time, audited *suspect, sample *Sample) {
	if !sample.hasLoss() {
		return
	}
	if audited.isTotallySilent() { // The next samples then confirm a silence without waiting for a skip.
		audited.adaptSamplers(p.config.EpochLength)
	}
	share := 1 - audited.budget.getBalance()/audited.budget.capacity
	if found, isDue := p.takeAccusation(now, audited); isDue {
		share--
		p.submitBody(&apiv1.TransactionBody{Action: &apiv1.TransactionBody_FlagRelay{FlagRelay: &apiv1.FlagRelay{
			AccusedId: uint32(audited.relay), Charge: found.getCharge(), Samples: audited.summarizeSamples(now, found),
		}}})
	}
	count := min(share*audited.budget.capacity, max(0, p.budget.getBalance()+min(maxCheckMessages, p.account.overdraft)))
	p.budget.spendMessages(count)
	audited.budget.addBalance(count)
}
