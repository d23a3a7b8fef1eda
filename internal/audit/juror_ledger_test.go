package audit

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// runSeatAcrossLedgerOutage steps a juror once a second, and returns its ballot with its time. The ledger
// is down in outage, which it adds to the panel's period of half an epoch.
func runSeatAcrossLedgerOutage(t *testing.T, panel *apiv1.Panel, outage timeRange, answerAction func(time.Duration, Action) Event) (*apiv1.CastVote, time.Duration) {
	const detectionDelay = 10 * time.Second
	panel.Seats, panel.SeatMessageBudget = []uint32{2, 3}, cmp.Or(panel.SeatMessageBudget, rules.JurySeatMessages)
	record := &apiv1.Case{Id: 1, AccusedId: uint32(scriptedTarget), Status: apiv1.CaseStatus_CASE_STATUS_VOTING, Panels: []*apiv1.Panel{panel}}
	juror := NewJuror(newTestConfig())
	for elapsed := time.Duration(0); elapsed < 10*testEpochLength; elapsed += time.Second {
		var event Event = CaseUpdated{Case: record, Deadline: scriptStart.Add(testEpochLength/2 + min(max(0, elapsed-outage.start), outage.end-outage.start))}
		_, isLedgerDown := findRange([]timeRange{outage}, elapsed)
		if isLedgerDown && elapsed-outage.start >= detectionDelay {
			event = LedgerStalled{Since: scriptStart.Add(outage.start)}
		} else if isLedgerDown {
			event = Tick{}
		}
		for events := []Event{event}; len(events) > 0; events = events[1:] {
			for _, action := range juror.Step(scriptStart.Add(elapsed), events[0]) {
				switch action := action.(type) {
				case Submit:
					return action.Body.GetCastVote(), elapsed
				case FetchTarget:
					fetched := TargetFetched{Relay: action.Relay}
					if !isLedgerDown {
						fetched.Target = &apiv1.AuditTarget{Streams: []*apiv1.AuditStream{{StreamId: 1, MessagesPerEpoch: 600, SubscriberCount: 50}}}
					}
					events = append(events, fetched)
				case FetchTickets:
					events = append(events, TicketsFetched{Request: action, Tickets: slices.Repeat([]Ticket{{Credential: true}}, len(action.Orders))})
				default:
					events = append(events, answerAction(elapsed, action))
				}
			}
		}
	}
	require.FailNow(t, "the juror did not vote")
	return nil, 0
}

func TestLedgerOutageAcquitsNobody(t *testing.T) {
	short, long := timeRange{100 * time.Second, 400 * time.Second}, timeRange{100 * time.Second, 5 * testEpochLength}
	// The accused skips batches only in the first seconds of the outage, or only after it.
	for outage, losses := range map[timeRange][]timeRange{short: {{short.start, short.start + 10*time.Second}, {short.end, never}}, long: {{long.end, never}}} {
		for _, loss := range losses {
			panel := &apiv1.Panel{Kind: apiv1.PanelKind_PANEL_KIND_SCREENING, Task: apiv1.PanelTask_PANEL_TASK_SAMPLE}
			ballot, votedAt := runSeatAcrossLedgerOutage(t, panel, outage, func(elapsed time.Duration, action Action) Event {
				sample, now := action.(RunSample).Sample, scriptStart.Add(elapsed)
				sample.openedAt, sample.endedAt, sample.servedAt, sample.delivered, sample.meter.sentCount = now, now, now, newCost(1), 3
				if _, isDropping := findRange([]timeRange{loss}, elapsed); isDropping {
					sample.loss[measureAnchored][classRelay] = 3
				}
				return SampleEnded{Sample: sample}
			})
			require.GreaterOrEqual(t, votedAt, outage.end)
			require.NotEqual(t, apiv1.Finding_FINDING_INNOCENT, ballot.GetFinding(), "outage %v, loss %v", outage, loss)
		}
	}
}
