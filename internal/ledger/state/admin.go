package state

import (
	"bytes"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// maxLaunchDelayMs catches a launch time in the wrong unit.
const maxLaunchDelayMs = 366 * 24 * 3600 * 1000

// maxApprovalCount has room for the holders of two consecutive beacon keys.
const maxApprovalCount = 2 * genesis.MaxMembers

// GetAdminKey returns the current admin key, which need not be that of the genesis.
func (s *State) GetAdminKey() identity.PublicKey {
	if len(s.header.AdminKey) > 0 {
		return identity.PublicKey(s.header.AdminKey)
	}
	return identity.PublicKey(s.genesis.AdminKey)
}

func (s *State) isAdminKey(key identity.PublicKey) bool { return key == s.GetAdminKey() }

func (s *State) checkAdmin(signer identity.PublicKey) error {
	if !s.isAdminKey(signer) {
		return transaction.Reject(transaction.Unauthorized, "signer %s is not the admin key %s", signer, s.GetAdminKey())
	}
	return nil
}

func (s *State) launchNetwork(signer identity.PublicKey, launch *apiv1.LaunchNetwork) error {
	if err := s.checkAdmin(signer); err != nil {
		return err
	}
	if s.header.LaunchTimeMs != 0 && (s.header.Epoch > 0 || !s.rules.allowsCorrections) {
		return transaction.Reject(transaction.WrongState, "launch_time_ms is already set to %d", s.header.LaunchTimeMs)
	}
	launchTimeMs := launch.GetLaunchTimeMs()
	if launchTimeMs <= s.header.TimeMs || launchTimeMs-s.header.TimeMs > maxLaunchDelayMs {
		return transaction.Reject(transaction.Malformed,
			"launch_time_ms is %d, expected a time within one year after the ledger time %d", launchTimeMs, s.header.TimeMs)
	}
	s.header.LaunchTimeMs = launchTimeMs
	return nil
}

func (s *State) replaceAdminKey(signer identity.PublicKey, replacement *apiv1.ReplaceAdminKey) error {
	if err := s.checkAdmin(signer); err != nil {
		return err
	}
	key, err := parseKey("admin_key", replacement.GetAdminKey())
	if err != nil {
		return err
	}
	if !transaction.VerifyAdminProof(key, s.networkID, signer, replacement.AdminSignature) {
		return transaction.Reject(transaction.BadSignature, "admin_signature is not key %s's proof for admin %s", key, signer)
	}
	s.header.AdminKey = key.Bytes()
	return nil
}

func (s *State) changeLedgerMembers(signer identity.PublicKey, change *apiv1.ChangeLedgerMembers) error {
	if err := s.checkAdmin(signer); err != nil {
		return err
	}
	added, removedID := change.GetAdd(), change.GetRemoveId()
	if added == nil && removedID == 0 {
		return transaction.Reject(transaction.Malformed, "neither add nor remove_id is set")
	}
	members := slices.DeleteFunc(slices.Clone(s.header.Members),
		func(member *apiv1.LedgerMember) bool { return member.Id == removedID })
	if removedID != 0 && len(members) == len(s.header.Members) {
		return transaction.Reject(transaction.NotFound, "remove_id %d is not a ledger member", removedID)
	}
	if added != nil {
		if added.Id <= s.header.LastMemberId {
			return transaction.Reject(transaction.Conflict,
				"add.id is %d, expected more than %d because member IDs are never reused", added.Id, s.header.LastMemberId)
		}
		if err := checkNoUnknownFields(added); err != nil {
			return err
		}
		if err := s.checkMemberKey(added); err != nil {
			return err
		}
		members = append(members, added.CloneVT())
	}
	members, replacement := s.applyReplacement(members, change)
	if err := genesis.ValidateMembers(members); err != nil {
		return err
	}
	if s.rules.needsMemberApprovals {
		if err := s.checkMemberApprovals(change); err != nil {
			return err
		}
	}
	s.header.Members, s.header.PendingReplacement = members, replacement
	s.header.LastMemberId = max(s.header.LastMemberId, added.GetId())
	s.pending.Changes.LedgerMembers = true
	return nil
}

// checkMemberKey includes a removed member, which runs beside its successor until the beacon has a new key. Peers identify a
// node by its key.
func (s *State) checkMemberKey(added *apiv1.LedgerMember) error {
	if !s.rules.retiresKeys {
		return nil
	}
	for _, member := range slices.Concat(s.header.Members, beacon.ListParticipants(s.beaconState)) {
		if bytes.Equal(member.NodeKey, added.NodeKey) {
			return transaction.Reject(transaction.Conflict, "add.node_key belongs to ledger member %d; generate a new key for member %d", member.Id, added.Id)
		}
	}
	return nil
}

// checkMemberApprovals keeps the admin from giving the beacon's key to nodes of its own, or to a minority of the members.
func (s *State) checkMemberApprovals(change *apiv1.ChangeLedgerMembers) error {
	if len(change.Approvals) > maxApprovalCount {
		return transaction.Reject(transaction.LimitExceeded, "approvals has %d elements, limit is %d", len(change.Approvals), maxApprovalCount)
	}
	holders := s.listKeyHolders()
	var holderIDs, approverIDs []uint64
	for _, holder := range holders {
		holderIDs = append(holderIDs, holder.Id)
		if transaction.HasMemberApproval(change, s.networkID, identity.PublicKey(holder.NodeKey)) {
			approverIDs = append(approverIDs, holder.Id)
		}
	}
	if threshold := beacon.GetThreshold(len(holders)); len(approverIDs) < threshold {
		return transaction.Reject(transaction.Unauthorized,
			"approvals of this change are from members %v, expected %d of members %v; 'ledger approve' prints a member's approval",
			approverIDs, threshold, holderIDs)
	}
	return nil
}

func cloneMembers(members []*apiv1.LedgerMember) []*apiv1.LedgerMember {
	clones := make([]*apiv1.LedgerMember, len(members))
	for index, member := range members {
		clones[index] = member.CloneVT()
	}
	return clones
}

// GetLastMemberID returns the highest ID that a ledger member has ever had. Every added member has a higher one.
func (s *State) GetLastMemberID() protocol.ReplicaID {
	return protocol.ReplicaID(s.header.LastMemberId)
}

// listKeyHolders returns the members that run the ledger. One that is added or removed counts only from the next beacon key on,
// which needs the new member's part.
func (s *State) listKeyHolders() []*apiv1.LedgerMember {
	if s.beaconState == nil {
		return s.header.Members
	}
	return beacon.ListKeyHolders(s.beaconState)
}
