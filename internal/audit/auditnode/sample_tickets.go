package auditnode

import (
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
)

// ticketRenewer lets a sentinel imitate subscribers whose tickets could expire during a sample.
type ticketRenewer struct {
	held       *credential
	stream     ticket.Stream
	serviceKey identity.PrivateKey
	// renewals says when to sign the next chain. It is nil if the issued tickets outlast a sample.
	renewals <-chan time.Time
}

func newTicketRenewer(held *credential, stream ticket.Stream, serviceKey identity.PrivateKey, epochLength time.Duration) ticketRenewer {
	renewer := ticketRenewer{held: held, stream: stream, serviceKey: serviceKey}
	if held.lifetime > 0 && held.lifetime < epochLength*3/2 {
		renewer.renewals = time.Tick(held.lifetime * 3 / 4)
	}
	return renewer
}

// signChain returns all stages.
func (r ticketRenewer) signChain(now time.Time) []*apiv1.Ticket {
	issued := r.held.tickets[0]
	terms := ticket.NewTerms(protocol.Slot(issued.GetSlot()), r.held.key.Public(), protocol.RelayID(issued.GetRelayId()), protocol.NewTimestamp(now.Add(r.held.lifetime)))
	return r.stream.IssueChain(r.serviceKey, terms)
}

// signRenewal returns the unlimited stage.
func (r ticketRenewer) signRenewal(now time.Time) *apiv1.Ticket {
	chain := r.signChain(now)
	return chain[len(chain)-1]
}
