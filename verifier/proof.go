package verifier

import (
	"bytes"
	"errors"
	"fmt"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/proof"
)

// ProofMagic starts a proof file. An encoded apiv1.Proof follows.
const ProofMagic = "streamjury-proof v1\n"

// ProofReport is what a proof shows: a case, or else a payment.
type ProofReport struct {
	GenesisHash Hash
	NetworkName string
	// Checkpoint is the round that signed the verdict or the payment.
	Checkpoint *apiv1.LedgerCheckpoint
	Case       *apiv1.Case
	Payment    *apiv1.Payment
	// Epoch is that of Payment.
	Epoch uint64
	// Caveats says, in one sentence each, what this proof does not show although others do.
	Caveats []string
}

// EncodeProof returns the content of a proof file.
func EncodeProof(proven *apiv1.Proof) ([]byte, error) {
	encoded, err := proven.MarshalVT()
	return append([]byte(ProofMagic), encoded...), err
}

// DecodeProof reverses EncodeProof.
func DecodeProof(content []byte) (*apiv1.Proof, error) {
	encoded, isProof := bytes.CutPrefix(content, []byte(ProofMagic))
	if !isProof {
		return nil, fmt.Errorf("input is not a proof: it starts with %.20q, expected %q", content, ProofMagic)
	}
	proven := new(apiv1.Proof)
	if err := proven.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("decode proof: %w", err)
	}
	return proven, nil
}

// VerifyProof checks offline that a majority of the ledger's members signed a payment or a verdict, with a key that
// descends from the genesis. For a case it also redraws each panel from the beacon's randomness and the membership, and
// requires a jury's majority for an ejection. genesisHash, unless zero, is the only network that is accepted.
func VerifyProof(genesisHash Hash, proven *apiv1.Proof) (*ProofReport, error) {
	keys, err := proof.VerifyKeyChain(proven.GetKeyChain())
	if err != nil {
		return nil, err
	}
	report := &ProofReport{GenesisHash: genesis.GetNetworkID(proven.KeyChain.Genesis), NetworkName: proven.KeyChain.Genesis.Name}
	if genesisHash != (Hash{}) && genesisHash != report.GenesisHash {
		return nil, fmt.Errorf("%w: its genesis hash is %v, expected %v", ErrWrongNetwork, report.GenesisHash, genesisHash)
	}
	switch {
	case proven.GetCase() != nil:
		report.Checkpoint = proven.GetCase().Closure.GetCheckpoint()
		report.Case, err = keys.VerifyCase(proven.GetCase())
	case proven.GetPayment() != nil:
		report.Epoch = proven.GetPayment().Epoch
		report.Payment, report.Checkpoint, err = keys.VerifyPayment(proven.GetPayment())
	default:
		err = errors.New("proof has neither a case nor a payment")
	}
	if err != nil {
		return nil, err
	}
	if report.Case != nil && report.Case.RulesVersion < machine.AttestedRulesVersion || proven.GetPayment().GetSettlement() != nil {
		report.Caveats = []string{"Before rules 4, one member could forge the transactions behind this record. An export shows their signatures."}
	}
	return report, nil
}
