package subscriber

import (
	"errors"
	"fmt"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/protocol"
)

// grant is a validated, immutable apiv1.Grant.
type grant struct {
	network     protocol.NetworkID
	epochLength time.Duration
	ticket      *apiv1.Ticket
	stream      protocol.StreamID
	publisher   identity.PublicKey
	deadline    time.Duration
	// relays are the stream's relays in this ticket's order, without vacant positions.
	relays []*apiv1.RelayEndpoint
	// issuedAt and expiresAt are on the local clock.
	issuedAt, expiresAt time.Time
}

func newGrant(encoded *apiv1.Grant) (*grant, error) {
	route := encoded.GetRoute()
	network, networkErr := protocol.NewHash(encoded.GetNetworkId())
	publisher, publisherErr := identity.NewPublicKey(route.GetPublisherKey())
	if err := errors.Join(networkErr, publisherErr); err != nil {
		return nil, fmt.Errorf("malformed grant: %w", err)
	}
	if encoded.GetTicket() == nil || len(route.GetRelays()) == 0 || encoded.GetEpochMs() <= 0 || encoded.GetLifetimeMs() <= 0 {
		return nil, fmt.Errorf("malformed grant: it needs a ticket, relays (%d), epoch_ms (%d) and lifetime_ms (%d)",
			len(route.GetRelays()), encoded.GetEpochMs(), encoded.GetLifetimeMs())
	}
	now := time.Now()
	result := &grant{
		network: network, publisher: publisher, ticket: encoded.GetTicket(), stream: protocol.StreamID(route.GetStreamId()),
		epochLength: protocol.GetEpochLength(encoded),
		deadline:    time.Duration(route.GetDeadlineMs()) * time.Millisecond,
		issuedAt:    now, expiresAt: now.Add(time.Duration(encoded.GetLifetimeMs()) * time.Millisecond),
	}
	for _, position := range protocol.GetPositionOrder(protocol.Slot(result.ticket.GetSlot()), len(route.GetRelays())) {
		if relay := route.GetRelays()[position]; relay.GetRelayId() != 0 {
			result.relays = append(result.relays, relay)
		}
	}
	return result, nil
}

// getHalfLife returns the time after which a connection moves to a newer ticket.
func (g *grant) getHalfLife() time.Time { return g.issuedAt.Add(g.expiresAt.Sub(g.issuedAt) / 2) }

// getPromptDialTime returns the longest dial that shows a working network. A dial takes three round trips, so a path
// that is this fast cannot explain a delivery after the deadline.
func (g *grant) getPromptDialTime() time.Duration { return max(g.deadline, time.Second) }
