package subscriber

import (
	"cmp"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/payloadkey"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/subscribercore"
	"github.com/streamjury/streamjury/internal/ticket"
)

// grant is an issuer's Grant, which package issuerclient has validated.
type grant struct {
	*apiv1.Grant
	stream      ticket.Stream
	keys        streamKeys
	epochLength time.Duration
	// receivedAt is on the subscription's clock, and clockOffset is network time minus that clock.
	receivedAt  time.Time
	clockOffset time.Duration
}

func newGrant(message *apiv1.Grant, now time.Time) *grant {
	network, _ := protocol.NewHash(message.GetNetworkId())
	g := &grant{
		Grant: message, stream: ticket.NewStream(network, message.GetRoute()), epochLength: protocol.GetEpochLength(message),
		receivedAt: now, clockOffset: time.UnixMilli(message.GetTimeMs()).Sub(now),
	}
	g.keys.scope = g.stream.Scope
	g.keys.publisher, _ = identity.NewPublicKey(message.GetRoute().GetPublisherKey())
	g.keys.previousPublisher, _ = identity.NewPublicKey(message.GetRoute().GetPreviousPublisherKey()) // It may be absent.
	return g
}

// convertTime converts network time to the subscription's clock.
func (g *grant) convertTime(networkTimeMs int64) time.Time {
	return time.UnixMilli(networkTimeMs).Add(-g.clockOffset)
}

// getExpiry returns when the last of the grant's tickets expires.
func (g *grant) getExpiry() time.Time {
	return g.convertTime(cmp.Or(g.GetReserveTicket(), g.GetTicket()).GetExpiresAtMs())
}

// getReserveTime returns when to show the reserve ticket: half way from the due renewal to the short ticket's expiry.
func (g *grant) getReserveTime() time.Time {
	return g.convertTime((g.GetRenewAtMs() + g.GetTicket().GetExpiresAtMs()) / 2)
}

func (g *grant) findRelay(id RelayID) *apiv1.RelayEndpoint {
	for _, relay := range g.GetRoute().GetRelays() {
		if RelayID(relay.GetRelayId()) == id {
			return relay
		}
	}
	return nil
}

func (g *grant) findPayloadKey(id payloadkey.ID) (payloadkey.Key, bool) {
	for _, key := range g.GetPayloadKeys() {
		if payloadkey.ID(key.GetId()) == id && len(key.GetKey()) == payloadkey.KeySize {
			return payloadkey.Key(key.GetKey()), true
		}
	}
	return payloadkey.Key{}, false
}

// inheritPayloadKeys adds the keys of a replaced secret, which the issuer may no longer have, for the hours that g covers.
func (g *grant) inheritPayloadKeys(previous *grant) {
	granted := g.GetPayloadKeys()
	for _, old := range previous.GetPayloadKeys() {
		id := payloadkey.ID(old.GetId())
		coversHour := slices.ContainsFunc(granted, func(key *apiv1.PayloadKey) bool { return payloadkey.ID(key.GetId()).GetHour() == id.GetHour() })
		if _, exists := g.findPayloadKey(id); coversHour && !exists {
			g.PayloadKeys = append(g.PayloadKeys, old)
		}
	}
}

// inheritTicket reports whether it replaced the ticket of g with that of previous, which it does until that one is due for
// renewal or outdated. Any fault causes an early grant, and an auditor would show the relay no new ticket after it.
func (g *grant) inheritTicket(previous *grant) bool {
	if g.GetTimeMs() >= previous.GetRenewAtMs() || g.GetTicket().GetSlot() != previous.GetTicket().GetSlot() || !slices.Equal(g.stream.ServiceKeys, previous.stream.ServiceKeys) {
		return false
	}
	g.Grant = g.CloneVT() // The issuer session shares the message.
	g.ReserveTicket, g.RenewAtMs = cmp.Or(g.GetReserveTicket(), g.GetTicket()), min(g.GetRenewAtMs(), previous.GetRenewAtMs())
	g.Ticket, g.ReportRight = previous.GetTicket(), previous.GetReportRight()
	return true
}

func (g *grant) hasSameKeys(other *grant) bool {
	return g.keys == other.keys && slices.Equal(g.stream.ServiceKeys, other.stream.ServiceKeys)
}

// newCoreRoute takes the grant that g replaces, or nil.
func (g *grant) newCoreRoute(previous *grant, request Request) *subscribercore.Route {
	endpoints := g.GetRoute().GetRelays()
	route := &subscribercore.Route{
		Timing: subscribercore.Timing{
			EpochLength: g.epochLength, Deadline: time.Duration(g.GetRoute().GetDeadlineMs()) * time.Millisecond,
			DeclaredRate: g.GetRoute().GetDeclaredMessagesPerS(), ClockOffset: g.clockOffset,
		},
		LaunchTime:         protocol.Timestamp(g.GetLaunchTimeMs()),
		MayReport:          g.GetReportRight() != nil && !request.DisableReceipts,
		HasNewKeys:         previous != nil && !g.hasSameKeys(previous),
		HasNewPublisherKey: previous != nil && g.keys.publisher != previous.keys.publisher,
	}
	for _, position := range protocol.GetPositionOrder(protocol.Slot(g.GetTicket().GetSlot()), len(endpoints)) {
		if id := endpoints[position].GetRelayId(); id != 0 {
			route.Relays = append(route.Relays, RelayID(id))
		}
	}
	return route
}
