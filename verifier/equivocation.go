package verifier

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/attestation"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// EquivocationMagic starts a file whose rest is an encoded apiv1.Equivocation.
const EquivocationMagic = "streamjury-equivocation v1\n"

// EquivocationReport says who signed which history of one round. The proof names its own members, so compare their keys
// with those of the ledger.
type EquivocationReport struct {
	GenesisHash Hash   `json:"genesis_hash"`
	LineageID   uint64 `json:"lineage_id,string"`
	Round       uint64 `json:"round"`
	// Branches has at least two elements.
	Branches []Branch `json:"branches"`
	// DoubleSignerIDs lists the members that signed more than one branch.
	DoubleSignerIDs []uint64 `json:"double_signer_ids,omitempty"`
	// IsForkProven is true if two branches have two signers each. Otherwise a single member may have invented its branch.
	IsForkProven bool `json:"fork_proven"`
}

// Branch is one checkpoint of the round, and its signers.
type Branch struct {
	Checkpoint Checkpoint `json:"checkpoint"`
	SignerIDs  []uint64   `json:"signer_ids"`
	// SignerKeys are hexadecimal node keys, in the order of SignerIDs.
	SignerKeys []string `json:"signer_keys"`
}

// EncodeEquivocation returns the file that VerifyEquivocation reads.
func EncodeEquivocation(proof *apiv1.Equivocation) []byte {
	encoded, _ := proof.MarshalVT() // The generated encoder has no failure path.
	return append([]byte(EquivocationMagic), encoded...)
}

// VerifyEquivocation checks that a file holds signed, different checkpoints of one round. genesisHash, unless zero, is the
// only network that it accepts.
func VerifyEquivocation(genesisHash Hash, file []byte) (*EquivocationReport, error) {
	proof := new(apiv1.Equivocation)
	encoded, hasMagic := bytes.CutPrefix(file, []byte(EquivocationMagic))
	if !hasMagic {
		return nil, fmt.Errorf("the file does not start with %q", EquivocationMagic)
	}
	if err := proof.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("decode proof: %w", err)
	}
	network, err := protocol.NewHash(proof.NetworkId)
	if err != nil {
		return nil, fmt.Errorf("network_id: %w", err)
	}
	if genesisHash != (Hash{}) && genesisHash != network {
		return nil, fmt.Errorf("%w: its genesis hash is %v, expected %v", ErrWrongNetwork, network, genesisHash)
	}
	report := &EquivocationReport{GenesisHash: network, LineageID: proof.LineageId, Round: proof.Round}
	for index, attested := range proof.Attestations {
		if err := report.addAttestation(proof.Members, attested); err != nil {
			return nil, fmt.Errorf("attestation %d: %w", index, err)
		}
	}
	if len(report.Branches) < 2 {
		return nil, errors.New("the proof has no two different checkpoints")
	}
	corroborated := slices.DeleteFunc(slices.Clone(report.Branches), func(branch Branch) bool { return len(branch.SignerIDs) < 2 })
	report.IsForkProven = len(corroborated) >= 2
	return report, nil
}

func (r *EquivocationReport) addAttestation(members []*apiv1.LedgerMember, attested *apiv1.Attestation) error {
	if err := attestation.Verify(members, attestation.Scope{Network: r.GenesisHash, LineageID: r.LineageID}, attestation.CheckpointKind, attested); err != nil {
		return err
	}
	stated := new(apiv1.LedgerCheckpoint)
	if err := stated.UnmarshalVT(attested.Body); err != nil {
		return err
	}
	checkpoint, err := convertCheckpoint(stated)
	if err != nil {
		return err
	}
	if checkpoint.Round != r.Round {
		return fmt.Errorf("round is %d, expected %d", checkpoint.Round, r.Round)
	}
	index := slices.IndexFunc(r.Branches, func(branch Branch) bool { return branch.Checkpoint == *checkpoint })
	if index < 0 {
		index, r.Branches = len(r.Branches), append(r.Branches, Branch{Checkpoint: *checkpoint})
	}
	signer := members[slices.IndexFunc(members, func(member *apiv1.LedgerMember) bool { return member.Id == attested.MemberId })]
	key := identity.PublicKey(signer.NodeKey).String()
	hasSigned := func(branch Branch) bool { return slices.Contains(branch.SignerKeys, key) }
	if branch := &r.Branches[index]; !hasSigned(*branch) {
		if slices.ContainsFunc(r.Branches, hasSigned) && !slices.Contains(r.DoubleSignerIDs, signer.Id) {
			r.DoubleSignerIDs = append(r.DoubleSignerIDs, signer.Id)
		}
		branch.SignerIDs, branch.SignerKeys = append(branch.SignerIDs, signer.Id), append(branch.SignerKeys, key)
	}
	return nil
}
