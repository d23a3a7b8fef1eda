package audit

import (
	"math"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

// batchesPerChargedBatch makes a ticket's price the least that its holder's own budget reserves for the sample: it orders
// twice the batches that it expects, a ticket covers half of its limit, and the limits are a factor of 4 apart.
const batchesPerChargedBatch = 16

const (
	// ControlBatchLimit is that of a control's ticket: four times the mean content of a paired window.
	ControlBatchLimit = 16
	// PairedControlCount controls of a paired sample get such a ticket, because the first may collude. Together they add the
	// two messages to its price that its own budget reserves for a control.
	PairedControlCount = exchangeMessages * batchesPerChargedBatch / ControlBatchLimit
)

// GetTicketPrice returns the audit messages that an issuer charges for a ticket with batchLimit, of a stream with messagesPerS.
func GetTicketPrice(messagesPerS float64, batchLimit uint32) float64 {
	return max(1, messagesPerS/maxBatchesPerS) * float64(batchLimit) / batchesPerChargedBatch
}

// GetBatchCount returns the batches that the sample's tickets must cover: twice as many as it expects.
func (o TicketOrder) GetBatchCount() uint32 {
	if o.window.isExtended && o.window.age == 0 { // A brief window ends at its first batch. Those in flight at the close need no ticket.
		return 2
	}
	return uint32(min(2*o.window.estimateCost().frames, math.MaxUint32))
}

// IsPaired reports whether the sample follows a control during its window, and so needs tickets for its controls.
func (o TicketOrder) IsPaired() bool { return o.window.isPaired && o.window.hasNewFeed() }

func (o TicketOrder) getPrice() float64 {
	batchLimits, _ := ticket.ListBatchLimits(o.GetBatchCount())
	batchCount := slices.Max(batchLimits)
	if o.IsPaired() {
		batchCount += PairedControlCount * ControlBatchLimit
	}
	return GetTicketPrice(o.window.countMessages(time.Second), batchCount)
}

// selectTicket returns the ticket to show relay.
func (s *Sample) selectTicket(relay protocol.RelayID) *apiv1.Ticket {
	if uint32(relay) == s.Target.GetRelayId() || len(s.series.Tickets) == 0 {
		return s.series.GetTicket()
	}
	if index := slices.IndexFunc(s.Ticket.ControlTickets, func(named *apiv1.Ticket) bool { return named.GetRelayId() == uint32(relay) }); index >= 0 {
		return s.Ticket.ControlTickets[index]
	}
	return s.series.Tickets[len(s.series.Tickets)-1]
}

// advanceTicket takes an event of the target's live feed, shows the next ticket when a subscriber would, and reports whether the
// sample can go on. In an outage an acknowledgement may have a head beyond the last ticket. The relay may then rightly pause that
// link, but not close it, so the sample goes on to see which it does.
func (s *Sample) advanceTicket(event subscribercore.LinkEvent) bool {
	advanced := s.series
	hasChanged := advanced.ObserveHeader(event.Header)
	if hasChanged && advanced.GetTicket() == nil {
		s.link.mayBePaused = true
		return event.Kind == subscribercore.LinkAck && s.outage.fault != subscribercore.FaultNone
	}
	if s.series = advanced; hasChanged {
		s.sendRenewal()
	}
	return true
}

func (s *Sample) sendRenewal() {
	if s.link.Link != nil {
		s.actions = append(s.actions, LinkAction{Kind: RenewLinkTicket, Link: s.link.id, Relay: s.link.relay, Ticket: s.series.GetTicket()})
		s.meter.addMessages(1)
	}
}

// ReplaceTickets makes a running sample show renewed, which is unlimited, in place of all of its tickets.
func (s *Sample) ReplaceTickets(renewed *apiv1.Ticket) []LinkAction {
	s.actions, s.series.Tickets = s.actions[:0], []*apiv1.Ticket{renewed}
	s.sendRenewal()
	return s.actions
}

// EndEarly ends a sample whose dial has failed on the auditor's own host.
func (s *Sample) EndEarly(now time.Time) []LinkAction {
	s.actions = s.actions[:0]
	return s.endEarly(now)
}

// endEarly counts no outage that is not yet confirmed, because the relay can no longer end it.
func (s *Sample) endEarly(now time.Time) []LinkAction {
	if s.IsDone() {
		return s.actions
	} else if s.windowStart.IsZero() { // The relay has had no chance to answer.
		s.measurement = nil
	}
	return s.completeSample(now)
}

// GetPeerBudget returns the capacity and the refill, in messages, of the bucket to which a sponsor holds a peer with
// deliveriesPerEpoch on its streams. Where no sentinel watches, every peer must be able to complete a check.
func GetPeerBudget(deliveriesPerEpoch float64, hasSentinel bool) (capacity, refillPerEpoch float64) {
	share, debt := peerPolicy.unwatchedShare, firstStageMessages+maxCheckMessages
	if hasSentinel {
		share, debt = peerPolicy.watchedShare, 0
	}
	return rules.WindowEpochs*share*deliveriesPerEpoch + debt, share * deliveriesPerEpoch
}
