package cli_test

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/cli"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/platform/keyfile"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// writeRestoredNetwork returns the genesis file of a node whose every response shows another restore.
func writeRestoredNetwork(t *testing.T) string {
	var restoreCount atomic.Int64
	node := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set(rpc.HistoryHeader, rpc.HistoryMark{LineageStartedAt: protocol.Timestamp(restoreCount.Add(1))}.Encode())
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	key := identity.GenerateKey()
	certificate, err := transport.NewCertificate(key)
	require.NoError(t, err)
	node.EnableHTTP2, node.TLS = true, transport.NewServerConfig(certificate)
	node.StartTLS()
	t.Cleanup(node.Close)
	initial := statetest.NewGenesis(time.Minute)
	initial.Members = initial.Members[:1]
	initial.Members[0].NodeKey, initial.Members[0].ApiAddress = key.Public().Bytes(), node.Listener.Addr().String()
	encoded, err := genesis.Encode(initial)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "genesis.json")
	require.NoError(t, os.WriteFile(path, encoded, 0o600))
	return path
}

func TestRestoreWarningHasTheLogFormat(t *testing.T) {
	t.Parallel()
	genesisPath, keyPath := writeRestoredNetwork(t), filepath.Join(t.TempDir(), "daemon.key")
	_, err := keyfile.Generate(keyPath)
	require.NoError(t, err)
	const anyPort = "127.0.0.1:0"
	for _, arguments := range [][]string{
		{"status"},
		{"relay", "run", "--node-key", keyPath, "--listen-address", anyPort, "--monitor-address", anyPort, "--data-directory", t.TempDir()},
		{"sponsor", "run", "--service-key", keyPath, "--public", "--issuer-listen-address", anyPort, "--monitor-address", anyPort, "--data-directory", t.TempDir()},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), ledgertest.Timeout)
		reader, writer := io.Pipe()
		go func() {
			cli.Run(ctx, append(arguments, "--genesis", genesisPath, "--log-format", "json"), cli.Streams{Output: io.Discard, Error: writer})
			_ = writer.Close()
		}()
		var log, warning string
		for lines := bufio.NewScanner(reader); lines.Scan(); log += lines.Text() {
			if strings.Contains(lines.Text(), "restored from a backup") {
				warning = lines.Text()
				cancel()
			}
		}
		cancel()
		require.True(t, json.Valid([]byte(warning)), "%s logged %s", arguments[0], log)
	}
}
