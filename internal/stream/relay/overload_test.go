package relay_test

import (
	"bytes"
	"context"
	"math"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relay"
)

func TestRelayAdmitsItsFormerCapacity(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.updateRoute(func(route *apiv1.StreamRoute) { route.Relays[0].Capacity, route.Relays[0].FormerCapacity = 1, 2 })
	for range 2 {
		f.subscribeAs(0, f.issueTicket(identity.GenerateKey(), 0, 3*testEpochLength), nil)
	}
	_, err := f.trySubscribe(0, f.issueTicket(identity.GenerateKey(), 0, 3*testEpochLength), &apiv1.Subscribe{})
	requireCloseCode(t, apiv1.CloseCode_CLOSE_CODE_OVERLOADED, err)
}

func TestFullRelayDisplacesLongTicketsAndThenBackupLinks(t *testing.T) {
	t.Parallel()
	const primarySlot, backupSlot = 0, 1
	f := newFixture(t, 2)
	f.updateRoute(func(route *apiv1.StreamRoute) { route.Relays[0].Capacity = 2 })
	issueTicket := func(slot protocol.Slot) credentials {
		return f.issueTicket(identity.GenerateKey(), slot, 3*testEpochLength)
	}
	// Its remaining lifetime is that of a short ticket.
	holder := issueTicket(primarySlot)
	holder.ticket = ticket.NewStream(testNetwork, f.route).IssueChain(f.serviceKey, ticket.Terms{
		Slot: primarySlot, Subscriber: holder.key.Public(), LongExpiry: protocol.Timestamp(holder.ticket.GetExpiresAtMs()),
	})[0]
	bestEffort := f.subscribeAs(0, holder, nil)
	holder.ticket.BestEffort = false
	_, err := f.trySubscribe(0, holder, &apiv1.Subscribe{})
	requireCloseCode(t, apiv1.CloseCode_CLOSE_CODE_UNAUTHORIZED, err)
	backup := f.subscribeAs(0, issueTicket(backupSlot), nil)

	first := f.subscribeAs(0, issueTicket(primarySlot), nil)
	bestEffort.expectClose(apiv1.CloseCode_CLOSE_CODE_DISPLACED)
	_, err = f.trySubscribe(0, issueTicket(backupSlot), &apiv1.Subscribe{})
	requireCloseCode(t, apiv1.CloseCode_CLOSE_CODE_OVERLOADED, err)
	f.subscribeAs(0, issueTicket(primarySlot), nil)
	backup.expectClose(apiv1.CloseCode_CLOSE_CODE_DISPLACED)
	_, err = f.trySubscribe(0, issueTicket(primarySlot), &apiv1.Subscribe{})
	requireCloseCode(t, apiv1.CloseCode_CLOSE_CODE_OVERLOADED, err)

	f.startPublisher(0)
	first.expectFrame(wire.TypeHeartbeat)
}

func TestFullRelayDisplacesARedundantFeedForABackup(t *testing.T) {
	t.Parallel()
	const backupSlot = 1
	f := newFixture(t, 2, withLimits(relay.Limits{MaxConnections: 2}))
	subscribe := func(isRedundant bool) (*client, error) {
		return f.trySubscribe(0, f.issueTicket(identity.GenerateKey(), backupSlot, testEpochLength), &apiv1.Subscribe{Redundant: isRedundant})
	}
	subscribeAndToggle := func(isRedundant bool) *client {
		subscriber, err := subscribe(isRedundant)
		require.NoError(t, err)
		subscriber.sendControl(wire.TypePing, &apiv1.Ping{Redundant: new(!isRedundant)})
		subscriber.expectFrame(wire.TypePong)
		subscriber.expectIdle() // A Ping without the field changes nothing.
		return subscriber
	}
	demoted, promoted := subscribeAndToggle(false), subscribeAndToggle(true)
	_, err := subscribe(true)
	requireCloseCode(t, apiv1.CloseCode_CLOSE_CODE_OVERLOADED, err)
	_, err = subscribe(false)
	require.NoError(t, err)
	demoted.expectClose(apiv1.CloseCode_CLOSE_CODE_DISPLACED)
	_, err = subscribe(false)
	requireCloseCode(t, apiv1.CloseCode_CLOSE_CODE_OVERLOADED, err)
	promoted.expectIdle()
}

func TestOneSponsorsTicketsCannotFillTheRelayForAnother(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, withLimits(relay.Limits{MaxConnections: 10}))
	for range 10 {
		f.subscribeAt(0, nil)
	}
	flooded := f.route
	f.route = flooded.CloneVT()
	f.route.StreamId, f.route.SponsorId = testStream+1, 2
	f.servers[0].SetRoutes([]*apiv1.StreamRoute{flooded, f.route})
	var admitted []*client
	for range 5 {
		admitted = append(admitted, f.subscribeAt(0, nil))
	}
	f.route = flooded
	_, err := f.trySubscribe(0, f.newCredentials(), &apiv1.Subscribe{})
	requireCloseCode(t, apiv1.CloseCode_CLOSE_CODE_OVERLOADED, err)
	for _, subscriber := range admitted {
		subscriber.expectIdle()
	}
	f.waitUntil(0, func(s relay.Statistics) bool { return s.ConnectionCount == 10 })
}

func TestHandshakeFloodDropsTheOldestAndSparesAuthorizedSources(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, isWebSocket bool) {
		const limit, floodCount = 8, 200
		f := newFixture(t, 1, func(config *fixtureConfig) { config.listener.MaxHandshakes = limit })
		address := f.endpoints[0].Addr()
		if isWebSocket {
			address = f.endpoints[0].WebSocketAddr()
		}
		floodRelay := func() {
			failedCount := f.endpoints[0].GetFailedHandshakeCount()
			for range floodCount {
				idle, err := net.Dial("tcp", address.String())
				require.NoError(t, err)
				t.Cleanup(func() { _ = idle.Close() })
			}
			require.Eventually(t, func() bool { return f.endpoints[0].GetFailedHandshakeCount() >= failedCount+floodCount-limit }, testTimeout, time.Millisecond)
		}
		floodRelay()
		holder := f.newCredentials()
		holder.isWebSocket = isWebSocket
		f.subscribeAs(0, holder, nil).expectIdle()

		holder.dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			defer floodRelay()
			// transport.NewDialer delays the last ACK of the TCP handshake, so the relay would accept it during the flood.
			return new(net.Dialer).DialContext(ctx, network, address)
		}
		f.subscribeAs(0, holder, nil).expectIdle()
	})
}

func TestReconnectStormIsAdmitted(t *testing.T) {
	f := newFixture(t, 1)
	var dials errgroup.Group
	for range 400 {
		dials.Go(func() error {
			_, err := f.trySubscribe(0, f.newCredentials(), &apiv1.Subscribe{})
			return err
		})
	}
	require.NoError(t, dials.Wait())
}

func TestControlFramesAndPendingRepairsAreLimited(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	ping := wire.EncodeControl(wire.TypePing, &apiv1.Ping{})
	for _, frame := range []wire.Frame{ping, wire.EncodeControl(wire.TypeRepair, &apiv1.Repair{}), wire.EncodeControl(wire.TypeSetMode, startLatest)} {
		subscriber := f.subscribeAt(0, nil)
		require.NoError(t, subscriber.WriteFrames(bytes.Repeat(frame, 129)))
		subscriber.skipToClose(apiv1.CloseCode_CLOSE_CODE_OVERLOADED)
	}

	publisher, subscriber := f.startPublisher(0), f.subscribeAt(0, repairOnly)
	for range 200 {
		publisher.publishBatches(1)
		subscriber.expectIdle()
	}
}

func TestBytesBeyondWhatTheFramesNeedEndTheConnection(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, isWebSocket bool) {
		f := newFixture(t, 1)
		holder := f.newCredentials()
		holder.isWebSocket = isWebSocket
		subscriber := f.subscribeAs(0, holder, nil)
		// Each byte gets a TLS record or WebSocket message of its own, and the frame is never complete.
		padded := wire.EncodeControl(wire.TypeReceipt, &apiv1.Receipt{Nonce: make([]byte, 10_000)})
		for index := 1; index < len(padded) && subscriber.WriteFrames(padded[index-1:index]) == nil; index++ {
		}
		f.waitUntil(0, func(s relay.Statistics) bool { return s.ConnectionCount == 0 })
	})
}

func TestRepeatedRepairsAndBacklogsShareOneRateAndSpareOtherClients(t *testing.T) {
	t.Parallel()
	const floodCount = 20
	f := newFixture(t, 1, withLimits(relay.Limits{ReplayBytesPerSecond: 1}))
	publisher := f.startPublisher(0)
	head := base + protocol.Sequence(len(publisher.publishMebibytes(4)))
	for range floodCount / 2 {
		repairing := f.subscribeAt(0, repairOnly)
		repairing.requestRepair(1, 0, math.MaxUint64)
		for _, reader := range []*client{repairing, f.subscribeAt(0, startAfter(0))} {
			go func() {
				for err := error(nil); err == nil; _, err = reader.ReadFrame() {
				}
			}()
		}
	}
	f.waitUntil(0, func(s relay.Statistics) bool { return s.RepairBytes+s.BacklogBytes > 1<<20 })

	live, backup := f.subscribeAt(0, nil), f.subscribeAt(0, repairOnly)
	for index := range protocol.Sequence(20) {
		batches := publisher.publishBatches(1)
		live.expectFrames(batches...)
		backup.requestRepair(1, head+index, head+index+1)
		backup.expectRepair(1, batches...)
	}
	statistics := f.servers[0].GetStatistics()
	require.Less(t, statistics.RepairBytes+statistics.BacklogBytes, uint64(floodCount*4<<20/10))
}
