package auditnode

import (
	"context"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
)

// EnableSelfSamples makes Run sample the relay through its own public addresses, and pass each result to handleResult, which
// must be safe for concurrent use. Those samples reach no other party, so they are outside the audit's budget and metrics.
func (r *Relay) EnableSelfSamples(handleResult func(audit.SelfSampled)) {
	a := &auditor{Config: r.auditor.Config, epochLength: r.auditor.epochLength, meter: newMeter(nil)}
	a.AuditDial, a.tickets = a.Dial, newTicketSource(a)
	r.self = newCoreLoop(a)
	r.self.executeAction = func(ctx context.Context, now time.Time, action audit.Action, sendEvent eventSender) audit.Event {
		switch action := action.(type) {
		case audit.FetchTickets:
			return audit.TicketsFetched{Request: action, Tickets: a.issueSelfTickets(action.Orders)}
		case audit.RunSample:
			return a.executeAction(ctx, now, action, sendEvent)
		case audit.SelfSampled:
			handleResult(action)
		}
		return nil
	}
}

// issueSelfTickets leaves the ticket of a stream that the relay no longer carries empty.
func (a *auditor) issueSelfTickets(orders []audit.TicketOrder) []audit.Ticket {
	tickets, expiry := make([]audit.Ticket, len(orders)), protocol.NewTimestamp(a.View.Now().Add(time.Hour+a.epochLength))
	for index, order := range orders {
		if route := a.View.GetSnapshot().Routes[protocol.StreamID(order.Stream.GetStreamId())]; route != nil {
			key := identity.GenerateKey()
			issued := ticket.NewStream(a.Client.NetworkID(), route).IssueSelf(a.Key, key.Public(), expiry)
			tickets[index] = audit.Ticket{Credential: &credential{key: key, route: route}, Series: []*apiv1.Ticket{issued}}
		}
	}
	return tickets
}
