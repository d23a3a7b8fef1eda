package subscriber

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

// streamKeys is everything that decides whether a frame verifies.
type streamKeys struct {
	scope     protocol.StreamScope
	publisher identity.PublicKey
	// lastFormerGeneration tells apart two histories of a restored ledger, because a key never returns in one.
	lastFormerGeneration uint64
}

type payloadKey struct {
	id  payloadkey.ID
	key payloadkey.Key
}

// grant is an issuer's Grant, which package issuerclient has validated.
type grant struct {
	// Grant lacks the payload keys and the relays. The next two fields hold them in a third of the memory. The relays, their
	// version, the ledger's time and the launch time may come from a later Route frame.
	*apiv1.Grant
	payloadKeys   []payloadKey
	encodedRelays []byte
	stream        ticket.Stream
	keys          streamKeys
	epochLength   time.Duration
	// receivedAt is on the subscription's clock, and clockOffset is network time minus that clock.
	receivedAt  time.Time
	clockOffset time.Duration
}

func newGrant(message *apiv1.Grant, now time.Time) *grant {
	network, _ := protocol.NewHash(message.GetNetworkId())
	g := &grant{
		Grant: message.CloneVT(), stream: ticket.NewStream(network, message.GetRoute()), epochLength: protocol.GetEpochLength(message),
		receivedAt: now, clockOffset: time.UnixMilli(message.GetTimeMs()).Sub(now),
	}
	g.keys.scope = g.stream.Scope
	g.keys.publisher, _ = identity.NewPublicKey(message.GetRoute().GetPublisherKey())
	for _, former := range message.GetRoute().GetFormerPublishers() {
		g.keys.lastFormerGeneration = former.GetLastGeneration()
	}
	g.payloadKeys = make([]payloadKey, 0, len(g.PayloadKeys))
	for _, granted := range g.PayloadKeys {
		if len(granted.GetKey()) == payloadkey.KeySize {
			g.payloadKeys = append(g.payloadKeys, payloadKey{payloadkey.ID(granted.GetId()), payloadkey.Key(granted.GetKey())})
		}
	}
	g.setRelays(g, g.Route.Relays)
	g.PayloadKeys, g.Route.Relays = nil, nil
	return g
}

// GetRouteVersion implements wire.DatedRoute.
func (g *grant) GetRouteVersion() uint64 { return g.GetRoute().GetRouteVersion() }

func (g *grant) setRelays(date wire.DatedRoute, relays []*apiv1.RelayEndpoint) {
	g.LedgerTimeMs, g.Route.RouteVersion, g.LaunchTimeMs = date.GetLedgerTimeMs(), date.GetRouteVersion(), date.GetLaunchTimeMs()
	g.encodedRelays, _ = (&apiv1.StreamRoute{Relays: relays}).MarshalVT() // Decoded fields always marshal.
}

// replaceRelays returns a copy of g with the relays of route.
func (g *grant) replaceRelays(route *apiv1.Route) *grant {
	next := *g
	next.Grant = g.CloneVT()
	next.setRelays(route, route.GetRelays())
	return &next
}

// inheritRelays keeps the later relays of previous, unless the key that may have signed them has been replaced.
func (g *grant) inheritRelays(previous *grant) {
	if g.keys == previous.keys && wire.IsLaterRoute(previous, g) {
		g.setRelays(previous, previous.listRelays())
	}
}

// convertTime converts network time to the subscription's clock.
func (g *grant) convertTime(networkTimeMs int64) time.Time {
	return time.UnixMilli(networkTimeMs).Add(-g.clockOffset)
}

// getExpiry returns when the last of the grant's tickets expires.
func (g *grant) getExpiry() time.Time {
	return g.convertTime(cmp.Or(g.GetLongTicket(), g.GetTicket()).GetExpiresAtMs())
}

// getLongTicketTime returns when to show the long ticket: half way from the due renewal to the short ticket's expiry.
func (g *grant) getLongTicketTime() time.Time {
	return g.convertTime((g.GetRenewAtMs() + g.GetTicket().GetExpiresAtMs()) / 2)
}

// listRelays returns an endpoint for each position.
func (g *grant) listRelays() []*apiv1.RelayEndpoint {
	var route apiv1.StreamRoute
	_ = route.UnmarshalVT(g.encodedRelays) // newGrant has encoded it.
	return route.Relays
}

func (g *grant) findRelay(id RelayID) *apiv1.RelayEndpoint { return findEndpoint(g.listRelays(), id) }

func findEndpoint(relays []*apiv1.RelayEndpoint, id RelayID) *apiv1.RelayEndpoint {
	for _, relay := range relays {
		if RelayID(relay.GetRelayId()) == id {
			return relay
		}
	}
	return nil
}

func (g *grant) findPayloadKey(id payloadkey.ID) (payloadkey.Key, bool) {
	for _, granted := range g.payloadKeys {
		if granted.id == id {
			return granted.key, true
		}
	}
	return payloadkey.Key{}, false
}

// inheritPayloadKeys adds the keys of a replaced secret, which the issuer may no longer have, for the hours that g covers.
func (g *grant) inheritPayloadKeys(previous *grant) {
	granted := g.payloadKeys
	for _, old := range previous.payloadKeys {
		coversHour := slices.ContainsFunc(granted, func(key payloadKey) bool { return key.id.GetHour() == old.id.GetHour() })
		if _, exists := g.findPayloadKey(old.id); coversHour && !exists {
			g.payloadKeys = append(g.payloadKeys, old)
		}
	}
}

// keepLastTicket replaces the ticket of g, which the relays would refuse, with the one of previous that expires last.
func (g *grant) keepLastTicket(previous *grant) {
	g.Ticket, g.stream.ServiceKeys = cmp.Or(previous.GetLongTicket(), previous.GetTicket()), previous.stream.ServiceKeys
}

// inheritTicket reports whether it replaced the ticket of g with that of previous, which it does until that one is due for
// renewal or outdated. Any fault causes an early grant, and an auditor would show the relay no new ticket after it.
func (g *grant) inheritTicket(previous *grant) bool {
	hasSamePlacement := g.keys.scope == previous.keys.scope && g.GetTicket().GetSlot() == previous.GetTicket().GetSlot() && g.GetTicket().GetBestEffort() == previous.GetTicket().GetBestEffort()
	hasSameTag := g.GetTicket().GetRevocationTag() == previous.GetTicket().GetRevocationTag() // The previous account may be revoked.
	if g.GetTimeMs() >= previous.GetRenewAtMs() || !hasSamePlacement || !hasSameTag || !slices.Equal(g.stream.ServiceKeys, previous.stream.ServiceKeys) {
		return false
	}
	g.LongTicket, g.RenewAtMs = cmp.Or(g.GetLongTicket(), g.GetTicket()), min(g.GetRenewAtMs(), previous.GetRenewAtMs())
	g.Ticket, g.ReportRight = previous.GetTicket(), previous.GetReportRight()
	return true
}

func (g *grant) hasSameRelays(other *grant) bool {
	return bytes.Equal(g.encodedRelays, other.encodedRelays)
}

func (g *grant) hasSameKeys(other *grant) bool {
	return g.keys == other.keys && slices.Equal(g.stream.ServiceKeys, other.stream.ServiceKeys)
}

// newCoreRoute takes the grant that g replaces, or nil.
func (g *grant) newCoreRoute(previous *grant, request Request) *subscribercore.Route {
	endpoints := g.listRelays()
	route := &subscribercore.Route{
		Timing: subscribercore.Timing{
			EpochLength: g.epochLength, Deadline: time.Duration(g.GetRoute().GetDeadlineMs()) * time.Millisecond,
			DeclaredRate: g.GetRoute().GetDeclaredMessagesPerS(), ClockOffset: g.clockOffset,
		},
		LaunchTime:         protocol.Timestamp(g.GetLaunchTimeMs()),
		MayReport:          g.GetReportRight() != nil && !request.DisableReceipts,
		HasNewKeys:         previous != nil && !g.hasSameKeys(previous),
		HasNewPublisherKey: previous != nil && g.keys.publisher != previous.keys.publisher,
		IsStale:            g.GetStale(),
		HasNewStream:       previous != nil && g.keys.scope != previous.keys.scope,
	}
	status := g.GetRoute().GetRunStatus()
	if route.RestoredGeneration = wire.Generation(status.GetRestoredGeneration()); g.GetLedgerTimeMs() >= status.GetOverlapEndMs() {
		route.OverlapEndedGeneration = wire.Generation(status.GetOverlapGeneration())
	}
	if last := g.GetRoute().GetLastRun(); last != nil {
		route.LastRun = &subscribercore.LastRun{
			RunID: wire.RunID(last.GetId()), HasEnd: last.GetEnd() != nil,
			LastSequence: Sequence(last.GetEnd().GetLastSequence()), UncertainBefore: wire.Generation(last.GetEnd().GetUncertainBefore()),
		}
	}
	for _, position := range protocol.GetPositionOrder(protocol.Slot(g.GetTicket().GetSlot()), len(endpoints)) {
		if id := endpoints[position].GetRelayId(); id != 0 {
			route.Relays = append(route.Relays, RelayID(id))
		}
	}
	return route
}
