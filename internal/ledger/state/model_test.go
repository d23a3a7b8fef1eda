package state_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

const (
	modelEpochMs = 20_000
	// modelGrace is one round and the presence grace at that epoch length.
	modelGrace = 6250 * time.Millisecond
	// modelKeepaliveDeadlineMs is one presence interval and one round.
	modelKeepaliveDeadlineMs = 1250
	// An epoch that ends within modelServiceReportDelayMs of unobserved time is joined with the next one.
	modelServiceReportDelayMs = 11_000
)

// payModel recomputes every settlement in exact arithmetic. It sees only what a watcher sees: it reads a route
// again only when Outcome.Changes names it, and integrates the time of each assignment.
type payModel struct {
	t       *rapid.T
	network *statetest.Network
	// hasAbsences turns equality into an upper bound, because the model does not backdate absence.
	hasAbsences       bool
	timeMs            int64
	unobservedUntilMs int64
	settledEpoch      uint64
	routes            map[protocol.StreamID][]uint32
	isSlashed         map[uint32]bool
	deposits          map[uint32]uint64
	assignedMs        map[uint32]map[uint32]int64 // By stream, then by relay.
	carriedMs         map[uint32]map[uint32]int64 // The previous epoch's undecided time.
	// isEpochJoined is true if the previous epoch is joined with this one, so that the deposit covers their time alike.
	isEpochJoined bool
	// uncharged has the value of the assigned time of settled epochs, less the pay so far; by stream and relay.
	uncharged map[[2]uint32]float64
}

func (m *payModel) advanceTime(timeMs int64) {
	m.timeMs = max(m.timeMs, min(timeMs, m.unobservedUntilMs))
	for streamID, relayIDs := range m.routes {
		for _, relayID := range relayIDs {
			if relayID != 0 && timeMs > m.timeMs {
				m.assignedMs[uint32(streamID)][relayID] += timeMs - m.timeMs
			}
		}
	}
	m.timeMs = timeMs
}

// takeUndecidedTime advances to epochEndMs. Without absences it returns the assigned time after the keepalives that a late
// round made overdue, and leaves that out of assignedMs.
func (m *payModel) takeUndecidedTime(epochEndMs int64) map[uint32]map[uint32]int64 {
	if m.hasAbsences {
		m.advanceTime(epochEndMs)
		return nil
	}
	m.advanceTime(min(epochEndMs, m.timeMs+modelKeepaliveDeadlineMs))
	decidedMs, undecidedMs := m.assignedMs, map[uint32]map[uint32]int64{}
	for streamID := range decidedMs {
		undecidedMs[streamID] = map[uint32]int64{}
	}
	m.assignedMs = undecidedMs
	m.advanceTime(epochEndMs)
	m.assignedMs = decidedMs
	return undecidedMs
}

func (m *payModel) observe(outcome state.Outcome) {
	for _, event := range outcome.Events {
		if settlement := event.GetEpochSettled(); settlement != nil {
			undecidedMs := m.takeUndecidedTime(settlement.EpochEndMs)
			m.checkSettlement(settlement)
			m.carriedMs, m.isEpochJoined = undecidedMs, settlement.EpochEndMs < m.unobservedUntilMs+modelServiceReportDelayMs
		}
		if event.GetMembershipFrozen() != nil {
			m.advanceTime(event.TimeMs)
			for _, byRelay := range m.assignedMs {
				clear(byRelay)
			}
		}
	}
	m.advanceTime(int64(m.network.GetTime()))
	for _, streamID := range outcome.Changes.Streams {
		m.routes[streamID] = m.network.GetStream(streamID).RelayIds
		if m.assignedMs[uint32(streamID)] == nil {
			m.assignedMs[uint32(streamID)] = map[uint32]int64{}
		}
	}
	for _, event := range outcome.Events {
		if closed := event.GetCaseClosed(); closed.GetVerdict() == apiv1.Verdict_VERDICT_EJECTED_AND_SLASHED {
			m.isSlashed[closed.AccusedId] = true
		}
	}
}

func (m *payModel) checkSettlement(settlement *apiv1.Settlement) {
	m.settledEpoch++
	require.Equal(m.t, m.settledEpoch, settlement.Epoch)
	earnings, charges := map[uint32]uint64{}, map[uint32]*apiv1.StreamCharge{}
	for _, charge := range settlement.Charges {
		charges[charge.StreamId] = charge
	}
	for streamID, byRelay := range m.assignedMs {
		m.checkCharge(streamID, byRelay, charges[streamID])
		for index, relayID := range charges[streamID].GetRelayIds() {
			earnings[relayID] += charges[streamID].RelayAmounts[index]
		}
	}
	for _, payment := range settlement.Payments {
		require.Equal(m.t, earnings[payment.RelayId], payment.Amount, "a second payment would find no earnings")
		delete(earnings, payment.RelayId)
	}
	require.Empty(m.t, earnings)
}

func (m *payModel) checkCharge(streamID uint32, assignedMs map[uint32]int64, charge *apiv1.StreamCharge) {
	settings, deposit := m.network.GetStream(protocol.StreamID(streamID)).Settings, m.deposits[streamID]
	require.LessOrEqual(m.t, charge.GetAmount(), deposit)
	m.deposits[streamID] -= charge.GetAmount()
	payPerMs := float64(settings.PayPerEpoch) / (float64(settings.RelayCount) * modelEpochMs)
	// The stream's pay and the relay's share of it are each rounded by less than one unit. Carried time is a second share.
	values, total, tolerance := map[uint32]float64{}, 0.0, 2.0
	if charge.GetCarriedServiceMs() > 0 {
		tolerance++
	}
	if m.isEpochJoined {
		for relayID, durationMs := range m.carriedMs[streamID] {
			assignedMs[relayID] += durationMs
		}
		delete(m.carriedMs, streamID)
	}
	remainingDeposit := float64(deposit)
	for _, durationsMs := range []map[uint32]int64{m.carriedMs[streamID], assignedMs} { // The deposit covers carried time first.
		var totalMs int64
		for _, durationMs := range durationsMs {
			totalMs += durationMs
		}
		coveredPayPerMs := payPerMs
		if !m.hasAbsences && totalMs > 0 {
			coveredPayPerMs = min(payPerMs, max(0, remainingDeposit)/float64(totalMs))
		}
		for relayID, durationMs := range durationsMs {
			values[relayID] += coveredPayPerMs * float64(durationMs)
			if !m.isSlashed[relayID] { // A slashed relay's share stays in the deposit.
				remainingDeposit -= coveredPayPerMs * float64(durationMs)
			}
		}
		total += coveredPayPerMs * float64(totalMs)
	}
	if m.hasAbsences {
		total += m.addCarriedValues(streamID, values, charge, payPerMs)
	}
	var sum uint64
	for relayID, expected := range values {
		amount := getShare(charge, relayID)
		sum += amount
		switch {
		case m.isSlashed[relayID]:
			require.Zero(m.t, amount)
		case m.hasAbsences:
			require.Less(m.t, float64(amount), expected+tolerance)
		default:
			require.InDelta(m.t, expected, amount, tolerance, "stream %d, relay %d", streamID, relayID)
		}
	}
	require.Less(m.t, float64(sum), total+1, "the charge of stream %d is rounded only once", streamID)
	require.Equal(m.t, charge.GetAmount(), sum, "only assigned relays may be paid")
}

func getShare(charge *apiv1.StreamCharge, relayID uint32) uint64 {
	if index := slices.Index(charge.GetRelayIds(), relayID); index >= 0 {
		return charge.RelayAmounts[index]
	}
	return 0
}

// addCarriedValues raises each relay's element of values by the charge's carried service, up to the relay's uncharged
// value. It returns the most that they can add in all.
func (m *payModel) addCarriedValues(streamID uint32, values map[uint32]float64, charge *apiv1.StreamCharge, payPerMs float64) (sum float64) {
	carriedValue := payPerMs * float64(charge.GetCarriedServiceMs())
	for relayID := uint32(1); int(relayID) <= m.network.GetRelayCount(); relayID++ {
		key := [2]uint32{streamID, relayID}
		uncharged, wasAssigned := m.uncharged[key]
		value, isAssigned := values[relayID]
		if isAssigned || wasAssigned && carriedValue > 0 {
			carried := min(carriedValue, max(0, uncharged))
			m.uncharged[key] = max(0, uncharged) + value - float64(getShare(charge, relayID))
			values[relayID], sum = value+carried, sum+carried
		}
	}
	return min(carriedValue, sum)
}

// TestStateAgainstModel runs random histories on a network, and on a replica that is restored from a snapshot at
// random times. It checks each settlement against payModel, and each rejection for side effects.
func TestStateAgainstModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		network := statetest.NewNetwork(t, modelEpochMs*time.Millisecond)
		model := &payModel{
			t: t, network: network, hasAbsences: rapid.Bool().Draw(t, "hasAbsences"), timeMs: int64(network.GetTime()),
			routes: map[protocol.StreamID][]uint32{}, isSlashed: map[uint32]bool{}, deposits: map[uint32]uint64{},
			assignedMs: map[uint32]map[uint32]int64{}, uncharged: map[[2]uint32]float64{},
		}
		network.Observe = model.observe
		network.JoinRelays(rapid.IntRange(1, 10).Draw(t, "relayCount"), 2000)
		replica := forkNetwork(t, network)
		runOnBoth := func(step func(*statetest.Network)) { step(network); step(replica) }
		submit := func(signer identity.PrivateKey, action transaction.Action) bool {
			before := encodeRecords(network, signer)
			result := network.Submit(signer, action)
			require.True(t, result.EqualVT(replica.Submit(signer, action)))
			if result.RejectionCode != 0 {
				require.Equal(t, before, encodeRecords(network, signer))
			}
			return result.RejectionCode == 0
		}
		drawRelay := func() uint32 { return rapid.Uint32Range(1, uint32(network.GetRelayCount())).Draw(t, "relay") }
		drawStream := func() uint32 { return rapid.Uint32Range(1, uint32(network.GetStreamCount())).Draw(t, "stream") }
		drawAmount := func() uint64 { return rapid.Uint64Range(0, 100_000).Draw(t, "amount") }
		createStream := func(t *rapid.T) {
			order := newOrder(fmt.Sprint(network.GetStreamCount()), rapid.Uint32Range(1, 6).Draw(t, "positions"), drawAmount()+1, 3*drawAmount())
			order.Settings.MinRelayStake = rapid.SampledFrom([]uint64{0, 0, 3000}).Draw(t, "minStake")
			order.Settings.ExpectedDeliveriesPerEpoch = drawAmount()
			require.True(t, submit(sponsor, &apiv1.CreateStreams{Streams: []*apiv1.StreamOrder{order}}))
			model.deposits[uint32(network.GetStreamCount())] = order.TotalFunding
		}
		advance := func(t *rapid.T) {
			duration := time.Duration(rapid.IntRange(1, 15_000).Draw(t, "durationMs")) * time.Millisecond
			runOnBoth(func(n *statetest.Network) { n.AdvanceTime(duration) })
		}
		sealAfterJump := func(jumpMs int64) {
			now := network.GetTime() + protocol.Timestamp(jumpMs)
			if now.Sub(network.GetTime()) > modelGrace {
				model.unobservedUntilMs = int64(now)
			}
			runOnBoth(func(n *statetest.Network) { n.Seal(now); n.ReportPresence(); n.Reveal(); n.AdvanceRound() })
		}
		voteOnEveryCase := func(finding apiv1.Finding) {
			for _, caseID := range network.GetOpenCaseIDs() {
				voted := network.GetCase(caseID)
				for _, seat := range slices.Compact(slices.Sorted(slices.Values(court.GetCurrentPanel(voted).GetSeats()))) {
					submit(statetest.DeriveNodeKey(protocol.RelayID(seat)), newBallot(voted, finding))
				}
			}
		}
		createStream(t)
		submit(admin, &apiv1.LaunchNetwork{LaunchTimeMs: int64(network.GetTime()) + rapid.Int64Range(1, 10_000).Draw(t, "launchDelayMs")})

		t.Repeat(map[string]func(*rapid.T){
			"create": createStream, "advance": advance, "advanceAgain": advance, "advanceOnceMore": advance,
			"ledgerOutage": func(t *rapid.T) { sealAfterJump(rapid.Int64Range(-2000, 4*modelEpochMs).Draw(t, "jumpMs")) },
			"lateRoundAcrossEpochEnd": func(t *rapid.T) {
				jumpMs := rapid.Int64Range(2*modelKeepaliveDeadlineMs, modelGrace.Milliseconds()).Draw(t, "jumpMs")
				for int64(network.GetNextEpochEnd()-network.GetTime()) > jumpMs {
					runOnBoth((*statetest.Network).AdvanceRound)
				}
				sealAfterJump(jumpMs)
			},
			"topUp": func(*rapid.T) {
				if topUp := (&apiv1.TopUpStream{StreamId: drawStream(), Amount: drawAmount()}); submit(sponsor, topUp) {
					model.deposits[topUp.StreamId] += topUp.Amount
				}
			},
			"close":    func(*rapid.T) { submit(sponsor, &apiv1.CloseStream{StreamId: drawStream()}) },
			"join":     func(*rapid.T) { submit(owner, network.NewJoin(drawAmount())) },
			"addStake": func(*rapid.T) { submit(owner, &apiv1.AddStake{RelayId: drawRelay(), Amount: drawAmount()}) },
			"leave":    func(*rapid.T) { submit(owner, &apiv1.LeaveRelay{RelayId: drawRelay()}) },
			"withdraw": func(*rapid.T) { submit(owner, &apiv1.WithdrawStake{RelayId: drawRelay()}) },
			"maintenance": func(t *rapid.T) {
				submit(owner, &apiv1.SetMaintenance{RelayId: drawRelay(), Enabled: rapid.Bool().Draw(t, "enabled")})
			},
			"report": func(t *rapid.T) {
				streamID := drawStream()
				size := int(network.GetStream(protocol.StreamID(streamID)).Settings.RelayCount)
				counts := rapid.SliceOfN(rapid.Uint32(), size, size).Draw(t, "counts")
				submit(service, &apiv1.ReportAudiences{Audiences: []*apiv1.Audience{{StreamId: streamID, SubscriberCounts: counts}}})
				submit(publisher, &apiv1.ReportPublishRates{StreamIds: []uint32{streamID}, MessagesPerEpoch: []uint64{rapid.Uint64().Draw(t, "rate")}})
			},
			"togglePresence": func(*rapid.T) {
				relayID := protocol.RelayID(drawRelay())
				network.Silent[relayID] = model.hasAbsences && !network.Silent[relayID]
			},
			"accuse": func(*rapid.T) {
				submit(statetest.DeriveNodeKey(protocol.RelayID(drawRelay())), &apiv1.FlagRelay{AccusedId: drawRelay(), Charge: apiv1.Charge_CHARGE_DROPPING})
				submit(service, newSentinelRecord(protocol.RelayID(drawRelay())))
				runOnBoth((*statetest.Network).AdvanceRound)
			},
			"vote": func(t *rapid.T) { voteOnEveryCase(apiv1.Finding(rapid.IntRange(1, 5).Draw(t, "finding"))) },
			"convict": func(t *rapid.T) {
				submit(service, newSentinelRecord(protocol.RelayID(drawRelay())))
				runOnBoth((*statetest.Network).AdvanceRound)
				voteOnEveryCase(apiv1.Finding_FINDING_GUILTY)
				runOnBoth(func(n *statetest.Network) { n.AdvanceEpochs(1) })
			},
			"restore": func(t *rapid.T) { replica = forkNetwork(t, replica) },
			"": func(t *rapid.T) {
				require.NoError(t, network.CheckInvariants())
				require.Equal(t, network.GetHash(), replica.GetHash())
				require.Equal(t, encodeRecords(network, admin), encodeRecords(replica, admin))
			},
		})
	})
}
