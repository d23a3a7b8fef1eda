package dashboard

import (
	"context"
	"net/http"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

type sponsorsData struct {
	*apiv1.ListSponsorsResponse
	TotalCount int
}

func (s *server) loadSponsors(ctx context.Context, request *http.Request, _ *apiv1.Network) (page, error) {
	p := parameters{request: request}
	sponsors, err := s.client.ListSponsors(ctx, &apiv1.ListSponsorsRequest{Page: p.parsePage()})
	data := &sponsorsData{ListSponsorsResponse: sponsors}
	if err == nil {
		pages := client.IteratePages(ctx, s.client.ListSponsors, &apiv1.ListSponsorsRequest{Page: &apiv1.Page{Size: rpc.MaxPageSize}})
		data.TotalCount, err = countRows(pages, (*apiv1.ListSponsorsResponse).GetSponsors)
	}
	return page{Template: "sponsors", Title: "Sponsors", Section: "/sponsors", Data: data}, err
}

type sponsorData struct {
	Sponsor  *apiv1.Sponsor
	Balance  protocol.Amount
	Standing *apiv1.NetworkStanding
	Streams  *apiv1.ListStreamsResponse
	// Charges previews those of SettledEpoch.
	SettledEpoch uint64
	Charges      chargePage
}

func (s *server) loadSponsor(ctx context.Context, request *http.Request, network *apiv1.Network) (page, error) {
	p := parameters{request: request}
	id := p.parseID32()
	if p.err != nil {
		return page{}, p.err
	}
	sponsor, err := s.client.GetSponsor(ctx, protocol.SponsorID(id))
	if err != nil {
		return page{}, err
	}
	key, err := identity.NewPublicKey(sponsor.Key)
	if err != nil {
		return page{}, err
	}
	data, preview := &sponsorData{Sponsor: sponsor, SettledEpoch: network.Status.GetSettledEpoch()}, &apiv1.Page{Size: previewSize}
	var queries errgroup.Group
	queries.Go(func() (err error) {
		data.Balance, err = s.client.GetBalance(ctx, key)
		return err
	})
	queries.Go(func() (err error) {
		data.Streams, err = s.client.ListStreams(ctx, &apiv1.ListStreamsRequest{Page: preview, SponsorId: id, Order: byUrgency})
		return err
	})
	queries.Go(func() (err error) {
		data.Standing, err = s.client.GetNetworkStanding(ctx, protocol.SponsorID(id))
		return err
	})
	queries.Go(func() error {
		data.Charges, _ = s.queryChargePage(ctx, id, data.SettledEpoch, preview) // An abridged settlement has none, and the link says so.
		return nil
	})
	return page{Template: "sponsor", Title: sponsor.Name, Section: "/sponsors", Data: data}, queries.Wait()
}
