package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/subscriber"
)

func TestStreamURLNamesEveryIssuerAndOutlastsTheServiceKey(t *testing.T) {
	sponsorKey, serviceKey := identity.GenerateKey(), identity.GenerateKey().Public()
	route := &apiv1.StreamRoute{
		Name: "quotes", SponsorKey: sponsorKey.Public().Bytes(), ServiceKey: serviceKey.Bytes(), IssuerAddress: "b:1", IssuerAddresses: []string{"a:1", "b:1", "c:1"},
	}
	expected := subscriber.Source{IssuerAddress: "b:1", FallbackAddresses: "c:1,a:1", ServiceKey: serviceKey, StreamName: "quotes"}
	requireSource := func() {
		source, err := newSource(route)
		require.NoError(t, err)
		require.Equal(t, expected, source)
	}
	requireSource()
	route.ServiceKeyEndorsement, expected.ServiceKey = ticket.EndorseServiceKey(sponsorKey, protocol.NetworkID{1}, serviceKey, 7), sponsorKey.Public()
	requireSource()
	route.PreviousServiceKey, expected.MinSerial = identity.GenerateKey().Public().Bytes(), 7
	requireSource()
}
