package ledgersim

import (
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/protocol"
)

// maxPendingEvents ends a run in which messages cause ever more messages, before it fills the memory.
const maxPendingEvents = 200_000

// network guarantees less than TCP: it reorders and duplicates, and delivers to a node that has restarted meanwhile.
type network struct {
	world    *world
	maxDelay time.Duration
	// Probabilities for each envelope. A long delay lasts seconds.
	lossProbability, duplicateProbability, longDelayProbability float64
	// isBlocked reports the directions that the current partition cuts; nil without a partition.
	isBlocked func(from, to *node) bool
}

func newNetwork(w *world) *network {
	return &network{
		world:                w,
		maxDelay:             drawOne(w.scheduler, time.Millisecond, 10*time.Millisecond, 35*time.Millisecond, 100*time.Millisecond),
		lossProbability:      drawOne(w.scheduler, 0, 0, 0.01, 0.1),
		duplicateProbability: drawOne(w.scheduler, 0, 0.02),
		longDelayProbability: drawOne(w.scheduler, 0, 0.002, 0.02),
	}
}

func (n *network) heal() { *n = network{world: n.world, maxDelay: n.maxDelay} }

func (n *network) send(sender *process, envelope *replicapb.Envelope) {
	w, to := n.world, n.world.getNode(envelope.To)
	if !n.canSend(sender, to) || w.drawChance(n.lossProbability) {
		return
	}
	if len(w.events) > maxPendingEvents {
		w.fail("message storm", "node %d sends while %d events are pending", sender.node.id, len(w.events))
	}
	for isCopy := false; !isCopy || w.drawChance(n.duplicateProbability); isCopy = true {
		w.schedule(n.drawDelay(), func() {
			if recipient := to.findRecipient(sender.node); recipient != nil && recipient.hasPeer(sender.node) {
				recipient.runNow(func() { recipient.receive(envelope) })
			}
		})
	}
}

func (n *network) canSend(sender *process, to *node) bool {
	return sender.hasPeer(to) && (n.isBlocked == nil || !n.isBlocked(sender.node, to))
}

func (n *network) drawDelay() time.Duration {
	if n.world.drawChance(n.longDelayProbability) {
		return n.world.drawDuration(0, 4*time.Second)
	}
	return n.world.drawDuration(n.maxDelay/2, n.maxDelay)
}

// hasPeer mirrors the transport, which exchanges messages only with the core's current peers.
func (p *process) hasPeer(other *node) bool {
	return slices.ContainsFunc(p.peers, func(member consensus.Member) bool { return member.ID == other.id })
}

// scheduleRedial mirrors the transport, which keeps dialing a peer that refuses it and presents its introduction.
func (p *process) scheduleRedial() {
	w := p.world
	p.schedule(w.drawDuration(250*time.Millisecond, 500*time.Millisecond), func() {
		for _, peer := range p.peers {
			recipient, introduction := w.getNode(uint64(peer.ID)).findRecipient(p.node), p.node.introductions[peer.ID]
			if recipient != nil && introduction != nil && !recipient.hasPeer(p.node) && w.network.canSend(p, recipient.node) {
				recipient.schedule(w.network.maxDelay, func() { recipient.core.Introduce(introduction) })
			}
		}
		p.scheduleRedial()
	})
}

func (n *node) keepIntroduction(introduction *replicapb.Introduction) {
	if n.introductions == nil {
		n.introductions = map[protocol.ReplicaID]*replicapb.Introduction{}
	}
	if issuerID := protocol.ReplicaID(introduction.IssuerId); consensus.IsIntroductionNewer(introduction, n.introductions[issuerID]) {
		n.introductions[issuerID] = introduction
	}
}
