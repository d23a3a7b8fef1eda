package cli

import (
	"fmt"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/platform/inputfile"
	"github.com/streamjury/streamjury/internal/platform/keyfile"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// maxMemberFileSize is a hundred times the size of a member file.
const maxMemberFileSize = 64 << 10

func newMissingSettingError(flagName string) error {
	key := strings.ReplaceAll(flagName, "-", "_")
	return newUsageError("%s is not set: pass --%s, set STREAMJURY_%s, or add it to the --config file", key, flagName, strings.ToUpper(key))
}

// loadSetting reads the file that the named setting points to.
func loadSetting[Value any](flagName, path string, load func(string) (Value, error)) (value Value, err error) {
	if path == "" {
		return value, newMissingSettingError(flagName)
	}
	if value, err = load(path); err != nil {
		return value, newUsageError("--%s: %w", flagName, err)
	}
	return value, nil
}

func loadKey(flagName, path string) (identity.PrivateKey, error) {
	return loadSetting(flagName, path, keyfile.Load)
}

func (s *session) loadGenesis() (*apiv1.Genesis, error) {
	initial, err := loadSetting("genesis", s.Genesis, client.LoadGenesis)
	if err != nil && s.Genesis != "" {
		err = fmt.Errorf("%w; expected the network's file from `streamjury genesis create`", err)
	}
	return initial, err
}

func loadMembers(paths []string) (members []*apiv1.LedgerMember, err error) {
	for _, path := range paths {
		member := new(apiv1.LedgerMember)
		encoded, err := inputfile.Read(path, maxMemberFileSize)
		if err == nil {
			err = protojson.Unmarshal(encoded, member)
		}
		if err == nil {
			err = genesis.ValidateMembers(append(members, member))
		}
		if err != nil {
			return nil, newUsageError("member file %s: %w; expected the output of `streamjury ledger describe`", path, err)
		}
		members = append(members, member)
	}
	return members, nil
}

// loadNetwork returns the genesis, and the ledger members that replace its own, if any.
func (s *session) loadNetwork() (*apiv1.Genesis, []*apiv1.LedgerMember, error) {
	initial, err := s.loadGenesis()
	if err != nil {
		return nil, nil, err
	}
	members, err := loadMembers(s.Members)
	return initial, members, err
}
