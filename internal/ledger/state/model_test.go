package state_test

import (
	"fmt"
	"math"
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
	// A longer gap between two seals than one round and one slot is an outage.
	modelMaxRoundLength = 1250 * time.Millisecond
	modelSlotMs         = 1000
	// An epoch that ends within modelServiceReportDelayMs of unobserved time is joined with the next one.
	modelServiceReportDelayMs = 11_000
)

// payModel recomputes every settlement in exact arithmetic. It sees only what a watcher sees: it reads a route
// again only when Outcome.Changes names it. A presence report follows each seal.
type payModel struct {
	t                 *rapid.T
	network           *statetest.Network
	timeMs            int64
	sealedRound       protocol.Round
	unobservedUntilMs int64
	settledEpoch      uint64
	routes            map[protocol.StreamID][]uint32
	isSlashed         map[uint32]bool
	deposits          map[uint32]uint64
	settings          map[uint32]*apiv1.StreamSettings
	// unpaidMs has the assigned time that no settlement has paid yet, by stream.
	unpaidMs  map[uint32]map[relaySlot]int64
	isCovered map[relaySlot]bool
	// isEpochJoined is true if the previous epoch is joined with this one, so that the deposit covers their time alike.
	isEpochJoined bool
}

type relaySlot struct {
	relayID uint32
	// slot is 0 at the launch.
	slot int64
}

func (m *payModel) advanceTime(timeMs int64) {
	launchTimeMs := m.network.GetStatus().LaunchTimeMs
	for startMs := max(m.timeMs, launchTimeMs); launchTimeMs != 0 && startMs < timeMs; {
		slot := (startMs - launchTimeMs) / modelSlotMs
		endMs := min(timeMs, launchTimeMs+(slot+1)*modelSlotMs)
		for streamID, relayIDs := range m.routes {
			for _, relayID := range relayIDs {
				m.unpaidMs[uint32(streamID)][relaySlot{relayID, slot}] += endMs - startMs
			}
		}
		startMs = endMs
	}
	m.timeMs = timeMs
}

func (m *payModel) recordSightings() {
	slot := int64(math.Floor(float64(m.timeMs-m.network.GetStatus().LaunchTimeMs) / modelSlotMs))
	for relayID := uint32(1); int(relayID) <= m.network.GetRelayCount(); relayID++ {
		for covered := slot - 1; covered <= slot+1 && !m.network.Silent[protocol.RelayID(relayID)]; covered++ {
			m.isCovered[relaySlot{relayID, covered}] = true
		}
	}
}

// takePaidTime returns, by relay, the stream's covered time before the epoch that is being settled, and in it.
func (m *payModel) takePaidTime(streamID uint32) (carriedMs, currentMs map[uint32]int64) {
	carriedMs, currentMs = map[uint32]int64{}, map[uint32]int64{}
	for key, durationMs := range m.unpaidMs[streamID] {
		if !m.isCovered[key] {
			continue
		}
		if delete(m.unpaidMs[streamID], key); m.isEpochJoined || key.slot*modelSlotMs >= int64(m.settledEpoch-1)*modelEpochMs {
			currentMs[key.relayID] += durationMs
		} else {
			carriedMs[key.relayID] += durationMs
		}
	}
	return carriedMs, currentMs
}

func (m *payModel) observe(outcome state.Outcome) {
	for _, event := range outcome.Events {
		if settlement := event.GetEpochSettled(); settlement != nil {
			m.advanceTime(settlement.EpochEndMs)
			m.checkSettlement(settlement)
			m.isEpochJoined = settlement.EpochEndMs < m.unobservedUntilMs+modelServiceReportDelayMs
		}
	}
	m.advanceTime(int64(m.network.GetTime()))
	if round := m.network.GetSealedRound(); round != m.sealedRound {
		m.sealedRound = round
		m.recordSightings()
	}
	for _, streamID := range outcome.Changes.Streams {
		m.routes[streamID] = m.network.GetStream(streamID).GetRelayIds()
		if m.unpaidMs[uint32(streamID)] == nil {
			m.unpaidMs[uint32(streamID)] = map[relaySlot]int64{}
			m.settings[uint32(streamID)] = m.network.GetStream(streamID).Settings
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
	for streamID := range m.unpaidMs {
		m.checkCharge(streamID, charges[streamID])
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

func (m *payModel) checkCharge(streamID uint32, charge *apiv1.StreamCharge) {
	carriedMs, currentMs := m.takePaidTime(streamID)
	settings, deposit := m.settings[streamID], m.deposits[streamID]
	require.LessOrEqual(m.t, charge.GetAmount(), deposit)
	m.deposits[streamID] -= charge.GetAmount()
	payPerMs := float64(settings.PayPerEpoch) / (float64(settings.RelayCount) * modelEpochMs)
	// The stream's pay and the relay's share of it are each rounded by less than one unit. Carried time is a second share.
	values, total, tolerance := map[uint32]float64{}, 0.0, 2.0
	if charge.GetCarriedServiceMs() > 0 {
		tolerance++
	}
	remainingDeposit := float64(deposit)
	for _, durationsMs := range []map[uint32]int64{carriedMs, currentMs} { // The deposit covers carried time first.
		var totalMs int64
		for _, durationMs := range durationsMs {
			totalMs += durationMs
		}
		coveredPayPerMs := payPerMs
		if totalMs > 0 {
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
	var sum uint64
	for relayID, expected := range values {
		amount := getShare(charge, relayID)
		sum += amount
		if m.isSlashed[relayID] {
			require.Zero(m.t, amount)
		} else {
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

// TestStateAgainstModel runs random histories on a network, and on a replica that is restored from a snapshot at
// random times. It checks each settlement against payModel, and each rejection for side effects.
func TestStateAgainstModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		network := statetest.NewNetwork(t, modelEpochMs*time.Millisecond)
		model := &payModel{
			t: t, network: network, timeMs: int64(network.GetTime()),
			routes: map[protocol.StreamID][]uint32{}, isSlashed: map[uint32]bool{}, deposits: map[uint32]uint64{},
			settings: map[uint32]*apiv1.StreamSettings{}, unpaidMs: map[uint32]map[relaySlot]int64{}, isCovered: map[relaySlot]bool{},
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
			if now.Sub(network.GetTime()) > modelMaxRoundLength {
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
				jumpMs := rapid.Int64Range(modelSlotMs, 6*modelSlotMs).Draw(t, "jumpMs")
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
				network.Silent[relayID] = !network.Silent[relayID]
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
