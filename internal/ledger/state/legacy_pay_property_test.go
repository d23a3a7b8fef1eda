package state_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
)

// The values that docs/ledger-rules.md gives for epochLength.
const (
	payEpochMs, payRoundMs, payIntervalMs, payGraceMs = 600_000, 2000, 10_000, 33_000

	payRelayCount, paySeedCount = 7, 100
	// maxPayRate bounds a stream's pay for one position and millisecond.
	maxPayRate = 3
)

// payStep is the time between two seals, or its part on one side of an epoch's end, as one relay spent it.
type payStep struct {
	durationMs int64
	// values has the pay for the whole step, for each stream on which the relay held a position.
	values                               map[uint32]int64
	isStopped, isInterrupted, isObserved bool
}

type payRelay struct {
	stoppedUntilMs, nextKeepaliveMs int64
	// lastStop is nil for a relay that reports no downtime.
	lastStop *apiv1.Period
	// silence holds the steps since the last recorded keepalive.
	silence []payStep
	// By stream.
	minPay, maxPay map[uint32]int64
	downtimeMs     int64
	reportedMs     int64
}

// faultModel bounds each relay's pay from what really happened. It reads only routes and unobserved periods from the ledger.
type faultModel struct {
	*statetest.Network
	random *rand.Rand
	relays map[uint32]*payRelay
	// rates has, for each stream, its pay for one position and millisecond in this epoch, and nextRates in later ones.
	rates, nextRates map[uint32]int64
	records          []*apiv1.ServiceRecord
	// delayedReports holds, by round, the presence reports that arrive after it. It is nil if every report arrives at once.
	delayedReports map[protocol.Round][]func()
}

func (m *faultModel) createStream(relayCount uint32) {
	name := fmt.Sprint("stream ", m.GetStreamCount())
	streamID := uint32(m.CreateStreams(newOrder(name, relayCount, uint64(relayCount)*payEpochMs, 1<<34))[0])
	m.rates[streamID], m.nextRates[streamID] = 1, 1
}

// changeStreams leaves stream 1, which every relay holds, as it is.
func (m *faultModel) changeStreams() {
	streamID := uint32(1 + m.random.IntN(m.GetStreamCount()))
	changed := m.GetStream(protocol.StreamID(streamID))
	switch {
	case streamID == 1 || len(changed.RelayIds) == 0:
		m.createStream(uint32(3 + m.random.IntN(3)))
	case m.random.IntN(2) == 0:
		m.MustSubmit(sponsor, &apiv1.CloseStream{StreamId: streamID})
	default:
		m.nextRates[streamID] = 1 + m.random.Int64N(maxPayRate)
		payPerEpoch := uint64(m.nextRates[streamID]) * uint64(changed.Settings.RelayCount) * payEpochMs
		m.MustSubmit(sponsor, &apiv1.UpdateStreams{Updates: []*apiv1.StreamUpdate{{StreamId: streamID, PayPerEpoch: &payPerEpoch}}})
	}
}

// runStep seals a round after durationMs, and then records the keepalives that are due.
func (m *faultModel) runStep(durationMs int64, isInterrupted bool) {
	startMs, epochEndMs := int64(m.GetTime()), int64(m.GetNextEpochEnd())
	endMs, holders := startMs+durationMs, map[uint32][]uint32{}
	for streamID := range m.rates {
		holders[streamID] = slices.Clone(m.GetStream(protocol.StreamID(streamID)).RelayIds)
	}
	if isInterrupted {
		m.RecordInterruption()
	}
	m.SealAndReveal(protocol.Timestamp(endMs))
	m.addSteps(startMs, min(endMs, epochEndMs), holders, isInterrupted)
	if endMs >= epochEndMs {
		m.rates = maps.Clone(m.nextRates)
	}
	if endMs > epochEndMs {
		m.addSteps(epochEndMs, endMs, holders, isInterrupted)
	}
	for relayID := uint32(1); relayID <= payRelayCount; relayID++ {
		relay := m.relays[relayID]
		if isInterrupted {
			relay.nextKeepaliveMs = endMs + m.random.Int64N(payIntervalMs)
		}
		if relay.stoppedUntilMs <= endMs && relay.nextKeepaliveMs <= endMs {
			m.reportKeepalive(protocol.RelayID(relayID))
			relay.nextKeepaliveMs = endMs + payIntervalMs
			relay.endSilence()
		}
	}
	for _, applyReport := range m.delayedReports[m.GetSealedRound()] {
		applyReport()
	}
}

// reportKeepalive adds a second node's report of the keepalive to delayedReports, with a delay of up to two graces.
func (m *faultModel) reportKeepalive(relayID protocol.RelayID) {
	downtime := &apiv1.ReportedDowntime{RelayId: uint32(relayID), Period: m.relays[uint32(relayID)].lastStop.CloneVT()}
	m.RecordDatedPresence([]protocol.RelayID{relayID}, nil, downtime)
	if m.delayedReports != nil {
		date, round := getReportDate(m.Network, 0), m.GetSealedRound()+protocol.Round(m.random.IntN(2*payGraceMs/payRoundMs))
		m.delayedReports[round] = append(m.delayedReports[round], func() { m.RecordDatedPresence([]protocol.RelayID{relayID}, date, downtime) })
	}
}

// addSteps appends the time from startMs up to endMs to each relay's silence.
func (m *faultModel) addSteps(startMs, endMs int64, holders map[uint32][]uint32, isInterrupted bool) {
	isObserved := !slices.ContainsFunc(m.GetStatus().UnobservedPeriods, func(period *apiv1.Period) bool { return period.StartMs <= startMs && endMs <= period.EndMs })
	for relayID := uint32(1); relayID <= payRelayCount; relayID++ {
		relay, values := m.relays[relayID], map[uint32]int64{}
		for streamID, relayIDs := range holders {
			if slices.Contains(relayIDs, relayID) {
				values[streamID] = m.rates[streamID] * (endMs - startMs)
			}
		}
		isStopped := relay.stoppedUntilMs > startMs
		if isStopped && relay.lastStop != nil {
			if relay.lastStop.EndMs < startMs {
				relay.lastStop.StartMs = startMs
			}
			relay.lastStop.EndMs = endMs
		}
		relay.silence = append(relay.silence, payStep{endMs - startMs, values, isStopped, isInterrupted, isObserved})
		if !isObserved && !isStopped {
			m.addRecords(relayID, startMs, endMs)
			relay.reportedMs += endMs - startMs
		}
	}
}

// addRecords describes the period in three overlapping parts, and names every stream whether or not the relay was on it.
func (m *faultModel) addRecords(relayID uint32, startMs, endMs int64) {
	splitMs := startMs + m.random.Int64N(endMs-startMs)
	for _, period := range []*apiv1.Period{{StartMs: startMs, EndMs: splitMs}, {StartMs: splitMs, EndMs: endMs}, {StartMs: (startMs + splitMs) / 2, EndMs: (splitMs + endMs) / 2}} {
		m.records = append(m.records, &apiv1.ServiceRecord{RelayId: relayID, StreamIds: slices.Sorted(maps.Keys(m.rates)), Period: period})
	}
}

func (m *faultModel) submitRecords() {
	if len(m.records) > 0 {
		m.random.Shuffle(len(m.records), func(left, right int) { m.records[left], m.records[right] = m.records[right], m.records[left] })
		m.MustSubmit(publisher, &apiv1.ReportService{Records: m.records})
		m.records = nil
	}
}

// endSilence adds the silence to the bounds. A stop's downtime lasts until the next recorded keepalive. If an interruption
// of the ledger precedes the stop in the same silence, it starts there, unless the relay reports its downtime.
func (r *payRelay) endSilence() {
	hasStop := slices.ContainsFunc(r.silence, func(step payStep) bool { return step.isStopped })
	var isDown, isInterrupted bool
	// stoppedMs leaves out the delay of late rounds, which does not count toward the grace.
	var stoppedMs int64
	stoppedValues := map[uint32]int64{}
	for _, step := range r.silence {
		isDown = isDown || hasStop && (step.isStopped || step.isInterrupted && r.lastStop == nil)
		isInterrupted = isInterrupted || step.isInterrupted
		if isDown && step.isObserved {
			r.downtimeMs += step.durationMs
		}
		if step.isStopped && step.isObserved {
			stoppedMs += min(step.durationMs, payRoundMs)
		}
		for streamID, value := range step.values {
			if !isDown || !step.isObserved && !step.isStopped {
				r.minPay[streamID] += value
			}
			if !step.isStopped {
				r.maxPay[streamID] += value
			} else if step.isObserved {
				stoppedValues[streamID] += value
			}
		}
	}
	// A stop beyond the grace is paid up to the missed keepalive and for one interval before the return. An interruption
	// can postpone the first, up to one interval before the end of the grace.
	maxPaidMs, graceMs := int64(2*payIntervalMs+payRoundMs), int64(payGraceMs+payRoundMs)
	if isInterrupted {
		maxPaidMs, graceMs = payGraceMs, graceMs+payIntervalMs
	}
	for streamID, value := range stoppedValues {
		if stoppedMs > graceMs && streamID == 1 {
			value = min(value, maxPaidMs)
		} else if stoppedMs > graceMs {
			value = min(value, maxPaidMs*maxPayRate)
		}
		r.maxPay[streamID] += value
	}
	r.silence = nil
}

// mayInterrupt leaves every running relay the time to reconnect within the grace.
func (m *faultModel) mayInterrupt() bool {
	for _, relay := range m.relays {
		if len(relay.silence) > 8 && !slices.ContainsFunc(relay.silence, func(step payStep) bool { return step.isStopped }) {
			return false
		}
	}
	return true
}

// runFaults makes faults ten times as frequent near an epoch's end and just after another fault.
func (m *faultModel) runFaults(t *testing.T, stepCount int) {
	stepsSinceFault := 0
	for step := range stepCount {
		nowMs, eventRange := int64(m.GetTime()), 400
		if stepsSinceFault++; stepsSinceFault < 8 || int64(m.GetNextEpochEnd())-nowMs < payGraceMs {
			eventRange = 40
		}
		switch event := m.random.IntN(eventRange); {
		case event == 0 && m.mayInterrupt():
			m.runStep(payGraceMs+2*payRoundMs+m.random.Int64N(payEpochMs<<m.random.IntN(2)), true)
			stepsSinceFault = 0
		case event == 1 && m.mayInterrupt():
			m.runStep(payRoundMs+m.random.Int64N(payGraceMs), true)
			stepsSinceFault = 0
		case event == 2:
			m.relays[uint32(1+m.random.IntN(payRelayCount))].stoppedUntilMs = nowMs + m.random.Int64N(payGraceMs<<m.random.IntN(4))
			stepsSinceFault = 0
		case event < 7:
			m.changeStreams()
		}
		m.runStep(payRoundMs, false)
		if step%20 == 0 {
			m.submitRecords()
			m.State = forkNetwork(t, m.Network).State
		}
	}
}

func (m *faultModel) checkPay(t *testing.T) {
	paid := map[uint32]map[uint32]int64{}
	for relayID := range m.relays {
		paid[relayID] = map[uint32]int64{}
	}
	var observedMs int64
	settlements := m.ListSettlements()
	for _, settlement := range settlements {
		observedMs += payEpochMs - settlement.UnobservedMs
		for _, charge := range settlement.Charges {
			for index, relayID := range charge.RelayIds {
				paid[relayID][charge.StreamId] += int64(charge.RelayAmounts[index])
			}
		}
	}
	for relayID, relay := range m.relays {
		relay.endSilence()
		// Every share is a whole number, so no bound needs a tolerance. Positions do not overlap in the model, so the upper
		// bounds also exclude a second payment for the same time.
		for streamID := range m.rates {
			require.GreaterOrEqual(t, paid[relayID][streamID], relay.minPay[streamID], "pay of relay %d on stream %d", relayID, streamID)
			require.LessOrEqual(t, paid[relayID][streamID], relay.maxPay[streamID], "pay of relay %d on stream %d", relayID, streamID)
		}
		unpaidMs := sumUnpaidMs(m.Network, protocol.RelayID(relayID))
		require.LessOrEqual(t, unpaidMs, relay.downtimeMs, "unpaid time of relay %d", relayID)
		require.Equal(t, observedMs+relay.reportedMs, paid[relayID][1]+unpaidMs, "paid and unpaid time of relay %d", relayID)
	}
}

func TestPayMatchesTheModelUnderRandomFaults(t *testing.T) { checkFaultModels(t, false, false) }

func TestPayMatchesTheModelWithDelayedReports(t *testing.T) { checkFaultModels(t, true, false) }

func TestPayMatchesTheModelWithReportedDowntime(t *testing.T) { checkFaultModels(t, true, true) }

func checkFaultModels(t *testing.T, delaysReports, reportsDowntime bool) {
	for seed := range uint64(paySeedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m := &faultModel{
				Network: statetest.NewNetworkWithRules(t, epochLength, lastLegacyVersion), random: rand.New(rand.NewPCG(seed, 0)),
				relays: map[uint32]*payRelay{}, rates: map[uint32]int64{}, nextRates: map[uint32]int64{},
			}
			if delaysReports {
				m.delayedReports = map[protocol.Round][]func(){}
			}
			m.JoinRelays(payRelayCount, largeStake)
			m.MustSubmit(sponsor, &apiv1.Transfer{RecipientKey: publisher.Public().Bytes(), Amount: 1 << 30, RecipientChecked: true})
			for relayID := uint32(1); relayID <= payRelayCount; relayID++ {
				m.relays[relayID] = &payRelay{minPay: map[uint32]int64{}, maxPay: map[uint32]int64{}}
				if reportsDowntime {
					m.relays[relayID].lastStop = new(apiv1.Period)
				}
			}
			m.createStream(payRelayCount)
			m.Launch()
			m.runFaults(t, 500)
			for lastEpoch := m.GetEpoch() + 2; m.GetEpoch() < lastEpoch; {
				m.submitRecords()
				m.runStep(min(payRoundMs, m.GetNextEpochEnd().Sub(m.GetTime()).Milliseconds()), false)
			}
			m.checkPay(t)
			require.NoError(t, m.CheckInvariants())
		})
	}
}
