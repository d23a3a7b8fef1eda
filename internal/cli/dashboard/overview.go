package dashboard

import (
	"context"
	"net/http"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

type overviewData struct {
	Status                 *apiv1.NetworkStatus
	Standing               *apiv1.NetworkStanding
	Nodes                  ledgerNodes
	Charts                 []chart
	OpenCases, ClosedCases *apiv1.ListCasesResponse
	UnhealthyStreams       *apiv1.ListStreamsResponse
	ReportedLoss           []*apiv1.RelayQuality
}

func (s *server) loadOverview(ctx context.Context, _ *http.Request, network *apiv1.Network) (page, error) {
	data, preview := &overviewData{Status: network.Status}, &apiv1.Page{Size: previewSize}
	var queries errgroup.Group
	queries.Go(func() error {
		data.Nodes = s.queryNodes(ctx)
		return nil
	})
	queries.Go(func() error {
		epochs := getChartEpochs(network)
		summaries, err := s.listSummaries(ctx, epochs)
		data.Charts = buildNetworkCharts(epochs, summaries)
		return err
	})
	queries.Go(func() (err error) {
		data.OpenCases, err = s.client.ListCases(ctx, &apiv1.ListCasesRequest{Page: preview})
		return err
	})
	queries.Go(func() (err error) {
		data.ClosedCases, err = s.client.ListCases(ctx, &apiv1.ListCasesRequest{Page: preview, Closed: true})
		return err
	})
	queries.Go(func() (err error) {
		data.Standing, err = s.client.GetNetworkStanding(ctx, 0)
		return err
	})
	queries.Go(func() (err error) {
		data.ReportedLoss, err = s.listReportedLoss(ctx, network.Status.SettledEpoch)
		return err
	})
	queries.Go(func() (err error) {
		data.UnhealthyStreams, err = s.client.ListStreams(ctx, &apiv1.ListStreamsRequest{Page: preview, Unhealthy: true, Order: byUrgency})
		return err
	})
	return page{Template: "overview", Title: "Overview", Section: "/", Data: data}, queries.Wait()
}

func buildNetworkCharts(epochs *apiv1.EpochRange, summaries []*apiv1.EpochSummary) []chart {
	type summary = *apiv1.EpochSummary
	return []chart{
		newChart("Reported deliveries", lineChart, classActive, epochs, summaries, summary.GetDeliveriesPerEpoch),
		newChart("Active relays", lineChart, classActive, epochs, summaries, func(s summary) uint64 { return uint64(s.GetStatus().GetActiveRelayCount()) }),
		newChart("Paid to relays", barChart, classGood, epochs, summaries, summary.GetTotalPaid),
		newChart("Absent relays", barChart, classWarning, epochs, summaries, func(s summary) uint64 { return uint64(s.GetStatus().GetAbsentRelayCount()) }),
		newChart("Cases closed", barChart, classActive, epochs, summaries, func(s summary) uint64 { return uint64(s.GetClosedCaseCount()) }),
		newChart("Ejections", barChart, classBad, epochs, summaries, func(s summary) uint64 { return uint64(s.GetEjectionCount()) }),
	}
}
