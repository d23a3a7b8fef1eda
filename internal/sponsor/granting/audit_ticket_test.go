package granting

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/sponsor/audience"
)

const (
	accusedID  = 1000
	leastPrice = 3
)

func takeAllTickets(table *budgetTable, budget AuditBudget, target protocol.RelayID, now protocol.Timestamp) (ticketCount int) {
	for table.chargeTicket(budget, target, leastPrice, now) {
		ticketCount++
	}
	return ticketCount
}

func newSeatBudget(t *testing.T, juror uint32, seatCount int, seatMessages uint32) AuditBudget {
	panel := &apiv1.Panel{SeatMessageBudget: seatMessages}
	for range seatCount {
		panel.Seats = append(panel.Seats, juror)
	}
	budget, isSeated := GetSeatBudget(&apiv1.Case{Id: 1, AccusedId: accusedID, Panels: []*apiv1.Panel{panel}}, protocol.RelayID(juror), accusedID)
	require.True(t, isSeated)
	return budget
}

func TestColludersCanNeitherFloodATargetNorExhaustItsJurorsKeys(t *testing.T) {
	const colludingSeatCount, colludingPeerCount, epochLength = 25, 160, 10 * time.Minute
	table, lastExpiry := newBudgetTable(), protocol.Timestamp(0).Add(genesis.GetMaxLeaseDuration(epochLength))
	var floodCount int
	for juror := range uint32(colludingSeatCount) {
		floodCount += takeAllTickets(table, newSeatBudget(t, 1+juror, 1, 1<<30), accusedID, 0)
	}
	for peer := range protocol.RelayID(colludingPeerCount) {
		budget := newPeerBudget(1+peer, 1e12, false, epochLength)
		floodCount += takeAllTickets(table, budget, accusedID, 0) + takeAllTickets(table, budget, accusedID, lastExpiry)
		require.Equal(t, peerKeyCount, takeAllTickets(table, budget, accusedID+1, lastExpiry))
	}
	require.LessOrEqual(t, floodCount, rules.AuditConnectionCount)

	require.Equal(t, peerKeyCount, takeAllTickets(table, newPeerBudget(500, 1e12, false, epochLength), accusedID, 0))
	for juror := range uint32(2 * 18) {
		seatCount := 1 + int(juror%3)
		require.Equal(t, seatCount*1500/leastPrice, takeAllTickets(table, newSeatBudget(t, 600+juror, seatCount, 1500), accusedID, 0))
	}
}

func TestOnlyAPeersBudgetIsRefilled(t *testing.T) {
	table, keys := newBudgetTable(), bucketLimit{capacity: 1000}
	takeAll := func(budget AuditBudget, now protocol.Timestamp) int {
		return takeAllTickets(table, budget, accusedID, now)
	}
	peer, seat := AuditBudget{bucketID{relay: 1}, bucketLimit{300, 150}, keys}, AuditBudget{bucketID{relay: 1, caseID: 1}, bucketLimit{120, 0}, keys}
	require.Equal(t, []int{100, 40, 50, 0}, []int{takeAll(peer, 1000), takeAll(seat, 1000), takeAll(peer, 2000), takeAll(seat, 2000)})
}

func TestPairedOrderPaysForTicketsThatNameItsControls(t *testing.T) {
	const seatMessages = 300
	route := &apiv1.StreamRoute{StreamId: 1}
	for id := range uint32(10) {
		route.Relays = append(route.Relays, &apiv1.RelayEndpoint{RelayId: accusedID + id})
	}
	planOrder := func(isPaired bool) (plan AuditPlan, batchCount uint32) {
		planner := NewPlanner(Config{ServiceKey: identity.GenerateKey(), EpochLength: time.Minute, Counter: audience.NewCounter(audience.Limits{}), Random: rand.New(rand.NewPCG(1, 2))})
		order := &apiv1.AuditTicketOrder{StreamId: 1, IsPaired: isPaired, SubscriberKeys: slices.Repeat([][]byte{identity.GenerateKey().Public().Bytes()}, seatMessages)}
		request := &apiv1.IssueAuditTicketsRequest{RelayId: accusedID, Orders: []*apiv1.AuditTicketOrder{order}}
		plans, err := planner.PlanAuditTickets(Auditor{SeatBudget: newSeatBudget(t, 1, 1, seatMessages)}, request, audience.Routes{1: route}, 0)
		require.NoError(t, err)
		for _, terms := range slices.Concat(plans[0].Terms, plans[0].ControlTerms) {
			require.False(t, terms.IsUnlimited)
			batchCount += slices.Max(terms.Limits)
		}
		return plans[0], batchCount
	}
	plain, plainBatchCount := planOrder(false)
	paired, pairedBatchCount := planOrder(true)
	require.Empty(t, plain.ControlTerms)
	require.Len(t, paired.ControlTerms, audit.PairedControlCount*len(paired.Terms))
	for index, terms := range paired.ControlTerms {
		require.EqualValues(t, paired.Route.Relays[index%audit.PairedControlCount].RelayId, terms.Relay)
	}
	require.Equal(t, plainBatchCount, pairedBatchCount, "a budget must buy no more batches with paired orders")
}
