package consensus

import (
	"cmp"
	"fmt"

	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
)

// acceptSender reports whether the envelope comes from a process that takes part in this replica's log.
func (c *Core) acceptSender(envelope *replicapb.Envelope) (bool, error) {
	if envelope.To != c.id || envelope.From == c.id || !isValidID(envelope.From) || envelope.FromIncarnation == 0 {
		return false, fmt.Errorf("replica %d received an envelope from %d (incarnation %x) to %d",
			c.id, envelope.From, envelope.FromIncarnation, envelope.To)
	}
	mayBeOutdated := max(envelope.MachineVersion, 1) < c.config.MachineVersion && c.log.applied.Position.Index < c.membership.replayEndIndex
	if c.tickCount < c.recovery.resumeTick || mayBeOutdated {
		return false, nil
	}
	peer := c.ensurePeer(envelope.From)
	if body, isRefusal := envelope.Body.(*replicapb.Envelope_Refusal); isRefusal {
		higher := body.Refusal.GetHigherClaim()
		if envelope.ToIncarnation == c.incarnation && (c.isTrusted(envelope.From) || c.isOwnClaim(higher)) && c.mergeClaims(higher) {
			peer.refusal = body.Refusal
		}
		return false, nil
	}
	if refusal := c.findRefusal(peer, envelope); refusal != nil {
		answer := c.newEnvelope(envelope.From)
		answer.ToIncarnation, answer.Body = envelope.FromIncarnation, &replicapb.Envelope_Refusal{Refusal: refusal}
		// A release without claims cannot read it, and would take it for a sign of a usable peer.
		if envelope.Generation > 0 {
			c.send(answer)
		}
		return false, nil
	}
	peer.lastHeardTick, peer.refusal, peer.machineVersion = c.tickCount, nil, max(envelope.MachineVersion, 1)
	if peer.incarnation != envelope.FromIncarnation {
		c.observeIncarnation(envelope.From, envelope.FromIncarnation)
	}
	return true, nil
}

// findRefusal returns nil for an acceptable sender.
func (c *Core) findRefusal(peer *peerState, envelope *replicapb.Envelope) *replicapb.Refusal {
	switch required := c.membership.requirements.MachineVersion; {
	case c.isOfOtherLineage(envelope):
		return &replicapb.Refusal{Reason: &replicapb.Refusal_OtherLineage{OtherLineage: cmp.Or(c.lineage, &replicapb.Lineage{})}}
	case max(envelope.MachineVersion, 1) < required:
		return &replicapb.Refusal{Reason: &replicapb.Refusal_RequiredMachineVersion{RequiredMachineVersion: required}}
	case !peer.acceptClaim(envelope):
		return &replicapb.Refusal{Reason: &replicapb.Refusal_HigherClaim{HigherClaim: peer.claim.encode(envelope.From, peer.claimSignature)}}
	}
	return nil
}

// describeRefusal returns "" unless the last envelope of member id was a refusal.
func (c *Core) describeRefusal(id uint64) string {
	switch reason := c.ensurePeer(id).refusal.GetReason().(type) {
	case *replicapb.Refusal_OtherLineage:
		return fmt.Sprintf("member %d holds %s, and this node %s", id, describeLineage(reason.OtherLineage), describeLineage(c.lineage))
	case *replicapb.Refusal_RequiredMachineVersion:
		return fmt.Sprintf("member %d requires rules version %d, and this release implements %d", id, reason.RequiredMachineVersion, c.config.MachineVersion)
	}
	return ""
}
