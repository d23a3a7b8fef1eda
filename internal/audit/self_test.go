package audit

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// selfModel drives Self as a relay does: without controls, and with a target four times an epoch.
type selfModel struct {
	*Self
	*auditModel
	sampleCount int
	// exceededAt is when a result was first excessive, or never.
	exceededAt time.Duration
}

func (m *selfModel) Step(now time.Time, event Event) (actions []Action) {
	if fetched, isTickets := event.(TicketsFetched); isTickets {
		fetched.Tickets = slices.Repeat([]Ticket{{Credential: true}}, len(fetched.Tickets))
		event = fetched
	}
	for _, action := range m.Self.Step(now, event) {
		switch action := action.(type) {
		case SelfSampled:
			if action.IsExcessive {
				m.exceededAt = min(m.exceededAt, m.now)
			}
		case RunSample:
			m.sampleCount, actions = m.sampleCount+1, append(actions, action)
		case FetchTickets:
			actions = append(actions, action)
		}
	}
	return actions
}

// runSelf returns at end, or at the first excessive result.
func runSelf(streams []modelStream, relay modelRelay, end time.Duration, seed int) *selfModel {
	positions := make([]modelPosition, len(streams))
	for index, stream := range streams {
		positions[index] = modelPosition{stream: stream, relay: relay, subscriberCount: 11}
	}
	m := &selfModel{auditModel: newAuditModel(positions, seed), exceededAt: never}
	config := m.newConfig()
	config.Self = scriptedTarget
	m.Self, m.core = NewSelf(config), m
	for _, at := range listTimes(0, end, testEpochLength/4) {
		m.sendEventAt(at, TargetFetched{Relay: scriptedTarget, Target: m.getTarget()})
	}
	for m.now < end && m.exceededAt == never {
		m.runUntil(m.now+time.Second, func(*apiv1.TransactionBody) bool { return true })
	}
	return m
}

// listSlowStreams returns 30 streams with a mean of 0.15 messages a second, which is 50 deliveries a second in runSelf.
func listSlowStreams() (streams []modelStream) {
	for index := range 30 {
		streams = append(streams, modelStream{frameInterval: 3*time.Second + time.Duration(index)*330*time.Millisecond})
	}
	return streams
}

func TestSelfSeesTheEjectedLossBeforeAnyProof(t *testing.T) {
	t.Parallel()
	const faultAt, trialCount = time.Minute, 100
	for name, streams := range map[string][]modelStream{"slow": listSlowStreams(), "fast": {{frameInterval: 50 * time.Millisecond}}} {
		var durations []time.Duration
		for seed := range trialCount {
			durations = append(durations, runSelf(streams, modelRelay{skipRate: rules.EjectedLoss, skipsFrom: faultAt}, testEpochLength, seed).exceededAt-faultAt)
		}
		slices.Sort(durations)
		t.Logf("%s streams: least %v, median %v, longest %v", name, durations[0], durations[trialCount/2], durations[trialCount-1])
		// A proof needs the allowance with its margin for unreported traffic, and a third more.
		require.Less(t, durations[trialCount-1], scaleDuration(testEpochLength, selfLossEpochs*unreportedGrowth*4/3), name)
	}
}

func TestSelfToleratesTheAllowedLossAndEveryOutage(t *testing.T) {
	t.Parallel()
	outages := []timeRange{{time.Minute, 5 * time.Minute}}
	for name, relay := range map[string]modelRelay{
		"allowed loss":    {skipRate: rules.AllowedLoss},
		"one lost batch":  {skips: []timeRange{{time.Minute, time.Minute + time.Millisecond}}},
		"one lost second": {skips: []timeRange{{time.Minute, time.Minute + time.Second}}},
		"allowed burst":   {skips: []timeRange{{time.Minute, time.Minute + testEpochLength/100}}},
		"outage":          {outages: outages},
		"stall":           {stalls: outages},
		"lateness":        {lateRate: 0.5, lateDelay: 3 * modelDeadline},
		"refusals":        {refusalRate: 0.5},
	} {
		for seed := range 3 {
			require.Equal(t, never, runSelf(listSlowStreams(), relay, 4*testEpochLength, seed).exceededAt, name)
		}
	}
}

func TestSelfSamplesAtAConstantRateAndOnlyWithDeliveries(t *testing.T) {
	t.Parallel()
	const end = 7 * testEpochLength
	for _, streams := range [][]modelStream{listSlowStreams(), {{frameInterval: time.Millisecond}}} {
		require.InEpsilon(t, int(end/selfSampleInterval), runSelf(streams, modelRelay{}, end, 1).sampleCount, 0.1)
	}
	require.Zero(t, runSelf([]modelStream{{frameInterval: 30 * time.Second, heartbeatCount: 1 << 20}}, modelRelay{}, end, 1).sampleCount)
}
