package machine

import (
	"errors"
	"fmt"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/attestation"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// ErrForged marks an ignored entry that no correct member of any release proposes.
var ErrForged = errors.New("entry is forged")

// Proposal is a command of the log after the checks that need no state.
type Proposal struct {
	Entry
	err error
}

// CheckProposals decodes commands and verifies the signatures of their transactions with an unused verifier. It may run beside Machine.Apply.
func CheckProposals(verifier *transaction.Verifier, commands [][]byte) []Proposal {
	proposals := make([]Proposal, len(commands))
	var verifiedIndexes []int
	for index, command := range commands {
		proposal := &proposals[index]
		if proposal.Entry, proposal.err = DecodeEntry(command); proposal.err == nil && proposal.Message.GetTransaction() != nil {
			verifier.Add(proposal.Message.GetTransaction(), proposal.Transaction)
			verifiedIndexes = append(verifiedIndexes, index)
		}
	}
	for position, err := range verifier.Verify() {
		if err != nil {
			proposals[verifiedIndexes[position]].err = fmt.Errorf("%w: %w", ErrForged, err)
		}
	}
	return proposals
}

// Apply applies one command of the log, which any member may have proposed. No input makes it fail: an invalid entry
// is ignored.
func (m *Machine) Apply(command []byte) Applied {
	return m.ApplyProposal(CheckProposals(transaction.NewVerifier(m.state.GetNetworkID()), [][]byte{command})[0])
}

// ApplyProposal is Apply for a result of CheckProposals.
func (m *Machine) ApplyProposal(proposal Proposal) Applied {
	err := proposal.err
	if err == nil {
		err = m.checkProposedEntry(proposal.Message)
	}
	if err != nil {
		applied := Applied{Ignored: err}
		applied.Result = transaction.NewRejectedResult(err)
		return applied
	}
	return m.ApplyDecoded(proposal.Entry)
}

func (m *Machine) checkProposedEntry(entry *apiv1.Entry) error {
	if entry.GetStartLineage() != nil {
		return fmt.Errorf("%w: only an administrator starts a lineage, outside the log", ErrForged)
	}
	if seal := entry.GetSealRound(); seal != nil {
		return m.CheckSealWindows(seal)
	}
	if reveal := entry.GetRevealRound(); reveal != nil && m.isNextReveal(reveal) {
		checkpoint := m.unsignedCheckpoints[0].CloneVT()
		checkpoint.Signature = reveal.Signature
		if err := m.scheme.VerifyCheckpoint(checkpoint); err != nil {
			m.ignoredReveal = fmt.Errorf("%w, or this node's history differs: %w", ErrForged, err)
			return m.ignoredReveal
		}
	}
	return nil
}

// GetAttestationScope returns the scope in which the members attest to this history.
func (m *Machine) GetAttestationScope() attestation.Scope {
	return attestation.Scope{Network: m.state.GetNetworkID(), LineageID: m.GetLineage().GetId()}
}

// checkAttestation returns an error unless a member, or one that is leaving, signed attested.
func (m *Machine) checkAttestation(kind identity.Domain, attested *apiv1.Attestation) error {
	err := attestation.Verify(beacon.ListParticipants(m.beaconState), m.GetAttestationScope(), kind, attested)
	if errors.Is(err, attestation.ErrInvalidSignature) {
		return fmt.Errorf("%w: %w", ErrForged, err)
	}
	return err
}

// GetFault returns the reason for which the entry's proposer is faulty, or nil.
func (a Applied) GetFault() error {
	if errors.Is(a.Ignored, ErrForged) {
		return a.Ignored
	}
	return nil
}
