package audit

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

// downtimeScript describes the accused of one seat. Its times are in epochs since the case opened.
type downtimeScript struct {
	// getLoss returns the share of the subscriptions that get nothing. At 1 handshakes fail too.
	getLoss func(epochs float64) float64
	// isShared makes a fifth of the other relays unreachable whenever the accused is.
	isShared bool
	// isOverdue gives the seat a second jury's allowance, in a case that has outlasted the excuses.
	isOverdue     bool
	seatMessages  uint32
	task          apiv1.PanelTask
	priorDowntime []*apiv1.DowntimePeriod
}

func (d downtimeScript) answerAction(now time.Time, action Action, random *rand.Rand) Event {
	loss := d.getLoss(now.Sub(scriptStart).Seconds() / testEpochLength.Seconds())
	switch action := action.(type) {
	case FetchTarget:
		return TargetFetched{Relay: action.Relay, Target: &apiv1.AuditTarget{Streams: []*apiv1.AuditStream{{StreamId: 1, MessagesPerEpoch: 600, SubscriberCount: 50}}}}
	case FetchTickets:
		return TicketsFetched{Request: action, Tickets: slices.Repeat([]Ticket{{Credential: true}}, len(action.Orders))}
	case AttemptHandshake:
		return HandshakeEnded{Relay: action.Relay, IsReachable: loss < 1, IsControlReachable: len(action.Controls) > 0}
	case SurveyRelays:
		survey := SurveyEnded{Accused: action.Accused, AttemptCount: action.Count}
		if d.isShared && loss == 1 {
			survey.FailedCount = action.Count / 5
		}
		return survey
	case RunSample:
		// A real sample confirms a failure only after a short outage has ended.
		sample, loss := action.Sample, d.getLoss(now.Sub(scriptStart).Seconds()/testEpochLength.Seconds()-0.02)
		if sample.openedAt, sample.endedAt, sample.cost = now, now, newCost(4); random.Float64() < loss {
			sample.loss[measureOpening][classPath], sample.outage = sample.window.meanMessages, outage{fault: subscribercore.FaultDisconnected, referenceAt: now}
		} else {
			sample.delivered, sample.servedAt = newCost(1), now
		}
		return SampleEnded(action)
	}
	return Tick{}
}

// runSeat returns the juror's ballot, and whether its downtime is enough to eject.
func (d downtimeScript) runSeat(seed uint64) (ballot *apiv1.CastVote, exceedsExcuse bool) {
	record := &apiv1.Case{
		Id: 1, AccusedId: uint32(scriptedTarget), Status: apiv1.CaseStatus_CASE_STATUS_VOTING, PriorDowntime: d.priorDowntime,
		SamplingHint: &apiv1.SamplingHint{IsTotal: true}, SuspectedSinceMs: scriptStart.UnixMilli(),
		Panels: []*apiv1.Panel{{
			Kind: apiv1.PanelKind_PANEL_KIND_FIRST_JURY, Task: max(d.task, apiv1.PanelTask_PANEL_TASK_SAMPLE), Seats: []uint32{2, 3}, SeatMessageBudget: cmp.Or(d.seatMessages, rules.DowntimeSeatMessages),
		}},
	}
	if d.isOverdue {
		record.SuspectedSinceMs, record.Panels[0].SeatMessageBudget = 1, 2*rules.DowntimeSeatMessages
	}
	random := rand.New(rand.NewPCG(seed, 0))
	juror := NewJuror(Config{EpochLength: testEpochLength, Self: 2, Random: random})
	// The ledger delays such a jury.
	now := scriptStart.Add(rules.GetDowntimeWatch(testEpochLength))
	period := 2 * testEpochLength
	if court.LacksSurveyBudget(record.Panels[0]) {
		period = court.GetVotingPeriod(record, apiv1.PanelKind_PANEL_KIND_FIRST_JURY, testEpochLength)
	}
	for events := []Event{CaseUpdated{Case: record, Deadline: now.Add(period)}}; ; events = events[1:] {
		if len(events) == 0 {
			now, events = juror.GetWakeTime(), []Event{Tick{}}
		}
		for _, action := range juror.Step(now, events[0]) {
			if submitted, isVote := action.(Submit); isVote {
				ballot = submitted.Body.GetCastVote()
				return ballot, ballot.GetSamples().GetDowntime() != nil && court.ExceedsExcuse(record, d.priorDowntime, ballot.GetSamples(), testEpochLength)
			}
			events = append(events, d.answerAction(now, action, random))
		}
	}
}

// getLossBetween returns loss from start to end, and otherwise 0.
func getLossBetween(epochs, start, end, loss float64) float64 {
	if epochs < start || epochs >= end {
		return 0
	}
	return loss
}

func getFlappingLoss(epochs float64) float64 {
	return getLossBetween(epochs*5-float64(int(epochs*5)), 0, 0.2, 1)
}

func TestOneJuryTellsUnexcusedFromExcusedDowntime(t *testing.T) {
	const seatCount = 100
	for name, c := range map[string]struct {
		getLoss   func(epochs float64) float64
		isExcused bool
	}{
		"a tenth of the subscriptions": {func(float64) float64 { return rules.EjectedLoss }, false},
		"a fifth of the time":          {getFlappingLoss, false},
		"the allowance":                {func(float64) float64 { return rules.AllowedLoss }, true},
		"the allowance, a restart and a later outage": {func(epochs float64) float64 {
			return max(rules.AllowedLoss, getLossBetween(epochs, 0.8, 0.85, 1), getLossBetween(epochs, 1.1, 1.5, 1))
		}, true},
		"an overload of one epoch and a later restart": {func(epochs float64) float64 {
			return getLossBetween(epochs, 0, 1, 0.4) + getLossBetween(epochs, 1.4, 1.45, 1)
		}, true},
	} {
		ejectingCount := 0
		for seed := range uint64(seatCount) {
			if _, exceedsExcuse := (downtimeScript{getLoss: c.getLoss}).runSeat(seed); exceedsExcuse {
				ejectingCount++
			}
		}
		if t.Logf("%s: %d of %d seats eject", name, ejectingCount, seatCount); c.isExcused {
			require.Zero(t, ejectingCount, name)
		} else {
			require.Greater(t, ejectingCount, seatCount*4/5, name)
		}
	}
}

func TestJurorReportsAFlappingOutageAsShared(t *testing.T) {
	const seatCount = 100
	getLoss := func(epochs float64) float64 { return getLossBetween(math.Mod(epochs, 0.1), 0, 0.01, 1) }
	witnessCount := 0
	for seed := range uint64(seatCount) {
		if ballot, _ := (downtimeScript{getLoss: getLoss, isShared: true, isOverdue: true}).runSeat(seed); ballot.GetUnreachableControlCount() == rules.ControlRelayCount/5 {
			witnessCount++
		}
	}
	t.Logf("%d of %d seats saw the shared outage", witnessCount, seatCount)
	require.GreaterOrEqual(t, witnessCount, seatCount*98/100)
}

func TestSecondVerdictOnAnOutageOutlastsTheExcuse(t *testing.T) {
	for task, priorMs := range map[apiv1.PanelTask]int64{apiv1.PanelTask_PANEL_TASK_SAMPLE: 300_000, apiv1.PanelTask_PANEL_TASK_CONNECT: 1000} {
		script := downtimeScript{getLoss: func(float64) float64 { return 1 }, task: task}
		first, exceedsExcuse := script.runSeat(1)
		require.True(t, first.GetIsUnreachable())
		require.False(t, exceedsExcuse)

		script.priorDowntime = []*apiv1.DowntimePeriod{{StartedAtMs: scriptStart.UnixMilli() - priorMs, EndedAtMs: scriptStart.UnixMilli(), DownMs: priorMs}}
		_, exceedsExcuse = script.runSeat(2)
		require.True(t, exceedsExcuse)
	}
}

func TestSeatWithoutBudgetSurveysOnlyBeforeAnEjection(t *testing.T) {
	script := downtimeScript{task: apiv1.PanelTask_PANEL_TASK_CONNECT, seatMessages: 24, isShared: true}
	script.getLoss = func(epochs float64) float64 { return getLossBetween(epochs, 0.5, 1.5, 1) }
	ballot, _ := script.runSeat(1)
	require.Equal(t, apiv1.Finding_FINDING_INNOCENT, ballot.GetFinding())

	script.getLoss = func(float64) float64 { return 1 }
	ballot, exceedsExcuse := script.runSeat(1)
	require.True(t, exceedsExcuse)
	require.EqualValues(t, rules.ControlRelayCount/5, ballot.GetUnreachableControlCount())
}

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
		audited.accusedAt[classPath] = scriptStart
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
