package datapath_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
	"github.com/streamjury/streamjury/internal/stream/publishercore"
	"github.com/streamjury/streamjury/publisher"
	"github.com/streamjury/streamjury/subscriber"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of the random histories")
	seedCount = flag.Uint64("seeds", 12, "number of random histories of each kind")
)

const (
	historyStepCount = 12
	// attemptTimeout ends a call that a partition may block. The message is then unsent or unconfirmed.
	attemptTimeout = 500 * time.Millisecond
	// isolatedSide has no relay.
	isolatedSide = 2
)

type historyPublisher struct {
	*publisher.Publisher
	host string
}

type historySubscriber struct {
	// firstIndex is that of the first message that was sent after Subscribe returned.
	firstIndex int
	events     []receivedEvent
	endErr     error
}

// randomHistory runs publishers, relays and subscribers through seeded steps. The seed fixes the steps, not their timing.
type randomHistory struct {
	*testNetwork
	random      *rand.Rand
	publishers  []historyPublisher
	subscribers []*historySubscriber
	readers     sync.WaitGroup
	sent        []sentMessage
	clientHosts []string
	// keyChangeCount counts the replacements of the service key.
	keyChangeCount uint64
	// sides is nil while there is no partition.
	sides map[string]int
}

func newRandomHistory(t *testing.T, seed uint64) *randomHistory {
	t.Parallel()
	h := &randomHistory{testNetwork: newIdleNetwork(t, networkOptions{}), random: rand.New(rand.NewPCG(seed, 0))}
	h.waitForIssuers()
	h.addSubscriber()
	return h
}

func (h *randomHistory) listRelays() (relays []*testRelay) {
	for _, endpoint := range h.getRoute().GetRelays() {
		relays = append(relays, h.relays[protocol.RelayID(endpoint.GetRelayId())])
	}
	return relays
}

func (h *randomHistory) addHost(side int) string {
	host := fmt.Sprint("client ", len(h.clientHosts))
	h.clientHosts = append(h.clientHosts, host)
	if h.sides != nil {
		h.sides[host] = side
		h.partition.setSides(h.sides)
	}
	return host
}

func (h *randomHistory) addSubscriber() { h.addSubscriberOnSide(h.random.IntN(2)) }

func (h *randomHistory) addSubscriberOnSide(side int) {
	host, request := h.addHost(side), h.newRequest()
	request.Token = h.newToken(issuer.Claims{Subject: host})
	subscription, err := h.trySubscribe(h.ledger.NewContext(), subscriber.Config{Dial: h.partition.newDialer(host)}, request)
	require.NoError(h.t, err)
	added := &historySubscriber{firstIndex: len(h.sent)}
	h.subscribers = append(h.subscribers, added)
	h.readers.Go(func() {
		for added.endErr == nil {
			message, err := subscription.Next(h.ctx)
			if gap, isGap := errors.AsType[*subscriber.GapError](err); err == nil || isGap {
				added.events = append(added.events, receivedEvent{gap: gap, sequence: message.Sequence, payload: string(message.Payload)})
			} else {
				added.endErr = err
			}
		}
	})
}

func (h *randomHistory) addPublisher() { h.addPublisherOnSide(h.random.IntN(2)) }

// addPublisherOnSide waits for the run, which without a majority takes ProgressTimeout.
func (h *randomHistory) addPublisherOnSide(side int) {
	host := h.addHost(side)
	h.publisherConfig.Dial, h.publisherConfig.StateDirectory = h.partition.newDialer(host), ""
	h.openPublisher()
	h.publishers = append(h.publishers, historyPublisher{h.publisher, host})
	h.sendMessage(h.publisher, publishercore.ProgressTimeout+4*attemptTimeout)
}

func (h *randomHistory) sendMessage(sender *publisher.Publisher, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(h.ctx, timeout)
	defer cancel()
	if sequence, err := sender.Publish(ctx, h.stream, fmt.Append(nil, len(h.sent))); err == nil {
		ctx, cancel := context.WithTimeout(h.ctx, attemptTimeout)
		defer cancel()
		h.sent = append(h.sent, sentMessage{sequence: sequence, isConfirmed: sender.Flush(ctx) == nil})
	}
}

func (h *randomHistory) closePublishers() {
	var closing sync.WaitGroup
	for _, closed := range h.publishers {
		closing.Go(func() { _ = closed.Close() }) // sendMessage has recorded each confirmation.
	}
	closing.Wait()
	h.publishers = nil
}

// cutNetwork leaves a relay on each of two sides, and isolates some clients.
func (h *randomHistory) cutNetwork() {
	h.sides = map[string]int{}
	relays := h.listRelays()
	for rank, index := range h.random.Perm(len(relays)) {
		h.sides[relays[index].listenerConfig.Address] = min(rank/(1+len(relays)/2), 1)
	}
	for _, host := range h.clientHosts {
		h.sides[host] = h.random.IntN(isolatedSide + 1)
	}
	h.partition.setSides(h.sides)
}

func (h *randomHistory) healNetwork() {
	h.sides = nil
	h.partition.setSides(nil)
}

// moveRelay puts the replacement on the given side of a partition, unless that would leave the other side without a relay.
func (h *randomHistory) moveRelay(leaving *testRelay, side int) {
	h.replaceRelayWith(leaving.id, func(added *testRelay) {
		if h.sides == nil {
			return
		}
		if !slices.ContainsFunc(h.listRelays(), func(other *testRelay) bool { return other != leaving && h.sides[other.listenerConfig.Address] != side }) {
			side = 1 - side
		}
		h.sides[added.listenerConfig.Address] = side
		h.partition.setSides(h.sides)
	})
}

func (h *randomHistory) runFaultStep() {
	switch h.random.IntN(10) {
	case 0, 1:
		h.addSubscriber()
	case 2, 3:
		h.addPublisher()
	case 4:
		h.closePublishers()
	case 5:
		h.cutNetwork()
	case 6:
		h.healNetwork()
	case 7:
		h.restartRelays(slices.DeleteFunc(h.listRelays(), func(*testRelay) bool { return h.random.IntN(4) == 0 })...)
	case 8:
		h.closePublishers()
		h.replacePublisherKey()
		h.setRoutes(h.getRoute())
	case 9:
		h.moveRelay(h.listRelays()[h.random.IntN(relayCount)], h.random.IntN(2))
	}
	for _, sender := range h.publishers {
		h.sendMessage(sender.Publisher, attemptTimeout)
	}
}

// finishHistory closes the stream, and checks every subscriber.
func (h *randomHistory) finishHistory() {
	h.closeStream()
	h.checkSubscribers()
}

func (h *randomHistory) checkSubscribers() {
	h.healNetwork()
	h.readers.Wait()
	for index, reader := range h.subscribers {
		require.ErrorIs(h.t, reader.endErr, subscriber.ErrUnknownStream)
		require.NoError(h.t, checkHistory(h.sent, reader.firstIndex, reader.events), "subscriber %d received %+v", index, reader.events)
	}
}

func runSeeds(t *testing.T, test func(*randomHistory)) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { test(newRandomHistory(t, seed)) })
	}
}

func TestEveryConfirmedMessageIsDeliveredOrInAGap(t *testing.T) {
	runSeeds(t, func(h *randomHistory) {
		h.cutNetwork()
		for range historyStepCount {
			h.runFaultStep()
		}
		h.finishHistory()
	})
}

// Uniform steps rarely combine a takeover with a move toward the superseded publisher, so these histories begin with one.
func TestEveryConfirmedMessageIsDeliveredOrInAGapAfterAMoveDuringAPartition(t *testing.T) {
	runSeeds(t, func(h *randomHistory) {
		h.addPublisher()
		superseded := h.publishers[0]
		h.cutNetwork()
		h.sides[superseded.host] = 1
		h.partition.setSides(h.sides)
		h.addPublisherOnSide(0)
		h.addSubscriberOnSide(0)
		relays := slices.DeleteFunc(h.listRelays(), func(other *testRelay) bool { return h.sides[other.listenerConfig.Address] != 0 })
		for _, leaving := range relays[:1+h.random.IntN(2)] {
			h.moveRelay(leaving, 1)
		}
		sequence, err := superseded.Publish(h.ledger.NewContext(), h.stream, fmt.Append(nil, len(h.sent)))
		require.NoError(h.t, err)
		require.NoError(h.t, superseded.Flush(h.ledger.NewContext()))
		faultCount := h.random.IntN(2) * historyStepCount / 2
		h.sent = append(h.sent, sentMessage{sequence: sequence, isConfirmed: true})
		for _, sender := range h.publishers {
			h.sendMessage(sender.Publisher, attemptTimeout)
		}
		for range faultCount {
			h.runFaultStep()
		}
		h.finishHistory()
	})
}

// restartIssuers may replace the service key, and may lose the issuers' directories.
func (h *randomHistory) restartIssuers() {
	h.stopIssuers()
	if h.random.IntN(2) == 0 {
		h.sponsor.ServiceKey = identity.GenerateKey()
		h.keyChangeCount++
	}
	if h.random.IntN(3) == 0 {
		h.discardIssuerDirectories()
	}
	h.startIssuers(1 + h.keyChangeCount)
}

func TestEveryConfirmedMessageIsDeliveredOrInAGapWhileIssuersRestart(t *testing.T) {
	runSeeds(t, func(h *randomHistory) {
		h.addPublisher()
		for range historyStepCount / 2 {
			if h.random.IntN(2) == 0 {
				h.restartIssuers()
				h.setRoutes(h.getRoute())
			}
			h.runFaultStep()
		}
		h.closeStream()
		h.restartIssuers()
		h.checkSubscribers()
	})
}

func TestHistoryWithoutFaultsHasNoGap(t *testing.T) {
	runSeeds(t, func(h *randomHistory) {
		for range historyStepCount / 2 {
			if h.closePublishers(); h.random.IntN(2) == 0 {
				h.addSubscriber()
			}
			h.addPublisher()
		}
		if h.random.IntN(2) == 0 {
			h.closePublishers()
		}
		h.finishHistory()
		for _, reader := range h.subscribers {
			require.False(h.t, slices.ContainsFunc(reader.events, func(event receivedEvent) bool { return event.gap != nil }), "received %+v", reader.events)
		}
	})
}
