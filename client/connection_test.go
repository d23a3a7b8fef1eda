package client_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
)

func TestBusyClientLearnsTheMembersWithoutAFailure(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, ledgertest.Config{NodeCount: 3})
	watching, querying := cluster.NewClientWith(client.Config{}), cluster.NewClientWith(client.Config{})
	require.NoError(t, watching.SetMembers(cluster.Genesis.Members[:1]))
	require.NoError(t, querying.SetMembers(cluster.Genesis.Members[:1]))
	var watch sync.WaitGroup
	t.Cleanup(watch.Wait)
	watch.Go(func() {
		assert.Error(t, watching.WatchEvents(t.Context(), &apiv1.WatchEventsRequest{}, func(uint64, *apiv1.Event) error { return nil }))
	})
	cluster.WaitUntil("both clients know every member", func() bool {
		require.NoError(t, getError(querying.GetBalance(cluster.NewContext(), client.GenerateKey().Public())))
		return len(watching.Members()) == 3 && len(querying.Members()) == 3
	})
}

type countedSocket struct {
	net.Conn
	countClose func()
}

func (s countedSocket) Close() error {
	s.countClose()
	return s.Conn.Close()
}

func TestCloseClosesTheConnectionOfARunningCall(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, ledgertest.Config{})
	var openCount atomic.Int32
	ledger, err := client.New(client.Config{Genesis: cluster.Genesis, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		openCount.Add(1)
		return countedSocket{socket, sync.OnceFunc(func() { openCount.Add(-1) })}, nil
	}})
	require.NoError(t, err)
	require.ErrorIs(t, ledger.Watch(cluster.NewContext(), &apiv1.WatchRequest{}, func(*apiv1.WatchUpdate) error {
		ledger.Close()
		return nil
	}), client.ErrClosed)
	cluster.WaitUntil("no connection is open", func() bool { return openCount.Load() == 0 })
}
