package covert

import (
	"context"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/protocol"
)

// credentials admit one covert subscription.
type credentials struct {
	key    identity.PrivateKey
	ticket *apiv1.Ticket
	// route holds at least some relays that can act as witnesses.
	route        *apiv1.StreamRoute
	publisherKey identity.PublicKey
}

// ticketSource supplies one audit's tickets.
type ticketSource interface {
	// takeTicket returns nil when there is no ticket that outlasts the sample. Only an aged sample may wait for one.
	takeTicket(ctx context.Context, request audit.SampleRequest) *credentials
	// takeSpare returns a ticket for a cross-check, or nil. addSpare offers a used ticket for that purpose.
	takeSpare(streamIndex int) *credentials
	addSpare(streamIndex int, grant *credentials)
	// takeRequestCount returns the number of ticket requests since its previous call.
	takeRequestCount() int
}

// LocalIssuer is a ticket issuer in the auditor's process.
type LocalIssuer interface {
	// IssueAuditTicket returns nil when accused does not carry stream.
	IssueAuditTicket(stream protocol.StreamID, accused protocol.RelayID, subscriber identity.PublicKey) (*apiv1.Ticket, *apiv1.StreamRoute)
}

// localTickets is the ticketSource that has each ticket signed when a sample needs it.
type localTickets struct {
	issuer LocalIssuer
	target *apiv1.AuditTarget
}

func (t localTickets) takeTicket(_ context.Context, request audit.SampleRequest) *credentials {
	return t.takeSpare(request.StreamIndex)
}

func (t localTickets) takeSpare(streamIndex int) *credentials {
	key, stream := identity.GenerateKey(), protocol.StreamID(t.target.GetStreams()[streamIndex].GetStreamId())
	signed, route := t.issuer.IssueAuditTicket(stream, protocol.RelayID(t.target.GetRelay().GetRelayId()), key.Public())
	publisherKey, err := identity.NewPublicKey(route.GetPublisherKey())
	if signed == nil || err != nil {
		return nil
	}
	return &credentials{key: key, ticket: signed, route: route, publisherKey: publisherKey}
}

func (localTickets) addSpare(int, *credentials) {}

func (localTickets) takeRequestCount() int { return 0 }
