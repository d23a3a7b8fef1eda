package cli

import (
	"fmt"
	"slices"
	"strings"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/subscriber"
)

// maxFallbackIssuers keeps a stream's URL short. The first grant names every issuer.
const maxFallbackIssuers = 15

// newSource returns a source that outlasts a failed issuer and, if the service key is endorsed, its replacement.
func newSource(route *apiv1.StreamRoute) (subscriber.Source, error) {
	serviceKey, err := identity.NewPublicKey(route.ServiceKey)
	if err != nil {
		return subscriber.Source{}, fmt.Errorf("the sponsor of stream %q has no ticket issuer; it must run `streamjury sponsor register`", route.Name)
	}
	source := subscriber.Source{IssuerAddress: route.IssuerAddress, ServiceKey: serviceKey, StreamName: route.Name}
	if home := slices.Index(route.IssuerAddresses, route.IssuerAddress); home >= 0 {
		others := slices.Concat(route.IssuerAddresses[home+1:], route.IssuerAddresses[:home])
		source.FallbackAddresses = strings.Join(others[:min(len(others), maxFallbackIssuers)], ",")
	}
	sponsorKey, _ := identity.NewPublicKey(route.SponsorKey) // An absent key verifies nothing.
	if serial, err := ticket.VerifyEndorsement(route.ServiceKeyEndorsement, sponsorKey, serviceKey); err == nil {
		if source.ServiceKey = sponsorKey; len(route.PreviousServiceKey) > 0 { // A replaced key may have leaked.
			source.MinSerial = serial
		}
	}
	return source, nil
}
