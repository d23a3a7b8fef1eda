package dashboard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
)

func getChartEpochs(network *apiv1.Network) *apiv1.EpochRange {
	return getEpochsEndingAt(network.Status.GetSettledEpoch(), chartEpochCount)
}

func (s *server) listSummaries(ctx context.Context, epochs *apiv1.EpochRange) ([]*apiv1.EpochSummary, error) {
	response, err := s.client.ListEpochSummaries(ctx, &apiv1.ListEpochSummariesRequest{Epochs: epochs, Page: &apiv1.Page{Size: chartEpochCount}})
	return response.GetSummaries(), err
}

type settlementsData struct {
	// Summaries descend by epoch.
	Summaries     []*apiv1.EpochSummary
	Charts        []chart
	NextPageToken string
}

func (s *server) loadSettlements(ctx context.Context, request *http.Request, network *apiv1.Network) (page, error) {
	p := parameters{request: request}
	listed, nextPageToken := p.parseEpochPage(network.Status.GetSettledEpoch())
	if p.err != nil {
		return page{}, p.err
	}
	epochs := getEpochsEndingAt(listed.LastEpoch, chartEpochCount)
	summaries, err := s.listSummaries(ctx, epochs)
	type summary = *apiv1.EpochSummary
	data := &settlementsData{NextPageToken: nextPageToken, Charts: []chart{
		newChart("Paid to relays", barChart, classGood, epochs, summaries, summary.GetTotalPaid),
		newChart("Shortfall", barChart, classBad, epochs, summaries, summary.GetTotalShortfall),
		newChart("Settlement delay (ms)", lineChart, classActive, epochs, summaries, func(s summary) uint64 { return uint64(s.GetSettledAtMs() - s.GetEpochEndMs()) }),
	}}
	slices.Reverse(summaries)
	data.Summaries = summaries[:min(len(summaries), listPageSize)]
	return page{Template: "settlements", Title: "Settlements", Section: "/settlements", Data: data}, err
}

type settlementData struct {
	Settlement *apiv1.Settlement
	Summary    *apiv1.EpochSummary
	Payments   []*apiv1.Payment
	// Charges previews the streams of the first of Sponsors that paid.
	Sponsors        *apiv1.ListSponsorsResponse
	Charges         []*apiv1.StatementLine
	IsPastRetention bool
	NextPageToken   string
}

func (s *server) loadSettlement(ctx context.Context, request *http.Request, _ *apiv1.Network) (page, error) {
	p := parameters{request: request}
	epoch, firstIndex, order := p.parseID(), int(p.parseNumber("page")), p.parseSorting(paymentColumns, "id")
	if p.err != nil {
		return page{}, p.err
	}
	settlement, err := s.client.GetSettlement(ctx, &apiv1.GetSettlementRequest{Epoch: epoch})
	if err != nil {
		return page{}, err
	}
	sortPayments(settlement.Payments, order)
	data := &settlementData{Settlement: settlement}
	data.Payments, data.NextPageToken = cutPage(settlement.Payments, firstIndex)
	if data.Sponsors, err = s.client.ListSponsors(ctx, &apiv1.ListSponsorsRequest{Page: &apiv1.Page{Size: previewSize}}); err != nil {
		return page{}, err
	}
	for _, sponsor := range data.Sponsors.Sponsors {
		if len(data.Charges) == 0 && !settlement.Abridged && !data.IsPastRetention {
			charges, err := s.listCharges(ctx, sponsor.Id, settlement.Epoch, &apiv1.Page{Size: previewSize})
			if data.Charges, data.IsPastRetention = charges.GetLines(), errors.Is(err, client.ErrOutOfRange); err != nil && !data.IsPastRetention {
				return page{}, err
			}
		}
	}
	summaries, err := s.listSummaries(ctx, getEpochsEndingAt(settlement.Epoch, 1))
	if len(summaries) > 0 {
		data.Summary = summaries[0]
	}
	return page{Template: "settlement", Title: fmt.Sprintf("Epoch %d", settlement.Epoch), Section: "/settlements", sorting: order, Data: data}, err
}

func sortPayments(payments []*apiv1.Payment, order sorting) {
	slices.SortStableFunc(payments, func(a, b *apiv1.Payment) int {
		if order.isDescending {
			a, b = b, a
		}
		switch order.key {
		case "amount":
			return cmp.Compare(a.Amount, b.Amount)
		case "unpaid":
			return cmp.Compare(a.UnpaidMs, b.UnpaidMs)
		default:
			return cmp.Compare(a.RelayId, b.RelayId)
		}
	})
}
