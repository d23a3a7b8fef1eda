// Package natsserver runs nats-server as a child process.
package natsserver

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/streamjury/streamjury/bench/internal/ledgercluster"
	"github.com/streamjury/streamjury/bench/internal/network"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/sim/supervisor"
)

// configuration is core NATS with its defaults, which already coalesce writes. It has no JetStream, accounts or
// logging, and the same TLS version, key type and cipher as the relay.
const configuration = `listen: %q
tls { cert_file: %q, key_file: %q, handshake_first: true, timeout: 10 }
`

// Server is a running nats-server.
type Server struct {
	Process *supervisor.Process
	Address string
	// Key is that of the server's certificate.
	Key identity.PublicKey
}

// Start writes the server's files to directory, and returns once it accepts connections.
func Start(ctx context.Context, executable, directory string, cores []int) (*Server, error) {
	addresses, err := ledgercluster.FindFreeAddresses(1)
	if err != nil {
		return nil, err
	}
	key := identity.GenerateKey()
	configurationPath, err := writeConfiguration(directory, addresses[0], key)
	if err != nil {
		return nil, err
	}
	process, err := supervisor.StartOnCores(exec.Command(executable, "--config", configurationPath), cores)
	if err != nil {
		return nil, err
	}
	if err := network.WaitForListener(ctx, addresses[0]); err != nil {
		process.Terminate()
		return nil, err
	}
	return &Server{Process: process, Address: addresses[0], Key: key.Public()}, nil
}

func writeConfiguration(directory, address string, key identity.PrivateKey) (string, error) {
	certificate, err := transport.NewCertificate(key)
	if err != nil {
		return "", err
	}
	seed := key.Seed()
	encodedKey, err := x509.MarshalPKCS8PrivateKey(ed25519.NewKeyFromSeed(seed[:]))
	if err != nil {
		return "", err
	}
	certificatePath, keyPath, path := filepath.Join(directory, "nats.crt"), filepath.Join(directory, "nats.key"), filepath.Join(directory, "nats.conf")
	return path, errors.Join(
		os.WriteFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]}), 0o600),
		os.WriteFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600),
		os.WriteFile(path, fmt.Appendf(nil, configuration, address, certificatePath, keyPath), 0o600))
}
