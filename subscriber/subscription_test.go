package subscriber

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/protocol/wire/wiretest"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
	"github.com/streamjury/streamjury/internal/stream/relay"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

const ticketLifetime = 4 * time.Second

// fixture is a subscription whose issuer is down, and one relay. The network's clock is years from this host's.
type fixture struct {
	*Subscription
	message        *apiv1.Grant
	server         *relay.Server
	getNetworkTime func() time.Time
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{getNetworkTime: func() time.Time { return time.Now().Add(-100_000 * time.Hour) }}
	network, relayKey, serviceKey, logger := protocol.NetworkID{1}, identity.GenerateKey(), identity.GenerateKey(), slog.New(slog.DiscardHandler)
	listener, err := relay.Listen(relay.ListenerConfig{Key: relayKey, Address: "127.0.0.1:0", Logger: logger})
	require.NoError(t, err)
	f.server, err = relay.Start(relay.Config{Network: network, Key: relayKey, EpochLength: time.Minute, Listener: listener, Now: f.getNetworkTime, Logger: logger})
	require.NoError(t, err)
	t.Cleanup(func() { _ = f.server.Close() })
	route := &apiv1.StreamRoute{
		StreamId: 1, Name: "quotes", PublisherKey: identity.GenerateKey().Public().Bytes(), ServiceKey: serviceKey.Public().Bytes(), DeadlineMs: 5000,
		Relays: []*apiv1.RelayEndpoint{{}, {RelayId: 7, NodeKey: relayKey.Public().Bytes(), Address: listener.Addr().String()}},
	}
	f.server.SetRoutes([]*apiv1.StreamRoute{route})

	request := Request{
		Source:       Source{IssuerAddress: listener.Addr().String()},
		RefreshToken: func(context.Context) (string, error) { return "", errors.New("login service is down") },
	}
	f.Subscription = newSubscription(NewClient(Config{}), request, subscribercore.Mode{}, []wire.Pattern{{}})
	t.Cleanup(f.Close)
	stream, now := ticket.NewStream(network, route), protocol.NewTimestamp(f.getNetworkTime())
	f.message = &apiv1.Grant{
		NetworkId: network[:], EpochMs: time.Minute.Milliseconds(), Route: route, TimeMs: int64(now), RenewAtMs: int64(now),
		Ticket: stream.Issue(serviceKey, 0, f.key.Public(), now.Add(ticketLifetime)), LongTicket: stream.Issue(serviceKey, 0, f.key.Public(), now.Add(time.Hour)),
	}
	return f
}

func TestLongTicketOutlastsTheIssuer(t *testing.T) {
	f := newFixture(t)
	f.applyGrant(f.message, nil)
	expiry := time.UnixMilli(f.message.GetTicket().GetExpiresAtMs())
	require.Eventually(t, func() bool { return f.getNetworkTime().After(expiry.Add(2 * ticketLifetime)) }, time.Minute, 50*time.Millisecond)
	statistics := f.server.GetStatistics()
	require.Equal(t, 1, statistics.SubscriptionCount)
	require.Zero(t, statistics.CloseCounts[apiv1.CloseCode_CLOSE_CODE_TICKET_EXPIRED])
}

func TestExpiryDuringIssuerOutageIsExplainedAndCostsFewDials(t *testing.T) {
	f := newFixture(t)
	f.message.LongTicket = nil
	f.applyGrant(f.message, nil)
	f.scheduleRenewals()
	require.Eventually(t, func() bool { return f.GetStats().Dials > 6 }, time.Minute, 10*time.Millisecond)
	require.Greater(t, time.Since(f.client.createdAt), ticketLifetime+time.Second)
	status := f.GetStatus()
	require.Equal(t, StateUnreachable, status.State)
	require.ErrorContains(t, status.Cause, "TICKET_EXPIRED")
	require.ErrorContains(t, status.Cause, "login service is down")
}

func TestBatchWaitsForItsKeyUntilTheIssuerHasRefusedItForLong(t *testing.T) {
	f := newFixture(t)
	f.applyGrant(f.message, nil)
	var headers []wire.Header
	f.mutex.Lock()
	for keyID := range payloadkey.ID(2) {
		frame := wiretest.Stream{Key: identity.GenerateKey(), KeyID: keyID + 1}.StartFirstRun().SignPayloads(time.Now(), "payload")
		header, _ := frame.DecodeHeader()
		headers = append(headers, header)
		f.queue.push(delivery{header: header, frame: frame})
	}
	f.mutex.Unlock()
	nonBlocking, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := f.Next(nonBlocking)
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, StateAwaitingKey, f.GetStatus().State)

	renewed := f.message.CloneVT()
	renewed.PayloadKeys = []*apiv1.PayloadKey{{Id: 1, Key: make([]byte, payloadkey.KeySize)}}
	f.applyGrant(renewed, nil)
	message, err := f.Next(nonBlocking)
	require.NoError(t, err)
	require.Equal(t, "payload", string(message.Payload))
	_, err = f.Next(nonBlocking)
	require.ErrorIs(t, err, context.Canceled)

	passKeyTimeout := func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.queue.missingKeySince = f.queue.missingKeySince.Add(-payloadKeyTimeout)
	}
	passKeyTimeout()
	f.applyGrant(nil, context.DeadlineExceeded)
	f.applyGrant(renewed.CloneVT(), nil)
	_, err = f.Next(nonBlocking)
	require.ErrorIs(t, err, context.Canceled, "an outage of the issuers does not count toward the timeout")

	passKeyTimeout()
	f.applyGrant(renewed.CloneVT(), nil)
	_, err = f.Next(nonBlocking)
	var gap *GapError
	require.ErrorAs(t, err, &gap)
	require.Equal(t, [2]Sequence{headers[1].FirstSequence - 1, headers[1].FirstSequence}, [2]Sequence{gap.After, gap.Through})
	require.ErrorContains(t, gap, "payload key")
}

func TestRouteIsRefreshedSoonAfterAPartition(t *testing.T) {
	f := newFixture(t)
	f.message.Ticket, f.message.RenewAtMs = f.message.GetLongTicket(), f.message.GetLongTicket().GetExpiresAtMs()
	f.applyGrant(f.message, nil)
	require.Eventually(t, func() bool { return f.GetStatus().State == StateNoPublisher }, time.Minute, 10*time.Millisecond)
	// refreshUnchanged returns the delay of the next request, when a relay still refuses the stream.
	refreshUnchanged := func() time.Duration {
		f.applyGrant(f.message.CloneVT(), nil)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.handleFaultLocked(&link{err: &relayclient.CloseError{Code: apiv1.CloseCode_CLOSE_CODE_NOT_ASSIGNED}}, subscribercore.FaultDisconnected)
		return f.getRenewalTimeLocked().Sub(f.renewal.requestedAt)
	}
	for range 10 {
		require.LessOrEqual(t, refreshUnchanged(), time.Minute/20*5/4, "T/20 and its jitter")
	}
	f.applyGrant(nil, errors.New("issuer is unreachable"))
	require.LessOrEqual(t, refreshUnchanged(), 2*minGrantInterval*5/4)
}

func TestEarlyGrantOfAnotherAccountReplacesTheTicket(t *testing.T) {
	newTaggedGrant := func(tag uint64) *grant {
		return newGrant(&apiv1.Grant{Route: &apiv1.StreamRoute{}, RenewAtMs: 1, Ticket: &apiv1.Ticket{RevocationTag: tag}}, time.Now())
	}
	require.True(t, newTaggedGrant(1).inheritTicket(newTaggedGrant(1)))
	require.False(t, newTaggedGrant(2).inheritTicket(newTaggedGrant(1)))
}

func TestUntrustedIssuerEndsAnExpiredSubscription(t *testing.T) {
	f := newFixture(t)
	f.message.LongTicket, f.message.Ticket.ExpiresAtMs = nil, f.message.GetTimeMs()-1
	f.applyGrant(f.message, nil)
	f.applyGrant(nil, ErrUntrusted)
	nonBlocking, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := f.Next(nonBlocking)
	require.ErrorIs(t, err, ErrUntrusted)
}

func TestEndBeforeTheLastValuesAreCompleteReturnsNone(t *testing.T) {
	f := newFixture(t)
	f.applyGrant(f.message, nil)
	frame := wiretest.Stream{Key: identity.GenerateKey()}.StartFirstRun().SignMessages(time.Now(), wire.Message{Subject: "a", Payload: []byte("replaced"), IsRetained: true})
	header, _ := frame.DecodeHeader()
	<-f.started
	f.mutex.Lock()
	f.reader = reader{patterns: []wire.Pattern{{}}}
	f.reader.start(Request{StartAtLatest: true}, &subscribercore.Action{}, header.GetHead()+1)
	f.queue.push(delivery{header: header, frame: frame, hasKey: true})
	f.mutex.Unlock()
	f.applyGrant(nil, issuerclient.ErrRevoked)
	_, err := f.Next(t.Context())
	require.ErrorIs(t, err, ErrDenied)
	require.Zero(t, f.GetCursor())
}
