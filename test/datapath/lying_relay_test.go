package datapath_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
	"github.com/streamjury/streamjury/subscriber"
)

// withheldSize is the payload size of the messages that withholdMessages omits. No other frame is that long.
const withheldSize = 4000

// withholdMessages omits those messages from the live feed and from repairs.
func withholdMessages(frame wire.Frame) []byte {
	if len(frame) > withheldSize {
		return nil
	}
	return frame
}

// newHeadLiar withholds messages, and applies alterAck to each SubscribeAck.
func newHeadLiar(alterAck func(*apiv1.SubscribeAck)) frameFilter {
	return func(frame wire.Frame) []byte {
		var ack apiv1.SubscribeAck
		if frame.Type() != wire.TypeSubscribeAck || frame.DecodeControl(&ack) != nil {
			return withholdMessages(frame)
		}
		alterAck(&ack)
		return wire.EncodeControl(wire.TypeSubscribeAck, &ack)
	}
}

func overstateHead(ack *apiv1.SubscribeAck) {
	ack.Head, ack.AfterSequence = ack.Head+3, ack.AfterSequence+3
}

func denyHead(ack *apiv1.SubscribeAck) { ack.Head, ack.HeadProof, ack.AfterSequence = 0, nil, 0 }

func replaceBatches(frameType wire.FrameType, body wire.Control) frameFilter {
	return filterBatches(func(wire.Frame) []byte { return wire.EncodeControl(frameType, body) })
}

// filterFirstRelays applies filter to the first count relays that send anything to a subscriber from now on.
func (n *testNetwork) filterFirstRelays(count int, filter frameFilter) {
	var senderCount atomic.Int64
	for _, candidate := range n.relays {
		isSelected := sync.OnceValue(func() bool { return senderCount.Add(1) <= int64(count) })
		candidate.setFilter(func(frame wire.Frame) []byte {
			if isSelected() {
				return filter(frame)
			}
			return frame
		})
	}
}

// publishWithheldMessages publishes three messages of withheldSize, and then two others.
func (n *testNetwork) publishWithheldMessages() [][]byte {
	return append(n.publishMessages(3, withheldSize), n.publishMessages(2, 8)...)
}

// publishWithheldMessagesAndCrash returns messages that every relay has, and whose run has no end.
func (n *testNetwork) publishWithheldMessagesAndCrash(path *faultyPath) [][]byte {
	payloads := n.publishToAllRelays(3, withheldSize)
	path.disconnect()
	n.openStandby()
	return payloads
}

func (n *testNetwork) resumeSubscription(after protocol.Sequence) *subscriber.Subscription {
	request := n.newRequest()
	request.AfterSequence = after
	return n.subscribeWith(request)
}

// requireMessagesAcrossCrash permits the uncertain gap of a crash, but no missing message.
func (n *testNetwork) requireMessagesAcrossCrash(subscription *subscriber.Subscription, expected [][]byte) {
	n.t.Helper()
	for ctx := n.ledger.NewContext(); len(expected) > 0; {
		message, err := subscription.Next(ctx)
		if gap, isGap := errors.AsType[*subscriber.GapError](err); isGap && gap.IsUncertain {
			continue
		}
		require.NoError(n.t, err, "status: %s", subscription.GetStatus())
		require.Equal(n.t, string(expected[0]), string(message.Payload))
		expected = expected[1:]
	}
}

// requireMessagesAfterEarlierStart permits messages from before the subscription, which a relay can cause by understating its head.
func (n *testNetwork) requireMessagesAfterEarlierStart(subscription *subscriber.Subscription, start protocol.Sequence, expected [][]byte) {
	n.t.Helper()
	var message subscriber.Message
	for ctx := n.ledger.NewContext(); message.Sequence <= start; {
		var err error
		message, err = subscription.Next(ctx)
		require.NoError(n.t, err, "status: %s", subscription.GetStatus())
	}
	require.Equal(n.t, string(expected[0]), string(message.Payload))
	n.requireMessages(subscription, expected[1:])
}

func TestFirstRelayCannotHideMessagesByLyingAboutItsHead(t *testing.T) {
	for name, alterAck := range map[string]func(*apiv1.SubscribeAck){
		"overstates its head":  overstateHead,
		"overstates the start": func(ack *apiv1.SubscribeAck) { ack.AfterSequence += 3 },
		"denies its head":      denyHead,
	} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, networkOptions{})
			n.publishToAllRelays(1, 8)
			n.filterFirstRelays(1, newHeadLiar(alterAck))
			subscription, start := n.subscribeWith(n.newRequest()), n.lastSequence
			n.requireMessagesAfterEarlierStart(subscription, start, n.publishWithheldMessages())
		})
	}
}

func TestBackupCannotHideMessagesByLyingAboutItsHead(t *testing.T) {
	for name, alterAck := range map[string]func(*apiv1.SubscribeAck){"overstates its head": overstateHead, "denies its head": denyHead} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, networkOptions{})
			subscription, primary := n.subscribe()
			n.filterFirstRelays(1, newHeadLiar(alterAck))
			primary.setFilter(nil)
			require.NoError(t, primary.server.Close())
			n.requireMessages(subscription, n.publishWithheldMessages())
		})
	}
}

// Each relay that the subscriber asks withholds the messages, until one honest relay remains.
func TestOneHonestRelaySufficesForRepairs(t *testing.T) {
	for name, runCase := range map[string]func(n *testNetwork, startWithholding func()){
		"first messages of the stream": func(n *testNetwork, startWithholding func()) {
			startWithholding()
			subscription := n.subscribeWith(n.newRequest())
			n.requireMessages(subscription, append(n.publishToAllRelays(3, withheldSize), n.publishMessages(2, 8)...))
		},
		"middle of a backlog": func(n *testNetwork, startWithholding func()) {
			n.publishMessages(1, 8)
			after := n.lastSequence
			payloads := append(n.publishMessages(1, 8), n.publishWithheldMessages()...)
			payloads = append(payloads, n.publishToAllRelays(1, 8)...)
			startWithholding()
			n.requireMessages(n.resumeSubscription(after), payloads)
		},
		"last messages before a crash": func(n *testNetwork, startWithholding func()) {
			path := n.moveToFaultyPath()
			subscription, _ := n.subscribe()
			startWithholding()
			n.requireMessagesAcrossCrash(subscription, append(n.publishWithheldMessagesAndCrash(path), n.publishMessages(2, 8)...))
		},
		"last messages before a crash and an idle run": func(n *testNetwork, startWithholding func()) {
			path := n.moveToFaultyPath()
			subscription, _ := n.subscribe()
			startWithholding()
			n.requireMessagesAcrossCrash(subscription, n.publishWithheldMessagesAndCrash(path))
		},
		"backlog that spans a crash": func(n *testNetwork, startWithholding func()) {
			path := n.moveToFaultyPath()
			n.publishMessages(1, 8)
			after := n.lastSequence
			payloads := append(n.publishWithheldMessagesAndCrash(path), n.publishToAllRelays(2, 8)...)
			startWithholding()
			n.requireMessagesAcrossCrash(n.resumeSubscription(after), payloads)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, networkOptions{})
			runCase(n, func() { n.filterFirstRelays(relayCount-1, withholdMessages) })
		})
	}
}

func TestSubscriberPassesPrimaryThatAnswersButSendsNoMessage(t *testing.T) {
	var statusCount atomic.Int64
	for name, filter := range map[string]frameFilter{
		"claims a slow reader":     replaceBatches(wire.TypeClose, &apiv1.Close{Code: apiv1.CloseCode_CLOSE_CODE_SLOW_READER}),
		"claims an expired ticket": replaceBatches(wire.TypeClose, &apiv1.Close{Code: apiv1.CloseCode_CLOSE_CODE_TICKET_EXPIRED}),
		"alternates its status": filterBatches(func(wire.Frame) []byte {
			return wire.EncodeControl(wire.TypeStatus, &apiv1.Status{Stalled: statusCount.Add(1)%2 == 0})
		}),
		"declares false gaps": filterBatches(func(frame wire.Frame) []byte {
			header, _ := frame.DecodeHeader() // The relay has verified it.
			return wire.EncodeControl(wire.TypeGap, &apiv1.Gap{AfterSequence: uint64(header.FirstSequence - 1), UntilSequence: uint64(header.GetHead())})
		}),
	} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, networkOptions{})
			subscription, primary := n.subscribe()
			primary.setFilter(func(frame wire.Frame) []byte {
				if frame.Type() == wire.TypeRepairData {
					return nil
				}
				return filter(frame)
			})
			require.NotEqual(t, primary.id, n.exchangeMessages(subscription, 3).Relay)
		})
	}
}

// newDelayFilter delays each batch, and everything behind it.
func (n *testNetwork) newDelayFilter(delay time.Duration) frameFilter {
	return filterBatches(func(frame wire.Frame) []byte {
		select {
		case <-time.After(delay):
		case <-n.t.Context().Done():
		}
		return frame
	})
}

func TestSubscriberPassesLatePrimary(t *testing.T) {
	n := startNetwork(t, networkOptions{deadline: 200 * time.Millisecond})
	subscription, primary := n.subscribe()
	primary.setFilter(n.newDelayFilter(2 * n.deadline))
	n.ledger.WaitUntil("a backup delivers first", func() bool { return n.exchangeMessages(subscription, 1).Relay != primary.id })
}

func TestSubscriberPassesPrimaryWithSlowBacklog(t *testing.T) {
	n := startNetwork(t, networkOptions{deadline: 200 * time.Millisecond})
	first, primary := n.subscribe()
	first.Close()
	after := n.lastSequence
	var payloads [][]byte
	for range 100 { // Batches of this size leave the relay a few at a time.
		payloads = append(payloads, n.publishToAllRelays(1, wire.MaxPayloadSize)...)
	}
	primary.setFilter(n.newDelayFilter(5 * n.deadline))
	require.NotEqual(t, primary.id, n.requireMessages(n.resumeSubscription(after), payloads).Relay)
}

// gatedConn blocks its writes while gate is locked.
type gatedConn struct {
	net.Conn
	gate *sync.RWMutex
}

func (c gatedConn) Write(data []byte) (int, error) {
	c.gate.RLock()
	defer c.gate.RUnlock()
	return c.Conn.Write(data)
}

func TestRepairWaitsForRelaysThatAreBehind(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	gates := map[string]*sync.RWMutex{}
	for _, assigned := range n.relays {
		gates[assigned.listenerConfig.Address] = new(sync.RWMutex)
	}
	n.publisherConfig.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		if gate := gates[address]; err == nil && gate != nil {
			connection = gatedConn{Conn: connection, gate: gate}
		}
		return connection, err
	}
	n.restartPublisher()
	subscription, primary := n.subscribe()
	primary.setFilter(withholdMessages)
	for address, gate := range gates {
		if address != primary.listenerConfig.Address {
			gate.Lock()
			time.AfterFunc(3*time.Second, gate.Unlock)
		}
	}
	payloads := [][]byte{bytes.Repeat([]byte("w"), withheldSize), []byte("delivered")}
	for _, payload := range payloads {
		receivedCount := primary.server.GetStatistics().ReceivedCount
		_, err := n.publisher.Publish(n.ctx, n.stream, payload)
		require.NoError(t, err)
		n.ledger.WaitUntil("the primary has the message", func() bool { return primary.server.GetStatistics().ReceivedCount > receivedCount })
	}
	n.requireMessages(subscription, payloads)
}

func TestSubscriberPassesPrimaryThatWithholdsHeartbeatsOfIdleStream(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	subscription, primary := n.subscribe()
	failoverCount := subscription.GetStats().Failovers
	primary.setFilter(concealStream)
	n.ledger.WaitUntil("the subscriber notices the silence", func() bool { return subscription.GetStats().Failovers > failoverCount })
	require.NotEqual(t, primary.id, n.exchangeMessages(subscription, 1).Relay)
}

func TestPrimaryThatLiesAboutItsHeadIsReported(t *testing.T) {
	for name, alterAck := range map[string]func(*apiv1.SubscribeAck){"overstates its head": overstateHead, "denies its head": denyHead} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, networkOptions{})
			first, primary := n.subscribe()
			first.Close()
			primary.setFilter(newHeadLiar(alterAck))
			subscription := n.resumeSubscription(n.lastSequence)
			n.ledger.WaitUntil("a backup receives a loss report", func() bool {
				n.requireMessages(subscription, n.publishWithheldMessages())
				return len(n.lossReports) > 0
			})
			require.EqualValues(t, primary.id, (<-n.lossReports).Receipt.GetRelayId())
		})
	}
}

// Two of the relays lie about their heads and drop messages, while subscribers join among restarts of the publisher.
func TestSubscribersThatJoinAmongLiarsLoseNoMessage(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			n, random := startNetwork(t, networkOptions{}), rand.New(rand.NewPCG(seed, 0))
			n.relays[1].setFilter(newHeadLiar(overstateHead))
			n.relays[2].setFilter(newHeadLiar(denyHead))
			var payloads [][]byte
			var checks []func()
			for step := range 20 {
				request := n.newRequest()
				request.Token, request.UseWebSocket = n.newToken(issuer.Claims{Subject: fmt.Sprint(step)}), step%2 == 0
				subscription, start, firstIndex := n.subscribeWith(request), n.lastSequence, len(payloads)
				checks = append(checks, func() { n.requireMessagesAfterEarlierStart(subscription, start, payloads[firstIndex:]) })
				if random.IntN(4) == 0 {
					n.restartPublisher()
				}
				payloads = append(payloads, n.publishMessages(1+random.IntN(3), []int{8, withheldSize}[random.IntN(2)])...)
			}
			for _, check := range checks {
				check()
			}
		})
	}
}
