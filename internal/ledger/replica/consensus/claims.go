package consensus

import (
	"cmp"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// claim orders the processes that use one member's key, such as a paused virtual machine and its clone. A replica
// ignores every process but the one with the highest claim that it knows of. A process asks for admission only after
// so many voters have accepted its claim that the other processes of its member can complete no quorum.
type claim struct{ generation, incarnation uint64 }

func newClaim(encoded *replicapb.Claim) claim {
	return claim{encoded.GetGeneration(), encoded.GetIncarnation()}
}

func (c claim) encode(memberID uint64, signature []byte) *replicapb.Claim {
	return &replicapb.Claim{MemberId: memberID, Generation: c.generation, Incarnation: c.incarnation, Signature: signature}
}

const claimDomain identity.Domain = "replica-claim"

// isOwnClaim reports whether a process with this replica's key has signed encoded.
func (c *Core) isOwnClaim(encoded *replicapb.Claim) bool {
	return encoded.GetMemberId() == c.id &&
		c.config.Key.Public().Verify(claimDomain, c.config.Network, mustMarshal(newClaim(encoded).encode(c.id, nil)), encoded.Signature)
}

func (c claim) isBelow(other claim) bool {
	return cmp.Or(cmp.Compare(c.generation, other.generation), cmp.Compare(c.incarnation, other.incarnation)) < 0
}

// acceptClaim returns false for a superseded sender. Generation 0 is a release without claims.
func (p *peerState) acceptClaim(envelope *replicapb.Envelope) bool {
	sender := claim{envelope.Generation, envelope.FromIncarnation}
	if sender.generation == 0 {
		return true
	}
	if p.claim.isBelow(sender) {
		p.claim, p.claimSignature = sender, envelope.ClaimSignature
	}
	return p.claim == sender
}

func (c *Core) listClaims() (claims []*replicapb.Claim) {
	for _, id := range slices.Sorted(maps.Keys(c.peers)) {
		if peer := c.peers[id]; peer.claim.generation > 0 {
			claims = append(claims, peer.claim.encode(id, peer.claimSignature))
		}
	}
	return claims
}

// mergeClaims returns false if one of them has superseded this incarnation.
func (c *Core) mergeClaims(claims ...*replicapb.Claim) bool {
	for _, encoded := range claims {
		switch id, reported := encoded.GetMemberId(), newClaim(encoded); {
		case id == c.id && c.isBelow(reported):
			c.restartAfterSupersession(reported.generation + 1)
			return false
		case id != c.id && isValidID(id) && c.ensurePeer(id).claim.isBelow(reported):
			c.peers[id].claim, c.peers[id].claimSignature = reported, encoded.Signature
		}
	}
	return true
}

// isClaimWitnessed reports whether every quorum that includes this member also includes a voter that has accepted its
// claim.
func (c *Core) isClaimWitnessed() bool {
	voterIDs := listVoterIDs(c.getNewestMembership())
	witnessCount, missingCount := 0, 0
	for _, id := range voterIDs {
		if c.recovery.witnesses[id] {
			witnessCount++
		} else if id != c.id && !c.isLost(id) {
			missingCount++
		}
	}
	return missingCount == 0 || witnessCount > len(voterIDs)/2
}

// restartAfterSupersession is a restart on an intact disk. The other process may have voted or acknowledged for this member, so
// this one recovers as if it had forgotten doing so.
func (c *Core) restartAfterSupersession(generation uint64) {
	c.drainRaft()
	// A first claim is a guess. Any later one was contested, and the delay keeps two live processes from spinning.
	resumeTick := c.tickCount
	if c.recovery.isAdmitted {
		c.config.Logger.Warn("another process has used this member's key; recovering again", "generation", generation)
		resumeTick += electionTicks
	} else if c.generation > 1 {
		resumeTick += probeIntervalTicks
	}
	c.replaceIncarnation(generation)
	c.recovery.resumeTick = resumeTick
}

func (c *Core) replaceIncarnation(generation uint64) {
	if c.role == raft.StateFollower {
		_ = c.node.ForgetLeader()
	} else {
		c.adoptTerm(c.hardState.Term + 1)
	}
	c.drainRaft()
	c.failInflightBatches(ErrUnavailable)
	c.startIncarnation(generation)
}

func (c *Core) startIncarnation(generation uint64) {
	c.claim = claim{generation, c.config.Random.Uint64() | 1}
	c.claimSignature = c.config.Key.Sign(claimDomain, c.config.Network, mustMarshal(c.encode(c.id, nil)))
	c.trust = trustState{}
	c.recovery = recoveryState{round: 1, isProbeDue: true, reports: map[uint64]*replicapb.Report{}, witnesses: map[uint64]bool{}}
}
