package machinestore

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/ledger/historystore"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/replica"
	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/ledger/replica/storage"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// LineageOptions describes a new lineage.
type LineageOptions struct {
	// ID must be random.
	ID   uint64
	Name string
	Now  protocol.Timestamp
	// Backup holds the history to continue. If it is nil, the lineage starts at the genesis.
	Backup io.Reader
	// LostMemberIDs are members whose node keys are gone. The lineage runs without them.
	LostMemberIDs []protocol.ReplicaID
	// NodeKey, unless zero, is that of the node which gets the lineage's only copy. It must belong to a voter.
	NodeKey identity.PublicKey
	// Retention is that node's, for the caller that opens the machine.
	Retention historystore.Retention
}

// StartLineage replaces the machine's state, and writes the start of the lineage to the empty store. It returns the
// voters, all of which must run before the lineage does.
func (m *Machine) StartLineage(store *storage.Store, options LineageOptions) (voterIDs []protocol.ReplicaID, _ error) {
	var membership *replicapb.Membership
	err := m.Reset()
	if err == nil && options.Backup != nil {
		membership, err = replica.LoadBackup(m, m.machine.GetState().GetNetworkID(), options.Backup)
	}
	if err != nil {
		return nil, err
	}
	for _, id := range options.LostMemberIDs {
		if lastID := m.machine.GetState().GetLastMemberID(); id == 0 || id > lastID {
			return nil, fmt.Errorf("lost member %d is not in this history, whose last member ID is %d; correct or omit it", id, lastID)
		}
	}
	lineage := &apiv1.Lineage{
		Id: options.ID, Name: options.Name, FirstRecordIndex: m.machine.GetRecordCount(),
		StartedAtMs: max(int64(options.Now), m.machine.GetLineage().GetStartedAtMs()+1),
	}
	if lineage.NewKeyHolderIds, err = m.selectNewKeyHolders(options.LostMemberIDs); err != nil {
		return nil, err
	}
	unstartedIDs := m.listUnstartedMembers(membership)
	if _, err := m.applyEntry(machine.EncodeLineage(lineage)); err != nil {
		return nil, err
	}
	voters := m.selectVoters(options.LostMemberIDs, unstartedIDs)
	for _, voter := range voters {
		voterIDs = append(voterIDs, voter.ID)
	}
	if options.NodeKey != (identity.PublicKey{}) && !slices.ContainsFunc(voters, func(voter replica.Member) bool { return voter.Key == options.NodeKey }) {
		return nil, fmt.Errorf("node key %s belongs to no voter of this history; run the command on one of the members %v", options.NodeKey, voterIDs)
	}
	return voterIDs, replica.StartLineage(m, store, convertLineage(lineage), voters)
}

// listUnstartedMembers returns the added members that neither vote in membership nor have approved a current key. A backup
// that was salvaged without its log has no membership, and rules 1 record only a majority's approvals.
func (m *Machine) listUnstartedMembers(membership *replicapb.Membership) (ids []protocol.ReplicaID) {
	beaconState := m.machine.GetBeaconState()
	approverIDs := slices.Concat(beaconState.GetActive().GetApproverIds(), beaconState.GetPending().GetApproverIds())
	for _, member := range beacon.ListParticipants(beaconState) {
		isFounder := slices.ContainsFunc(m.config.Genesis.Members, func(founder *apiv1.LedgerMember) bool { return founder.Id == member.Id })
		isVoter := slices.ContainsFunc(membership.GetMembers(), func(voter *replicapb.Member) bool { return voter.Id == member.Id && !voter.IsLearner })
		if !isFounder && !isVoter && !slices.Contains(approverIDs, member.Id) {
			ids = append(ids, protocol.ReplicaID(member.Id))
		}
	}
	return ids
}

// selectVoters omits the unstarted members unless the beacon needs them. The leader adds them as learners.
func (m *Machine) selectVoters(lostIDs, unstartedIDs []protocol.ReplicaID) []replica.Member {
	beaconState, omittedIDs := m.machine.GetBeaconState(), slices.Concat(lostIDs, unstartedIDs)
	if !canSignWithout(beaconState, omittedIDs) {
		omittedIDs = lostIDs
	}
	return ConvertMembers(excludeMembers(beacon.ListParticipants(beaconState), omittedIDs))
}

// canSignWithout reports whether the other members can sign with the current key, and with a pending key that they or
// earlier approvals would activate.
func canSignWithout(beaconState *apiv1.BeaconState, absentIDs []protocol.ReplicaID) bool {
	hasThreshold := func(holders []*apiv1.LedgerMember, excludedIDs []protocol.ReplicaID) bool {
		return len(excludeMembers(holders, excludedIDs)) >= beacon.GetThreshold(len(holders))
	}
	pending := beaconState.GetPending()
	nonApproverIDs := slices.DeleteFunc(slices.Clone(absentIDs), func(id protocol.ReplicaID) bool {
		return slices.Contains(pending.GetApproverIds(), uint64(id))
	})
	mayActivate := pending != nil && hasThreshold(pending.Holders, nonApproverIDs)
	return hasThreshold(beacon.ListKeyHolders(beaconState), absentIDs) && (!mayActivate || hasThreshold(pending.Holders, absentIDs))
}

func convertLineage(lineage *apiv1.Lineage) *replicapb.Lineage {
	if lineage == nil {
		return nil
	}
	return &replicapb.Lineage{Id: lineage.Id, Name: lineage.Name, StartedAtMs: lineage.StartedAtMs}
}

// selectNewKeyHolders returns nil if enough members are left to sign with the beacon's key.
func (m *Machine) selectNewKeyHolders(lostIDs []protocol.ReplicaID) (holderIDs []uint64, err error) {
	remaining := excludeMembers(m.machine.GetState().GetLedgerMembers(), lostIDs)
	if len(remaining) == 0 {
		return nil, fmt.Errorf("lost members are %v, which leaves no member of the ledger", lostIDs)
	}
	if canSignWithout(m.machine.GetBeaconState(), lostIDs) {
		return nil, nil
	}
	for _, member := range remaining {
		holderIDs = append(holderIDs, member.Id)
	}
	return holderIDs, nil
}

func excludeMembers(members []*apiv1.LedgerMember, ids []protocol.ReplicaID) []*apiv1.LedgerMember {
	return slices.DeleteFunc(slices.Clone(members), func(member *apiv1.LedgerMember) bool { return slices.Contains(ids, protocol.ReplicaID(member.Id)) })
}

// applyEntry returns the entry's record, or an error if the entry is ignored.
func (m *Machine) applyEntry(entry []byte) (record []byte, err error) {
	applied, err := m.ApplyUnchecked(entry)
	return applied.Record, cmp.Or(err, applied.Ignored)
}
