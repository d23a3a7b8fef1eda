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

func TestSamplesUseEveryStartMode(t *testing.T) {
	violation := errors.New("no sample opens with StartLatest")
	model := newAuditModel(newPositions(20, modelRelay{}), 1)
	current := &sampler{suspect: &suspect{policy: &sentinelPolicy, streams: model.getTarget().GetStreams()}}
	current.planStreams(testEpochLength)
	for range 1000 {
		order := current.drawOrder(testEpochLength, model.random)
		sample := &Sample{Stream: order.Stream, sampler: current, window: order.window, meter: sampleMeter{funds: newBudget(100)}, timing: subscribercore.Timing{EpochLength: testEpochLength, Deadline: time.Second}}
		if sample.Tick(scriptStart)[0].Mode.Start == subscribercore.StartLatest {
			violation = nil
		}
	}
	expectedfailure.Require(t, "samples-use-one-start-mode", violation, "no sample opens")
}
