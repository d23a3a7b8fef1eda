package datapath_test

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/relay"
	"github.com/streamjury/streamjury/subscriber"
)

var seedCount = flag.Int("seeds", 4, "number of seeds of TestRandomizedFaultsLoseNoMessage")

const (
	// misbehavingCount of the relayCount relays misbehave. The others lose honestLossRate of their deliveries.
	misbehavingCount = 2
	honestLossRate   = 0.01
	stepCount        = 12
)

// injectRandomFaults makes the relay apply one of actions to faultRate of its messages, in repairs too.
func (r *testRelay) injectRandomFaults(random *rand.Rand, faultRate float64, actions ...relay.Action) {
	var earlierFrame []byte
	r.decideEveryMessage(func(delivery relay.Delivery) relay.Decision {
		if random.Float64() >= faultRate {
			earlierFrame = bytes.Clone(delivery.Frame)
			return relay.Decision{}
		}
		return relay.Decision{Action: actions[random.IntN(len(actions))], Replacement: earlierFrame}
	})
}

// injectFalseHeads makes the relay overstate its head, or deny it, in faultRate of its acknowledgements.
func (r *testRelay) injectFalseHeads(random *rand.Rand, faultRate float64) {
	r.setAckFault(func(_ relay.SubscriptionKind, ack *apiv1.SubscribeAck) {
		switch draw := random.Float64(); {
		case draw < faultRate/2:
			ack.Head += 1 + random.Uint64N(3)
		case draw < faultRate:
			ack.Head, ack.HeadProof = 0, nil
		}
	})
}

// recordedSubscription is owed the messages from firstOwedIndex, which were published after Subscribe returned.
type recordedSubscription struct {
	firstOwedIndex int
	// sequences and err are valid once done is closed.
	sequences []subscriber.Sequence
	err       error
	done      chan struct{}
}

func (n *testNetwork) recordSubscription(firstOwedIndex int, lastPayload []byte) *recordedSubscription {
	subscription, err := n.trySubscribe(n.newRequest(streamName))
	require.NoError(n.t, err)
	recorded := &recordedSubscription{firstOwedIndex: firstOwedIndex, done: make(chan struct{})}
	go func() {
		defer close(recorded.done)
		for message := (subscriber.Message{}); recorded.err == nil && !bytes.Equal(message.Payload, lastPayload); {
			message, recorded.err = subscription.Next(n.ctx)
			recorded.sequences = append(recorded.sequences, message.Sequence)
		}
	}()
	return recorded
}

// The seed fixes the steps and each relay's sequence of decisions, but not the timing or the tickets' slots.
func TestRandomizedFaultsLoseNoMessage(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { runRandomizedFaults(startNetwork(t), seed) })
	}
}

func runRandomizedFaults(n *testNetwork, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	for rank, index := range random.Perm(relayCount) {
		faulty, decisions := n.relays[protocol.RelayID(index+1)], rand.New(rand.NewPCG(seed, uint64(index+1)))
		faultRate, actions := honestLossRate, []relay.Action{relay.ActionDrop}
		if rank < misbehavingCount {
			faultRate = []float64{0.1, 0.5, 1}[random.IntN(3)]
			actions = []relay.Action{relay.ActionDrop, relay.ActionConceal, relay.ActionReplace}
			faulty.injectFalseHeads(decisions, faultRate/2)
		}
		faulty.injectRandomFaults(decisions, faultRate, actions...)
	}
	var (
		published     []subscriber.Sequence
		subscriptions []*recordedSubscription
		lastPayload   = []byte("last")
	)
	publishMessage := func(payload []byte) {
		sequence, err := n.publisher.Publish(n.ctx, n.stream, payload)
		require.NoError(n.t, err)
		published = append(published, sequence)
	}
	for step := range stepCount {
		subscriptionCount := random.IntN(3)
		if step == 0 {
			subscriptionCount = 4 * relayCount // These start before the stream's first message.
		}
		for range subscriptionCount {
			subscriptions = append(subscriptions, n.recordSubscription(len(published), lastPayload))
		}
		for range random.IntN(5) {
			publishMessage(nil)
		}
		if random.IntN(4) == 0 {
			require.NoError(n.t, n.publisher.Flush(n.ctx))
			n.restartPublisher(restartKind(random.IntN(int(restartKindCount))))
		}
	}
	publishMessage(lastPayload)
	for _, recorded := range subscriptions {
		<-recorded.done
		require.NoError(n.t, recorded.err)
		// A subscription may start earlier than it is owed.
		firstIndex := min(max(slices.Index(published, recorded.sequences[0]), 0), recorded.firstOwedIndex)
		if !slices.Equal(published[firstIndex:], recorded.sequences) {
			var missing []int
			for index := firstIndex; index < len(published); index++ {
				if !slices.Contains(recorded.sequences, published[index]) {
					missing = append(missing, index)
				}
			}
			assert.Fail(n.t, "a subscription differs from the stream", "first owed index %d, missing indexes %v, sequences %v", recorded.firstOwedIndex, missing, recorded.sequences)
		}
	}
}
