package datapath_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
	"github.com/streamjury/streamjury/subscriber"
)

// Relay 1 is honest. The others misbehave and restart at random, among restarts of the publisher.
func TestRandomizedFaultsLoseNoMessage(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			n, random := startNetwork(t, networkOptions{}), rand.New(rand.NewPCG(seed, 0))
			var subscriptions []*subscriber.Subscription
			for index := range 12 {
				request := n.newRequest()
				request.Token, request.UseWebSocket, request.LiveBackup = n.newToken(issuer.Claims{Subject: fmt.Sprint(index)}), index%2 == 0, index%3 == 0
				subscriptions = append(subscriptions, n.subscribeWith(request))
			}
			misbehaviors := listMisbehaviors()
			misbehaviors["honest"], misbehaviors["drops half"] = nil, newRandomDropper(0.5)
			names := slices.Sorted(maps.Keys(misbehaviors))
			var payloads [][]byte
			for range 30 {
				faulty := n.relays[protocol.RelayID(2+random.IntN(relayCount-1))]
				faulty.setFilter(misbehaviors[names[random.IntN(len(names))]])
				switch random.IntN(8) {
				case 0:
					n.restartRelays(faulty)
				case 1:
					n.restartPublisher()
				}
				payloads = append(payloads, n.publishBatches(1+random.IntN(40))...)
			}
			for _, subscription := range subscriptions {
				n.requireMessages(subscription, payloads)
			}
		})
	}
}
