package proof

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/klauspost/compress/zstd"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/attestation"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// StateKind is that of an attestation whose body is a StateSummary.
const StateKind identity.Domain = "state"

// CompressState returns a state without attestations and key chain, and its summary. snapshot must have an unsigned round.
func CompressState(snapshot machine.Snapshot) (*apiv1.SignedState, *apiv1.StateSummary, error) {
	var compressed bytes.Buffer
	encoder, _ := zstd.NewWriter(&compressed, zstd.WithEncoderConcurrency(1)) // Fails only for an invalid option.
	hash, size := sha256.New(), new(byteCounter)
	if err := snapshot.Write(io.MultiWriter(encoder, hash, size)); err != nil {
		return nil, nil, err
	}
	header := snapshot.Header
	sealed := header.UnsignedCheckpoints[len(header.UnsignedCheckpoints)-1]
	summary := &apiv1.StateSummary{
		Round: sealed.Round, TimeMs: sealed.TimeMs, RecordCount: header.RecordCount, BeaconPublicKey: sealed.PublicKey,
		StateHash: hash.Sum(nil), StateBytes: uint64(*size),
	}
	if count := len(header.Lineages); count > 0 {
		summary.LineageId = header.Lineages[count-1].Id
	}
	err := encoder.Close()
	return &apiv1.SignedState{Holders: header.Beacon.GetActive().GetHolders(), CompressedState: compressed.Bytes()}, summary, err
}

type byteCounter int64

func (c *byteCounter) Write(data []byte) (int, error) {
	*c += byteCounter(len(data))
	return len(data), nil
}

// DecodeStateSummary does not check the attestation.
func DecodeStateSummary(attested *apiv1.Attestation) (*apiv1.StateSummary, error) {
	summary := new(apiv1.StateSummary)
	if err := summary.UnmarshalVT(attested.GetBody()); err != nil {
		return nil, fmt.Errorf("decode state summary: %w", err)
	}
	return summary, nil
}

// VerifyStateAttestations returns the summary that a majority of the members of its time has attested.
func VerifyStateAttestations(signed *apiv1.SignedState) (*apiv1.StateSummary, error) {
	keys, err := VerifyKeyChain(signed.KeyChain)
	if err != nil {
		return nil, err
	}
	summary, err := decodeFirstSummary(signed)
	if err != nil {
		return nil, err
	}
	key, err := keys.FindKey(summary.BeaconPublicKey)
	if err != nil {
		return nil, err
	}
	if !key.HasHolders(signed.Holders) {
		return nil, fmt.Errorf("the state's holders are not those of beacon key %x", key.PublicKey)
	}
	if err := CheckStateSigners(signed, signed.Holders); err != nil {
		return nil, err
	}
	return summary, nil
}

func decodeFirstSummary(signed *apiv1.SignedState) (*apiv1.StateSummary, error) {
	if len(signed.Attestations) == 0 {
		return nil, errors.New("state has no attestation")
	}
	return DecodeStateSummary(signed.Attestations[0])
}

// CheckStateSigners returns an error unless a majority of members has attested the summary of signed.
func CheckStateSigners(signed *apiv1.SignedState, members []*apiv1.LedgerMember) error {
	summary, err := decodeFirstSummary(signed)
	if err != nil {
		return err
	}
	scope, signerIDs := attestation.Scope{Network: genesis.GetNetworkID(signed.KeyChain.GetGenesis()), LineageID: summary.LineageId}, map[uint64]bool{}
	for _, attested := range signed.Attestations {
		if bytes.Equal(attested.Body, signed.Attestations[0].Body) && attestation.Verify(members, scope, StateKind, attested) == nil {
			signerIDs[attested.MemberId] = true
		}
	}
	if len(signerIDs) < beacon.GetThreshold(len(members)) {
		return fmt.Errorf("%d of %d members have attested the state of round %d, expected a majority", len(signerIDs), len(members), summary.Round)
	}
	return nil
}

// OpenSignedState returns the machine at a state that VerifyStateAttestations accepts. Its signers may have been replaced long
// before its time. The caller must therefore replay the next reveal, which only the key of that time has signed, and call CheckFirstReveal.
func OpenSignedState(signed *apiv1.SignedState) (*machine.Machine, error) {
	summary, err := VerifyStateAttestations(signed)
	if err != nil {
		return nil, err
	}
	decoder, _ := zstd.NewReader(bytes.NewReader(signed.CompressedState), zstd.WithDecoderConcurrency(1)) // Fails only for an invalid option.
	defer decoder.Close()
	content, err := io.ReadAll(io.LimitReader(decoder, int64(summary.StateBytes)))
	if err != nil {
		return nil, fmt.Errorf("expand state: %w", err)
	}
	if hash := sha256.Sum256(content); !bytes.Equal(hash[:], summary.StateHash) {
		return nil, fmt.Errorf("state has SHA-256 %x, and the members attested %x", hash, summary.StateHash)
	}
	ledger, err := machine.ReadSnapshot(signed.KeyChain.Genesis, nil, bufio.NewReader(bytes.NewReader(content)))
	if err != nil {
		return nil, err
	}
	unsigned := ledger.GetView().UnsignedCheckpoints
	isOfOtherKey := func(round *apiv1.LedgerCheckpoint) bool {
		return !bytes.Equal(round.PublicKey, summary.BeaconPublicKey)
	}
	isActive := bytes.Equal(beacon.GetPublicKey(ledger.GetBeaconState()), summary.BeaconPublicKey)
	if !isActive || len(unsigned) == 0 || slices.ContainsFunc(unsigned, isOfOtherKey) {
		return nil, fmt.Errorf("the state does not await a round of beacon key %x, whose holders have attested it", summary.BeaconPublicKey)
	}
	return ledger, nil
}

// CheckFirstReveal rejects the first checkpoint after a signed state unless it is of stateKey, the active key of that state.
// A replay can replace the key before the reveal, which then says nothing about the state's signers.
func CheckFirstReveal(stateKey []byte, revealed *apiv1.LedgerCheckpoint) error {
	if !bytes.Equal(revealed.PublicKey, stateKey) {
		return fmt.Errorf("round %d is of beacon key %x, and the holders of %x have attested the state before it", revealed.Round, revealed.PublicKey, stateKey)
	}
	return nil
}
