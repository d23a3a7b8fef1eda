package audit

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

func TestLongSampleOfABurstCostsAboutItsReservation(t *testing.T) {
	long := sampler{suspect: &suspect{policy: &sentinelPolicy}, index: longSampler}
	planned := long.getWindow(&apiv1.AuditStream{MessagesPerEpoch: 600, SubscriberCount: 10}, testEpochLength)
	// The stream runs at twenty times its reported rate from the end of the sample's ageing.
	stream := modelStream{frameInterval: time.Second, speedUpAt: planned.age, speedUpFactor: 20}
	sample := sampleModel{stream: stream}.runCustomWindow(planned, 0)
	require.True(t, sample.isConclusive())
	require.Less(t, sample.meter.sentCount, 2*planned.estimateCost().messages)
}

// The driver shows a head proof on each link that a sample opens after its first frame.
func TestBackupSampleHasAHeadToProve(t *testing.T) {
	sample := &Sample{
		meter:  sampleMeter{funds: newBudget(testCapacity)},
		Target: &apiv1.RelayEndpoint{RelayId: uint32(scriptedTarget)}, Ticket: Ticket{Controls: modelControls},
		window: window{age: testEpochLength / 4, duration: time.Second, isBackup: true},
		timing: subscribercore.Timing{EpochLength: testEpochLength, Deadline: modelDeadline},
	}
	var violation error
	if first := sample.Tick(scriptStart)[0]; first.Relay == scriptedTarget && first.Mode.Start == subscribercore.StartRepairOnly {
		violation = errors.New("the sample opens its backup link before it has a frame")
	}
	expectedfailure.Require(t, "backup-samples-are-recognizable", violation, "opens its backup link before it has a frame")
}
