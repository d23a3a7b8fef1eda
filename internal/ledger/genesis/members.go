package genesis

import (
	"bytes"
	"errors"
	"fmt"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const (
	// MaxInitialMembers is the largest ledger that a genesis may define.
	MaxInitialMembers = 7
	// MaxMembers allows adding a replacement before its predecessor is removed.
	MaxMembers = MaxInitialMembers + 1
)

// ValidateMembers checks each ledger member, and that no two share an ID or a key.
func ValidateMembers(members []*apiv1.LedgerMember) error {
	if len(members) == 0 || len(members) > MaxMembers {
		return fmt.Errorf("ledger has %d members, expected 1 to %d", len(members), MaxMembers)
	}
	for index, member := range members {
		if err := validateMember(member); err != nil {
			return fmt.Errorf("ledger member %d: %w", member.GetId(), err)
		}
		for _, other := range members[:index] {
			if member.Id == other.Id || bytes.Equal(member.NodeKey, other.NodeKey) || bytes.Equal(member.KeygenKey, other.KeygenKey) {
				return fmt.Errorf("ledger members %d and %d have the same id, node_key or keygen_key", other.Id, member.Id)
			}
		}
	}
	return nil
}

// NewMember returns the public description of the ledger node that holds nodeKey.
func NewMember(id protocol.ReplicaID, nodeKey identity.PrivateKey, peerAddress, apiAddress string) *apiv1.LedgerMember {
	return &apiv1.LedgerMember{
		Id:          uint64(id),
		NodeKey:     nodeKey.Public().Bytes(),
		KeygenKey:   beacon.DeriveKeygenKey(nodeKey),
		PeerAddress: peerAddress,
		ApiAddress:  apiAddress,
	}
}

func validateMember(member *apiv1.LedgerMember) error {
	if member.GetId() == 0 {
		return errors.New("id is 0, expected at least 1")
	}
	if _, err := identity.NewPublicKey(member.NodeKey); err != nil {
		return fmt.Errorf("node_key: %w", err)
	}
	if err := beacon.ValidateKeygenKey(member.KeygenKey); err != nil {
		return err
	}
	if err := protocol.ValidateAddress(member.PeerAddress); err != nil {
		return fmt.Errorf("peer_address: %w", err)
	}
	if err := protocol.ValidateAddress(member.ApiAddress); err != nil {
		return fmt.Errorf("api_address: %w", err)
	}
	return nil
}
