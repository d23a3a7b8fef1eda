package datapath_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/publisher"
	"github.com/streamjury/streamjury/subscriber"
)

// requireDepartedBacklog leaves a backlog only on a primary that leaves the stream, and replaces the service key while a
// subscription reads that backlog slowly.
func (n *testNetwork) requireDepartedBacklog(getStats func() subscriber.Stats, requirePayloads func([][]byte)) {
	departed, unread := n.relays[getStats().PrimaryRelay], n.publishToAllRelays(2000, publisher.MaxPayloadSize)
	readUntil := func(description string, condition func() bool) {
		n.ledger.WaitUntil(description, func() bool {
			count := min(len(unread), 10)
			requirePayloads(unread[:count])
			unread = unread[count:]
			time.Sleep(50 * time.Millisecond)
			return condition()
		})
	}
	n.replaceRelay(departed.id)
	delete(n.relays, departed.id)
	n.restartRelays(slices.Collect(maps.Values(n.relays))...)
	departed.setFilter(appendInvalidFrame) // The fault causes an early grant.
	readUntil("the subscription has the new route", func() bool { return getStats().PrimaryRelay != departed.id })
	departed.setFilter(nil)
	n.stopIssuers()
	grantCount := getStats().Grants
	n.sponsor.ServiceKey = identity.GenerateKey()
	n.startIssuers(2)
	n.restartRelays(slices.Collect(maps.Values(n.relays))...) // So do the disconnections.
	readUntil("the subscription has the new key", func() bool { return getStats().Grants > grantCount })
	requirePayloads(unread)
}

func appendInvalidFrame(frame wire.Frame) []byte {
	return slices.Concat(frame, wire.EncodeControl(wire.TypeAttach, &apiv1.Attach{}))
}

func TestDepartedRelayCompletesItsBacklogAfterAServiceKeyChange(t *testing.T) {
	n := startNetwork(t, networkOptions{epochLength: 10 * time.Minute})
	subscription, _ := n.subscribe()
	n.requireDepartedBacklog(subscription.GetStats, func(payloads [][]byte) { n.requireMessages(subscription, payloads) })
}
