package relay_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

func (f *fixture) limitCredentials(holder credentials, relayID protocol.RelayID, batchLimit uint32) credentials {
	holder.ticket = ticket.NewStream(testNetwork, f.route).IssueChain(f.serviceKey, ticket.Terms{
		Slot: protocol.Slot(holder.ticket.Slot), Subscriber: holder.key.Public(), Relay: relayID, Limits: []uint32{batchLimit}, Expiry: protocol.Timestamp(holder.ticket.ExpiresAtMs),
	})[0]
	return holder
}

func TestLimitedTicketGetsItsBatchesOnceAndResumesWithTheNextTicket(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	batches, unlimited := f.startPublisher(0).publishBatches(10), f.newCredentials()
	first := f.subscribeAs(0, f.limitCredentials(unlimited, 1, 3), startAfter(base))
	first.expectFrames(batches[:3]...)
	require.EqualValues(t, base+3, first.expectIdle().GetHead(), "a higher head would state a skip")
	first.requestRepair(1, base, base+10)
	first.expectClose(apiv1.CloseCode_CLOSE_CODE_UNAUTHORIZED)

	second := f.subscribeAs(0, f.limitCredentials(unlimited, 1, 3), startAfter(base+3))
	second.expectIdle()
	second.sendControl(wire.TypeRenew, &apiv1.Renew{Ticket: f.limitCredentials(unlimited, 1, 5).ticket})
	second.expectFrames(batches[3:5]...)
	second.expectIdle()
	second.sendControl(wire.TypeRenew, &apiv1.Renew{Ticket: unlimited.ticket})
	second.expectFrames(batches[5:]...)

	control := f.subscribeAs(0, f.limitCredentials(f.newCredentials(), 2, 3), startAfter(base))
	control.expectFrames(batches[0])
	control.expectIdle()
}
