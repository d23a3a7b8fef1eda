package ticket_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

func TestLimitOfATicketCannotBeAltered(t *testing.T) {
	key := identity.GenerateKey()
	signer := ticket.Stream{ID: 1, ServiceKeys: []identity.PublicKey{key.Public()}}
	limited := signer.IssueLimited(key, &apiv1.Ticket{SubscriberKey: key.Public().Bytes()}, 7, []uint32{48})[0]
	_, err := signer.Authenticate(limited)
	require.NoError(t, err)
	for name, alterTicket := range map[string]func(*apiv1.Ticket){
		"removed": func(altered *apiv1.Ticket) { altered.BatchLimit = 0 },
		"raised":  func(altered *apiv1.Ticket) { altered.BatchLimit++ },
		"relay":   func(altered *apiv1.Ticket) { altered.RelayId++ },
		"reserve": func(altered *apiv1.Ticket) { altered.Reserve = true },
	} {
		altered := limited.CloneVT()
		alterTicket(altered)
		_, err := signer.Authenticate(altered)
		require.ErrorIs(t, err, ticket.ErrInvalid, name)
	}
}

func TestOnlyThePublishersProgressAdvancesASeries(t *testing.T) {
	newHeader := func(generation wire.Generation, batchNumber uint32) wire.Header {
		return wire.Header{Type: wire.TypeBatch, RunID: 1, BatchNumber: batchNumber, MessageCount: 1, FirstSequence: generation.GetFirstSequence() + protocol.Sequence(batchNumber)}
	}
	series := ticket.Series{Tickets: []*apiv1.Ticket{{BatchLimit: 48}, {BatchLimit: 192}}}
	for range 100 {
		for _, header := range []wire.Header{{}, newHeader(wire.MinGeneration, 1000), newHeader(wire.MinGeneration, 1), newHeader(wire.MinGeneration, 1023)} {
			require.False(t, series.ObserveHeader(header))
		}
	}
	require.True(t, series.ObserveHeader(newHeader(wire.MinGeneration+1, 1)))
	require.EqualValues(t, 192, series.GetTicket().GetBatchLimit())
	require.True(t, series.ObserveHeader(newHeader(wire.MinGeneration+1, 73)))
	require.Nil(t, series.GetTicket())
}
