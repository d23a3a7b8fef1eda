//go:build linux

package devnet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/node"
)

func newLayout() Layout {
	return Layout{RelayCount: 2, EpochMs: 2000, FirstPort: 7400, Host: fmt.Sprintf("127.%d.%d.9", 1+rand.N(250), rand.N(250))}
}

// runOnce starts the devnet, reads its status and stops it.
func runOnce(t *testing.T, directory string, layout Layout) *apiv1.NetworkStatus {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	ready, done := make(chan struct{}), make(chan error, 1)
	go func() {
		done <- Run(ctx, Config{Directory: directory, Layout: layout, OnReady: func(Summary) { close(ready) }})
	}()
	select {
	case <-ready:
	case err := <-done:
		require.FailNow(t, "devnet stopped before it was ready", err)
	}
	require.ErrorContains(t, Run(ctx, Config{Directory: directory}), "another devnet is running")
	opened, err := openFiles(directory, layout)
	require.NoError(t, err)
	ledger, err := client.New(client.Config{Genesis: opened.genesis})
	require.NoError(t, err)
	defer ledger.Close()
	network, err := ledger.GetNetwork(ctx)
	require.NoError(t, err)
	cancel()
	require.NoError(t, <-done)
	return network.Status
}

func TestSecondStartResumesTheNetwork(t *testing.T) {
	directory := t.TempDir()
	first := runOnce(t, directory, newLayout())
	second := runOnce(t, directory, Layout{RelayCount: 9})
	require.Equal(t, first.LaunchTimeMs, second.LaunchTimeMs)
	require.EqualValues(t, 2, second.ActiveRelayCount)
}

func TestResumedNetworkIsReadyOnlyAfterItsCatchUp(t *testing.T) {
	directory, layout := t.TempDir(), newLayout()
	opened, err := openFiles(directory, layout)
	require.NoError(t, err)
	// The first run is 1,600 epochs ago.
	getPastTime := func() time.Time { return time.Now().Add(-1600 * time.Duration(layout.EpochMs) * time.Millisecond) }
	initial, firstDirectory := opened.genesis, opened.getPath(getLedgerName(0))
	initial.CreatedAtMs = getPastTime().UnixMilli()
	encoded, err := genesis.Encode(initial)
	require.NoError(t, errors.Join(err, os.WriteFile(opened.getPath("genesis.json"), encoded, 0o600), os.RemoveAll(firstDirectory)))
	_, err = node.InitializeHistory(initial, firstDirectory)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var nodes errgroup.Group
	for index, key := range opened.ledgerKeys {
		nodes.Go(func() error {
			return node.Run(ctx, node.Config{
				Genesis: initial, Key: key, DataDirectory: opened.getPath(getLedgerName(index)), Now: getPastTime, Logger: slog.New(slog.DiscardHandler),
			})
		})
	}
	require.NoError(t, opened.populateLedger(ctx, getPastTime))
	cancel()
	require.NoError(t, nodes.Wait())
	require.GreaterOrEqual(t, runOnce(t, directory, layout).Epoch, uint64(1599))
}

func TestPortConflictLeavesNoNetwork(t *testing.T) {
	directory, layout := t.TempDir(), newLayout()
	listener, err := net.Listen("tcp", layout.getAddress(firstRelayPort))
	require.NoError(t, err)
	defer listener.Close()
	require.ErrorContains(t, Run(t.Context(), Config{Directory: directory, Layout: layout}), "ports from 7400")
	require.NoFileExists(t, filepath.Join(directory, "layout.json"))
}

func TestVersion1LayoutOpens(t *testing.T) {
	directory := t.TempDir()
	content, err := os.ReadFile("testdata/layout-v1.json")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "layout.json"), content, 0o600))
	opened, err := openFiles(directory, Layout{})
	require.NoError(t, err)
	require.Equal(t, "127.0.0.1:7404", opened.genesis.Members[0].ApiAddress)
}
