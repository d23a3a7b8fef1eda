package relay_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

func TestSubscribersGetOnlyASignedRouteThatTheLedgerConfirms(t *testing.T) {
	f := newFixture(t, 1)
	publisher, subscriber := f.startPublisher(0), f.subscribeAt(0, nil)
	sendRoute := func(key identity.PrivateKey, timeMs int64, relays []*apiv1.RelayEndpoint) wire.Frame {
		frame, err := wire.SignRoute(key, testNetwork, f.getStream().Scope, &apiv1.Route{StreamId: testStream, LedgerTimeMs: timeMs, Relays: relays})
		require.NoError(t, err)
		publisher.publishFrames(frame)
		return frame
	}
	sendRoute(identity.GenerateKey(), 1, f.route.Relays)
	grown := append(f.route.CloneVT().Relays, &apiv1.RelayEndpoint{RelayId: 2, Address: "127.0.0.1:1"})
	frame := sendRoute(f.publisherKey, 1, grown)
	subscriber.expectIdle()

	f.updateRoute(func(route *apiv1.StreamRoute) { route.Relays = grown })
	subscriber.expectFrames(frame)
	f.subscribeAt(0, nil).expectFrames(frame)
	sendRoute(f.publisherKey, 2, grown)
	subscriber.expectIdle()
}
