package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

func acceptDial(_ protocol.RelayID, _ int, head wire.Header) []subscribercore.LinkEvent {
	return []subscribercore.LinkEvent{{Kind: subscribercore.LinkAck, Header: head, After: head.GetHead()}}
}

func refuseDial(protocol.RelayID, int, wire.Header) []subscribercore.LinkEvent {
	return []subscribercore.LinkEvent{{Kind: subscribercore.LinkClosed}}
}

func isControlDelivery(relay protocol.RelayID, _ int) bool { return relay != scriptedTarget }

func TestSampleCountsSkipsAndItsOwnCost(t *testing.T) {
	sample := relayScript{acceptDial, func(_ protocol.RelayID, index int) bool { return index != 3 && index != 4 }}.runSample(t)
	require.Equal(t, [measureCount][classCount]float64{measureAnchored: {classRelay: 2}}, sample.loss)
	// The subscription, six batches of the window and the one that ends it.
	require.InDelta(t, exchangeMessages+7, sample.meter.sentCount, 0.1)
}

func TestRefusalCountsOnlyWhileAControlServes(t *testing.T) {
	require.False(t, relayScript{refuseDial, isControlDelivery}.runSample(t).isConclusive())

	refuseTarget := func(relay protocol.RelayID, dialCount int, head wire.Header) []subscribercore.LinkEvent {
		if relay == scriptedTarget {
			return refuseDial(relay, dialCount, head)
		}
		return acceptDial(relay, dialCount, head)
	}
	sample := relayScript{refuseTarget, isControlDelivery}.runSample(t)
	expected := [classCount]float64{classPath: sample.window.meanMessages}
	require.Equal(t, [measureCount][classCount]float64{measureOpening: expected, measureMatched: expected}, sample.loss)
}

func TestSilenceIsARelayFaultOnlyIfItEndsInASkip(t *testing.T) {
	silent := relayScript{acceptDial, isControlDelivery}.runSample(t)
	require.Zero(t, silent.getLoss(classRelay))
	require.Positive(t, silent.getLoss(classPath))

	concealed := relayScript{acceptDial, func(_ protocol.RelayID, index int) bool { return index > 20 }}.runSample(t)
	require.Zero(t, concealed.getDowntimeLoss())
	require.InDelta(t, concealed.window.meanMessages, concealed.getLoss(classRelay), 0.5, "only the window's part of the 20 skipped batches counts")
}

func TestBackupSampleWithoutALinkSetsNoExpiredTimer(t *testing.T) {
	// The target's head is an epoch old, so the sample closes its link. No control answers before the switch is due.
	model := sampleModel{stream: modelStream{frameInterval: time.Second, stoppedAt: -testEpochLength}, control: modelRelay{ignoresDials: true}}
	sample := &Sample{
		meter:  sampleMeter{funds: newBudget(testCapacity)},
		Target: &apiv1.RelayEndpoint{RelayId: uint32(scriptedTarget)}, Ticket: Ticket{Controls: modelControls},
		window: window{age: time.Second, duration: time.Second, isBackup: true},
		timing: subscribercore.Timing{EpochLength: testEpochLength, Deadline: modelDeadline},
	}
	model.sample, model.feeds = sample, map[LinkID]*modelFeed{}
	tick := func() { model.executeActions(sample.Tick(model.getTime())) }
	for tick(); !sample.IsDone(); model.runNextEvent(sample.GetWakeTime(), tick) {
		require.True(t, sample.GetWakeTime().After(model.getTime()), "the wake time has passed at %s", model.now)
	}
	require.Greater(t, model.now, sample.window.age)
}

func TestSampleLeavesARelayThatIsFarBehind(t *testing.T) {
	acceptBehind := func(relay protocol.RelayID, dialCount int, head wire.Header) []subscribercore.LinkEvent {
		if relay == scriptedTarget {
			head = newScriptedBatch(-300)
		}
		return acceptDial(relay, dialCount, head)
	}
	sample := relayScript{acceptBehind, func(protocol.RelayID, int) bool { return true }}.runSample(t)
	require.Zero(t, sample.delivered)
	require.Positive(t, sample.getLoss(classPath))
}

// The first link opens while the relay catches up after a partition. The relay sends its backlog before the close reaches it.
func TestSampleChargesTheBacklogOfARelayThatCatchesUp(t *testing.T) {
	const backlogCount = 48 // The batch limit of a subscription's first ticket.
	sendBacklog := func(relay protocol.RelayID, dialCount int, head wire.Header) []subscribercore.LinkEvent {
		if relay != scriptedTarget || dialCount > 1 {
			return acceptDial(relay, dialCount, head)
		}
		events := acceptDial(relay, dialCount, newScriptedBatch(-backlogCount))
		for index := range backlogCount {
			events = append(events, subscribercore.LinkEvent{Kind: subscribercore.LinkFrame, Header: newScriptedBatch(index + 1 - backlogCount)})
		}
		return events
	}
	sample := relayScript{sendBacklog, func(protocol.RelayID, int) bool { return true }}.runSample(t)
	require.False(t, sample.hasLoss())
	require.GreaterOrEqual(t, sample.meter.sentCount, float64(backlogCount))
}

func TestSampleChargesNoBacklogOfARelayThatStaysBehind(t *testing.T) {
	acceptBehind := func(relay protocol.RelayID, dialCount int, head wire.Header) []subscribercore.LinkEvent {
		if relay == scriptedTarget {
			head = newScriptedBatch(-300)
		}
		return acceptDial(relay, dialCount, head)
	}
	sample := relayScript{acceptBehind, isControlDelivery}.runSample(t)
	require.LessOrEqual(t, sample.meter.sentCount, float64(exchangeMessages+failureMessages))
}
