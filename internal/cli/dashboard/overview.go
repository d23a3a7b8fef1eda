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
	HasMoreReportedLoss    bool
	// SuspendedCount and MaintenanceCount are numbers of relays.
	SuspendedCount, MaintenanceCount uint32
}

// networkState is the overview's summary. Causes is empty for a healthy network.
type networkState struct {
	Label, StatusClass string
	Causes             []link
}

// GetState is degraded while a stream has no relay, or an outage is widespread.
func (d *overviewData) GetState() networkState {
	state := networkState{Label: "Healthy", StatusClass: classGood}
	addCause := func(applies bool, statusClass, url, format string, arguments ...any) {
		if !applies {
			return
		}
		state.Causes = append(state.Causes, link{Label: capitalize(numberPrinter.Sprintf(format, arguments...)), URL: url})
		if state.StatusClass != classBad {
			state.Label, state.StatusClass = map[string]string{classBad: "Degraded", classWarning: "Needs attention"}[statusClass], statusClass
		}
	}
	addCause(d.Status.SharedOutage, classBad, "/relays", "over 15%% of the stake is absent, so unavailability ejects nobody")
	addCause(d.Nodes.CountServing() < len(d.Nodes), classWarning, "/ledger", "only %d of %d ledger nodes are serving", d.Nodes.CountServing(), len(d.Nodes))
	for _, count := range d.Standing.GetProblems() {
		statusClass := classWarning
		if count.Problem == apiv1.StreamProblem_STREAM_PROBLEM_NO_RELAY {
			statusClass = classBad
		}
		addCause(true, statusClass, "/streams?unhealthy=true", "%s: %s", formatEnum(count.Problem), formatCount(count.StreamCount, "stream"))
	}
	addCause(d.Status.AbsentRelayCount > 0, classWarning, "/relays", "absent: %s", formatCount(d.Status.AbsentRelayCount, "relay"))
	addCause(d.SuspendedCount > 0, classWarning, "/relays?status=suspended", "suspended: %s", formatCount(d.SuspendedCount, "relay"))
	addCause(d.Status.OpenCaseCount > 0, classWarning, "/cases", "open: %s", formatCount(d.Status.OpenCaseCount, "case"))
	return state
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
	for status, count := range map[apiv1.RelayStatus]*uint32{
		apiv1.RelayStatus_RELAY_STATUS_SUSPENDED: &data.SuspendedCount, apiv1.RelayStatus_RELAY_STATUS_MAINTENANCE: &data.MaintenanceCount,
	} {
		queries.Go(func() error {
			relays, err := s.client.ListRelays(ctx, &apiv1.ListRelaysRequest{Page: &apiv1.Page{Size: 1}, Status: status})
			*count = relays.GetTotalCount()
			return err
		})
	}
	queries.Go(func() (err error) {
		data.Standing, err = s.client.GetNetworkStanding(ctx, 0)
		return err
	})
	queries.Go(func() (err error) {
		data.ReportedLoss, data.HasMoreReportedLoss, err = s.listReportedLoss(ctx, network.Status.SettledEpoch)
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
