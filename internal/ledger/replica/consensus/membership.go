package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// placeholderID stands for no real replica in calls to the Raft library, which reserves the two IDs above it.
const placeholderID = math.MaxUint64 - 2

type membershipState struct {
	// committed is the Raft node's configuration.
	committed *replicapb.Membership
	// reported is the newest committed membership that a peer has reported, or nil.
	reported *replicapb.Membership
	// pending is the newest uncommitted membership that a peer has reported, or nil.
	pending *replicapb.Membership
	// previous is the membership before the last change. Its members stay peers until previousEndTick, so that a
	// removed member can learn of its removal.
	previous        *replicapb.Membership
	previousEndTick uint64
	// recorded names the newest committed membership of any admitted process of this member, or is nil.
	recorded *replicapb.Introduction
	// introductions holds the last one that each member has presented.
	introductions  map[uint64]*replicapb.Introduction
	requirements   Requirements
	isPeerSetStale bool
	// replayEndIndex is the commit index at the start. The requirements are outdated until it is applied.
	replayEndIndex uint64
}

func isValidID(id uint64) bool { return id != 0 && id < placeholderID }

func newMembership(members []Member) *replicapb.Membership {
	membership := new(replicapb.Membership)
	for _, member := range members {
		membership = copyWithMember(membership, encodeMember(member, false))
	}
	return membership
}

func encodeMember(member Member, isLearner bool) *replicapb.Member {
	return &replicapb.Member{Id: uint64(member.ID), Key: member.Key.Bytes(), Address: member.Address, IsLearner: isLearner}
}

// decodeMember takes a member of a membership that validateMembership has accepted.
func decodeMember(member *replicapb.Member) Member {
	return Member{ID: protocol.ReplicaID(member.Id), Key: identity.PublicKey(member.Key), Address: member.Address}
}

func copyWithoutMember(membership *replicapb.Membership, id uint64) *replicapb.Membership {
	members := slices.DeleteFunc(slices.Clone(membership.Members), func(member *replicapb.Member) bool { return member.Id == id })
	return &replicapb.Membership{Members: members}
}

func copyWithMember(membership *replicapb.Membership, member *replicapb.Member) *replicapb.Membership {
	result := copyWithoutMember(membership, member.Id)
	result.Members = append(result.Members, member)
	slices.SortFunc(result.Members, func(a, b *replicapb.Member) int { return cmp.Compare(a.Id, b.Id) })
	return result
}

func findMember(membership *replicapb.Membership, id uint64) *replicapb.Member {
	for _, member := range membership.Members {
		if member.Id == id {
			return member
		}
	}
	return nil
}

func isVoter(membership *replicapb.Membership, id uint64) bool {
	member := findMember(membership, id)
	return member != nil && !member.IsLearner
}

func listVoterIDs(membership *replicapb.Membership) (ids []uint64) {
	for _, member := range membership.Members {
		if !member.IsLearner {
			ids = append(ids, member.Id)
		}
	}
	return ids
}

func validateMembership(membership *replicapb.Membership) error {
	var previousID uint64
	hasVoter := false
	for _, member := range membership.GetMembers() {
		if !isValidID(member.GetId()) || member.Id <= previousID {
			return fmt.Errorf("member ID %d is reserved or out of order", member.GetId())
		}
		if _, err := identity.NewPublicKey(member.Key); err != nil {
			return fmt.Errorf("member %d: %w", member.Id, err)
		}
		previousID, hasVoter = member.Id, hasVoter || !member.IsLearner
	}
	if !hasVoter {
		return errors.New("membership has no voter")
	}
	return nil
}

// decodeMembershipChange returns an entry's change and the resulting membership, which is the change's context.
func decodeMembershipChange(entry *raftpb.Entry) (*raftpb.ConfChange, *replicapb.Membership, error) {
	change, membership := new(raftpb.ConfChange), new(replicapb.Membership)
	if entry.GetType() != raftpb.EntryConfChange {
		return nil, nil, fmt.Errorf("entry %d has the unsupported type %s", entry.GetIndex(), entry.GetType())
	}
	if err := cmp.Or(proto.Unmarshal(entry.Data, change), membership.UnmarshalVT(change.Context), validateMembership(membership)); err != nil {
		return nil, nil, fmt.Errorf("membership change at index %d: %w", entry.GetIndex(), err)
	}
	membership.Index = entry.GetIndex()
	return change, membership, nil
}

// DecodeMembership returns the membership after the change in entry.
func DecodeMembership(entry *raftpb.Entry) (*replicapb.Membership, error) {
	_, membership, err := decodeMembershipChange(entry)
	return membership, err
}

func (c *Core) applyMembershipChange(entry *raftpb.Entry) {
	change, membership, err := decodeMembershipChange(entry)
	mustSucceed(err)
	c.node.ApplyConfChange(change)
	c.membership.previous, c.membership.previousEndTick = c.membership.committed, c.tickCount+removalGraceTicks
	c.membership.committed, c.membership.isPeerSetStale = membership, true
	c.config.Logger.Info("membership changed", "index", entry.GetIndex(), "change", change.GetType(), "member", change.GetNodeId())
	if c.writes.hardState.Commit < entry.GetIndex() {
		// Store the commit index, so that a restart of the whole cluster does not wait for a removed member.
		c.startWrite(Write{})
	}
}

func (c *Core) observeReportedMemberships(report *replicapb.Report) {
	membership, committed := report.CommittedMembership, NewPosition(report.Committed)
	if last := report.LastMembership; last.Index > membership.Index && !last.EqualVT(c.membership.pending) {
		c.membership.pending, c.membership.isPeerSetStale = last, true
	}
	if membership.Index > c.getNewestMembership().Index {
		c.membership.reported, c.membership.isPeerSetStale = membership, true
	}
	c.drainRaft()
	if c.leader == 0 && c.hardState.Commit < membership.Index && committed.Term > 0 && c.log.getPosition(committed.Index) == committed {
		// No leader will supply this commit index, and without it the only electable replica may still count
		// as a learner. The library takes a commit index only from a heartbeat.
		c.stepLocal(&raftpb.Message{
			Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(placeholderID)), Term: new(c.hardState.Term), Commit: &committed.Index,
		})
		_ = c.node.ForgetLeader()
	}
}

// getNewestMembership returns the newest membership that is known to be committed.
func (c *Core) getNewestMembership() *replicapb.Membership {
	newest := c.log.getMembershipAt(c.hardState.Commit)
	if c.membership.reported.GetIndex() > newest.Index {
		return c.membership.reported
	}
	return newest
}

// listPeers returns, in ID order, every other replica that may be a member.
func (c *Core) listPeers() []Member {
	memberships := []*replicapb.Membership{
		c.membership.previous, c.membership.committed, c.getNewestMembership(), c.log.getMembershipAt(math.MaxUint64),
		{Members: c.listIntroducedMembers()},
	}
	if c.membership.pending.GetIndex() > c.getNewestMembership().Index {
		memberships = append(memberships, c.membership.pending)
	}
	peers := map[protocol.ReplicaID]Member{}
	for _, membership := range memberships {
		for _, member := range membership.GetMembers() {
			peers[protocol.ReplicaID(member.Id)] = decodeMember(member)
		}
	}
	for _, seed := range c.config.SeedMembers {
		peers[seed.ID] = seed
	}
	delete(peers, c.config.ID)
	return slices.SortedFunc(maps.Values(peers), func(a, b Member) int { return cmp.Compare(a.ID, b.ID) })
}

func (c *Core) flushPeers() {
	if c.membership.previous != nil && c.tickCount >= c.membership.previousEndTick {
		c.membership.previous, c.membership.isPeerSetStale = nil, true
	}
	if c.membership.isPeerSetStale {
		c.membership.isPeerSetStale = false
		c.output.Peers = append([]Member{}, c.listPeers()...)
		for _, id := range listVoterIDs(c.membership.committed) {
			c.output.VoterIDs = append(c.output.VoterIDs, protocol.ReplicaID(id))
		}
	}
}
