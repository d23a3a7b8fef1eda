package rpc

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

func TestCompactRoutesExpandToTheOriginals(t *testing.T) {
	original := new(apiv1.WatchUpdate)
	for id := range uint32(100) {
		original.Routes = append(original.Routes, &apiv1.StreamRoute{
			StreamId: id, PublisherKey: fmt.Appendf(nil, "%32d", id/7), SponsorKey: fmt.Appendf(nil, "%32d", id/40),
			ServiceKey: fmt.Appendf(nil, "%32d", id/25), IssuerAddresses: []string{"issuer.invalid:1"},
			Relays: []*apiv1.RelayEndpoint{{}, {RelayId: 1 + id%3, NodeKey: make([]byte, 32), Address: fmt.Sprint("relay.invalid:", id/50)}},
		})
	}
	update := original.CloneVT()
	new(RouteCompactor).CompactRoutes(update)
	require.Less(t, update.SizeVT(), original.SizeVT()/4)
	require.NoError(t, new(RouteCompactor).ExpandRoutes(update))
	require.True(t, original.EqualVT(update))
}

func TestAssemblerRefusesReferencesToWhatItLacks(t *testing.T) {
	_, err := new(UpdateAssembler).AddPart(&apiv1.WatchUpdate{KeptStreamIds: []uint32{4}})
	require.ErrorContains(t, err, "kept_stream_ids has 4")
	_, err = new(UpdateAssembler).AddPart(&apiv1.WatchUpdate{HasCompactRoutes: true, Routes: []*apiv1.StreamRoute{{Relays: []*apiv1.RelayEndpoint{{RelayId: 5}}}}})
	require.ErrorContains(t, err, "refers to relay 5")
}
