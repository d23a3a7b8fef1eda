package state_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
)

// runPartition cuts every relay off from the ledger, whose rounds continue.
func runPartition(network *statetest.Network, duration time.Duration) {
	runOutage(network, duration, slices.Collect(network.IterateRelayIDs(0))...)
}

// reportListedService reports, as a publisher does, that relays 1 to 5 served in the outages that the ledger lists.
func reportListedService(network *statetest.Network) {
	for _, outage := range network.GetStatus().UnobservedPeriods {
		for relayID := protocol.RelayID(1); relayID <= 5; relayID++ {
			network.Submit(publisher, newServiceReport(relayID, protocol.Timestamp(outage.StartMs), protocol.Timestamp(outage.EndMs)))
		}
	}
}

// isPaidInFull settles the epoch, and reports whether each relay has its pay for all settled epochs.
func isPaidInFull(network *statetest.Network) bool {
	network.AdvanceEpochs(1)
	return !slices.ContainsFunc(listTotalPaid(network), func(paid uint64) bool { return paid != 600*uint64(network.GetEpoch()-1) })
}

func TestLongPartitionIsPaid(t *testing.T) {
	for _, duration := range []time.Duration{epochLength * 28 / 10, 12 * epochLength} {
		requireFixedByRules(t, 5, func(_ *testing.T, network *statetest.Network) bool {
			runPartition(launchMeteredStream(network, 5), duration)
			network.AdvanceTime(epochLength * 3 / 2)
			reportListedService(network)
			return isPaidInFull(network)
		})
	}
}

func TestStreamThatClosesInALongPartitionPaysForIt(t *testing.T) {
	requireFixedByRules(t, 5, func(_ *testing.T, network *statetest.Network) bool {
		runPartition(launchMeteredStream(network, 5), 5*epochLength)
		servedS := uint64(network.GetStatus().TimeMs-network.GetStatus().LaunchTimeMs) / 1000
		network.MustSubmit(sponsor, &apiv1.CloseStream{StreamId: 1})
		runPartition(network, 6*epochLength)
		reportListedService(network)
		network.AdvanceEpochs(4)
		return network.GetStream(1).GetDeposit() == 0 && !slices.ContainsFunc(listTotalPaid(network), func(paid uint64) bool { return paid != servedS })
	})
}

func TestRelaysThatStopAfterTheClosureEndTheirOutage(t *testing.T) {
	network := launchMeteredStream(statetest.NewNetwork(t, epochLength), 5)
	network.AdvanceTime(time.Minute)
	network.MustSubmit(sponsor, &apiv1.CloseStream{StreamId: 1})
	network.AdvanceTime(time.Minute)
	runPartition(network, 6*epochLength)
	require.Empty(t, network.GetStatus().UnobservedPeriods)
	require.Zero(t, network.GetStream(1).GetDeposit())
}

func TestThirdPartitionIsPaid(t *testing.T) {
	requireFixedByRules(t, 5, func(_ *testing.T, network *statetest.Network) bool {
		launchMeteredStream(network, 5)
		for range 3 {
			network.AdvanceTime(epochLength * 5 / 4)
			runPartition(network, epochLength/2)
			reportListedService(network)
		}
		return isPaidInFull(network)
	})
}

func TestPartitionOfTwoRelaysIsPaid(t *testing.T) {
	for _, duration := range []time.Duration{epochLength / 2, 7 * epochLength} { // They leave the jury pool after three epochs.
		requireFixedByRules(t, 5, func(_ *testing.T, network *statetest.Network) bool {
			runPartition(launchMeteredStream(network, 2), duration)
			reportListedService(network)
			return isPaidInFull(network)
		})
	}
}

// Two of five relays have more than half of the stake that remains in the jury pool.
func TestDormantMinorityIsNoOutage(t *testing.T) {
	network := launchMeteredStream(statetest.NewNetwork(t, epochLength), 5)
	runOutage(network, 4*epochLength, 1, 2)
	require.Empty(t, network.GetStatus().UnobservedPeriods)
}

func TestPaidPartitionIsNoUnpaidTime(t *testing.T) {
	for _, start := range []time.Duration{time.Minute, epochLength - time.Minute} {
		requireFixedByRules(t, 5, func(t *testing.T, network *statetest.Network) bool {
			launchMeteredStream(network, 5).AdvanceTime(start)
			runPartition(network, 2*time.Minute)
			reportListedService(network)
			require.True(t, isPaidInFull(network))
			return sumUnpaidMs(network, 1) == 0
		})
	}
}

func TestClaimForAReportedPartitionTakesTheSamePayAsUnderRules4(t *testing.T) {
	var amounts []uint64
	for _, version := range []uint32{4, state.MaxRulesVersion} {
		network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, version), 5)
		runPartition(network, 2*time.Minute)
		reportListedService(network)
		runOutage(network, time.Minute, 1)
		network.AdvanceEpochs(1)
		network.MustSubmit(service, &apiv1.WithholdPay{
			Epoch: 1, BatchId: 1, Cause: apiv1.WithholdingCause_WITHHOLDING_CAUSE_RECEIPTS,
			Claims: []*apiv1.WithholdingClaim{{RelayId: 1, OutageMs: 300_000, DeliveryLossMs: 300_000}},
		})
		amounts = append(amounts, network.GetRelay(1).Penalties.GetDeductedPay())
	}
	require.Positive(t, amounts[0])
	require.Equal(t, amounts[0], amounts[1])
}

func replacePublisherKey(network *statetest.Network, fillByte byte) {
	network.MustSubmit(sponsor, &apiv1.UpdateStreams{Updates: []*apiv1.StreamUpdate{{StreamId: 1, PublisherKey: bytes.Repeat([]byte{fillByte}, 32)}}})
}

func TestReplacedKeyReportsItsOutage(t *testing.T) {
	for name, runFault := range map[string]func(*statetest.Network){
		"in a partition": func(network *statetest.Network) {
			runPartition(network, 10*time.Second)
			replacePublisherKey(network, 77)
			runPartition(network, epochLength)
		},
		"twice after a partition": func(network *statetest.Network) {
			runPartition(network, 200*time.Second)
			replacePublisherKey(network, 77)
			replacePublisherKey(network, 78)
		},
		"before a late round": func(network *statetest.Network) {
			replacePublisherKey(network, 77)
			runLedgerOutage(network, 200*time.Second)
		},
		"an epoch before the report": func(network *statetest.Network) {
			runLedgerOutage(network, 200*time.Second)
			replacePublisherKey(network, 77)
			network.AdvanceTime(epochLength)
		},
	} {
		t.Run(name, func(t *testing.T) {
			requireFixedByRules(t, 5, func(_ *testing.T, network *statetest.Network) bool {
				runFault(launchMeteredStream(network, 5))
				reportListedService(network)
				return isPaidInFull(network)
			})
		})
	}
}

func TestReplacedKeyReportsNoLaterOutage(t *testing.T) {
	network := launchMeteredStream(statetest.NewNetwork(t, epochLength), 5)
	runLedgerOutage(network, 200*time.Second)
	network.AdvanceTime(time.Minute)
	replacePublisherKey(network, 77)
	network.AdvanceTime(time.Minute)
	runLedgerOutage(network, 200*time.Second)
	network.MustSubmit(publisher, newServiceReport(1, 0, math.MaxInt64))
	network.AdvanceEpochs(1)
	require.EqualValues(t, 600-200+30, network.GetRelay(1).TotalPaid)
}

// Three of ten relays stay dead, or send one keepalive in each epoch.
func TestAbsentStakeHoldsNoRefundBackForEver(t *testing.T) {
	for _, sendsKeepalives := range []bool{false, true} {
		network := populateAndLaunch(statetest.NewNetwork(t, epochLength), 10, newOrder("quotes", 10, 600, 1<<30))
		runOutage(network, epochLength/2, 1, 2, 3)
		network.MustSubmit(sponsor, &apiv1.CloseStream{StreamId: 1})
		for range 6 {
			if runOutage(network, epochLength, 1, 2, 3); sendsKeepalives {
				network.ReportPresence()
			}
		}
		require.Zero(t, network.GetStream(1).GetDeposit(), "sendsKeepalives %v", sendsKeepalives)
	}
}

func TestDeadNetworkEndsItsOutage(t *testing.T) {
	const shortEpoch = 10 * time.Second
	network := launchMeteredStream(statetest.NewNetwork(t, shortEpoch), 5)
	runPartition(network, 148*shortEpoch)
	require.Empty(t, network.GetStatus().UnobservedPeriods)
}

// checkPartitionedPay runs random partitions and outages of the ledger, through which five relays serve. The publisher reports only
// between them.
func checkPartitionedPay(t *testing.T, version uint32, seed uint64) error {
	random := rand.New(rand.NewPCG(seed, 0))
	drawDuration := func() time.Duration {
		return time.Duration(1+random.IntN([]int{25, 300, 1200}[random.IntN(3)])) * 2 * time.Second
	}
	network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, version), 5)
	for range 12 {
		for range 1 + random.IntN(2) {
			if random.IntN(4) == 0 {
				runLedgerOutage(network, drawDuration())
			} else {
				runPartition(network, drawDuration())
			}
		}
		network.State = forkNetwork(t, network).State
		network.AdvanceRound()
		reportListedService(network)
		network.AdvanceTime(drawDuration() / 2)
	}
	if !isPaidInFull(network) {
		return fmt.Errorf("the relays have %v for %d epochs of 600", listTotalPaid(network), network.GetEpoch()-1)
	}
	if unpaidMs := sumUnpaidMs(network, 1); unpaidMs != 0 {
		return fmt.Errorf("relay 1 has its full pay, and %d ms of unpaid time", unpaidMs)
	}
	return network.CheckInvariants()
}

// checkSubstitution lets relays stop, return and join at random. Whenever the relays have been stable for an epoch, no stopped one
// may hold a position while a running one has none, and the status must count each stopped one.
func checkSubstitution(t *testing.T, version uint32, seed uint64) error {
	random := rand.New(rand.NewPCG(seed, 0))
	network := populateAndLaunch(statetest.NewNetworkWithRules(t, 40*time.Second, version), 9, newOrder("quotes", 9, 900, 1<<30))
	for range 8 {
		switch relayID := protocol.RelayID(1 + random.IntN(network.GetRelayCount())); random.IntN(4) {
		case 0:
			network.JoinRelays(1, largeStake)
		case 1:
			network.MustSubmit(sponsor, &apiv1.UpdateStreams{Updates: []*apiv1.StreamUpdate{{StreamId: 1, RelayCount: new(7 + random.Uint32N(4))}}})
		default:
			if network.Silent[relayID] {
				delete(network.Silent, relayID)
			} else {
				network.Silent[relayID] = true
			}
		}
		network.AdvanceEpochs(2 + random.IntN(4))
		network.State = forkNetwork(t, network).State
		holderIDs := network.GetStream(1).RelayIds
		hasStoppedHolder := slices.ContainsFunc(holderIDs, func(id uint32) bool { return network.Silent[protocol.RelayID(id)] })
		for id := range network.IterateRelayIDs(0) {
			if hasStoppedHolder && !network.Silent[id] && !slices.Contains(holderIDs, uint32(id)) {
				return fmt.Errorf("relay %d is free, the holders are %v, and %v have stopped", id, holderIDs, network.Silent)
			}
		}
		if count := network.GetStatus().AbsentRelayCount; int(count) != len(network.Silent) {
			return fmt.Errorf("absent_relay_count is %d, and %v have stopped", count, network.Silent)
		}
	}
	return network.CheckInvariants()
}

// checkNetFunding funds and closes streams at random under one budget.
func checkNetFunding(t *testing.T, version uint32, seed uint64) error {
	const monthlyLimit = 20_000
	random := rand.New(rand.NewPCG(seed, 0))
	network := populateAndLaunch(statetest.NewNetworkWithRules(t, 10*time.Second, version), 5, newOrder("quotes", 5, 100, 0))
	network.MustSubmit(sponsor, &apiv1.SetBudget{MonthlyLimit: monthlyLimit, RunwayMs: 100_000})
	for step := range 60 {
		switch streamID := 1 + random.Uint32N(uint32(network.GetStreamCount())); random.IntN(4) {
		case 0:
			network.Submit(sponsor, &apiv1.CreateStreams{Streams: []*apiv1.StreamOrder{newOrder(fmt.Sprint(step%7), 5, 100, random.Uint64N(15_000))}})
		case 1:
			network.Submit(sponsor, &apiv1.TopUpStream{StreamId: streamID, Amount: 1 + random.Uint64N(15_000)})
		case 2:
			network.Submit(sponsor, &apiv1.CloseStream{StreamId: streamID})
		default:
			network.AdvanceEpochs(1)
		}
		var netFunding uint64
		for id := range network.IterateStreamIDs(0) {
			netFunding += network.GetStream(id).TotalFunded - network.GetStream(id).Refund
		}
		if spent := network.GetSponsor(1).Budget.Spent; netFunding != spent || spent > monthlyLimit {
			return fmt.Errorf("net funding is %d, spent is %d and monthly_limit is %d", netFunding, spent, monthlyLimit)
		}
	}
	return network.CheckInvariants()
}

// Rules 4 have each of the faults, which proves the checks.
func TestRandomHistoriesKeepThePromisesOfPay(t *testing.T) {
	for name, checkHistory := range map[string]func(*testing.T, uint32, uint64) error{
		"served time is paid": checkPartitionedPay, "absent holders get substitutes": checkSubstitution, "funding stays within the limit": checkNetFunding,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var violation error
			for seed := range uint64(*historyCount) {
				require.NoError(t, checkHistory(t, state.MaxRulesVersion, seed), "seed %d", seed)
				if violation == nil {
					violation = checkHistory(t, 4, seed)
				}
			}
			require.Error(t, violation)
		})
	}
}
