package datapath_test

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/failover"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/relay"
	"github.com/streamjury/streamjury/subscriber"
)

type (
	// requireFunc fails unless exactly the expected payloads come next. It returns the relay that delivered the last.
	requireFunc func(expected [][]byte) protocol.RelayID
	// subscribeFunc opens a subscription of the library under test.
	subscribeFunc func(after protocol.Sequence) requireFunc
)

// withheldSize is the payload size of the messages that withholdMessages conceals.
const withheldSize = 33

func (r *testRelay) setAckFault(alterAck func(relay.SubscriptionKind, *apiv1.SubscribeAck)) {
	r.alterAck.Store(&alterAck)
}

// withholdMessages conceals every message of withheldSize, in repairs and their head proofs too.
func (r *testRelay) withholdMessages() {
	r.decideEveryMessage(func(delivery relay.Delivery) relay.Decision {
		if message, _ := delivery.Frame.DecodeMessage(); len(message.Payload) == withheldSize {
			return relay.Decision{Action: relay.ActionConceal}
		}
		return relay.Decision{}
	})
	r.setAckFault(func(kind relay.SubscriptionKind, ack *apiv1.SubscribeAck) {
		if kind == relay.KindRepair {
			ack.HeadProof = nil
		}
	})
}

// withholdUntilLastRelay makes each relay withhold once a subscriber asks it, until one honest relay remains.
func (n *testNetwork) withholdUntilLastRelay(colluders ...protocol.RelayID) {
	var colluderCount atomic.Int32
	colluderCount.Add(int32(len(colluders)))
	for id, assigned := range n.relays {
		if slices.Contains(colluders, id) {
			assigned.withholdMessages()
			continue
		}
		assigned.setAckFault(func(kind relay.SubscriptionKind, ack *apiv1.SubscribeAck) {
			if assigned.alterAck.Store(nil); colluderCount.Add(1) < relayCount {
				assigned.withholdMessages()
				assigned.InterceptAck(kind, ack)
			}
		})
	}
}

// misstateNextHead makes the next relay that accepts a subscription alter its acknowledgement and withhold messages.
// The result then holds that relay's ID.
func (n *testNetwork) misstateNextHead(alterAck func(*apiv1.SubscribeAck)) *atomic.Uint32 {
	liarID := new(atomic.Uint32)
	for id, assigned := range n.relays {
		assigned.setAckFault(func(kind relay.SubscriptionKind, ack *apiv1.SubscribeAck) {
			if kind == relay.KindLive && liarID.CompareAndSwap(0, uint32(id)) {
				assigned.withholdMessages()
				alterAck(ack)
			}
		})
	}
	return liarID
}

func overstateHead(ack *apiv1.SubscribeAck) { ack.Head += 3 }

// waitForReports waits until count reports of missed messages about the relay have arrived.
func (n *testNetwork) waitForReports(accusedID uint32, count int) {
	for count > 0 {
		select {
		case report := <-n.lossReports:
			if report.Receipt.GetRelayId() == accusedID && report.Receipt.GetMissedCount() > 0 {
				count--
			}
		case <-n.ctx.Done():
			n.t.Errorf("%d more reports expected about relay %d", count, accusedID)
			return
		}
	}
}

// publishWithheldMessages publishes three messages of withheldSize, restarts the publisher in each given
// way, and publishes two others.
func (n *testNetwork) publishWithheldMessages(restarts ...restartKind) [][]byte {
	payloads := n.publishMessages(3, withheldSize)
	for _, kind := range restarts {
		n.restartPublisher(kind)
	}
	return append(payloads, n.publishMessages(2, 8)...)
}

// listWithholdingScenarios returns ways in which relays can omit messages that no later signed frame names.
func listWithholdingScenarios() map[string]func(*testNetwork, subscribeFunc) {
	return map[string]func(*testNetwork, subscribeFunc){
		"first relay overstates the start": func(n *testNetwork, subscribe subscribeFunc) {
			n.publishMessages(1, 8)
			liarID := n.misstateNextHead(overstateHead)
			subscribe(0)(n.publishWithheldMessages())
			n.waitForReports(liarID.Load(), 1)
		},
		"first relay denies its head": func(n *testNetwork, subscribe subscribeFunc) {
			n.publishMessages(1, 8)
			n.misstateNextHead(func(ack *apiv1.SubscribeAck) { ack.Head, ack.HeadProof = 0, nil })
			subscribe(0)(n.publishWithheldMessages())
		},
		"repair omits the first messages of the stream": func(n *testNetwork, subscribe subscribeFunc) {
			n.withholdUntilLastRelay()
			subscribe(0)(n.publishWithheldMessages())
		},
		"repair omits the last messages before a crash": func(n *testNetwork, subscribe subscribeFunc) {
			requirePayloads := subscribe(0)
			n.withholdUntilLastRelay(requirePayloads(n.publishMessages(1, 8)))
			requirePayloads(n.publishWithheldMessages(restartWithoutState))
		},
		"repair spans a crash": func(n *testNetwork, subscribe subscribeFunc) {
			n.publishMessages(1, 8)
			after := n.lastSequence
			payloads := n.publishWithheldMessages(restartAfterCrash)
			n.withholdUntilLastRelay()
			for _, assigned := range n.relays {
				// The first relay omits its whole backlog, so that the restart lies inside one repair.
				alterAck := *assigned.alterAck.Load()
				assigned.setAckFault(func(kind relay.SubscriptionKind, ack *apiv1.SubscribeAck) {
					if alterAck(kind, ack); kind == relay.KindLive {
						assigned.decideEveryMessage(dropBacklog)
					}
				})
			}
			subscribe(after)(append(payloads, n.publishMessages(1, 8)...))
		},
		"head equals the publisher's stale head": func(n *testNetwork, subscribe subscribeFunc) {
			subscribeAtSavedHead(n, subscribe)(n.publishWithheldMessages(restartAfterCrash))
		},
		"head equals the stale head of an idle publisher": func(n *testNetwork, subscribe subscribeFunc) {
			requirePayloads := subscribeAtSavedHead(n, subscribe)
			payloads := n.publishMessages(3, withheldSize)
			n.restartPublisher(restartAfterCrash)
			requirePayloads(payloads)
		},
		"relay overstates its head after a failover": func(n *testNetwork, subscribe subscribeFunc) {
			requirePayloads := subscribe(0)
			primary := requirePayloads(n.publishMessages(1, 8))
			liarID := n.misstateNextHead(overstateHead)
			require.NoError(n.t, n.relays[primary].server.Close())
			requirePayloads(n.publishWithheldMessages())
			n.waitForReports(liarID.Load(), 1)
		},
		"relay omits the middle of its backlog": func(n *testNetwork, subscribe subscribeFunc) {
			n.publishMessages(1, 8)
			after := n.lastSequence
			payloads := append(n.publishMessages(1, 8), n.publishWithheldMessages()...)
			dropperID := n.misstateNextHead(func(*apiv1.SubscribeAck) {})
			subscribe(after)(payloads)
			n.waitForReports(dropperID.Load(), 1)
		},
		"relay withholds the heartbeats of an idle stream": func(n *testNetwork, subscribe subscribeFunc) {
			requirePayloads := subscribe(0)
			primary := requirePayloads(n.publishMessages(1, 8))
			n.relays[primary].dropsCheckpoints.Store(true)
			// The Go subscriber works only inside Next, so the next message is awaited before it is published.
			go func() {
				n.waitForReports(uint32(primary), 1)
				_, _ = n.publisher.Publish(n.ctx, n.stream, []byte("after the silence"))
			}()
			require.NotEqual(n.t, primary, requirePayloads([][]byte{[]byte("after the silence")}))
		},
		"departure reaches further relays": func(n *testNetwork, subscribe subscribeFunc) {
			requirePayloads := subscribe(0)
			primary := requirePayloads(n.publishMessages(1, 8))
			n.relays[primary].decideEveryMessage(func(delivery relay.Delivery) relay.Decision {
				return relay.Decision{Action: relay.ActionReplace, Replacement: append(bytes.Clone(delivery.Frame[:len(delivery.Frame)-1]), 0)}
			})
			requirePayloads(n.publishMessages(1, 8))
			n.waitForReports(uint32(primary), 1+failover.ReportCopyCount)
		},
	}
}

func dropBacklog(delivery relay.Delivery) relay.Decision {
	if delivery.Kind == relay.DeliveryBacklog {
		return relay.Decision{Action: relay.ActionDrop}
	}
	return relay.Decision{}
}

// subscribeAtSavedHead returns a subscription whose last message is the one that the publisher has saved as its head,
// and whose relay withholds messages.
func subscribeAtSavedHead(n *testNetwork, subscribe subscribeFunc) requireFunc {
	n.publishMessages(1, 8)
	n.restartPublisher(restartClean)
	relayID := n.misstateNextHead(func(*apiv1.SubscribeAck) {})
	requirePayloads := subscribe(n.lastSequence)
	require.NotZero(n.t, relayID.Load())
	return requirePayloads
}

func TestSubscriberLosesNoMessageSilently(t *testing.T) {
	t.Parallel()
	for name, runScenario := range listWithholdingScenarios() {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t)
			runScenario(n, func(after protocol.Sequence) requireFunc {
				request := n.newRequest(streamName)
				request.AfterSequence = after
				subscription, err := n.trySubscribe(request)
				require.NoError(t, err)
				return func(expected [][]byte) protocol.RelayID { return n.requireMessages(subscription, expected).Relay }
			})
		})
	}
}

func TestRestartThatNoSecondRelayConfirmsIsReportedAsGap(t *testing.T) {
	n := startNetwork(t)
	subscription, primary := n.subscribe()
	after := n.lastSequence
	for id, assigned := range n.relays {
		if id != primary {
			require.NoError(t, assigned.server.Close())
		}
	}
	n.relays[primary].withholdMessages()
	payloads := n.publishWithheldMessages(restartAfterCrash)
	_, err := subscription.Next(n.ctx)
	require.Equal(t, &subscriber.GapError{After: after, Through: n.lastSequence - 2}, err)
	n.requireMessages(subscription, payloads[3:])
}
