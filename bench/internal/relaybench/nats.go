package relaybench

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"github.com/streamjury/streamjury/bench/internal/ledgercluster"
	"github.com/streamjury/streamjury/bench/internal/network"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/sim/supervisor"
	"github.com/streamjury/streamjury/internal/transport"
)

// natsConfiguration is core NATS with its defaults, which already coalesce writes. It has no JetStream, accounts or
// logging, and the same TLS version, key type and cipher as the relay.
const natsConfiguration = `listen: %q
tls { cert_file: %q, key_file: %q, handshake_first: true, timeout: 10 }
`

type natsBroker struct {
	server  *supervisor.Process
	address string
	key     identity.PrivateKey
}

func startNATS(ctx context.Context, executable string, env environment) (broker, error) {
	addresses, err := ledgercluster.FindFreeAddresses(1)
	if err != nil {
		return nil, err
	}
	b := &natsBroker{key: identity.GenerateKey(), address: addresses[0]}
	configurationPath, err := b.writeConfiguration(env.directory)
	if err != nil {
		return nil, err
	}
	if b.server, err = supervisor.StartOnCores(exec.Command(executable, "--config", configurationPath), env.cores); err != nil {
		return nil, err
	}
	if err := network.WaitForListener(ctx, b.address); err != nil {
		b.stop()
		return nil, err
	}
	return b, nil
}

func (b *natsBroker) writeConfiguration(directory string) (string, error) {
	certificate, err := transport.NewCertificate(b.key)
	if err != nil {
		return "", err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	if err != nil {
		return "", err
	}
	certificatePath, keyPath, path := filepath.Join(directory, "nats.crt"), filepath.Join(directory, "nats.key"), filepath.Join(directory, "nats.conf")
	return path, errors.Join(
		os.WriteFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]}), 0o600),
		os.WriteFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600),
		os.WriteFile(path, fmt.Appendf(nil, natsConfiguration, b.address, certificatePath, keyPath), 0o600))
}

func (b *natsBroker) getProcess() *supervisor.Process { return b.server }

func (b *natsBroker) runAudit(context.Context) error { return nil }

func (b *natsBroker) stop() { b.server.Terminate() }

func (b *natsBroker) connectPublisher(ctx context.Context) (*tls.Conn, error) {
	return b.connect(ctx, "")
}

func (b *natsBroker) connectSubscriber(ctx context.Context, streamIndex int) (*tls.Conn, error) {
	return b.connect(ctx, fmt.Sprintf("SUB s%d 1\r\n", streamIndex))
}

func (b *natsBroker) connect(ctx context.Context, commands string) (*tls.Conn, error) {
	connection, err := transport.DialTLS(ctx, dialPolled, b.address, transport.NewClientConfig(b.key.Public()))
	if err != nil {
		return nil, err
	}
	_, err = fmt.Fprintf(connection, "CONNECT {\"verbose\":false,\"pedantic\":false,\"echo\":false,\"protocol\":0}\r\n%sPING\r\n", commands)
	// Reading byte by byte leaves everything after the PONG to the receiver.
	var received []byte
	for next := make([]byte, 1); err == nil && !bytes.HasSuffix(received, []byte("PONG\r\n")); received = append(received, next[0]) {
		_, err = connection.Read(next)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("NATS handshake after %q: %w", received, err), connection.Close())
	}
	return connection, nil
}

func (b *natsBroker) getBatching(int) batching { return batching{maxMessageCount: 1} }

func (b *natsBroker) encodeFrame(streamIndex int, _ time.Time, payloads [][]byte) (published, delivered []byte) {
	payload := payloads[0]
	return fmt.Appendf(nil, "PUB s%d %d\r\n%s\r\n", streamIndex, len(payload), payload),
		fmt.Appendf(nil, "MSG s%d 1 %d\r\n%s\r\n", streamIndex, len(payload), payload)
}

func (b *natsBroker) splitFrame(buffer []byte) (frameInfo, error) {
	lineSize := bytes.IndexByte(buffer, '\n') + 1
	switch line := buffer[:lineSize]; {
	case lineSize == 0:
		return frameInfo{}, nil
	case bytes.HasPrefix(line, []byte("MSG ")):
		payloadSize, err := strconv.Atoi(string(line[bytes.LastIndexByte(line, ' ')+1 : lineSize-2]))
		if size := lineSize + payloadSize + 2; size <= len(buffer) {
			return frameInfo{size: size, isMessage: true}, err
		}
		return frameInfo{}, err
	case bytes.HasPrefix(line, []byte("PING")):
		return frameInfo{size: lineSize, answer: []byte("PONG\r\n")}, nil
	case bytes.HasPrefix(line, []byte("INFO")):
		return frameInfo{size: lineSize}, nil
	default:
		return frameInfo{}, fmt.Errorf("nats-server sent %q", line)
	}
}
