package audit

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

func TestDesignNeverExposesAStreamAboveTheCommonExposure(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		target := &apiv1.AuditTarget{}
		for index := range rapid.IntRange(1, 30).Draw(t, "stream count") {
			target.Streams = append(target.Streams, &apiv1.AuditStream{
				StreamId: uint32(index + 1), SponsorId: rapid.Uint32Range(1, 2).Draw(t, "sponsor"),
				MessagesPerEpoch: rapid.Uint64Range(0, 1e6).Draw(t, "messages"), SubscriberCount: rapid.Uint32Range(0, 500).Draw(t, "subscribers"),
			})
		}
		design := newSamplingDesign(testEpoch, target, 1, 1)
		previousWeight := 0.0
		for _, stream := range design.streams {
			record := target.Streams[stream.targetIndex]
			require.EqualValues(t, 1, record.SponsorId)
			sampleShare := (stream.cumulativeWeight - previousWeight) / design.streams[len(design.streams)-1].cumulativeWeight
			previousWeight = stream.cumulativeWeight
			// With one sample per epoch: open covert subscriptions for each real one, against the assumed exposure.
			exposure := sampleShare * stream.window.Seconds() / testEpoch.Seconds() / float64(record.SubscriberCount)
			require.LessOrEqual(t, exposure, 1.001*design.exposedPerSample/GetOwedDeliveries(target))
		}
	})
}
