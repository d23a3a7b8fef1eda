package audit

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// modelPosition is one stream of the accused.
type modelPosition struct {
	stream          modelStream
	relay           modelRelay
	subscriberCount uint32
	// isRateExpired is true for a publisher that runs without the ledger.
	isRateExpired bool
}

// newPositions returns streamCount streams of a message every 2 s, with 100 subscribers in all, or one each.
func newPositions(streamCount int, relay modelRelay) []modelPosition {
	return slices.Repeat([]modelPosition{{stream: modelStream{frameInterval: 2 * time.Second}, relay: relay, subscriberCount: uint32(max(1, 100/streamCount))}}, streamCount)
}

// auditModel runs one Core against scriptedTarget, with the production Sample.
type auditModel struct {
	eventQueue
	positions []modelPosition
	random    *rand.Rand
	core      Core
	// otherRelayCount relays without streams share a watcher's attention. lacksTickets makes the issuer refuse.
	otherRelayCount int
	lacksTickets    bool
	// lacksRoute makes the auditor's own host the cause of each failed dial.
	lacksRoute bool
	// failedLookupRate is the share of samples and handshakes without a route. The relay refuses every dial of
	// refusedSampleRate of the other samples.
	failedLookupRate, refusedSampleRate float64
	// dialFailureRate is the share of the single dials of a refusing WebSocket URL that have no route.
	dialFailureRate float64
	// isOutageShared makes a fifth of the other relays unreachable whenever the accused is.
	isOutageShared bool
	// adjustRun, when set, changes the model of each sample. getEndpoint is that of sampleModel.
	adjustRun   func(*sampleModel)
	getEndpoint func(at time.Duration) *apiv1.RelayEndpoint
	// observeStep, when set, is called after each step.
	observeStep func()

	// pool stands for the ledger's budget, which poolCapacity earns.
	pool         rules.AuditAccount[float64]
	poolCapacity float64
	// deadline is that of each stream. The default is modelDeadline.
	deadline time.Duration
	// isLedgerDown leaves each SettleBudget unanswered.
	isLedgerDown bool

	bodies []*apiv1.TransactionBody
	// target is the ledger's answer from reportedAt on.
	target     *apiv1.AuditTarget
	reportedAt time.Duration
}

func newAuditModel(positions []modelPosition, seed int) *auditModel {
	return &auditModel{positions: positions, random: rand.New(rand.NewPCG(uint64(seed), 1))}
}

func (m *auditModel) newConfig() Config {
	return Config{EpochLength: testEpochLength, Self: 2, Random: rand.New(rand.NewPCG(m.random.Uint64(), 2))}
}

// getTarget has the messages of the epoch before the publisher's last report.
func (m *auditModel) getTarget() *apiv1.AuditTarget {
	reportedAt := m.now.Truncate(getRefreshInterval(testEpochLength))
	if m.target != nil && reportedAt == m.reportedAt {
		return m.target
	}
	m.target, m.reportedAt = &apiv1.AuditTarget{Relay: &apiv1.RelayEndpoint{RelayId: uint32(scriptedTarget)}}, reportedAt
	for index, position := range m.positions {
		getHead := func(at time.Duration) uint64 {
			return uint64(position.stream.getHeader(modelRelay{}.findLatestFrame(position.stream, at)).GetHead())
		}
		end := min(reportedAt, cmp.Or(position.stream.stoppedAt, never))
		m.target.Streams = append(m.target.Streams, &apiv1.AuditStream{
			StreamId: uint32(index + 1), SponsorId: 1, SubscriberCount: position.subscriberCount, DeadlineMs: cmp.Or(m.deadline, modelDeadline).Milliseconds(),
			MessagesPerEpoch: getHead(end) - getHead(end-testEpochLength), IsRateExpired: end < reportedAt || position.isRateExpired,
		})
	}
	return m.target
}

func (m *auditModel) sendEventAt(at time.Duration, event Event) {
	m.scheduleAt(at, func() { m.stepCore(event) })
}

func (m *auditModel) drawFailure(rate float64) bool { return rate > 0 && m.random.Float64() < rate }

func (m *auditModel) stepCore(event Event) {
	for _, action := range m.core.Step(m.getTime(), event) {
		answeredAt := m.now + modelRoundTrip
		switch action := action.(type) {
		case FetchTarget:
			fetched := TargetFetched{Relay: action.Relay, Target: new(apiv1.AuditTarget)}
			if action.Relay == scriptedTarget {
				if fetched.Target = m.getTarget(); m.getEndpoint != nil {
					fetched.Target = &apiv1.AuditTarget{Relay: m.getEndpoint(m.now), Streams: fetched.Target.Streams}
				}
			}
			m.sendEventAt(answeredAt, fetched)
		case FetchTickets:
			fetched := TicketsFetched{Request: action}
			if !m.lacksTickets {
				fetched.Tickets = slices.Repeat([]Ticket{{Credential: true, Controls: modelControls}}, len(action.Orders))
			}
			m.sendEventAt(answeredAt, fetched)
		case RunSample:
			position := m.positions[action.Sample.Stream.GetStreamId()-1]
			run := sampleModel{stream: position.stream, target: position.relay, random: m.random, getEndpoint: m.getEndpoint}
			if m.adjustRun != nil {
				m.adjustRun(&run)
			}
			run.now, run.handleProgress = m.now, func(at time.Duration, progress SampleProgressed) { m.sendEventAt(at, progress) }
			hasFailedLookup := m.drawFailure(m.failedLookupRate)
			if hasFailedLookup || m.drawFailure(m.refusedSampleRate) {
				run.target.outages = []timeRange{{0, never}}
			}
			run.failsLookup = func(time.Duration) bool { return len(run.target.outages) > 0 && m.drawFailure(m.dialFailureRate) }
			action.Sample.LacksRoute = run.runSample(action.Sample).LacksRoute || m.lacksRoute || hasFailedLookup
			m.sendEventAt(run.now, SampleEnded(action))
		case AttemptHandshake:
			_, isDown := findRange(m.positions[0].relay.outages, m.now)
			m.sendEventAt(answeredAt, HandshakeEnded{Relay: action.Relay, IsUnreachable: isDown})
		case SendProbe:
			_, isDown := findRange(m.positions[0].relay.outages, m.now)
			m.sendEventAt(answeredAt, ProbeEnded{Relay: action.Relay, IsUnreachable: isDown && !m.lacksRoute})
		case SurveyRelays:
			ended := SurveyEnded{Accused: action.Accused, AttemptCount: action.Count}
			if _, isDown := findRange(m.positions[0].relay.outages, m.now); isDown && m.isOutageShared {
				ended.FailedCount = action.Count / 5
			}
			m.sendEventAt(answeredAt, ended)
		case SettleBudget:
			if m.isLedgerDown {
				continue
			}
			m.pool.ChargeMessages(float64(action.Charge.GetMessageCount()), 0)
			m.sendEventAt(m.now, BudgetSettled{Request: action, Capacity: m.poolCapacity, Balance: m.pool.GetBalance(m.poolCapacity)})
		case Submit:
			m.bodies = append(m.bodies, action.Body)
		}
	}
	if m.observeStep != nil {
		m.observeStep()
	}
}

// runUntil stops at end, or at the first transaction for which isFinal is true, which it returns.
func (m *auditModel) runUntil(end time.Duration, isFinal func(*apiv1.TransactionBody) bool) *apiv1.TransactionBody {
	m.scheduleAt(end, func() {})
	for m.bodies = nil; m.now < end; m.bodies = nil {
		m.runNextEvent(m.core.GetWakeTime(), func() { m.stepCore(Tick{}) })
		if index := slices.IndexFunc(m.bodies, isFinal); index >= 0 {
			return m.bodies[index]
		}
	}
	return nil
}

// startWatcher gives core a budget for deliveries on each tick, and a report in each of reportTimes.
func (m *auditModel) startWatcher(core Core, network NetworkUpdated, reportTimes []time.Duration) {
	m.core, network.Positions, m.poolCapacity = core, []Position{{Relay: scriptedTarget}}, testPoolShare*float64(network.WatchedDeliveries)
	for index := range m.otherRelayCount {
		network.Positions = append(network.Positions, Position{Relay: protocol.RelayID(10 + index)})
	}
	for at := time.Duration(0); at < testWindow; at += getRefreshInterval(testEpochLength) {
		m.sendEventAt(at, network)
		m.scheduleAt(at, func() { m.pool.EndTick(m.poolCapacity) })
	}
	for index, at := range reportTimes {
		report := newTestReport(uint32(scriptedTarget), index)
		report.Ticket.StreamId, report.Unavailable = uint32(1+index%len(m.positions)), index%2 == 1
		m.sendEventAt(at+time.Millisecond, LossReported{Receipt: report})
	}
}

// listTimes returns the multiples of interval from start to end.
func listTimes(start, end, interval time.Duration) (times []time.Duration) {
	for ; start < end; start += interval {
		times = append(times, start)
	}
	return times
}

// newJuryCase returns a case whose first jury has just been drawn, with seatMessages for the modelled juror.
func newJuryCase(hint *apiv1.SamplingHint, seatMessages uint32) *apiv1.Case {
	return &apiv1.Case{
		Id: 1, AccusedId: uint32(scriptedTarget), Status: apiv1.CaseStatus_CASE_STATUS_VOTING, SamplingHint: hint, RulesVersion: 4,
		Panels: []*apiv1.Panel{{Kind: apiv1.PanelKind_PANEL_KIND_FIRST_JURY, Task: apiv1.PanelTask_PANEL_TASK_SAMPLE, Seats: []uint32{2, 3}, SeatMessageBudget: seatMessages}},
	}
}

// runSeat returns the ballot of a new juror on the last panel of record, and whether it finds a fault. The accused announces
// the first outage that is no longer than a restart.
func (m *auditModel) runSeat(record *apiv1.Case) (ballot *apiv1.CastVote, isAdverse bool) {
	record = record.CloneVT()
	end := m.now + court.GetVotingPeriod(record, apiv1.PanelKind_PANEL_KIND_FIRST_JURY, testEpochLength)
	if record.Panels[0].CountsFromMs = m.getTime().UnixMilli(); record.GetSamplingHint().GetIsAged() {
		record.Panels[0].CountsFromMs += rules.GetSampleAge(testEpochLength).Milliseconds()
	}
	m.core, m.pending = NewJuror(m.newConfig()), nil
	m.sendEventAt(m.now, CaseUpdated{Case: record, Deadline: scriptStart.Add(end)})
	for _, position := range m.positions[:min(1, len(m.positions))] {
		if index := slices.IndexFunc(position.relay.outages, func(outage timeRange) bool {
			return outage.end > m.now && outage.end-outage.start >= restartDuration/2 && outage.end-outage.start <= restartDuration
		}); index >= 0 {
			announced, announcedAt := record.CloneVT(), position.relay.outages[index].end+time.Second
			announced.Panels[0].RestartedAtMs = scriptStart.Add(announcedAt).UnixMilli()
			m.sendEventAt(announcedAt, CaseUpdated{Case: announced, Deadline: scriptStart.Add(end)})
		}
	}
	ballot = m.runUntil(end, func(*apiv1.TransactionBody) bool { return true }).GetCastVote()
	return ballot, ballot.GetFinding() == apiv1.Finding_FINDING_GUILTY || ballot.GetFinding() == apiv1.Finding_FINDING_UNAVAILABLE
}

// runCase takes one seat's ballots for confirmations, and reports whether they eject: a first jury, one that lengthens a
// short window, and the follow-up.
func (m *auditModel) runCase(record *apiv1.Case) bool {
	var confirmations []*apiv1.DowntimePeriod
	for {
		startMs := m.getTime().UnixMilli()
		ballot, isAdverse := m.runSeat(record)
		period := ballot.GetSamples().GetDowntime()
		if period == nil || period.LacksRoute {
			return isAdverse && period == nil
		} else if court.ExceedsExcusedOutages(confirmations, period, testEpochLength) {
			return true
		} else if confirmations = append(confirmations, period); len(confirmations) == 3 {
			return false
		}
		if window, _ := rules.FindFollowUpWindow(confirmations, testEpochLength); len(confirmations) > 1 || !window.IsTooShortFor(period.EndedAtMs-startMs, testEpochLength) {
			m.now = max(m.now, time.UnixMilli(window.FromMs).Sub(scriptStart))
		}
	}
}
