package issuer

import (
	"io"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

func TestLateReleaseKeepsASubscriberThatReturned(t *testing.T) {
	table := newTestAudiences(t, 1, 0)
	request := table.newRequest(1, 10)
	request.subscriber = identity.GenerateKey().Public()
	releaseTicket := func(expiresAtMs int64) {
		table.releaseReplacedLeases([]*apiv1.Ticket{nil, {StreamId: 2}, {StreamId: 1, SubscriberKey: request.subscriber.Bytes(), ExpiresAtMs: expiresAtMs}})
	}
	table.requireLease(request)
	request.expiresAt = 2000
	table.requireLease(request)
	releaseTicket(1000)
	require.EqualValues(t, 1, table.countSubscribers(1, 1))
	releaseTicket(2000)
	require.Zero(t, table.countSubscribers(1, 1))
}

func TestEachIssuerGetsAReplacedTicketUntilItAnswers(t *testing.T) {
	table, ticketCount := newReplacedTicketTable(), maxReplacedTickets+1
	for offset := range protocol.StreamID(ticketCount) {
		table.addTicket(leaseID{stream: math.MaxUint32 - offset}, math.MaxInt64)
	}
	countSent := func(issuerIndex int, sendErr error) (sentCount int) {
		err := table.deliverTickets(issuerIndex, func(tickets []*apiv1.Ticket) error {
			require.Less(t, (&apiv1.ReleaseReplacedTicketsRequest{Tickets: tickets}).SizeVT(), maxRequestBytes)
			sentCount += len(tickets)
			return sendErr
		})
		require.Equal(t, sendErr, err)
		return sentCount
	}
	require.Equal(t, maxReplacedTickets, countSent(1, io.EOF))
	require.Equal(t, ticketCount, countSent(2, nil))
	require.Equal(t, ticketCount, countSent(1, nil))
	require.Zero(t, countSent(1, nil))
	table.removeExpired(math.MaxInt64)
	require.Zero(t, countSent(3, nil))
}

func TestMovedSubscribersLeaveTheOtherIssuersCountOnce(t *testing.T) {
	table := newTestAudiences(t, 1, 0)
	readOtherCount := func(reportedCount uint32) float64 {
		table.setReported(map[protocol.StreamID]reportedTraffic{1: {otherCounts: []uint32{reportedCount}}}, nil)
		load, _ := table.measureStreamLoad(table.routes[1], true)
		return load.Positions[0].OtherCount
	}
	require.EqualValues(t, 100, readOtherCount(100))
	var tickets []*apiv1.Ticket
	for slot := range uint64(5 * 40) {
		request := table.newRequest(1, 10)
		request.subscriber, request.previous, request.now = identity.GenerateKey().Public(), &apiv1.Ticket{Slot: slot}, 5
		require.True(t, table.requireLease(request).hasMoved)
		tickets = append(tickets, &apiv1.Ticket{StreamId: 1, SubscriberKey: request.subscriber.Bytes()})
	}
	table.countSubscribers(1, 10)
	require.EqualValues(t, 60, readOtherCount(100))
	table.countSubscribers(1, 20)
	require.EqualValues(t, 100, readOtherCount(100), "no issuer has confirmed that it counted them")
	table.recordRemoteReleases(tickets, 500)
	require.EqualValues(t, 60, readOtherCount(100))
	require.EqualValues(t, 60, readOtherCount(70))
	table.countSubscribers(1, 500)
	require.EqualValues(t, 70, readOtherCount(70), "new subscribers of the other issuer hid the rest of the fall")
}

func TestMovedSubscribersLeaveTheReportOfASilentHomeIssuer(t *testing.T) {
	table := newTestAudiences(t, 1, 0)
	readOtherCount := func(otherCount uint32) float64 {
		table.setReported(map[protocol.StreamID]reportedTraffic{1: {otherCounts: []uint32{otherCount}, homeCounts: []uint32{100}}}, nil)
		load, _ := table.measureStreamLoad(table.routes[1], true)
		return load.Positions[0].OtherCount
	}
	require.EqualValues(t, 100, readOtherCount(100))
	for range 40 {
		request := table.newRequest(1, 10)
		request.previous, request.now = &apiv1.Ticket{ExpiresAtMs: 500}, 5
		table.requireLease(request)
	}
	table.countSubscribers(1, 10)
	table.countSubscribers(1, 20)
	require.EqualValues(t, 60, readOtherCount(100))
	require.EqualValues(t, 60, readOtherCount(60), "the ledger has subtracted them from the expired report")
}
