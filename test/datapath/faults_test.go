package datapath_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/sim/netfault"
	"github.com/streamjury/streamjury/internal/stream/relay"
)

// frameFilter returns the bytes that a relay sends to a subscriber in place of frame. Connections call it concurrently.
type frameFilter func(frame wire.Frame) []byte

func filterBatches(filter frameFilter) frameFilter {
	return func(frame wire.Frame) []byte {
		if frame.Type() == wire.TypeBatch {
			return filter(frame)
		}
		return frame
	}
}

func dropFrame(wire.Frame) []byte { return nil }

// newRandomDropper drops live and repaired batches.
func newRandomDropper(probability float64) frameFilter {
	return func(frame wire.Frame) []byte {
		if (frame.Type() == wire.TypeBatch || frame.Type() == wire.TypeRepairData) && rand.Float64() < probability {
			return nil
		}
		return frame
	}
}

// concealStream makes the stream look idle.
func concealStream(frame wire.Frame) []byte {
	switch {
	case frame.Type().IsSigned(), frame.Type() == wire.TypeRepairData:
		return nil
	case frame.Type() == wire.TypePong:
		return wire.EncodeControl(wire.TypePong, &apiv1.Pong{})
	}
	return frame
}

func listMisbehaviors() map[string]frameFilter {
	var batchCount atomic.Int64
	var replayed atomic.Pointer[[]byte]
	return map[string]frameFilter{
		"drops every fifth": filterBatches(func(frame wire.Frame) []byte {
			if batchCount.Add(1)%5 == 0 {
				return nil
			}
			return frame
		}),
		"drops all":    filterBatches(dropFrame),
		"conceals all": concealStream,
		"freezes":      dropFrame,
		"alters": filterBatches(func(frame wire.Frame) []byte {
			altered := bytes.Clone(frame)
			altered[len(altered)-1] ^= 1
			return altered
		}),
		"breaks the framing": filterBatches(func(wire.Frame) []byte { return []byte{0xff, 0, 0, 0} }),
		"replays": filterBatches(func(frame wire.Frame) []byte {
			replayed.CompareAndSwap(nil, new(bytes.Clone(frame)))
			return *replayed.Load()
		}),
	}
}

type testRelay struct {
	id             protocol.RelayID
	listenerConfig relay.ListenerConfig
	server         *relay.Server
	filter         atomic.Pointer[frameFilter]
}

// setFilter applies to present and future subscriptions. nil makes the relay honest.
func (r *testRelay) setFilter(filter frameFilter) { r.filter.Store(&filter) }

func (n *testNetwork) setFilters(filter frameFilter) {
	for _, filtered := range n.relays {
		filtered.setFilter(filter)
	}
}

func (n *testNetwork) addRelay() {
	added := &testRelay{listenerConfig: relay.ListenerConfig{Key: identity.GenerateKey(), Address: "127.0.0.1:0", WebSocketAddress: "127.0.0.1:0", Logger: n.logger}}
	added.setFilter(nil)
	n.startRelay(added)
	stake := protocol.Amount(n.ledger.Genesis.GetParameters().GetMinStake())
	join := n.ledger.Client.NewJoinRelay(n.ledger.AdminKey.Public(), added.listenerConfig.Key, added.listenerConfig.Address, stake)
	join.GetJoinRelay().WebsocketUrl = "ws://" + added.listenerConfig.WebSocketAddress
	added.id = protocol.RelayID(n.ledger.Submit(n.ledger.AdminKey, join)[0])
	n.relays[added.id] = added
}

func (n *testNetwork) startRelay(started *testRelay) {
	var endpoints *relay.Endpoints
	var err error
	n.ledger.WaitUntil("the relay's addresses are free", func() bool {
		endpoints, err = relay.Listen(started.listenerConfig)
		return err == nil
	})
	started.listenerConfig.Address, started.listenerConfig.WebSocketAddress = endpoints.Addr().String(), endpoints.WebSocketAddr().String()
	server, err := relay.Start(relay.Config{
		Network: n.ledger.Client.NetworkID(), Key: started.listenerConfig.Key, EpochLength: n.epochLength, Limits: n.relayLimits, Logger: n.logger,
		Dial: n.partition.newDialer(started.listenerConfig.Address), GetRunLogs: n.ledger.Client.GetRunLogs,
		Listener: filteringListener{Listener: endpoints, relay: started}, OnLossReport: func(report relay.LossReport) { n.lossReports <- report },
	})
	require.NoError(n.t, err)
	n.t.Cleanup(func() { _ = server.Close() })
	started.server = server
}

// restartRelays stops all of them before it starts the first, so that none recovers history from another.
func (n *testNetwork) restartRelays(relays ...*testRelay) {
	for _, stopped := range relays {
		require.NoError(n.t, stopped.server.Close())
	}
	for _, started := range relays {
		n.startRelay(started)
	}
	n.setRoutes(n.getRoute())
}

type filteringListener struct {
	relay.Listener
	relay *testRelay
}

func (l filteringListener) Accept() (*relay.Client, error) {
	client, err := l.Listener.Accept()
	if err == nil && client.FirstFrame.Type() == wire.TypeSubscribe {
		client.Conn = filteringConn{Conn: client.Conn, relay: l.relay}
	}
	return client, err
}

type filteringConn struct {
	net.Conn
	relay *testRelay
}

func (c filteringConn) Write(frames []byte) (int, error) {
	filter := *c.relay.filter.Load()
	if filter == nil {
		return c.Conn.Write(frames)
	}
	var filtered []byte
	for remainder := frames; len(remainder) > 0; {
		frame, err := wire.SplitFrame(remainder)
		if err != nil {
			return 0, err
		}
		filtered, remainder = append(filtered, filter(frame)...), remainder[len(frame):]
	}
	_, err := c.Conn.Write(filtered)
	return len(frames), err
}

// faultyPath is a client's network. A broken connection is half open: it loses all data, and neither end sees a close.
type faultyPath struct {
	// isDown makes new connections broken too.
	isDown atomic.Bool

	mutex       sync.Mutex
	connections []*netfault.Connection
}

func (p *faultyPath) breakConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, connection := range p.connections {
		connection.MakeHalfOpen()
	}
	p.connections = nil
}

func (p *faultyPath) disconnect() {
	p.isDown.Store(true)
	p.breakConnections()
}

func (p *faultyPath) dial(ctx context.Context, network, address string) (net.Conn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	connection := netfault.WrapSocket(socket, nil, nil)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connections = append(p.connections, connection); p.isDown.Load() {
		connection.MakeHalfOpen()
	}
	return connection, nil
}
