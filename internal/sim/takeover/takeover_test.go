//go:build linux

package takeover_test

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/cli/devnet"
	"github.com/streamjury/streamjury/internal/sim/takeover"
)

// startDevnet has long epochs, so no case reaches a verdict. test/guides follows one to the ejection.
func startDevnet(t *testing.T) (directory string) {
	directory, ready := t.TempDir(), make(chan struct{})
	layout := devnet.Layout{RelayCount: 3, EpochMs: 120_000, FirstPort: 7400, Host: fmt.Sprintf("127.%d.%d.11", 1+rand.N(250), rand.N(250))}
	running, ctx := errgroup.WithContext(t.Context())
	running.Go(func() error {
		return devnet.Run(ctx, devnet.Config{Directory: directory, Layout: layout, OnReady: func(devnet.Summary) { close(ready) }})
	})
	t.Cleanup(func() { require.NoError(t, running.Wait()) })
	select {
	case <-ready:
	case <-ctx.Done():
		t.FailNow()
	}
	return directory
}

func TestInterruptionRestoresTheDevnet(t *testing.T) {
	directory := startDevnet(t)
	for expected, config := range map[string]takeover.Config{
		"holds no devnet":              {Directory: t.TempDir(), RelayID: 1, DropPercent: 30},
		"ID is 4, expected 1 to 3":     {Directory: directory, RelayID: 4, DropPercent: 30},
		"is NaN, expected more than 0": {Directory: directory, RelayID: 1, DropPercent: math.NaN()},
	} {
		require.ErrorContains(t, takeover.Run(t.Context(), config), expected)
	}
	access, err := devnet.LoadAccess(directory)
	require.NoError(t, err)
	ledger, err := client.New(client.Config{Genesis: access.Genesis})
	require.NoError(t, err)
	defer ledger.Close()

	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	var dropping errgroup.Group
	dropping.Go(func() error {
		return takeover.Run(ctx, takeover.Config{Directory: directory, RelayID: 2, DropPercent: 0.1, Output: io.Discard})
	})
	require.Eventually(t, func() bool { _, err := ledger.GetStream(ctx, 1); return err == nil }, time.Minute, 50*time.Millisecond)
	getAddress := func() string {
		record, err := ledger.GetRelay(t.Context(), 2)
		require.NoError(t, err)
		return record.Address
	}
	require.NotEqual(t, access.Relays[1].Address, getAddress())
	interrupt()
	require.ErrorIs(t, dropping.Wait(), context.Canceled)
	require.Equal(t, access.Relays[1].Address, getAddress())
	stream, err := ledger.GetStream(t.Context(), 1)
	require.NoError(t, err)
	require.NotEqual(t, apiv1.StreamStatus_STREAM_STATUS_OPEN, stream.Status)
}
