// Package audiencetest connects a counter and its issuers' placers without a network, as the issuer daemon does with one.
package audiencetest

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/sponsor/audience"
)

// The limits of a Sponsor's counter.
const (
	MaxAccountSubscriptions = 4
	CountedDuration         = 30 * time.Minute
)

// Sponsor has streams whose five positions start with relays 1 to 5.
type Sponsor struct {
	*audience.Counter
	// Issuer serves Subscribe and Release.
	*Issuer
	Routes audience.Routes
	Now    protocol.Timestamp

	subscriberCount uint32
	random          *rand.Rand
}

// Issuer is a placer with its queue of ticket events.
type Issuer struct {
	Placer  *audience.Placer
	sponsor *Sponsor
	queue   []*apiv1.TicketEvent
}

// NewSponsor returns a sponsor whose counter has started on an empty ledger.
func NewSponsor(streamCount int, capacity uint32) *Sponsor {
	s := &Sponsor{Routes: audience.Routes{}, Now: 1, random: rand.New(rand.NewPCG(1, 2))}
	for stream := range protocol.StreamID(streamCount) {
		route := &apiv1.StreamRoute{StreamId: uint32(stream + 1), PayPerEpoch: 1000}
		for position := range uint32(5) {
			route.Relays = append(route.Relays, &apiv1.RelayEndpoint{RelayId: position + 1, Capacity: capacity})
		}
		s.Routes[stream+1] = route
	}
	s.Issuer = s.NewIssuer()
	s.RestartCounter()
	return s
}

// NewIssuer returns an issuer without terms.
func (s *Sponsor) NewIssuer() *Issuer { return &Issuer{Placer: audience.NewPlacer(), sponsor: s} }

// RestartCounter replaces the counter with one that inherits the given records.
func (s *Sponsor) RestartCounter(reported ...*apiv1.Stream) {
	s.Counter = audience.NewCounter(audience.Limits{MaxSubscriptions: 1_000_000, MaxAccountSubscriptions: MaxAccountSubscriptions, CountedDuration: CountedDuration})
	s.SetCounting(true, s.Now)
	s.SetReported(reported, s.Routes)
}

// Subscriber is one subscription. A test may change its fields between two grants.
type Subscriber struct {
	Stream           protocol.StreamID
	Key              identity.PublicKey
	Account          audience.AccountID
	KeyedSlot        protocol.Slot
	WithholdingLimit float64
	UsesWebSocket    bool
	// ReceiptDraw is in [0, 1).
	ReceiptDraw float64
	// A grant counts for Lifetime, and gives access for at least that long.
	Lifetime, AccessDuration time.Duration
	// Ticket is that of the latest grant, or nil.
	Ticket *apiv1.Ticket
}

// NewSubscriber returns a subscriber of a new account. Consecutive ones draw consecutive positions.
func (s *Sponsor) NewSubscriber(stream protocol.StreamID, withholdingLimit float64) *Subscriber {
	s.subscriberCount++
	subscriber := &Subscriber{
		Stream: stream, Account: audience.AccountID(s.subscriberCount), KeyedSlot: protocol.Slot(s.subscriberCount), WithholdingLimit: withholdingLimit, Lifetime: CountedDuration,
	}
	binary.BigEndian.PutUint32(subscriber.Key[:], s.subscriberCount)
	return subscriber
}

// AddSubscribers returns count new subscribers that have joined.
func (s *Sponsor) AddSubscribers(count int, stream protocol.StreamID, withholdingLimit float64) (added []*Subscriber) {
	for range count {
		added = append(added, s.NewSubscriber(stream, withholdingLimit))
		s.Subscribe(added[len(added)-1])
	}
	return added
}

// SignGrant queues the ticket event of a join or a renewal.
func (i *Issuer) SignGrant(subscriber *Subscriber) audience.Placement {
	s := i.sponsor
	request := audience.Request{
		Route: s.Routes[subscriber.Stream], Account: subscriber.Account, IsBilled: subscriber.WithholdingLimit > 0, UsesWebSocket: subscriber.UsesWebSocket,
		KeyedSlot: subscriber.KeyedSlot, Random: s.random.Uint64(), ReceiptDraw: subscriber.ReceiptDraw, Previous: subscriber.Ticket, Now: s.Now,
	}
	placement := i.Placer.PlaceGrant(request)
	if placement.BlockedUntil == 0 {
		terms := ticket.Terms{Subscriber: subscriber.Key, Expiry: s.Now.Add(subscriber.Lifetime), LongExpiry: s.Now.Add(subscriber.AccessDuration)}
		i.queue = append(i.queue, audience.NewTicketEvent(request, placement, terms, subscriber.WithholdingLimit))
		subscriber.Ticket = &apiv1.Ticket{
			StreamId: uint32(subscriber.Stream), SubscriberKey: subscriber.Key.Bytes(), Slot: uint64(placement.Slot), RelayId: uint32(placement.Holder),
			ExpiresAtMs: int64(terms.Expiry), BestEffort: placement.IsBestEffort,
		}
	}
	return placement
}

// SendEvents exchanges the queue for the terms of its streams and of streams. It returns the request.
func (i *Issuer) SendEvents(streams ...uint32) *apiv1.CountTicketEventsRequest {
	s, request := i.sponsor, &apiv1.CountTicketEventsRequest{Events: i.queue, StreamIds: streams}
	i.Placer.ApplyTerms(s.CountTicketEvents(request, s.Routes), nil, len(s.Routes[1].GetIssuerAddresses()))
	i.queue = nil
	return request
}

// Subscribe is SignGrant with current terms, and a ticket event that arrives at once.
func (i *Issuer) Subscribe(subscriber *Subscriber) audience.Placement {
	i.SendEvents(uint32(subscriber.Stream))
	defer i.SendEvents()
	return i.SignGrant(subscriber)
}

// Release ends the subscription.
func (i *Issuer) Release(subscriber *Subscriber) {
	i.queue = append(i.queue, audience.NewRelease(subscriber.Ticket, i.sponsor.Now))
	i.SendEvents()
}

// ChangeRoute replaces the route of stream with a changed copy.
func (s *Sponsor) ChangeRoute(stream protocol.StreamID, change func(*apiv1.StreamRoute)) {
	s.Routes[stream] = s.Routes[stream].CloneVT()
	change(s.Routes[stream])
}
