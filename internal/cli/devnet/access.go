package devnet

import (
	"fmt"
	"os"
	"path/filepath"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// Access holds what another program needs to act as a devnet's sponsor or as the owner of its relays.
type Access struct {
	Genesis                           *apiv1.Genesis
	SponsorKey, OwnerKey              identity.PrivateKey
	TokenSecret                       []byte
	Host, IssuerAddress, DashboardURL string
	// Relays has the relay with ID i at index i - 1.
	Relays []Relay
}

// Relay is a relay daemon that the devnet runs.
type Relay struct {
	Key                   identity.PrivateKey
	Address, WebSocketURL string
}

// LoadAccess reads the directory of an existing devnet, which may be running.
func LoadAccess(directory string) (*Access, error) {
	if _, err := os.Stat(filepath.Join(directory, configName)); err != nil {
		return nil, fmt.Errorf("directory %s holds no devnet: %w", directory, err)
	}
	f, err := openFiles(directory, Layout{})
	if err != nil {
		return nil, err
	}
	access := &Access{
		Genesis: f.genesis, SponsorKey: f.sponsor, OwnerKey: f.owner, TokenSecret: f.tokenSecret,
		Host: f.Host, IssuerAddress: f.getAddress(issuerPort), DashboardURL: "http://" + f.getAddress(dashboardPort),
	}
	for index := range f.relayKeys {
		access.Relays = append(access.Relays, f.getRelay(index))
	}
	return access, nil
}

func (f *files) getRelay(index int) Relay {
	port := firstRelayPort + 2*index
	return Relay{Key: f.relayKeys[index], Address: f.getAddress(port), WebSocketURL: "ws://" + f.getAddress(port+1)}
}
