// Package genesis builds, validates and encodes a network's initial state. It imports no network, disk or clock.
package genesis

import (
	"crypto/sha256"
	"fmt"
	"math"

	"google.golang.org/protobuf/encoding/protojson"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const (
	// FormatVersion is the version of a new genesis, and of the ledger rules that its network starts with.
	FormatVersion = 5
	// MaxFormatVersion is the highest version that this release reads.
	MaxFormatVersion = 5
	// MaxSupply bounds the sum of all balances, so that no sum of amounts overflows, signed or not.
	MaxSupply protocol.Amount = math.MaxInt64
)

// Validate returns an error that names the first invalid field of genesis.
func Validate(genesis *apiv1.Genesis) error {
	if version := genesis.GetFormatVersion(); version == 0 || version > MaxFormatVersion {
		return fmt.Errorf("genesis format_version is %d, expected 1 to %d", version, MaxFormatVersion)
	}
	if err := validateFields(genesis); err != nil {
		return fmt.Errorf("genesis: %w", err)
	}
	return nil
}

func validateFields(genesis *apiv1.Genesis) error {
	if err := protocol.ValidateName(genesis.Name); err != nil {
		return err
	}
	if genesis.CreatedAtMs < 0 {
		return fmt.Errorf("created_at_ms is %d, expected at least 0", genesis.CreatedAtMs)
	}
	if _, err := identity.NewPublicKey(genesis.AdminKey); err != nil {
		return fmt.Errorf("admin_key: %w", err)
	}
	if err := ValidateParameters(genesis.Parameters); err != nil {
		return err
	}
	if count := len(genesis.Members); count%2 == 0 || count > MaxInitialMembers {
		return fmt.Errorf("members has %d ledger nodes, expected 3, 5 or 7 (or 1 for development)", count)
	}
	if err := ValidateMembers(genesis.Members); err != nil {
		return err
	}
	return validateAccounts(genesis.Accounts)
}

func validateAccounts(accounts []*apiv1.Account) error {
	var supply protocol.Amount
	seen := make(map[identity.PublicKey]bool, len(accounts))
	for index, account := range accounts {
		key, err := identity.NewPublicKey(account.GetKey())
		if err != nil {
			return fmt.Errorf("accounts[%d]: %w", index, err)
		}
		if seen[key] {
			return fmt.Errorf("accounts[%d]: key %s is listed twice", index, key)
		}
		seen[key] = true
		if supply, err = supply.Add(protocol.Amount(account.Balance)); err != nil || supply > MaxSupply {
			return fmt.Errorf("accounts[%d]: balance %d takes the supply above %d", index, account.Balance, MaxSupply)
		}
	}
	return nil
}

// GetNetworkID returns the SHA-256 hash of the protobuf encoding of genesis, with fields in ascending order.
func GetNetworkID(genesis *apiv1.Genesis) protocol.NetworkID {
	encoded, _ := genesis.MarshalVT() // The generated encoder has no failure path.
	return sha256.Sum256(encoded)
}

// Encode returns the JSON file form of genesis. The network ID does not depend on the file's white space.
func Encode(genesis *apiv1.Genesis) ([]byte, error) {
	if err := Validate(genesis); err != nil {
		return nil, err
	}
	encoded, err := protojson.MarshalOptions{Indent: "  ", UseProtoNames: true}.Marshal(genesis)
	return append(encoded, '\n'), err
}

// Decode parses and validates the JSON file form. An unknown field is an error.
func Decode(encoded []byte) (*apiv1.Genesis, error) {
	genesis := new(apiv1.Genesis)
	if err := protojson.Unmarshal(encoded, genesis); err != nil {
		return nil, fmt.Errorf("decode genesis: %w", err)
	}
	if err := Validate(genesis); err != nil {
		return nil, err
	}
	return genesis, nil
}
