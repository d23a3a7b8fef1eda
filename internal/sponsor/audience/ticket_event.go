package audience

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
)

// NewTicketEvent describes the grant that an issuer has signed with terms.
func NewTicketEvent(request Request, placement Placement, terms ticket.Terms, withholdingLimit float64) *apiv1.TicketEvent {
	event := &apiv1.TicketEvent{
		StreamId: request.Route.GetStreamId(), SubscriberKey: terms.Subscriber.Bytes(), Slot: uint64(placement.Slot), DrawnSlot: uint64(placement.DrawnSlot),
		TimeMs: int64(request.Now), ExpiresAtMs: int64(terms.Expiry), AccessMs: max(terms.Expiry, terms.LongExpiry).Sub(request.Now).Milliseconds(),
		Account: uint64(request.Account), WithholdingLimit: withholdingLimit, RelayId: uint32(placement.LiableRelay), Websocket: request.UsesWebSocket,
		BestEffort: placement.IsBestEffort, ReceiptRightProbability: placement.ReceiptRightProbability,
	}
	if previous := request.Previous; previous != nil {
		event.PreviousTicket = &apiv1.Ticket{Slot: previous.GetSlot(), ExpiresAtMs: previous.GetExpiresAtMs(), RelayId: previous.GetRelayId(), BestEffort: previous.GetBestEffort()}
	}
	return event
}

// NewRelease describes a genuine ticket that its holder has released.
func NewRelease(released *apiv1.Ticket, now protocol.Timestamp) *apiv1.TicketEvent {
	return &apiv1.TicketEvent{
		StreamId: released.GetStreamId(), SubscriberKey: released.GetSubscriberKey(), Slot: released.GetSlot(), ExpiresAtMs: released.GetExpiresAtMs(),
		BestEffort: released.GetBestEffort(), TimeMs: int64(now), IsRelease: true,
	}
}
