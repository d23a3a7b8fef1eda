package granting

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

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
	takeAll := func(budget AuditBudget, now protocol.Timestamp) (ticketCount int) {
		require.False(t, table.chargeTicket(budget, 3, now, func() bool { return false }))
		for table.chargeTicket(budget, 3, now, func() bool { return true }) {
			ticketCount++
		}
		return ticketCount
	}
	peer, seat := AuditBudget{budgetID{relay: 1}, 300, 150}, AuditBudget{budgetID{relay: 1, caseID: 1}, 120, 0}
	require.Equal(t, []int{100, 40, 50, 0}, []int{takeAll(peer, 1000), takeAll(seat, 1000), takeAll(peer, 2000), takeAll(seat, 2000)})
}

// A jury on downtime has about 18 honest seats, each of which takes about 150 samples.
func TestTwoJuriesGetAFreshKeyForEachSample(t *testing.T) {
	const limit, jurorCount, sampleCount = protocol.DefaultRelayCapacity / 4, 2 * 18, 150
	table := newAuditTicketTable()
	var violation error
	for juror := range byte(jurorCount) {
		for key := range byte(sampleCount) {
			if !table.admitTicket(1, limit, auditKey{auditorStream{identity.PublicKey{juror}, 1}, identity.PublicKey{key}}, 1000) {
				violation = fmt.Errorf("juror %d is refused key %d", juror, key)
			}
		}
	}
	expectedfailure.Require(t, "juries-run-out-of-keys", violation, "is refused key")
}
