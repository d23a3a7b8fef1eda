package dashboard

import (
	"context"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

const byUrgency = apiv1.StreamSort_STREAM_SORT_URGENCY

func (s *server) loadStreams(ctx context.Context, request *http.Request, _ *apiv1.Network) (page, error) {
	p := parameters{request: request}
	order := p.parseSorting(streamColumns, "urgency")
	filter := &apiv1.ListStreamsRequest{
		Page:              p.parsePage(),
		Order:             apiv1.StreamSort(order.parseEnum("STREAM_SORT_", apiv1.StreamSort_value)),
		Descending:        order.isDescending,
		Unhealthy:         p.parseBool("unhealthy"),
		SponsorId:         p.parseNumber("sponsor"),
		RelayId:           p.parseNumber("relay"),
		RunwayBelowEpochs: p.parseNumber("runway"),
		Status:            apiv1.StreamStatus(p.parseEnum("status", "STREAM_STATUS_", apiv1.StreamStatus_value)),
	}
	if p.err != nil {
		return page{}, p.err
	}
	streams, err := s.client.ListStreams(ctx, filter)
	return page{Template: "streams", Title: "Streams", Section: "/streams", sorting: order, Data: streams}, err
}

type streamData struct {
	Stream    *apiv1.Stream
	Sponsor   *apiv1.Sponsor
	Positions []position
	// Charges descend by epoch.
	Charges []*apiv1.StatementLine
	// ChargeCount is the number of charges in the epochs of Charts.
	ChargeCount        int
	FirstRetainedEpoch uint64
	Charts             []chart
}

type position struct {
	Relay           *apiv1.RelayEndpoint
	SubscriberCount uint32
	IsServing       bool
}

func (s *server) loadStream(ctx context.Context, request *http.Request, network *apiv1.Network) (page, error) {
	p := parameters{request: request}
	id := protocol.StreamID(p.parseID32())
	if p.err != nil {
		return page{}, p.err
	}
	stream, err := s.client.GetStream(ctx, id)
	if err != nil {
		return page{}, err
	}
	data := &streamData{Stream: stream}
	var queries errgroup.Group
	queries.Go(func() (err error) {
		data.Sponsor, err = s.client.GetSponsor(ctx, protocol.SponsorID(stream.SponsorId))
		return err
	})
	queries.Go(func() (err error) {
		data.Positions, err = s.listPositions(ctx, stream)
		return err
	})
	queries.Go(func() error {
		epochs := getChartEpochs(network)
		lines, firstRetainedEpoch, err := s.listStreamCharges(ctx, stream.Id, epochs)
		data.Charts, data.FirstRetainedEpoch = buildStreamCharts(epochs, lines), firstRetainedEpoch
		slices.Reverse(lines)
		data.Charges, data.ChargeCount = getPreview(lines), len(lines)
		return err
	})
	return page{Template: "stream", Title: stream.Settings.GetName(), Section: "/streams", Data: data}, queries.Wait()
}

func (s *server) listPositions(ctx context.Context, stream *apiv1.Stream) ([]position, error) {
	if stream.Status != apiv1.StreamStatus_STREAM_STATUS_OPEN {
		return nil, nil
	}
	route, err := s.client.GetStreamRoute(ctx, protocol.StreamID(stream.Id))
	positions := make([]position, len(route.GetRelays()))
	for index, relay := range route.GetRelays() {
		positions[index].Relay = relay
		positions[index].IsServing = slices.Contains(stream.Standing.GetServingPositions(), uint32(index))
		if index < len(stream.SubscriberCounts) {
			positions[index].SubscriberCount = stream.SubscriberCounts[index]
		}
	}
	return positions, err
}

func buildStreamCharts(epochs *apiv1.EpochRange, lines []*apiv1.StatementLine) []chart {
	type line = *apiv1.StatementLine
	return []chart{
		newChart("Deposit after the charge", lineChart, classActive, epochs, lines, func(l line) uint64 { return l.GetCharge().GetDepositAfter() }),
		newChart("Paid to relays", barChart, classGood, epochs, lines, func(l line) uint64 { return l.GetCharge().GetAmount() }),
		newChart("Shortfall", barChart, classBad, epochs, lines, func(l line) uint64 { return l.GetCharge().GetShortfall() }),
	}
}
