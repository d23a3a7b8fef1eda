package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

func TestLongSampleOfABurstCostsAboutItsReservation(t *testing.T) {
	long := sampler{suspect: &suspect{policy: &sentinelPolicy}, index: longSampler}
	planned := long.getWindow(&apiv1.AuditStream{MessagesPerEpoch: 600, SubscriberCount: 10}, testEpochLength)
	// The stream runs at twenty times its reported rate from the end of the sample's ageing.
	stream := modelStream{frameInterval: time.Second, speedUpAt: planned.age, speedUpFactor: 20}
	sample := sampleModel{stream: stream}.runCustomWindow(planned, 0)
	require.True(t, sample.isConclusive())
	require.Less(t, sample.cost.messages, 2*planned.estimateCost().messages)
}
