// Package beacon implements the ledger's threshold BLS signatures and the distributed key generation behind
// them. Each round signs one checkpoint of the history. The signature is unique, so its hash is randomness that
// nobody can bias, and that no minority of ledger members can predict.
//
// Key generation is Pedersen's protocol with the ledger's log as the broadcast channel. Its whole state is the
// public apiv1.BeaconState, which includes every encrypted share. A member therefore stores no secret besides its
// node key, and resumes after a crash or a lost disk in any phase. Each change of members makes a new key.
// docs/beacon.md describes the protocol.
//
// The package uses no network, disk, clock or global randomness. No function modifies a BeaconState; each returns a new
// one, so other goroutines may keep reading an earlier state.
package beacon

import (
	"crypto/sha256"
	"encoding/binary"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// Scheme holds the public operations of one network's beacon. It is immutable and safe for concurrent use.
type Scheme struct {
	curve   Curve
	network protocol.NetworkID
}

// NewScheme returns the scheme of network. A nil curve selects BLS12-381; only simulations pass another.
func NewScheme(network protocol.NetworkID, curve Curve) Scheme {
	if curve == nil {
		curve = bls12381Curve{}
	}
	return Scheme{curve: curve, network: network}
}

// GetThreshold returns the number of shares that a sharing among holderCount members needs to sign: a majority.
func GetThreshold(holderCount int) int { return holderCount/2 + 1 }

// GetPublicKey returns the beacon's active public key, or nil before the first key generation completes.
func GetPublicKey(state *apiv1.BeaconState) []byte {
	if state.GetActive() == nil {
		return nil
	}
	return state.Active.Commitments[0]
}

// DeriveRandomness returns the randomness of the round that signature signs.
func DeriveRandomness(signature []byte) protocol.Hash { return sha256.Sum256(signature) }

// EncodeCheckpointMessage returns the bytes that the beacon signs for checkpoint: "streamjury/v1/checkpoint" ||
// 0x00 || network ID || round || time_ms || record_count (8 bytes each, big-endian) || root_hash.
// A ledger that is restored from a backup repeats round numbers, but not this message, so its rounds stay secret.
func (s Scheme) EncodeCheckpointMessage(checkpoint *apiv1.LedgerCheckpoint) []byte {
	message := append([]byte("streamjury/v1/checkpoint\x00"), s.network[:]...)
	message = binary.BigEndian.AppendUint64(message, checkpoint.GetRound())
	message = binary.BigEndian.AppendUint64(message, uint64(checkpoint.GetTimeMs()))
	message = binary.BigEndian.AppendUint64(message, checkpoint.GetRecordCount())
	return append(append(message, checkpoint.GetRootHash()...), checkpoint.GetPaymentsRoot()...)
}
