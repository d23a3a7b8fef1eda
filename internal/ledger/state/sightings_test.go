package state_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/state/pay/evidence"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

const (
	slotLength    = 10 * time.Second
	slotsPerEpoch = 60
)

// newMemberNetwork returns a network in epoch 0 whose ledger has memberCount members.
func newMemberNetwork(t *testing.T, memberCount int) *statetest.Network {
	initial := statetest.NewGenesis(epochLength)
	for id := 2; id <= memberCount; id++ {
		initial.Members = append(initial.Members,
			genesis.NewMember(protocol.ReplicaID(id), statetest.DeriveKey(fmt.Sprint("ledger ", id)), fmt.Sprint("127.0.0.1:", 7000+2*id), fmt.Sprint("127.0.0.1:", 7001+2*id)))
	}
	network := statetest.NewNetworkWithGenesis(t, initial)
	t.Cleanup(func() { require.NoError(t, network.CheckInvariants()) })
	return network
}

func recordSightings(network *statetest.Network, memberID protocol.ReplicaID, at protocol.Timestamp, relayIDs ...protocol.RelayID) error {
	_, err := network.RecordSightings(memberID, network.NewSightings(int64(at), relayIDs))
	return err
}

func sealRounds(network *statetest.Network, duration time.Duration) {
	for end := network.GetTime().Add(duration); network.GetTime() < end; {
		network.SealAndReveal(network.GetTime().Add(2 * time.Second))
	}
}

func TestNoSingleMemberDecidesPresence(t *testing.T) {
	for _, memberCount := range []int{3, 5, 7} {
		network := launchMeteredStream(newMemberNetwork(t, memberCount), 5)
		// Relay 1 is dead from the launch on. Member 1 says so of relay 2 instead, and of the others only two have not crashed.
		for range 2 * slotsPerEpoch {
			sealRounds(network, slotLength)
			require.NoError(t, recordSightings(network, 1, network.GetTime(), 1, 3, 4, 5))
			require.NoError(t, recordSightings(network, 2, network.GetTime(), 2, 3, 4, 5))
			require.NoError(t, recordSightings(network, 3, network.GetTime(), 2, 3, 4, 5))
		}
		require.Equal(t, []uint64{20, 1200, 1200, 1200, 1200}, listTotalPaid(network), "the sighting at the launch covers two slots")
		require.Equal(t, []bool{true, false}, []bool{network.GetRelay(1).Absent, network.GetRelay(2).Absent})
	}
}

func TestRefusedSightingsChangeNothing(t *testing.T) {
	network := launchMeteredStream(newMemberNetwork(t, 3), 2*evidence.MaxReportsPerSlot)
	network.AdvanceTime(50 * time.Second)
	sealRounds(network, slotLength)
	now := network.GetTime()
	for relayID := range protocol.RelayID(evidence.MaxReportsPerSlot) {
		require.NoError(t, recordSightings(network, 1, now, relayID+1))
	}
	hash := network.GetHash()
	require.ErrorContains(t, recordSightings(network, 1, now, evidence.MaxReportsPerSlot+1), "16 times")
	require.ErrorContains(t, recordSightings(network, 1, now, 1), "adds no sighting")
	require.ErrorContains(t, recordSightings(network, 2, now.Add(-slotLength)), "adds no sighting")
	require.ErrorContains(t, recordSightings(network, 4, now, 1), "holds no share")
	require.ErrorContains(t, recordSightings(network, 2, now.Add(-50*time.Second), 1), "evidence counts from")
	require.ErrorContains(t, recordSightings(network, 2, math.MinInt64, 1), "evidence counts from")
	require.ErrorIs(t, recordSightings(network, 2, now.Add(13*time.Second), 1), evidence.ErrFutureSlot)
	require.ErrorIs(t, recordSightings(network, 2, math.MaxInt64, 1), evidence.ErrFutureSlot)
	_, err := network.RecordSightings(2, &apiv1.Sightings{TimeMs: int64(now), Bitmap: slices.Repeat([]byte{0xff}, 1000)})
	require.ErrorContains(t, err, "1000 bytes")
	require.Equal(t, hash, network.GetHash())

	require.ErrorContains(t, recordSightings(statetest.NewNetworkWithRules(t, epochLength, lastLegacyVersion), 1, now, 1), "need rules 4")
}

func TestWithdrawnRelayFreesItsPresenceIndex(t *testing.T) {
	network := statetest.NewNetwork(t, epochLength)
	network.JoinRelays(8, largeStake)
	for relayID := uint32(1); relayID <= 100; relayID++ {
		network.MustSubmit(owner, &apiv1.LeaveRelay{RelayId: relayID})
		network.MustSubmit(owner, &apiv1.WithdrawStake{RelayId: relayID})
		if relayID%7 == 0 {
			network.State = forkNetwork(t, network).State
		}
		network.JoinRelays(1, largeStake)
	}
	require.Equal(t, []byte{0xff}, network.NewSightings(0, []protocol.RelayID{1, 100, 101, 102, 103, 104, 105, 106, 107, 108}).Bitmap)
}

// An outage of a relay costs the same with and without a late round, and wherever the epoch ends.
func TestLateRoundLengthensNoPaidStop(t *testing.T) {
	for _, start := range []time.Duration{0, epochLength - 30*time.Second, epochLength - 10*time.Second} {
		for _, stop := range []time.Duration{58 * time.Second, epochLength + 28*time.Second} {
			for _, lateRound := range []time.Duration{2 * time.Second, 30 * time.Second} {
				network := launchMeteredStream(statetest.NewNetwork(t, epochLength), 5)
				network.AdvanceTime(start)
				network.SealAndReveal(network.GetTime().Add(lateRound))
				runOutage(network, stop-lateRound, 1)
				network.AdvanceTime(3*epochLength - start - stop)
				unpaid := stop + 2*time.Second - 3*slotLength
				require.EqualValues(t, (3*epochLength-unpaid)/time.Second, network.GetRelay(1).TotalPaid, "start %v, stop %v, round %v", start, stop, lateRound)
				unobserved := max(0, lateRound-2*slotLength)
				require.Equal(t, (unpaid - unobserved).Milliseconds(), sumUnpaidMs(network, 1))
			}
		}
	}
}

func TestSightingsFromALedgerWithoutQuorumArePaid(t *testing.T) {
	network := launchMeteredStream(newMemberNetwork(t, 3), 5)
	start := network.GetTime()
	runLedgerOutage(network, 10*epochLength)
	for at := start; at <= network.GetTime(); at = at.Add(slotLength) {
		_, _ = recordSightings(network, 1, at, 1, 2), recordSightings(network, 2, at, 1) // The first slot is seen already.
	}
	runOutage(network, epochLength, 2)
	require.Equal(t, []uint64{11 * 600, 20}, listTotalPaid(network)[:2])
	require.EqualValues(t, 10*epochLength.Milliseconds()-20_000+2*10_000+10_000, getLastSettlement(network).Charges[0].CarriedServiceMs)
	require.Zero(t, sumUnpaidMs(network, 1))
}

func TestLateSightingPaysButEndsNoAbsence(t *testing.T) {
	network := launchMeteredStream(statetest.NewNetwork(t, epochLength), 5)
	runOutage(network, time.Minute, 1)
	start := network.GetTime()
	runLedgerOutage(network, 2*time.Minute)
	require.NoError(t, recordSightings(network, 1, start.Add(slotLength), 1))
	require.True(t, network.GetRelay(1).Absent)
	runOutage(network, epochLength, 1)
	require.EqualValues(t, 20+30, network.GetRelay(1).TotalPaid)
}

// The rounds are on time, but no relay reaches two nodes.
func TestPublisherReportsPayASharedOutage(t *testing.T) {
	network := launchMeteredStream(statetest.NewNetwork(t, epochLength), 5)
	start := network.GetTime()
	runOutage(network, epochLength+time.Minute, 1, 2, 3, 4, 5)
	periods := network.GetStatus().UnobservedPeriods
	require.Len(t, periods, 1)
	require.LessOrEqual(t, periods[0].StartMs, int64(start.Add(2*slotLength)))
	require.GreaterOrEqual(t, periods[0].EndMs, int64(network.GetTime()))
	reportAllService(t, network)
	network.AdvanceEpochs(1)
	require.Equal(t, slices.Repeat([]uint64{1200}, 5), listTotalPaid(network))
	network.AdvanceEpochs(3)
	require.Empty(t, network.GetStatus().UnobservedPeriods)
}

// The relay has no pay in the epoch of the claim until the report arrives.
func TestClaimReachesAnEpochThatOnlyLateEvidencePays(t *testing.T) {
	network := launchMeteredStream(statetest.NewNetwork(t, epochLength), 5)
	network.AdvanceTime(epochLength - time.Minute)
	runOutage(network, epochLength+2*time.Minute, 1, 2, 3, 4, 5)
	epochMs := uint64(epochLength.Milliseconds())
	network.MustSubmit(service, &apiv1.WithholdPay{
		Epoch: 2, BatchId: 1, Cause: apiv1.WithholdingCause_WITHHOLDING_CAUSE_RECEIPTS,
		Claims: []*apiv1.WithholdingClaim{{RelayId: 1, LossMs: 2 * epochMs, DeliveryLossMs: epochMs}},
	})
	reportAllService(t, network)
	network.AdvanceEpochs(1)
	require.EqualValues(t, 3*600, network.GetRelay(1).TotalPaid)
	require.EqualValues(t, 600, network.GetRelay(1).Penalties.GetDeductedPay())
}

func TestClosedStreamKeepsOnlyThePayAfterTheHorizon(t *testing.T) {
	network := populateAndLaunch(statetest.NewNetwork(t, epochLength), 10, newOrder("quotes", 10, 10*600, 1<<30))
	runOutage(network, epochLength-10*time.Second, 1)
	network.MustSubmit(sponsor, &apiv1.CloseStream{StreamId: 1})
	runOutage(network, 10*time.Second, 1)
	require.EqualValues(t, 33+2*2-10+1, network.GetStream(1).Deposit, "a grace and two rounds, less the time after the closure, and the rounding")
	runOutage(network, epochLength, 1)
	require.Equal(t, 1<<30-network.GetStream(1).TotalPaid, network.GetStream(1).Refund)
}

// Each seed draws one set of evidence. Every order and delay of it must pay what the rule gives for the whole set.
func TestPayIsAFunctionOfTheEvidence(t *testing.T) {
	const relayCount, memberCount, slotCount, outageStartSlot, outageEndSlot = 5, 5, 3 * slotsPerEpoch, 50, 75
	for seed := range uint64(60) {
		facts, schedule := rand.New(rand.NewPCG(seed/3, 0)), rand.New(rand.NewPCG(seed, 1))
		network := launchMeteredStream(newMemberNetwork(t, memberCount), relayCount)
		updateMeteredStream(network, 3*relayCount*600, relayCount)
		getTime := func(slot int) protocol.Timestamp {
			return protocol.Timestamp(network.GetStatus().LaunchTimeMs).Add(time.Duration(slot) * slotLength)
		}
		var isPaid [relayCount][slotCount + 3]bool
		deliveries := map[int][]func(){}
		addDelivery := func(slot, maxDelay int, deliver func()) {
			for range 1 + schedule.IntN(2) {
				dueSlot := slot + 1 + schedule.IntN(maxDelay+1)
				if outageStartSlot < dueSlot && dueSlot < outageEndSlot {
					dueSlot = outageEndSlot + schedule.IntN(slotsPerEpoch)
				}
				deliveries[dueSlot] = append(deliveries[dueSlot], deliver)
			}
		}
		for index := range relayCount {
			relayID := protocol.RelayID(index + 1)
			isPaid[index][0], isPaid[index][1] = true, true
			for slot := 1; slot < slotCount-1; slot++ {
				memberIDs := facts.Perm(memberCount)[:[]int{0, 0, 1, 1, 1, 2, 5}[facts.IntN(7)]]
				for _, member := range memberIDs {
					addDelivery(slot, 1, func() { _ = recordSightings(network, protocol.ReplicaID(member+1), getTime(slot), relayID) })
				}
				if len(memberIDs) >= 2 {
					isPaid[index][slot-1], isPaid[index][slot], isPaid[index][slot+1] = true, true, true
				}
				if outageStartSlot <= slot && slot < outageEndSlot-1 && facts.IntN(2) == 0 {
					isPaid[index][slot] = true
					addDelivery(slot, 0, func() { network.MustSubmit(publisher, newServiceReport(relayID, getTime(slot)+1, getTime(slot)+2)) })
				}
			}
		}
		for slot := 1; slot <= slotCount+slotsPerEpoch; slot++ {
			if slot == outageEndSlot {
				runLedgerOutage(network, getTime(slot).Sub(network.GetTime()))
			} else if slot <= outageStartSlot || slot > outageEndSlot {
				sealRounds(network, slotLength)
			}
			due := deliveries[slot]
			for _, index := range schedule.Perm(len(due)) {
				due[index]()
			}
			if schedule.IntN(20) == 0 {
				network.State = forkNetwork(t, network).State
			}
		}
		expected := make([]uint64, relayCount)
		for index := range expected {
			for slot, isSlotPaid := range isPaid[index] {
				if isSlotPaid {
					expected[index] += 10 + 20*uint64(min(1, slot/slotsPerEpoch))
				}
			}
		}
		require.Equal(t, expected, listTotalPaid(network), "seed %d", seed)
	}
}

func TestActivationConvertsOpenPeriods(t *testing.T) {
	network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, lastLegacyVersion), 5)
	network.MustSubmit(admin, &apiv1.ActivateRules{Version: 4})
	updateMeteredStream(network, 2*5*600, 5)
	start := network.GetTime()
	runLedgerOutage(network, 200*time.Second)
	network.MustSubmit(publisher, newServiceReport(3, start, start.Add(100*time.Second)))
	network.AdvanceTime(380 * time.Second)
	// The last 8 s of the epoch are undecided for both relays. Relay 1 returns, and relay 2 never does.
	runOutage(network, 20*time.Second, 1, 2)
	require.EqualValues(t, 4, network.GetRulesVersion())
	require.EqualValues(t, 8000, getPayment(getLastSettlement(network), 2).UndecidedMs)
	network.State = forkNetwork(t, network).State
	for relayID := protocol.RelayID(1); relayID <= 4; relayID++ {
		network.MustSubmit(publisher, newServiceReport(relayID, start, start.Add(200*time.Second)))
	}
	runOutage(network, epochLength, 2)
	require.Equal(t, []uint64{600 + 1200, 592, 600 + 1200, 600 + 1200, 400 + 1200}, listTotalPaid(network))
	require.Equal(t, []int64{0, 608_000}, []int64{sumUnpaidMs(network, 1), sumUnpaidMs(network, 2)})
	require.NoError(t, network.CheckInvariants())
}

// The outage ends before the activation, spans it or follows it. One of the six relays holds no position.
func TestLedgerOutageAtTheActivationIsNoRelaysUnpaidTime(t *testing.T) {
	for lead := 2 * time.Second; lead <= 46*time.Second; lead += 7 * time.Second {
		for duration := 6 * time.Second; duration <= 46*time.Second; duration += 4 * time.Second {
			for _, reconnectDelay := range []time.Duration{0, 4 * time.Second} {
				network := populateAndLaunch(statetest.NewNetworkWithRules(t, epochLength, lastLegacyVersion), 6, newOrder("quotes", 5, 600, 1<<30))
				network.MustSubmit(admin, &apiv1.ActivateRules{Version: 5})
				network.AdvanceTime(epochLength - lead)
				start := network.GetTime()
				runLedgerOutage(network, duration)
				sealRounds(network, reconnectDelay)
				network.AdvanceTime(time.Minute)
				for _, relayID := range network.GetStream(1).RelayIds {
					network.MustSubmit(publisher, newServiceReport(protocol.RelayID(relayID), start, network.GetTime()))
				}
				for network.GetEpoch() < 3 {
					network.AdvanceRound()
				}
				description := fmt.Sprintf("outage of %v from %v before the activation, reconnect delay %v", duration, lead, reconnectDelay)
				for relayID := protocol.RelayID(1); relayID <= 6; relayID++ {
					assert.Zero(t, sumUnpaidMs(network, relayID), "relay %d, %s", relayID, description)
				}
				assert.EqualValues(t, 2*600, network.GetStream(1).TotalPaid, description)
				require.NoError(t, network.CheckInvariants())
			}
		}
	}
}

func TestLedgerOutageAtTheActivationPaysNoStoppedRelay(t *testing.T) {
	const lead = 16 * time.Second
	network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, lastLegacyVersion), 5)
	network.MustSubmit(admin, &apiv1.ActivateRules{Version: 5})
	network.AdvanceTime(epochLength - lead)
	network.Silent[1] = true
	runLedgerOutage(network, 34*time.Second)
	network.AdvanceEpochs(2)
	// The relay earns 1 a second, and its last keepalive covers at most two slots.
	require.LessOrEqual(t, network.GetRelay(1).TotalPaid, uint64((epochLength-lead+2*slotLength)/time.Second))
	require.Greater(t, network.GetRelay(2).TotalPaid, uint64(2*600))
}

// All nodes stop just after a round, before their reports of the previous slot are applied.
func TestReportsThatAnOutageLosesLeaveNoUnpaidTime(t *testing.T) {
	network := launchMeteredStream(statetest.NewNetwork(t, epochLength), 5)
	sealRounds(network, 2*slotLength+2*time.Second)
	start := network.GetTime()
	runLedgerOutage(network, time.Minute)
	require.Equal(t, int64(start.Add(-2*time.Second)), network.GetStatus().UnobservedPeriods[0].StartMs)
	network.AdvanceEpochs(1)
	require.Zero(t, sumUnpaidMs(network, 1))
}

// The nodes stop again before they report a slot in which every relay has reached them. An epoch can end in between.
func TestShortReturnOfTheLedgerLeavesNoUnpaidTime(t *testing.T) {
	for _, returnedAt := range []time.Duration{98 * time.Second, epochLength - 12*time.Second, epochLength - 2*time.Second} {
		// After 22 s the nodes must have reported the first whole slot, so its sightings are missing through the relays' fault.
		for uptime, expectedUnpaidMs := range map[time.Duration]int64{0: 0, 4 * time.Second: 0, 20 * time.Second: 0, 22 * time.Second: 22_000} {
			network := launchMeteredStream(statetest.NewNetwork(t, epochLength), 5)
			network.AdvanceTime(returnedAt - time.Minute)
			network.Silent[1] = true
			runLedgerOutage(network, time.Minute)
			sealRounds(network, uptime)
			runLedgerOutage(network, time.Minute)
			clear(network.Silent)
			network.AdvanceEpochs(2)
			require.Equal(t, expectedUnpaidMs, sumUnpaidMs(network, 1), "return at %v for %v", returnedAt, uptime)
			for _, settlement := range network.ListSettlements() {
				require.GreaterOrEqual(t, getPayment(settlement, 1).GetCarriedUnpaidMs(), int64(0), "return at %v for %v", returnedAt, uptime)
			}
		}
	}
}

func TestSuspensionForAnAbsenceAddsNoUnpaidTime(t *testing.T) {
	network := populateAndLaunch(statetest.NewNetwork(t, epochLength), 10, newOrder("quotes", 5, 600, 1<<30))
	runOutage(network, 2*epochLength+4*time.Second, 1)
	require.Equal(t, apiv1.RelayStatus_RELAY_STATUS_SUSPENDED, network.GetRelay(1).Status)
	network.AdvanceEpochs(1)
	require.Equal(t, (2*epochLength - 3*slotLength).Milliseconds(), sumUnpaidMs(network, 1))
}

func TestPaymentListsTheTimeAfterTheLastSightingAsUndecided(t *testing.T) {
	network := launchMeteredStream(statetest.NewNetwork(t, epochLength), 5)
	network.AdvanceTime(epochLength - 3*slotLength)
	runOutage(network, 3*slotLength, 1, 2)
	runOutage(network, epochLength, 2)
	first, second := network.ListSettlements()[0], network.ListSettlements()[1]
	require.True(t, getPayment(first, 1).EqualVT(&apiv1.Payment{RelayId: 1, Amount: 590, UndecidedMs: 10_000}))
	require.True(t, getPayment(second, 1).EqualVT(&apiv1.Payment{RelayId: 1, Amount: 610, Causes: &apiv1.PaymentCauses{BackPaidMs: 10_000}}))
	require.Equal(t, []int64{600_000, 10_000}, []int64{getPayment(second, 2).UnpaidMs, getPayment(second, 2).CarriedUnpaidMs})
	require.EqualValues(t, 10_000, second.Charges[0].CarriedServiceMs)
}

// The added member has not started, or still replays the history, so it holds no share of the beacon's key.
func TestMemberThatHasNotCaughtUpCostsNoPay(t *testing.T) {
	for _, removedID := range []uint64{0, 1} {
		network := launchMeteredStream(statetest.NewNetwork(t, epochLength), 5)
		network.SetBeaconState(&apiv1.BeaconState{Active: &apiv1.KeySharing{Holders: network.GetLedgerMembers()}})
		change := &apiv1.ChangeLedgerMembers{Add: genesis.NewMember(2, statetest.DeriveKey("ledger 2"), "a:1", "a:2"), RemoveId: removedID}
		transaction.ApproveMemberChange(change, network.GetNetworkID(), statetest.DeriveKey("ledger 1"))
		network.MustSubmit(admin, change)
		for range slotsPerEpoch {
			sealRounds(network, slotLength)
			require.NoError(t, recordSightings(network, 1, network.GetTime(), 1, 2, 3, 4, 5))
		}
		require.Equal(t, slices.Repeat([]uint64{600}, 5), listTotalPaid(network))

		network.SetBeaconState(&apiv1.BeaconState{Active: &apiv1.KeySharing{Holders: network.GetLedgerMembers()}})
		for range slotsPerEpoch {
			sealRounds(network, slotLength)
			_ = recordSightings(network, 1, network.GetTime(), 1, 2, 3, 4, 5)
		}
		require.Equal(t, slices.Repeat([]uint64{620}, 5), listTotalPaid(network), "member 1 alone counts no longer")
	}
}
