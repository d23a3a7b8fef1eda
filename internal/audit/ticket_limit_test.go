package audit

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

func newLimitedTickets(batchLimits ...uint32) (limited Ticket) {
	for _, limit := range batchLimits {
		limited.Series = append(limited.Series, &apiv1.Ticket{RelayId: uint32(scriptedTarget), BatchLimit: limit})
	}
	return limited
}

func TestSampleShowsEachTicketAndEndsWithTheLast(t *testing.T) {
	model := sampleModel{stream: modelStream{frameInterval: 100 * time.Millisecond}, tickets: newLimitedTickets(48, 192)}
	sample := model.runCustomWindow(window{duration: time.Minute, meanMessages: 600, maxBatches: 1000}, 0)
	require.False(t, sample.hasLoss())
	require.EqualValues(t, 192/2, sample.delivered.frames)
}

func TestRenewedTicketReplacesTheSeries(t *testing.T) {
	sample := &Sample{
		meter:  sampleMeter{funds: newBudget(testCapacity)},
		Target: &apiv1.RelayEndpoint{RelayId: uint32(scriptedTarget)}, Ticket: newLimitedTickets(48, 192),
		timing: subscribercore.Timing{EpochLength: testEpochLength, Deadline: modelDeadline},
	}
	opened, renewed := sample.Tick(scriptStart)[0], new(apiv1.Ticket)
	require.EqualValues(t, 48, opened.Ticket.BatchLimit)
	require.Equal(t, []LinkAction{{Kind: RenewLinkTicket, Link: opened.Link, Relay: scriptedTarget, Ticket: renewed}}, sample.ReplaceTickets(renewed))
	require.Same(t, renewed, sample.selectTicket(scriptedTarget))
	require.Same(t, renewed, sample.selectTicket(modelControls[0]))
}

func TestAgeingAsABackupLinkUsesNoTicket(t *testing.T) {
	const age = testEpochLength / 4
	aged := window{age: age, isBackup: true, duration: 8 * time.Second, meanMessages: 8, maxBatches: 64}
	model := sampleModel{stream: modelStream{frameInterval: time.Second}, tickets: newLimitedTickets(ticket.FirstBatchLimit)}
	served := model.runCustomWindow(aged, 0)
	require.GreaterOrEqual(t, served.delivered.frames, aged.meanMessages)
	require.False(t, served.hasLoss())

	model.target.skips = []timeRange{{age + 2*time.Second, age + 4*time.Second}}
	require.EqualValues(t, 2, model.runCustomWindow(aged, 0).getLoss(classRelay))
}

func TestPairedSampleWithLimitedTicketsCountsEachLateBatch(t *testing.T) {
	// Only the batches of the window's second half are late.
	model := sampleModel{stream: modelStream{frameInterval: time.Second}, target: modelRelay{getUpstreamDelay: func(publishedAt time.Duration) time.Duration {
		if publishedAt < 4*time.Second {
			return modelDeadline / 2
		}
		return max(0, 2*modelDeadline-max(0, publishedAt-8*time.Second))
	}}}
	expected := model.runWindow(0, true).getLoss(classPath)
	require.Greater(t, expected, 1.0)
	model.tickets = newLimitedTickets(ticket.FirstBatchLimit)
	model.tickets.ControlTickets = []*apiv1.Ticket{{RelayId: uint32(modelControls[0]), BatchLimit: ControlBatchLimit}}
	require.Equal(t, expected, model.runWindow(0, true).getLoss(classPath))
}

func TestOutageCountsWhenARedialPassesTheLastTicket(t *testing.T) {
	// The stream advances by more than the ticket covers during each dial.
	model := sampleModel{stream: modelStream{frameInterval: time.Millisecond}, tickets: newLimitedTickets(ticket.FirstBatchLimit)}
	model.target = modelRelay{isSilent: true, connectionTimeout: time.Millisecond}
	require.Positive(t, model.runWindow(0, false).getLoss(classPath))

	model.target = modelRelay{outages: []timeRange{{3*modelRoundTrip + time.Millisecond, 4 * modelRoundTrip}}}
	require.False(t, model.runWindow(0, false).hasLoss(), "one reset")
}

func TestControlConfirmsADeclaredGapForALimitedTicket(t *testing.T) {
	declaring := modelRelay{skips: []timeRange{{2 * time.Second, 3 * time.Second}}, declaresSkips: true}
	model := sampleModel{stream: modelStream{frameInterval: time.Second}, target: declaring, tickets: newLimitedTickets(ticket.FirstBatchLimit)}
	require.EqualValues(t, 1, model.runWindow(0, false).getLoss(classDeclared))

	model.control = declaring
	require.False(t, model.runWindow(0, false).hasLoss(), "the publisher has discarded the batch")
}

// The relay closes the first link after its acknowledgement. The head in each later one is beyond the sample's tickets.
func TestRelayMayPauseButNotCloseALinkWithoutATicket(t *testing.T) {
	for _, closesEveryLink := range []bool{false, true} {
		sample := &Sample{
			meter:  sampleMeter{funds: newBudget(testCapacity)},
			Target: &apiv1.RelayEndpoint{RelayId: uint32(scriptedTarget)}, Ticket: Ticket{Controls: []protocol.RelayID{2}, Series: newLimitedTickets(2).Series},
			window: window{duration: time.Second, meanMessages: 2, maxBatches: 64, isBrief: true},
			timing: subscribercore.Timing{EpochLength: testEpochLength, Deadline: 2 * time.Second},
		}
		var actions []LinkAction
		for now := scriptStart; !sample.IsDone(); now = now.Add(100 * time.Millisecond) {
			due := append(actions, sample.Tick(now)...)
			actions = nil
			for _, action := range slices.DeleteFunc(due, func(action LinkAction) bool { return action.Kind != OpenLink }) {
				head, isTarget := newScriptedBatch(int(now.Sub(scriptStart)/time.Second)), action.Relay == scriptedTarget
				ack := subscribercore.LinkEvent{Kind: subscribercore.LinkAck, Header: head, After: max(action.Mode.After, newScriptedBatch(0).GetHead())}
				actions = append(actions, sample.Step(now, action.Link, ack)...)
				if isTarget && (closesEveryLink || sample.outage.referenceAt.IsZero()) {
					actions = append(actions, sample.Step(now, action.Link, subscribercore.LinkEvent{Kind: subscribercore.LinkClosed})...)
				}
			}
		}
		require.Equal(t, closesEveryLink, sample.hasLoss())
	}
}

func TestTicketPriceCoversItsBatchLimit(t *testing.T) {
	limits, _ := ticket.ListBatchLimits(0)
	var violation error
	if price := GetTicketPrice(1, limits[0]); price < float64(limits[0]) {
		violation = fmt.Errorf("a ticket for %d batches costs %.0f messages", limits[0], price)
	}
	expectedfailure.Require(t, "audit-tickets-exceed-their-price", violation, "a ticket for 48 batches costs")
}
