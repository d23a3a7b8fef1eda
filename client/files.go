package client

import (
	"fmt"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/inputfile"
	"github.com/streamjury/streamjury/internal/platform/keyfile"
)

// maxGenesisSize holds half a million initial accounts.
const maxGenesisSize = 64 << 20

// LoadGenesis reads and validates the genesis file at path.
func LoadGenesis(path string) (*apiv1.Genesis, error) {
	encoded, err := inputfile.Read(path, maxGenesisSize)
	if err != nil {
		return nil, err
	}
	genesis, err := ParseGenesis(encoded)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return genesis, nil
}

// LoadKey reads the file that `streamjury key generate` wrote to path. It refuses a file that other users can read.
func LoadKey(path string) (PrivateKey, error) { return keyfile.Load(path) }
