package dashboard

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

type qualityData struct {
	*apiv1.ListRelayQualityResponse
	Epoch      uint64
	TotalCount int
	// OlderEpoch and NewerEpoch are empty when that epoch is not settled.
	OlderEpoch, NewerEpoch string
	AcceptsReports         bool
}

func (s *server) loadQuality(ctx context.Context, request *http.Request, network *apiv1.Network) (page, error) {
	p, settledEpoch := parameters{request: request}, network.Status.GetSettledEpoch()
	// The default is the newest epoch whose reports have had a whole epoch to arrive.
	epoch := min(cmp.Or(uint64(p.parseNumber("epoch")), max(settledEpoch, 2)-1), settledEpoch)
	filter := &apiv1.ListRelayQualityRequest{Page: p.parsePage(), Epochs: &apiv1.EpochRange{LastEpoch: epoch}}
	if assessment := p.parseEnum("assessment", "QUALITY_ASSESSMENT_", apiv1.QualityAssessment_value); assessment != 0 {
		filter.Assessments = []apiv1.QualityAssessment{apiv1.QualityAssessment(assessment)}
	}
	if p.err != nil {
		return page{}, p.err
	}
	response, err := s.client.ListRelayQuality(ctx, filter)
	data := &qualityData{ListRelayQualityResponse: response, Epoch: epoch, AcceptsReports: epoch+rules.ReportEpochs > settledEpoch}
	if filter.Page = (&apiv1.Page{Size: rpc.MaxPageSize}); err == nil {
		data.TotalCount, err = countRows(client.IteratePages(ctx, s.client.ListRelayQuality, filter), (*apiv1.ListRelayQualityResponse).GetQualities)
	}
	if epoch > 1 {
		data.OlderEpoch = strconv.FormatUint(epoch-1, 10)
	}
	if epoch < settledEpoch {
		data.NewerEpoch = strconv.FormatUint(epoch+1, 10)
	}
	return page{Template: "quality", Title: "Delivery quality", Section: "/quality", Data: data}, err
}

// listReportedLoss previews the relays with a reported loss in the last epochs, by falling severity.
func (s *server) listReportedLoss(ctx context.Context, settledEpoch uint64) (_ []*apiv1.RelayQuality, hasMore bool, _ error) {
	// Complaints are common, and have their own query so that they cannot fill the page of the others.
	filters := [][]apiv1.QualityAssessment{
		{apiv1.QualityAssessment_QUALITY_ASSESSMENT_FAILING, apiv1.QualityAssessment_QUALITY_ASSESSMENT_DISPUTED},
		{apiv1.QualityAssessment_QUALITY_ASSESSMENT_COMPLAINTS},
	}
	pages := make([][]*apiv1.RelayQuality, len(filters)*int(min(settledEpoch, rules.ReportEpochs+1)))
	var queries errgroup.Group
	for index := range pages {
		queries.Go(func() error {
			response, err := s.client.ListRelayQuality(ctx, &apiv1.ListRelayQualityRequest{
				Page: &apiv1.Page{Size: previewSize + 1}, Assessments: filters[index%len(filters)],
				Epochs: &apiv1.EpochRange{LastEpoch: settledEpoch - uint64(index/len(filters))},
			})
			pages[index] = response.GetQualities()
			return err
		})
	}
	err := queries.Wait()
	qualities := slices.Concat(pages...)
	slices.SortStableFunc(qualities, func(a, b *apiv1.RelayQuality) int { return cmp.Compare(b.Assessment, a.Assessment) })
	return getPreview(qualities), len(qualities) > previewSize, err
}
