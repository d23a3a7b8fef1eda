package dashboard

import (
	"context"
	"fmt"
	"net/http"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/figures"
	"github.com/streamjury/streamjury/internal/protocol"
)

func (s *server) loadRelays(ctx context.Context, request *http.Request, _ *apiv1.Network) (page, error) {
	p := parameters{request: request}
	order := p.parseSorting(relayColumns, "id")
	filter := &apiv1.ListRelaysRequest{
		Page: p.parsePage(), Status: apiv1.RelayStatus(p.parseEnum("status", "RELAY_STATUS_", apiv1.RelayStatus_value)),
		Order: apiv1.RelaySort(order.parseEnum("RELAY_SORT_", apiv1.RelaySort_value)), Descending: order.isDescending,
	}
	if p.err != nil {
		return page{}, p.err
	}
	relays, err := s.client.ListRelays(ctx, filter)
	return page{Template: "relays", Title: "Relays", Section: "/relays", sorting: order, Data: relays}, err
}

type relayData struct {
	Relay       *apiv1.Relay
	Streams     *apiv1.ListStreamsResponse
	ClosedCases *apiv1.ListCasesResponse
	// Ejection is nil unless the relay was ejected.
	Ejection *apiv1.Case
	Loss     *apiv1.CaseLoss
	Calendar figures.Calendar
	Charts   []chart
	// relayHistory previews History, which has the epochs of Charts.
	relayHistory
	History relayHistory
}

func (s *server) loadRelay(ctx context.Context, request *http.Request, network *apiv1.Network) (page, error) {
	p := parameters{request: request}
	id := p.parseID32()
	if p.err != nil {
		return page{}, p.err
	}
	relay, err := s.client.GetRelay(ctx, protocol.RelayID(id))
	if err != nil {
		return page{}, err
	}
	data, preview := &relayData{Relay: relay, Calendar: figures.NewCalendar(network)}, &apiv1.Page{Size: previewSize}
	var queries errgroup.Group
	queries.Go(func() (err error) {
		data.Streams, err = s.client.ListStreams(ctx, &apiv1.ListStreamsRequest{Page: preview, RelayId: id, Order: byUrgency})
		return err
	})
	queries.Go(func() (err error) {
		data.ClosedCases, err = s.client.ListCases(ctx, &apiv1.ListCasesRequest{Page: preview, Closed: true, AccusedId: id})
		return err
	})
	queries.Go(func() error {
		ejections, err := s.client.ListCases(ctx, &apiv1.ListCasesRequest{Page: preview, Closed: true, AccusedId: id, Verdict: apiv1.Verdict_VERDICT_EJECTED})
		if len(ejections.GetCases()) > 0 {
			data.Ejection = ejections.Cases[0]
			data.Loss, err = s.client.GetCaseLoss(ctx, protocol.CaseID(data.Ejection.Id))
		}
		return err
	})
	queries.Go(func() error {
		epochs := getChartEpochs(network)
		history, err := s.queryRelayHistory(ctx, id, epochs)
		data.Charts, data.History = history.buildCharts(epochs), history
		data.relayHistory = relayHistory{getPreview(history.Earnings), getPreview(history.Qualities), getPreview(history.Deductions), history.FirstRetainedEpoch}
		return err
	})
	return page{Template: "relay", Title: fmt.Sprintf("Relay %d", id), Section: "/relays", Data: data}, queries.Wait()
}
