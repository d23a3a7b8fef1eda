package cli

import (
	"iter"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/cli/output"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

type relayQualityCommand struct {
	fleetSelector
	periodFlags
	listFlags
	All        bool `help:"List every relay. The default period is then the last three epochs."`
	Complaints bool `help:"List only the epochs in which subscribers reported a loss that no sample confirms."`
}

func (c *relayQualityCommand) Run(s *session) error {
	if c.All && (c.RelayID != 0 || c.hasOwner()) {
		return newUsageError("--all lists every relay, so it excludes --relay-id and --owner")
	}
	requests, err := c.buildRequests(s)
	if err != nil {
		return err
	}
	return c.printList(s, concatenateItems(requests, func(request *apiv1.ListRelayQualityRequest) iter.Seq2[output.Record, error] {
		if c.Complaints {
			request.Assessments = []apiv1.QualityAssessment{
				apiv1.QualityAssessment_QUALITY_ASSESSMENT_COMPLAINTS, apiv1.QualityAssessment_QUALITY_ASSESSMENT_DISPUTED,
			}
		}
		return listRecords(s, (*client.Client).ListRelayQuality, request, (*apiv1.ListRelayQualityResponse).GetQualities, describeQuality)
	}))
}

func (c *relayQualityCommand) buildRequests(s *session) (requests []*apiv1.ListRelayQualityRequest, err error) {
	period, epochs, err := c.resolvePeriod(s)
	if err != nil {
		return nil, err
	}
	if !c.All {
		relays, err := c.listRelays(s)
		for _, selected := range relays {
			requests = append(requests, &apiv1.ListRelayQualityRequest{RelayId: selected.GetId(), Epochs: epochs})
		}
		return requests, err
	}
	network, err := s.getNetwork()
	first, last := epochs.FirstEpoch, network.GetStatus().GetSettledEpoch()
	if epochs.LastEpoch != 0 {
		last = min(last, epochs.LastEpoch)
	}
	if period.StartMs == 0 && first <= last {
		first = last - min(last, rules.ReportEpochs)
	}
	for epoch := max(first, 1); epoch <= last; epoch++ {
		requests = append(requests, &apiv1.ListRelayQualityRequest{Epochs: &apiv1.EpochRange{LastEpoch: epoch}})
	}
	return requests, err
}

func describeQuality(quality *apiv1.RelayQuality) output.Record {
	return output.NewRecord("epoch", quality.Epoch).
		Add("relay_id", quality.RelayId).
		Add("assessment", quality.Assessment).
		Add("sample_count", quality.SampleCount).
		Add("failed_sample_count", quality.FailedSampleCount).
		Add("complaint_count", quality.ComplaintCount).
		Add("receipt_count", quality.ReceiptCount).
		Add("pay", quality.Pay).
		Add("withheld", quality.WithheldAmount)
}
