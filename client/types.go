package client

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

type (
	// PublicKey is an Ed25519 public key. It also names a ledger account.
	PublicKey = identity.PublicKey
	// PrivateKey is an Ed25519 private key.
	PrivateKey = identity.PrivateKey
	// NetworkID is the hash of a network's genesis.
	NetworkID = protocol.NetworkID
	// Amount is a quantity of money in the network's smallest unit.
	Amount = protocol.Amount
	// RelayID identifies a relay.
	RelayID = protocol.RelayID
	// StreamID identifies a stream.
	StreamID = protocol.StreamID
	// SponsorID identifies a sponsor.
	SponsorID = protocol.SponsorID
	// CaseID identifies a case against a relay.
	CaseID = protocol.CaseID
	// ReplicaID identifies a ledger node.
	ReplicaID = protocol.ReplicaID
	// Epoch numbers a settlement period.
	Epoch = protocol.Epoch
	// Action is one of the messages in TransactionBody.action, such as *apiv1.Transfer.
	Action = transaction.Action
)

// GenerateKey returns a new random key.
func GenerateKey() PrivateKey { return identity.GenerateKey() }

// NewKeyFromSeed derives the key for seed.
func NewKeyFromSeed(seed [32]byte) PrivateKey { return identity.NewKeyFromSeed(seed) }

// ParsePublicKey decodes 64 hexadecimal digits.
func ParsePublicKey(text string) (PublicKey, error) { return identity.ParsePublicKey(text) }

// ParseGenesis decodes and validates the content of a genesis file.
func ParseGenesis(encoded []byte) (*apiv1.Genesis, error) { return genesis.Decode(encoded) }

// NewBody returns the transaction body for action.
func NewBody(action Action) *apiv1.TransactionBody { return transaction.NewBody(action) }
