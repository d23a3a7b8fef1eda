package audit

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

// timedLinkEvent is an event of a sample's link to relay, which is dropped unless that link is open.
type timedLinkEvent struct {
	relay protocol.RelayID
	at    time.Duration
	subscribercore.LinkEvent
}

// runTimedSample runs a window of 8 s on a stream with a deadline of 2 s. Every relay acknowledges with batch 0 after
// 100 ms, and answers a Repair with repairs.
func runTimedSample(isPaired bool, events []timedLinkEvent, repairs ...subscribercore.LinkEvent) *Sample {
	const step = 100 * time.Millisecond
	sample := &Sample{
		meter:  sampleMeter{funds: newBudget(testCapacity)},
		Target: &apiv1.RelayEndpoint{RelayId: uint32(scriptedTarget)}, Ticket: Ticket{Controls: []protocol.RelayID{2, 3, 4}},
		window: window{duration: 8 * time.Second, meanMessages: 2, maxBatches: 64, isPaired: isPaired},
		timing: subscribercore.Timing{EpochLength: testEpochLength, Deadline: 2 * time.Second},
	}
	links := map[protocol.RelayID]LinkID{}
	for elapsed := time.Duration(0); !sample.IsDone(); elapsed += step {
		actions := slices.Clone(sample.Tick(scriptStart.Add(elapsed)))
		for _, event := range events {
			if event.at == elapsed {
				actions = append(actions, sample.Step(scriptStart.Add(elapsed), links[event.relay], event.LinkEvent)...)
			}
		}
		for _, action := range actions {
			answers := map[LinkActionKind][]subscribercore.LinkEvent{OpenLink: acceptDial(0, 0, newScriptedBatch(0)), RepairLink: repairs}
			for _, answer := range answers[action.Kind] {
				links[action.Relay], events = action.Link, append(events, timedLinkEvent{action.Relay, elapsed + step, answer})
			}
		}
	}
	return sample
}

// newTimedBatch returns the stream's batch number index, which is published at second publishedAt.
func newTimedBatch(relay protocol.RelayID, index, publishedAt int, delay time.Duration) timedLinkEvent {
	header := newScriptedBatch(index)
	header.PublishedAtMicros = newScriptedBatch(publishedAt).PublishedAtMicros
	return timedLinkEvent{relay, time.Duration(publishedAt)*time.Second + delay, subscribercore.LinkEvent{Kind: subscribercore.LinkFrame, Header: header}}
}

func TestDeclaredGapCountsOnlyIfAControlHasTheMessage(t *testing.T) {
	gap := subscribercore.LinkEvent{Kind: subscribercore.LinkGap, After: newScriptedBatch(1).FirstSequence, Until: newScriptedBatch(2).FirstSequence}
	getLoss := func(repairs ...subscribercore.LinkEvent) float64 {
		return runTimedSample(false, []timedLinkEvent{
			newTimedBatch(scriptedTarget, 1, 1, 0), {scriptedTarget, 2 * time.Second, gap}, newTimedBatch(scriptedTarget, 3, 3, 0), newTimedBatch(scriptedTarget, 4, 9, 0),
		}, repairs...).getDowntimeLoss()
	}
	require.EqualValues(t, 1, getLoss(subscribercore.LinkEvent{Kind: subscribercore.LinkRepairData, Header: newScriptedBatch(2)}))
	require.Zero(t, getLoss(subscribercore.LinkEvent{Kind: subscribercore.LinkRepairEnd}), "the publisher discarded the message")
	require.Zero(t, getLoss(subscribercore.LinkEvent{Kind: subscribercore.LinkRepairData, Header: newScriptedBatch(3)}), "a control sends another batch")
	require.Zero(t, getLoss(), "no control answers")
}

func TestSingleLateBatchCountsOnlyIfAControlHadItInTime(t *testing.T) {
	const delay = 3 * time.Second
	getLoss := func(isPaired bool, controlDelay time.Duration) float64 {
		return runTimedSample(isPaired, []timedLinkEvent{
			newTimedBatch(2, 1, 1, controlDelay), newTimedBatch(scriptedTarget, 1, 1, delay), newTimedBatch(scriptedTarget, 2, 9, 0), newTimedBatch(2, 2, 9, 0),
		}).getDowntimeLoss()
	}
	require.EqualValues(t, 1, getLoss(true, 0))
	require.Zero(t, getLoss(true, delay), "the publisher was late")
	require.Zero(t, getLoss(false, 0))
}

func TestClaimTakesAnOutageOnceAndOtherLossFiveTimes(t *testing.T) {
	prepareClaim := func(hasFailed func(second int) bool) *apiv1.WithholdingClaim {
		audited := (&engine{config: newTestConfig()}).addSuspect(scriptStart, scriptedTarget, &sentinelPolicy, new(budget))
		audited.pathFaultsAt = scriptStart
		for second := range 600 {
			now := scriptStart.Add(time.Duration(second) * time.Second)
			sample := &Sample{sampler: &audited.samplers[freshSampler], exposure: 0.02, openedAt: now, endedAt: now, servedAt: now, delivered: newCost(1)}
			if hasFailed(second) {
				sample.loss[measureOpening][classPath], sample.delivered = 1, cost{}
			}
			audited.allowances.recordDeliveries(now, 30_000)
			audited.addEvidence(sample, testEpochLength)
		}
		return audited.prepareClaim(scriptStart.Add(testEpochLength), testEpochLength)
	}
	outage := prepareClaim(func(second int) bool { return second >= 100 && second <= 300 })
	require.EqualValues(t, 200_000, outage.GetOutageMs()+outage.GetLossMs())
	require.EqualValues(t, 5*58_000, prepareClaim(func(second int) bool { return second%10 == 0 }).GetLossMs())
	require.Nil(t, prepareClaim(func(second int) bool { return second%100 == 0 }))
}
