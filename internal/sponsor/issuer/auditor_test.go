package issuer

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

func TestRelayIsIdentifiedWhileOthersExhaustLedgerQueries(t *testing.T) {
	ledger := ledgertest.Start(t, ledgertest.Config{})
	relay := ledger.AddRelay("127.0.0.1:9", protocol.Amount(ledger.Genesis.GetParameters().GetMinStake()))

	table := newAuditorTable(ledger.Client, time.Minute)
	table.ledgerQueries = rate.NewLimiter(0, 0)
	identified, err := table.identifyAuditor(ledger.NewContext(), relay.NodeKey.Public())
	require.NoError(t, err)
	require.Equal(t, relay.ID, identified.relay)
	_, err = table.identifyAuditor(ledger.NewContext(), identity.GenerateKey().Public())
	require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(err))
}

func TestCartelCanNeitherFloodATargetNorExhaustItsAuditTickets(t *testing.T) {
	const limit = 4000
	table := newAuditTicketTable()
	takeAll := func(auditor byte) (ticketCount int) {
		for table.admitTicket(1, limit, auditKey{auditorStream{identity.PublicKey{auditor}, 1}, identity.PublicKey{byte(ticketCount), byte(ticketCount >> 8)}}, 1000) {
			ticketCount++
		}
		return ticketCount
	}
	cartelCount := takeAll(0)
	require.Equal(t, limit/5, cartelCount)
	for auditor := range byte(100) {
		cartelCount += takeAll(1 + auditor)
	}
	require.LessOrEqual(t, cartelCount, limit+100*guaranteedAuditTickets)
	require.Equal(t, guaranteedAuditTickets, takeAll(200))
	table.removeExpired(1000)
	require.Empty(t, table.targets)
}

func TestOnlyAPeersBudgetIsRefilled(t *testing.T) {
	table := newBudgetTable()
	takeAll := func(budget auditBudget, now protocol.Timestamp) (ticketCount int) {
		require.False(t, table.chargeTicket(budget, 3, now, func() bool { return false }))
		for table.chargeTicket(budget, 3, now, func() bool { return true }) {
			ticketCount++
		}
		return ticketCount
	}
	peer, seat := auditBudget{budgetID{relay: 1}, 300, 150}, auditBudget{budgetID{relay: 1, caseID: 1}, 120, 0}
	require.Equal(t, []int{100, 40, 50, 0}, []int{takeAll(peer, 1000), takeAll(seat, 1000), takeAll(peer, 2000), takeAll(seat, 2000)})
}
