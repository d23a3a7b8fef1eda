package issuer

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// testAudiences is a table whose streams all have relays 1 to 5.
type testAudiences struct {
	*audienceTable
	t               *testing.T
	routes          map[protocol.StreamID]*apiv1.StreamRoute
	subscriberCount uint32
}

func newTestAudiences(t *testing.T, streamCount int, capacity uint32) *testAudiences {
	table := &testAudiences{audienceTable: newAudienceTable(1_000_000, 4, time.Minute), t: t, routes: map[protocol.StreamID]*apiv1.StreamRoute{}}
	for stream := range protocol.StreamID(streamCount) {
		route := &apiv1.StreamRoute{StreamId: uint32(stream + 1), PayPerEpoch: 1000}
		for position := range uint32(5) {
			route.Relays = append(route.Relays, &apiv1.RelayEndpoint{RelayId: position + 1, Capacity: capacity})
		}
		table.routes[stream+1] = route
	}
	return table
}

// newRequest is for a new subscriber of a new account.
func (a *testAudiences) newRequest(stream protocol.StreamID, withholdingLimit float64) leaseRequest {
	a.subscriberCount++
	request := leaseRequest{
		route: a.routes[stream], account: accountID(a.subscriberCount), keyedSlot: protocol.Slot(a.subscriberCount), withholdingLimit: withholdingLimit, expiresAt: 1000,
	}
	binary.BigEndian.PutUint32(request.subscriber[:], a.subscriberCount)
	return request
}

func (a *testAudiences) requireLease(request leaseRequest) leaseTerms {
	terms, err := a.renewLease(request)
	require.NoError(a.t, err)
	return terms
}

func (a *testAudiences) addSubscribers(count int, stream protocol.StreamID, withholdingLimit float64) {
	for range count {
		a.requireLease(a.newRequest(stream, withholdingLimit))
	}
}

func (a *testAudiences) countSubscribers(stream protocol.StreamID, now protocol.Timestamp) (total uint32) {
	a.refreshLoads(a.routes, func(protocol.StreamID) bool { return true }, now)
	counts, _ := a.audiences[stream].getWeightedCounts()
	for _, count := range counts {
		total += count
	}
	return total
}

func TestLeasesKeepTheirSlotAndExpire(t *testing.T) {
	table := newTestAudiences(t, 1, 0)
	request := table.newRequest(1, 0)
	slot := table.requireLease(request).slot
	table.addSubscribers(14, 1, 0)
	require.EqualValues(t, 15, table.countSubscribers(1, 999))

	request.expiresAt = 2000
	require.Equal(t, slot, table.requireLease(request).slot)
	require.EqualValues(t, 1, table.countSubscribers(1, 1000))
	request.account++
	_, err := table.renewLease(request)
	require.ErrorContains(t, err, "another account")

	for range 2 {
		table.releaseLease(request.route, request.subscriber, &apiv1.Ticket{Slot: uint64(slot)})
	}
	require.Zero(t, table.countSubscribers(1, 1000))
}

func TestSubscribersThatNeverReleaseDoNotLockTheirAccountOut(t *testing.T) {
	table := newTestAudiences(t, 1, 0)
	subscribe := func(now protocol.Timestamp) error {
		request := table.newRequest(1, 0)
		request.account, request.now, request.expiresAt = 1, now, 1<<40
		_, err := table.renewLease(request)
		return err
	}
	for range newLeasesPerLease * table.maxAccountLeases {
		require.NoError(t, subscribe(1))
	}
	require.EqualValues(t, table.maxAccountLeases, table.countSubscribers(1, 1))
	require.ErrorContains(t, subscribe(1), "64 subscriptions")
	require.NoError(t, subscribe(2000))
}

func TestAccountCannotAccumulateSubscriptionsByRenewingThem(t *testing.T) {
	table := newTestAudiences(t, 1, 0)
	var held []leaseRequest
	var refusal error
	var elapsed time.Duration
	for range 10 {
		elapsed += table.leaseDuration / 2
		renewLease := func(request leaseRequest) error {
			request.account, request.now = 1, request.now.Add(elapsed)
			request.expiresAt = request.now.Add(table.leaseDuration)
			_, err := table.renewLease(request)
			return err
		}
		for _, request := range held {
			require.NoError(t, renewLease(request))
		}
		for refusal = nil; refusal == nil; {
			request := table.newRequest(1, 0)
			if refusal = renewLease(request); refusal == nil {
				held = append(held, request)
			}
		}
	}
	require.Len(t, held, 32*table.maxAccountLeases)
	require.ErrorContains(t, refusal, "holds its limit")

	renewed := table.newRequest(1, 0)
	renewed.account, renewed.now = 1, renewed.now.Add(elapsed+table.leaseDuration)
	table.audiences[1].removeExpired(renewed.now)
	table.requireLease(renewed)
}

func TestOtherAccountsTicketsDoNotMoveAPrimary(t *testing.T) {
	table := newTestAudiences(t, 1, 0)
	for range 2000 {
		request := table.newRequest(1, 0)
		request.keyedSlot = 3
		require.Equal(t, 3, protocol.GetPrimaryPosition(table.requireLease(request).slot, 5))
	}
}

func TestFreeAccountsLeaveCapacityToBilledOnesAndToAuditors(t *testing.T) {
	table := newTestAudiences(t, 1, 100)
	table.addSubscribers(1, 1, 10)
	countAdmitted := func(withholdingLimit float64) (admittedCount int) {
		for range 500 {
			request := table.newRequest(1, withholdingLimit)
			if terms, err := table.renewLease(request); err == nil {
				admittedCount++
				// A relay still accepts a released ticket.
				table.releaseLease(request.route, request.subscriber, &apiv1.Ticket{Slot: uint64(terms.slot)})
				table.countSubscribers(1, 0)
			}
		}
		return admittedCount
	}
	require.Equal(t, 249, countAdmitted(0))
	require.Equal(t, 125, countAdmitted(10))
}

func TestFreeAccountsDoNotSetWeightsWhereTheSponsorBills(t *testing.T) {
	table := newTestAudiences(t, 3, 0)
	table.addSubscribers(10_000, 1, 0)
	require.EqualValues(t, 10_000, table.countSubscribers(1, 0))
	for stream := range table.routes {
		table.addSubscribers(50, stream, 10)
	}
	require.EqualValues(t, 50, table.countSubscribers(1, 0))
	require.InDelta(t, 1, table.requireLease(table.newRequest(2, 10)).reportProbability, 1e-9)
	require.Zero(t, table.requireLease(table.newRequest(1, 0)).reportProbability)
}

func TestRestartDoesNotInflateAnAudience(t *testing.T) {
	table := newTestAudiences(t, 1, 0)
	table.setReported(map[protocol.StreamID]reportedTraffic{1: {subscriberCounts: []uint32{3, 0, 0, 0, 0}}},
		[]inheritedAudience{{table.routes[1], []uint32{3, 0, 0, 0, 0}}})
	renewal, heldTicket := table.newRequest(1, 0), &apiv1.Ticket{Slot: 10, ExpiresAtMs: 1000}
	renewal.previous = heldTicket
	require.EqualValues(t, 10, table.requireLease(renewal).slot)
	require.EqualValues(t, 3, table.countSubscribers(1, 0))
	for range 2 {
		table.releaseLease(renewal.route, identity.PublicKey{9}, heldTicket)
	}
	require.EqualValues(t, 2, table.countSubscribers(1, 0))
	table.clearInherited()
	require.EqualValues(t, 1, table.countSubscribers(1, 0))
}

func TestBilledLeaseClaimsTheElapsedTimeOnce(t *testing.T) {
	table := newTestAudiences(t, 1, 0)
	free, billed := table.newRequest(1, 0), table.newRequest(1, 10)
	table.requireLease(free)
	table.requireLease(billed)
	receipt, elapsed := &apiv1.WithholdingReceipt{Ticket: &apiv1.Ticket{StreamId: 1}, Epoch: 1, DurationMs: 600}, 200*time.Millisecond
	_, err := table.claimTime(receipt, free.subscriber, elapsed)
	require.ErrorContains(t, err, "no ticket of a billed account")
	_, err = table.claimTime(receipt, billed.subscriber, elapsed)
	require.NoError(t, err)
	require.EqualValues(t, 200, receipt.DurationMs)
	table.requireLease(billed)
	_, err = table.claimTime(receipt, billed.subscriber, elapsed)
	require.ErrorContains(t, err, "no unclaimed time")
}

func TestReportsStateTheShareOfPayThatLimitsCover(t *testing.T) {
	table := newTestAudiences(t, 3, 0)
	table.addSubscribers(10, 1, 0)
	table.addSubscribers(10, 2, 25)
	table.addSubscribers(90, 2, 0)
	table.addSubscribers(10, 3, 500)
	table.countSubscribers(1, 0)
	percents := map[uint32]uint32{}
	for _, audience := range table.collectDueAudiences(1, func(protocol.StreamID) bool { return true }) {
		percents[audience.StreamId] = audience.CoveredPercent
	}
	require.Equal(t, map[uint32]uint32{1: 0, 2: 25, 3: 100}, percents)
}

func TestFreeAccountsAtOneRelayLeaveTheOthersWeights(t *testing.T) {
	table := newTestAudiences(t, 3, 0)
	for stream := range table.routes {
		table.addSubscribers(50, stream, 10)
		table.addSubscribers(50, stream, 0)
	}
	for range 5000 {
		request := table.newRequest(1, 0)
		request.keyedSlot = 0
		table.requireLease(request)
	}
	table.countSubscribers(1, 0)
	counts, _ := table.audiences[1].getWeightedCounts()
	require.Equal(t, []uint32{33, 20, 20, 20, 20}, counts)
}

func TestChosenPrimariesCountOnlyWithinChance(t *testing.T) {
	for _, withholdingLimit := range []float64{0, 10} {
		table := newTestAudiences(t, 1, 0)
		table.addSubscribers(50, 1, withholdingLimit)
		for range 1000 {
			drawn, carried := table.newRequest(1, withholdingLimit), table.newRequest(1, withholdingLimit)
			drawn.keyedSlot, carried.previous = 0, &apiv1.Ticket{Slot: 0}
			table.requireLease(drawn)
			table.requireLease(carried)
		}
		due := table.collectDueAudiences(1, func(protocol.StreamID) bool { return true })
		require.Equal(t, []uint32{23, 10, 10, 10, 10}, due[0].SubscriberCounts)
	}
}

func TestAudienceOfTheOnlyWebSocketRelayCountsInFull(t *testing.T) {
	table := newTestAudiences(t, 1, 0)
	table.routes[1].Relays[2].WebsocketUrl = "wss://relay.example"
	for range 1000 {
		request := table.newRequest(1, 0)
		request.usesWebSocket = true
		table.requireLease(request)
	}
	require.EqualValues(t, 1000, table.countSubscribers(1, 0))
	require.Equal(t, 1000, table.audiences[1].Positions[2].GetWeightedCount())
}

func TestSubscriptionsOfOneAccountSpreadOverTheRelays(t *testing.T) {
	table := newTestAudiences(t, 1, 0)
	for index := range table.maxAccountLeases {
		request := table.newRequest(1, 0)
		request.account, request.keyedSlot = 1, 1
		require.Equal(t, 1+index, protocol.GetPrimaryPosition(table.requireLease(request).slot, 5))
	}
}

func TestEarlierTicketsDoNotExceedCapacity(t *testing.T) {
	table := newTestAudiences(t, 1, 100)
	for range 200 {
		request := table.newRequest(1, 0)
		request.previous = &apiv1.Ticket{Slot: 0}
		table.requireLease(request)
	}
	require.EqualValues(t, 75, table.audiences[1].Positions[0].FreeCount)
}

func TestAnotherStreamsIssuerCountsItsOwnTicketsTowardCapacity(t *testing.T) {
	table, admittedCount := newTestAudiences(t, 1, 100), 0
	for range 1000 {
		if _, err := table.renewLease(table.newRequest(1, 0)); err == nil {
			admittedCount++
		}
		table.refreshLoads(table.routes, func(protocol.StreamID) bool { return false }, 0)
	}
	require.Equal(t, 375, admittedCount)
}

func TestExpiringTokenDoesNotShortenAuditTickets(t *testing.T) {
	table := newTestAudiences(t, 1, 0)
	for _, accessDuration := range []time.Duration{time.Hour, minTicketLifetime} {
		request := table.newRequest(1, 0)
		request.accessDuration = accessDuration
		table.requireLease(request)
		require.Equal(t, time.Hour, table.getAccessDuration(1))
		table.countSubscribers(1, 0)
		require.Equal(t, time.Hour, table.getAccessDuration(1))
	}
}

func TestVacantPositionDoesNotLiftTheOtherRelaysCapacity(t *testing.T) {
	table, admittedCount := newTestAudiences(t, 1, 100), 0
	table.routes[1].Relays[2] = &apiv1.RelayEndpoint{}
	for range 1000 {
		if _, err := table.renewLease(table.newRequest(1, 0)); err == nil {
			admittedCount++
		}
	}
	require.Equal(t, 300, admittedCount)
	table.routes[1].Relays = []*apiv1.RelayEndpoint{{}, {}}
	table.addSubscribers(1, 1, 0)
}

func TestReleasedFreeTicketsDoNotAccumulateReportRights(t *testing.T) {
	table, expectedRightCount := newTestAudiences(t, 1, 0), 0.0
	table.addSubscribers(500, 1, 10)
	for index := range 5000 {
		if index%50 == 0 {
			table.countSubscribers(1, 0)
		}
		request := table.newRequest(1, 0)
		request.keyedSlot = 0
		terms := table.requireLease(request)
		expectedRightCount += terms.reportProbability
		table.releaseLease(request.route, request.subscriber, &apiv1.Ticket{Slot: uint64(terms.slot)})
	}
	require.Less(t, expectedRightCount, 500.0)
}
