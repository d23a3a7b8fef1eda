package publisher_test

import (
	"context"
	"fmt"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// addedRelayAddress is that of the relays of newRoutes. No socket is opened for it.
const addedRelayAddress = "added.invalid:1"

// newRoutes returns streams that share no relay with one another, or with the network's stream.
func (n *testNetwork) newRoutes(count int) (routes []*apiv1.StreamRoute) {
	for index := range uint32(count) {
		route := n.route.CloneVT()
		route.StreamId, route.Name = 1000+index, fmt.Sprint("added-", index)
		for position, relay := range route.Relays {
			relay.RelayId, relay.Address = 1000+relayCount*index+uint32(position), addedRelayAddress
		}
		routes = append(routes, route)
	}
	return routes
}

// Each dial takes processor time and then meets a silent relay. The test does not run in parallel, because it sets GOMAXPROCS.
func TestNewRelaysAreDialedStreamByStreamAndDelayNoPublish(t *testing.T) {
	const streamCount, dialCount, handshakeTime = 100, 100 * relayCount, time.Millisecond
	n := startSerialNetwork(t, epochLength)
	var startedCount, completedCount, maxPendingCount atomic.Int32
	firstDial := make(chan struct{})
	n.config.StreamNames = nil
	n.config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address != addedRelayAddress {
			return new(net.Dialer).DialContext(ctx, network, address)
		}
		count := startedCount.Add(1)
		if maxPendingCount.Store(max(maxPendingCount.Load(), count-completedCount.Load())); count == 1 {
			close(firstDial)
		}
		runtime.Gosched() // The relay's answer queues behind the runnable goroutines.
		for startedAt := time.Now(); time.Since(startedAt) < handshakeTime; {
		}
		completedCount.Add(1)
		<-ctx.Done()
		return nil, ctx.Err()
	}
	opened := n.openPublisher()
	n.ledger.WaitUntil("the publisher has the route", func() bool { return opened.HasRoute(n.stream) })
	require.NoError(t, n.publishConfirmed(opened, "before"))

	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var update sync.WaitGroup
	defer update.Wait()
	update.Go(func() { opened.ApplyRoute(n.newRoutes(streamCount)...) })
	<-firstDial
	_, err := opened.Publish(n.ctx, n.stream, []byte("during"))
	require.NoError(t, err)
	assert.Less(t, int(startedCount.Load()), dialCount/2, "dials that started before Publish returned")
	n.ledger.WaitUntil("every relay is dialed", func() bool { return completedCount.Load() >= dialCount })
	assert.Less(t, int(maxPendingCount.Load()), dialCount/5, "handshakes that waited for the processor at once")
}
