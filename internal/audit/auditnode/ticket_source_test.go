package auditnode

import (
	"context"
	"testing"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

func TestUsedKeyGetsNewTicketsWhenTheIssuerRefusesNewKeys(t *testing.T) {
	used, err := lru.New[*credential, struct{}](1)
	require.NoError(t, err)
	usedKey := identity.GenerateKey()
	tickets := []*apiv1.Ticket{{SubscriberKey: usedKey.Public().Bytes(), BatchLimit: 48}}
	source := &ticketSource{auditor: &auditor{Config: Config{Key: identity.GenerateKey()}}, used: used}
	source.localIssuer = func(context.Context, *apiv1.IssueAuditTicketsRequest) (*apiv1.IssueAuditTicketsResponse, error) {
		return &apiv1.IssueAuditTicketsResponse{Batches: []*apiv1.AuditTicketBatch{{Route: new(apiv1.StreamRoute), Tickets: tickets}}}, nil
	}
	source.returnCredential(&credential{key: usedKey, tickets: []*apiv1.Ticket{{}}})
	fetched := source.fetchTickets(t.Context(), audit.FetchTickets{Orders: make([]audit.TicketOrder, 2)})
	require.Equal(t, tickets, fetched[0].Credential.(*credential).tickets)
	require.Nil(t, fetched[1].Credential, "two samples with one key would replace each other's connection")
}
