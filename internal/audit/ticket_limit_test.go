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

// The relay closes the first link after its acknowledgement. The head in each later one is beyond the sample's tickets.
func TestRelayMayPauseButNotCloseALinkWithoutATicket(t *testing.T) {
	for _, closesEveryLink := range []bool{false, true} {
		sample := &Sample{
			meter:  sampleMeter{funds: newBudget(testCapacity)},
			Target: &apiv1.RelayEndpoint{RelayId: uint32(scriptedTarget)}, Ticket: Ticket{Controls: []protocol.RelayID{2}},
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
				if isTarget && !sample.outage.referenceAt.IsZero() {
					actions = append(actions, sample.AwaitClose(now)...)
				}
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
