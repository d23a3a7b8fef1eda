package datapath_test

import (
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/relay"
	"github.com/streamjury/streamjury/internal/retry"
	"github.com/streamjury/streamjury/internal/wire"
)

// repeatUntilCleanup calls action once per interval until the test ends.
func (n *testNetwork) repeatUntilCleanup(interval time.Duration, action func()) {
	ctx, cancel := context.WithCancel(n.ctx)
	var task sync.WaitGroup
	task.Go(func() {
		for retry.Sleep(ctx, interval) == nil {
			action()
		}
	})
	n.t.Cleanup(func() { cancel(); task.Wait() })
}

// decideEveryMessage applies decide to the relay's backlogs and repairs too.
func (r *testRelay) decideEveryMessage(decide func(relay.Delivery) relay.Decision) {
	r.includesBacklog.Store(true)
	r.decide.Store(&decide)
}

// listRetentionTactics returns ways in which a relay can deliver nothing without being silent or failing.
func listRetentionTactics() map[string]func(*testNetwork, *testRelay) {
	closeWith := func(code apiv1.CloseCode) func(*testNetwork, *testRelay) {
		return func(_ *testNetwork, faulty *testRelay) {
			faulty.decideEveryMessage(func(relay.Delivery) relay.Decision {
				return relay.Decision{Action: relay.ActionReplace, Replacement: wire.EncodeControl(wire.TypeClose, &apiv1.Close{Code: code})}
			})
		}
	}
	return map[string]func(*testNetwork, *testRelay){
		"claims a slow reader":     closeWith(apiv1.CloseCode_CLOSE_CODE_SLOW_READER),
		"claims an expired ticket": closeWith(apiv1.CloseCode_CLOSE_CODE_TICKET_EXPIRED),
		"alternates its status": func(n *testNetwork, faulty *testRelay) {
			isStalled := false
			faulty.decideEveryMessage(func(relay.Delivery) relay.Decision {
				isStalled = !isStalled
				return relay.Decision{Action: relay.ActionReplace, Replacement: wire.EncodeControl(wire.TypeStatus, &apiv1.Status{Stalled: isStalled})}
			})
			n.repeatUntilCleanup(50*time.Millisecond, func() { _, _ = n.publisher.Publish(n.ctx, n.stream, nil) })
		},
		"replays without a pause": func(n *testNetwork, faulty *testRelay) {
			var replayed wire.Frame
			faulty.decideEveryMessage(func(delivery relay.Delivery) relay.Decision {
				if replayed == nil {
					replayed = bytes.Clone(delivery.Frame)
				}
				return relay.Decision{Action: relay.ActionReplace, Replacement: replayed}
			})
			n.repeatUntilCleanup(time.Millisecond, func() { _, _ = n.publisher.Publish(n.ctx, n.stream, nil) })
		},
	}
}

func TestSubscriberLeavesRelayThatSendsNoNewMessage(t *testing.T) {
	for name, startTactic := range listRetentionTactics() {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t)
			subscription, primary := n.subscribe()
			last := n.exchangeMessages(subscription, 1)
			startTactic(n, n.relays[primary])
			n.publishMessages(3, 8)
			// Repairs may deliver the first messages, so the loop goes on until the subscription has also moved.
			for count := 0; count < 3 || subscription.GetStats().Failovers == 0; count++ {
				message, err := subscription.Next(n.ctx)
				require.NoError(t, err)
				require.Equal(t, last.Sequence+1, message.Sequence)
				last = message
			}
			require.NotEqual(t, primary, last.Relay)
		})
	}
}

// pausableConn blocks its writes while pause is locked.
type pausableConn struct {
	net.Conn
	pause *sync.Mutex
}

func (c pausableConn) Write(data []byte) (int, error) {
	c.pause.Lock()
	defer c.pause.Unlock()
	return c.Conn.Write(data)
}

// reopenPausablePublisher returns the pause of the publisher's link to each relay address.
func (n *testNetwork) reopenPausablePublisher() map[string]*sync.Mutex {
	pauses := map[string]*sync.Mutex{}
	for _, assigned := range n.relays {
		pauses[assigned.server.Addr().String()] = new(sync.Mutex)
	}
	require.NoError(n.t, n.publisher.Close())
	n.publisherConfig.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		return pausableConn{Conn: connection, pause: pauses[address]}, err
	}
	n.openPublisher()
	return pauses
}

// publishAheadToDropper publishes two messages. primary drops the first, and the other relays get both seconds later.
func (n *testNetwork) publishAheadToDropper(pauses map[string]*sync.Mutex, primary protocol.RelayID) [][]byte {
	payloads := [][]byte{[]byte("dropped"), []byte("delivered")}
	n.relays[primary].decideEveryMessage(func(delivery relay.Delivery) relay.Decision {
		if bytes.HasSuffix(delivery.Frame, payloads[0]) {
			return relay.Decision{Action: relay.ActionDrop}
		}
		return relay.Decision{}
	})
	for address, pause := range pauses {
		if address != n.relays[primary].server.Addr().String() {
			pause.Lock()
			time.AfterFunc(3*time.Second, pause.Unlock)
		}
	}
	for _, payload := range payloads {
		_, err := n.publisher.Publish(n.ctx, n.stream, payload)
		require.NoError(n.t, err)
	}
	return payloads
}

func TestRepairWaitsForRelaysThatAreBehind(t *testing.T) {
	n := startNetwork(t)
	pauses := n.reopenPausablePublisher()
	subscription, primary := n.subscribe()
	n.requireMessages(subscription, n.publishAheadToDropper(pauses, primary))
}

func TestGapIsFilledWhenEveryRelayRefusesRepairs(t *testing.T) {
	n := startNetwork(t)
	subscription, primary := n.subscribe()
	for _, refusing := range n.relays {
		refusing.refusesRepairs.Store(true)
	}
	var hasDropped atomic.Bool
	n.relays[primary].decideEveryMessage(func(relay.Delivery) relay.Decision {
		if hasDropped.Swap(true) {
			return relay.Decision{}
		}
		return relay.Decision{Action: relay.ActionDrop}
	})
	n.exchangeMessages(subscription, 3)
}

var shortDeadlineTiming = networkTiming{epochLength: 20 * time.Second, deadline: 100 * time.Millisecond}

// delayMessages makes the relay miss the deadline of shortDeadlineTiming, by too little to provoke a ping.
func (r *testRelay) delayMessages() {
	r.decideEveryMessage(func(delivery relay.Delivery) relay.Decision {
		return relay.Decision{Action: relay.ActionDelay, NotBefore: delivery.Now.Add(400 * time.Millisecond)}
	})
}

func TestSubscriberLeavesLateRelay(t *testing.T) {
	n := startTimedNetwork(t, shortDeadlineTiming)
	subscription, primary := n.subscribe()
	n.relays[primary].delayMessages()
	n.ledger.WaitUntil("the subscriber moves", func() bool { return n.exchangeMessages(subscription, 1).Relay != primary })
}

func TestSubscriberLeavesRelayWithSlowBacklog(t *testing.T) {
	n := startTimedNetwork(t, shortDeadlineTiming)
	first, _ := n.subscribe()
	request := n.newRequest(streamName)
	request.AfterSequence = n.exchangeMessages(first, 1).Sequence
	first.Close()
	payloads := n.publishMessages(40, 8)
	for _, assigned := range n.relays {
		assigned.delayMessages()
	}
	second, err := n.trySubscribe(request)
	require.NoError(t, err)
	for ; second.GetStats().Failovers == 0; payloads = payloads[1:] {
		require.NotEmpty(t, payloads, "the relay delivered its whole backlog late")
		n.requireMessages(second, payloads[:1])
	}
}

var shortTicketTiming = networkTiming{epochLength: 3 * time.Second, deadline: 5 * time.Second, ticketLifetime: 9 * time.Second}

// repeatPastTicketExpiry calls exchange until a relay would have closed a connection with a ticket issued now.
func (n *testNetwork) repeatPastTicketExpiry(exchange func()) {
	const relayGracePeriod, margin = 5 * time.Second, 3 * time.Second
	for end := time.Now().Add(n.ticketLifetime + relayGracePeriod + margin); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		exchange()
	}
}

func TestSubscriptionOutlastsItsFirstTicket(t *testing.T) {
	n := startTimedNetwork(t, shortTicketTiming)
	subscription, _ := n.subscribe()
	n.repeatPastTicketExpiry(func() { n.exchangeMessages(subscription, 1) })
}
