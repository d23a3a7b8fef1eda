// Package proof builds and checks the files that show one verdict or one payment from the genesis hash alone.
package proof

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/protocol"
)

// TrustedKeys are beacon keys that only a majority of the members of some time can use.
type TrustedKeys struct {
	scheme   beacon.Scheme
	jurySize int
	keys     []beacon.DealtKey
}

// VerifyKeyChain returns the keys of chain. They belong to the network of its genesis, which the caller must compare.
func VerifyKeyChain(chain *apiv1.KeyChain) (*TrustedKeys, error) {
	if err := genesis.Validate(chain.GetGenesis()); err != nil {
		return nil, err
	}
	trusted := &TrustedKeys{scheme: beacon.NewScheme(genesis.GetNetworkID(chain.Genesis), nil), jurySize: int(chain.Genesis.Parameters.Court.JurySize)}
	for index, link := range chain.Links {
		if err := trusted.addLink(link, chain.Genesis.Members); err != nil {
			return nil, fmt.Errorf("link %d of the key chain: %w", index, err)
		}
	}
	return trusted, nil
}

func (t *TrustedKeys) addLink(link *apiv1.KeyLink, founders []*apiv1.LedgerMember) error {
	deals := link.FounderDeals
	if len(link.RecordedDeals) == 0 && !t.scheme.IsSignedByMajority(deals, founders) {
		return errors.New("no majority of the genesis members has signed its deals")
	} else if len(link.RecordedDeals) > 0 && len(deals) > 0 {
		return errors.New("it has both founder_deals and recorded_deals")
	}
	for _, recorded := range link.RecordedDeals {
		entry, _, err := t.openRecord(recorded)
		if err != nil {
			return err
		}
		deals = append(deals, entry.GetKeygen())
	}
	key, err := t.scheme.CombineProvenDeals(deals)
	t.keys = append(t.keys, key)
	return err
}

// FindKey returns an error unless publicKey is trusted.
func (t *TrustedKeys) FindKey(publicKey []byte) (beacon.DealtKey, error) {
	index := slices.IndexFunc(t.keys, func(key beacon.DealtKey) bool { return bytes.Equal(key.PublicKey, publicKey) })
	if index < 0 {
		return beacon.DealtKey{}, fmt.Errorf("beacon key %x does not descend from the genesis", publicKey)
	}
	return t.keys[index], nil
}

func (t *TrustedKeys) verifyCheckpoint(checkpoint *apiv1.LedgerCheckpoint) error {
	// The signed message has no separator between the two roots.
	if _, err := protocol.NewHash(checkpoint.GetRootHash()); err != nil {
		return fmt.Errorf("checkpoint root_hash: %w", err)
	}
	if _, err := t.FindKey(checkpoint.GetPublicKey()); err != nil {
		return err
	}
	return t.scheme.VerifyCheckpoint(checkpoint)
}

// openRecord returns the content of a record that a trusted key has signed.
func (t *TrustedKeys) openRecord(inclusion *apiv1.InclusionProof) (*apiv1.Entry, *apiv1.Outcome, error) {
	if err := history.CheckInclusion(inclusion); err != nil {
		return nil, nil, err
	}
	if err := t.verifyCheckpoint(inclusion.Checkpoint); err != nil {
		return nil, nil, err
	}
	return history.DecodeRecord(inclusion.Record)
}
