package dashboard

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// relayHistory describes one relay by descending epoch.
type relayHistory struct {
	Earnings   []*apiv1.Earning
	Qualities  []*apiv1.RelayQuality
	Deductions []*apiv1.PayDeduction
	// FirstRetainedEpoch is that of queryRetained.
	FirstRetainedEpoch uint64
}

func (s *server) queryRelayHistory(ctx context.Context, id uint32, epochs *apiv1.EpochRange) (relayHistory, error) {
	history, firstRetainedEpoch, err := queryRetained(epochs, func(retained *apiv1.EpochRange) (relayHistory, error) { return s.queryRelayEpochs(ctx, id, retained) })
	history.FirstRetainedEpoch = firstRetainedEpoch
	return history, err
}

func (s *server) queryRelayEpochs(ctx context.Context, id uint32, epochs *apiv1.EpochRange) (history relayHistory, err error) {
	wholeRange := &apiv1.Page{Size: chartEpochCount}
	var queries errgroup.Group
	queries.Go(func() error {
		response, err := s.client.ListEarnings(ctx, &apiv1.ListEarningsRequest{RelayId: id, Epochs: epochs, IncludeUnpaid: true, IncludeReductions: true, Page: wholeRange})
		history.Earnings = response.GetEarnings()
		return err
	})
	queries.Go(func() error {
		response, err := s.client.ListRelayQuality(ctx, &apiv1.ListRelayQualityRequest{RelayId: id, Epochs: epochs, Page: wholeRange})
		history.Qualities = response.GetQualities()
		return err
	})
	err = queries.Wait()
	slices.Reverse(history.Earnings)
	slices.Reverse(history.Qualities)
	for _, earning := range history.Earnings {
		history.Deductions = append(history.Deductions, earning.Deductions...)
	}
	return history, err
}

func (h relayHistory) buildCharts(epochs *apiv1.EpochRange) []chart {
	type earning = *apiv1.Earning
	type quality = *apiv1.RelayQuality
	return []chart{
		newChart("Net earnings", barChart, classGood, epochs, h.Earnings, earning.GetNetAmount),
		newChart("Deducted or forfeited", barChart, classBad, epochs, h.Earnings, func(e earning) uint64 {
			return e.GetWithheldAmount() + e.GetDowntimeAmount() + e.GetForfeitedAmount()
		}),
		newChart("Unpaid seconds", barChart, classWarning, epochs, h.Earnings, func(e earning) uint64 { return uint64(e.GetPayment().GetUnpaidMs()+999) / 1000 }),
		newChart("Samples", barChart, classActive, epochs, h.Qualities, quality.GetSampleCount),
		newChart("Failed samples", barChart, classBad, epochs, h.Qualities, quality.GetFailedSampleCount),
		newChart("Complaints", barChart, classWarning, epochs, h.Qualities, quality.GetComplaintCount),
	}
}

type relayEpochsData struct {
	RelayID uint32
	relayHistory
	NextPageToken string
}

func (s *server) loadRelayEpochs(ctx context.Context, request *http.Request, network *apiv1.Network) (page, error) {
	p := parameters{request: request}
	epochs, nextPageToken := p.parseEpochPage(network.Status.GetSettledEpoch())
	data := &relayEpochsData{RelayID: p.parseID32(), NextPageToken: nextPageToken}
	if p.err != nil {
		return page{}, p.err
	}
	_, err := s.client.GetRelay(ctx, protocol.RelayID(data.RelayID))
	if err == nil {
		data.relayHistory, err = s.queryRelayHistory(ctx, data.RelayID, epochs)
	}
	return page{Template: "relay_epochs", Title: fmt.Sprintf("Relay %d by epoch", data.RelayID), Section: "/relays", Data: data}, err
}
