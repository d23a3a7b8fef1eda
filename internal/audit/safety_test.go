package audit

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

const scriptedTarget protocol.RelayID = 1

var scriptStart = time.Unix(1_000_000, 0)

// newScriptedBatch returns the batch of one message that is published at second index after scriptStart.
func newScriptedBatch(index int) wire.Header {
	sequence := wire.MinGeneration.GetFirstSequence() + protocol.Sequence(1000+index)
	return wire.Header{
		Type: wire.TypeBatch, RunID: 1, BatchNumber: uint32(1001 + index), FirstSequence: sequence, MessageCount: 1,
		Previous: sequence - 1, PublishedAtMicros: scriptStart.Add(time.Duration(index) * time.Second).UnixMicro(),
	}
}

// relayScript answers each dial after 100 ms, and sends each live link the batches that isDelivered selects.
type relayScript struct {
	answerDial  func(relay protocol.RelayID, dialCount int, head wire.Header) []subscribercore.LinkEvent
	isDelivered func(relay protocol.RelayID, index int) bool
}

func (r relayScript) runSample(t *testing.T) *Sample {
	sample := &Sample{
		meter:  sampleMeter{funds: newBudget(testCapacity), paysBacklog: true},
		Target: &apiv1.RelayEndpoint{RelayId: uint32(scriptedTarget)}, Ticket: Ticket{Controls: []protocol.RelayID{2, 3, 4}},
		window: window{duration: 8 * time.Second, meanMessages: 8, maxBatches: 64},
		timing: subscribercore.Timing{EpochLength: 600 * time.Second, Deadline: 2 * time.Second},
	}
	var dials, feeds []LinkAction
	dialCounts := map[protocol.RelayID]int{}
	queueDials := func(actions []LinkAction) {
		dials = append(dials, slices.DeleteFunc(slices.Clone(actions), func(action LinkAction) bool { return action.Kind != OpenLink })...)
	}
	for step := 0; !sample.IsDone(); step++ {
		require.Less(t, step, 6000, "the sample must end within an epoch")
		now, pending := scriptStart.Add(time.Duration(step)*100*time.Millisecond), dials
		dials = nil
		for _, feed := range feeds {
			if step%10 == 0 && feed.Mode.Start != subscribercore.StartRepairOnly && r.isDelivered(feed.Relay, step/10) {
				queueDials(sample.Step(now, feed.Link, subscribercore.LinkEvent{Kind: subscribercore.LinkFrame, Header: newScriptedBatch(step / 10)}))
			}
		}
		for _, dial := range pending {
			dialCounts[dial.Relay]++
			for _, event := range r.answerDial(dial.Relay, dialCounts[dial.Relay], newScriptedBatch(step/10)) {
				queueDials(sample.Step(now, dial.Link, event))
			}
		}
		feeds = append(feeds, pending...)
		queueDials(sample.Tick(now))
	}
	return sample
}

func TestLyingControlCannotFrameARelayOfAStoppedPublisher(t *testing.T) {
	for name, heads := range map[string][2]wire.Header{
		"same head":    {newScriptedBatch(-1), newScriptedBatch(-1)},
		"lower head":   {newScriptedBatch(-301), newScriptedBatch(-300)},
		"missing head": {{}, newScriptedBatch(-300)},
	} {
		t.Run(name, func(t *testing.T) {
			sample := relayScript{
				answerDial: func(relay protocol.RelayID, _ int, _ wire.Header) []subscribercore.LinkEvent {
					if relay == 4 {
						return []subscribercore.LinkEvent{{Kind: subscribercore.LinkAck, Header: heads[1]}}
					}
					return []subscribercore.LinkEvent{{Kind: subscribercore.LinkAck, Header: heads[0], After: heads[0].GetHead(), IsStalled: true}}
				},
				isDelivered: func(protocol.RelayID, int) bool { return false },
			}.runSample(t)
			require.Zero(t, sample.loss)
		})
	}
}

func TestFaultBeforeTheFirstFrameDoesNotConcealLoss(t *testing.T) {
	closed, stall := subscribercore.LinkEvent{Kind: subscribercore.LinkClosed}, subscribercore.LinkEvent{Kind: subscribercore.LinkStatus, IsStalled: true}
	for name, answerFirstDial := range map[string]func(subscribercore.LinkEvent) []subscribercore.LinkEvent{
		"no fault": func(ack subscribercore.LinkEvent) []subscribercore.LinkEvent { return []subscribercore.LinkEvent{ack} },
		"refusal":  func(subscribercore.LinkEvent) []subscribercore.LinkEvent { return []subscribercore.LinkEvent{closed} },
		"close": func(ack subscribercore.LinkEvent) []subscribercore.LinkEvent {
			return []subscribercore.LinkEvent{ack, closed}
		},
		"stall": func(ack subscribercore.LinkEvent) []subscribercore.LinkEvent {
			return []subscribercore.LinkEvent{ack, stall}
		},
		"stalled acknowledgement": func(ack subscribercore.LinkEvent) []subscribercore.LinkEvent {
			ack.IsStalled = true
			return []subscribercore.LinkEvent{ack}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSample := func(isDropped func(index int) bool) *Sample {
				return relayScript{
					answerDial: func(relay protocol.RelayID, dialCount int, head wire.Header) []subscribercore.LinkEvent {
						ack := subscribercore.LinkEvent{Kind: subscribercore.LinkAck, Header: head, After: head.GetHead()}
						if relay == scriptedTarget && dialCount == 1 {
							return answerFirstDial(ack)
						}
						return []subscribercore.LinkEvent{ack}
					},
					isDelivered: func(relay protocol.RelayID, index int) bool { return relay != scriptedTarget || !isDropped(index) },
				}.runSample(t)
			}
			require.EqualValues(t, 1, runSample(func(index int) bool { return index == 5 }).getLoss(classRelay))
			require.True(t, runSample(func(int) bool { return true }).hasLoss())
			require.Zero(t, runSample(func(int) bool { return false }).loss)
		})
	}
}

func TestFallInDeliveriesDoesNotTurnAllowedLossIntoEvidence(t *testing.T) {
	const deliveries, exposure = 300_000, 0.02
	allowed := allowances{startedAt: scriptStart, periodLength: 300 * time.Second}
	process, random := evidence{weights: windowClasses[freshSampler].weights}, rand.New(rand.NewPCG(1, 2))
	allowed.recordDeliveries(scriptStart, deliveries)
	for range deliveries / 100 / 2 { // The allowed loss of half an epoch.
		if sample := (&Sample{openedAt: scriptStart, exposure: exposure}); random.Float64() < exposure {
			sample.loss[measureAnchored][classRelay] = 1
			process.addSample(sample, &allowed)
		}
	}
	require.Less(t, process.getLogValue(classRelay, &allowed), 0.0)
	for elapsed := 299 * time.Second; elapsed < time.Hour; elapsed += 100 * time.Second {
		allowed.recordDeliveries(scriptStart.Add(elapsed), deliveries/100)
		require.Less(t, process.getLogValue(classRelay, &allowed), math.Log(jurorThreshold), "after %s", elapsed)
	}
}

func TestTicketsOfAReplacedServiceKeyAreNoEvidenceOfDowntime(t *testing.T) {
	audited := suspect{streams: []*apiv1.AuditStream{{StreamId: 1, ServiceKey: []byte{2}}}}
	require.True(t, audited.hasStream(&apiv1.AuditStream{StreamId: 1, ServiceKey: []byte{2}}))
	require.False(t, audited.hasStream(&apiv1.AuditStream{StreamId: 1, ServiceKey: []byte{1}}))
}
