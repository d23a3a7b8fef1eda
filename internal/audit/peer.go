package audit

import (
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// probeMessages counts the two hops of a probe and the two of its receipt.
const probeMessages = 2 * exchangeMessages

// Peer audits the other relays of a relay's streams. It sends probes through them, takes their subscribers' loss
// reports, and flags a relay whose samples fail.
type Peer struct {
	watcher
	// forwarding pays for the reports that go to a sentinel, so that no check can starve them.
	forwarding budget
}

// NewPeer returns the Core of relay config.Self. It has no budget until the first NetworkUpdated.
func NewPeer(config Config) *Peer {
	peer := &Peer{watcher: newWatcher(config, &peerPolicy, probeMessages)}
	peer.forwarding = peer.budget
	peer.judgeSample = peer.flagIfProved
	return peer
}

// Step implements Core.
func (p *Peer) Step(now time.Time, event Event) []Action {
	p.applyEvent(now, event)
	if position, isDue := p.drawBackground(now); isDue {
		p.budget.spendMessages(now, probeMessages)
		p.actions = append(p.actions, SendProbe{position})
	}
	switch event := event.(type) {
	case NetworkUpdated:
		p.applyNetwork(now, event)
		p.forwarding.capacity = p.getCapacity(event.Status, forwardingShare*float64(event.WatchedDeliveries))
	case LossReported:
		p.applyLossReport(now, event)
	case ProbeEnded:
		// A missing receipt shows nothing, because many subscribers never sign and many positions have none.
		if float64(event.Receipt.GetMissedCount()) > neutralLoss*float64(event.Receipt.GetReceivedCount()) {
			p.addComplaint(now, event.Relay, event.Receipt.GetUnavailable())
		}
	}
	return p.actions
}

// applyLossReport checks the reported relay, or forwards the report where a sentinel can check it better. Free accounts
// can obtain any number of report rights over time, so a peer whose budget is half spent forwards a random part.
func (p *Peer) applyLossReport(now time.Time, report LossReported) {
	if !p.admitReporter(now, report.Receipt) {
		return
	}
	if !report.HasSentinel || p.config.Random.Float64() < watchedCheckShare {
		p.addReport(now, report.Receipt)
	}
	if !report.HasSentinel {
		p.budget.spendMessages(now, 1)
	} else if p.config.Random.Float64() < 2*(p.forwarding.getFill(now)-p.forwarding.getShare(newCost(1+exchangeMessages))) {
		p.forwarding.spendMessages(now, 1+exchangeMessages)
		p.actions = append(p.actions, ForwardReport{Receipt: report.Receipt})
	}
}

func (p *Peer) flagIfProved(now time.Time, audited *suspect, sample *Sample) {
	if !sample.hasLoss() {
		return
	}
	if found, isDue := p.takeAccusation(now, audited); isDue {
		p.submitBody(&apiv1.TransactionBody{Action: &apiv1.TransactionBody_FlagRelay{FlagRelay: &apiv1.FlagRelay{
			AccusedId: uint32(audited.relay), Charge: found.getCharge(), Samples: audited.summarizeSamples(now, found),
		}}})
	}
}
