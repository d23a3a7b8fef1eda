package verifier

import (
	"bytes"
	"encoding/hex"
	"fmt"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/ledger/history"
)

// VerifyInclusion checks, without an export, that a majority of ledger members signed a history that contains
// proof's record, and returns the record's content. genesisHash and beaconPublicKey come from a Report of the
// network. The key changes with the ledger's members, and any current proof then needs a newer Report.
func VerifyInclusion(genesisHash Hash, beaconPublicKey string, proof *apiv1.InclusionProof) (*apiv1.Entry, *apiv1.Outcome, error) {
	publicKey, err := hex.DecodeString(beaconPublicKey)
	if err != nil {
		return nil, nil, fmt.Errorf("beaconPublicKey %q is not hexadecimal: %w", beaconPublicKey, err)
	}
	if err := history.CheckInclusion(proof); err != nil {
		return nil, nil, err
	}
	if !bytes.Equal(publicKey, proof.Checkpoint.PublicKey) {
		return nil, nil, fmt.Errorf("checkpoint of round %d names the beacon key %x, not beaconPublicKey; verify an export of that time to learn its key",
			proof.Checkpoint.Round, proof.Checkpoint.PublicKey)
	}
	if err := beacon.NewScheme(genesisHash, nil).VerifyCheckpoint(proof.Checkpoint); err != nil {
		return nil, nil, err
	}
	return history.DecodeRecord(proof.Record)
}
