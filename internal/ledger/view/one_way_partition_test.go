package view

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
)

// oneWayConnection discards its writes while isPartitioned.
type oneWayConnection struct {
	net.Conn
	isPartitioned *atomic.Bool
}

func (c oneWayConnection) Write(data []byte) (int, error) {
	if c.isPartitioned.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestViewThatTheLedgerCannotHearGetsNoMoreUpdates(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, ledgertest.Config{})
	cluster.Launch()
	var isPartitioned atomic.Bool
	ledger := cluster.NewClientWith(client.Config{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		return oneWayConnection{connection, &isPartitioned}, err
	}})
	partitioned := New(Config{Client: ledger, Filter: NewPublisherFilter(client.GenerateKey().Public()), Logger: slog.New(slog.DiscardHandler)})
	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait)
	tasks.Go(func() { _ = partitioned.Run(t.Context()) })
	cluster.WaitUntil("the view is connected", partitioned.IsConnected)
	isPartitioned.Store(true)
	require.Eventually(t, func() bool { return !partitioned.IsConnected() }, time.Minute, 10*time.Millisecond)
}

func TestUnansweredWatchEndsBeforeARelayIsSubstituted(t *testing.T) {
	for epochLength := 8 * time.Second; epochLength < 24*time.Hour; epochLength += epochLength / 4 {
		parameters := genesis.NewParameters(epochLength)
		substitutionDelay := epochLength/4 + genesis.GetPresenceGrace(parameters) - genesis.GetPresenceInterval(parameters)
		require.LessOrEqual(t, genesis.GetPingDelay(parameters)+genesis.GetPingTimeout(parameters), substitutionDelay, epochLength)
	}
}
