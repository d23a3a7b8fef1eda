package state_test

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
)

// newOrders returns streams of five relays whose pay is log-normal with the given deviation, and unrelated to their traffic.
func newOrders(count int, payDeviation float64) []*apiv1.StreamOrder {
	orders, random := make([]*apiv1.StreamOrder, count), rand.New(rand.NewPCG(3, 4))
	for index := range orders {
		orders[index] = newOrder(fmt.Sprint("stream ", index), 5, 1+uint64(499*math.Exp(payDeviation*random.NormFloat64())), 1<<30)
		orders[index].Settings.ExpectedDeliveriesPerEpoch = uint64(300 * math.Exp(payDeviation*random.NormFloat64()))
	}
	return orders
}

// listLastPay returns each relay's pay in the last settlement, indexed by its ID less 1.
func listLastPay(network *statetest.Network) []float64 {
	amounts := make([]float64, network.GetRelayCount())
	for _, payment := range getLastSettlement(network).Payments {
		amounts[payment.RelayId-1] = float64(payment.Amount)
	}
	return amounts
}

func sumValues(values []float64) (sum float64) {
	for _, value := range values {
		sum += value
	}
	return sum
}

func reportAudience(network *statetest.Network, streamID protocol.StreamID, countPerPosition uint32) {
	counts := slices.Repeat([]uint32{countPerPosition}, len(network.GetStream(streamID).RelayIds))
	network.MustSubmit(service, &apiv1.ReportAudiences{Audiences: []*apiv1.Audience{{StreamId: uint32(streamID), SubscriberCounts: counts}}})
}

func TestEqualRelaysEarnWithin20PercentInSixEpochs(t *testing.T) {
	for _, test := range []struct {
		initialCount, lateCount int
		payDeviation            float64
	}{{8, 1, 0}, {40, 0, 1.5}, {40, 4, 1.5}, {20, 20, 0}, {10, 30, 1}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			requireFixedByRules2(t, func(t *testing.T, network *statetest.Network) bool {
				populateAndLaunch(network, test.initialCount, newOrders(1000, test.payDeviation)...)
				network.JoinRelays(test.lateCount, largeStake)
				var ratios []float64
				for range 6 {
					network.AdvanceEpochs(1)
					ratios = append(ratios, slices.Min(listLastPay(network))/slices.Max(listLastPay(network)))
				}
				t.Logf("lowest pay / highest pay, by epoch: %.2f", ratios)
				return ratios[5] >= 1/1.2
			})
		})
	}
}

func TestRebalancingKeepsItsLimitAndThenStops(t *testing.T) {
	network := populateAndLaunch(statetest.NewNetworkWithRules(t, epochLength, 2), 20, newOrders(1000, 1.5)...)
	network.JoinRelays(20, largeStake)
	moveCounts := make([]int, 8)
	for epoch := range moveCounts {
		network.Observe = func(outcome state.Outcome) { moveCounts[epoch] += len(outcome.Changes.Streams) }
		network.AdvanceEpochs(1)
	}
	t.Logf("route changes by epoch: %v", moveCounts)
	require.LessOrEqual(t, slices.Max(moveCounts), 5000/8)
	require.Positive(t, moveCounts[0])
	require.Zero(t, moveCounts[7])
}

func TestSplitStakeGetsAtMost40Percent(t *testing.T) {
	for _, test := range []struct {
		streamCount  int
		payDeviation float64
		joinsFirst   bool
	}{{1000, 0, false}, {1000, 1.5, false}, {50, 1.5, false}, {1000, 1.5, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			requireFixedByRules2(t, func(t *testing.T, network *statetest.Network) bool {
				const cartelCount = 300 // 15% of the stake.
				network.JoinRelays(cartelCount, 1000)
				network.CreateStreams(newOrders(test.streamCount, test.payDeviation)...)
				if test.joinsFirst {
					network.AdvanceRound()
				}
				network.JoinRelays(85, 20_000)
				network.Launch()
				network.AdvanceEpochs(6)
				var positionCount uint32
				for id := range protocol.RelayID(cartelCount) {
					positionCount += network.GetRelay(id + 1).StreamCount
				}
				pay := listLastPay(network)
				payShare, positionShare := sumValues(pay[:cartelCount])/sumValues(pay), float64(positionCount)/float64(5*test.streamCount)
				t.Logf("share of pay %.3f, of positions %.3f", payShare, positionShare)
				return max(payShare, positionShare) <= 0.4
			})
		})
	}
}

func TestUnfundedStreamDisplacesNoPay(t *testing.T) {
	requireFixedByRules2(t, func(t *testing.T, network *statetest.Network) bool {
		unfunded := newOrder("unfunded", 3, 1<<40, 0)
		unfunded.Settings.ExpectedDeliveriesPerEpoch = 1 << 36
		populateAndLaunch(network, 10, unfunded)
		reportAudience(network, 1, 1_000_000)
		network.CreateStreams(newOrders(200, 0)...)
		network.AdvanceEpochs(3)
		return slices.Min(listLastPay(network)) >= 0.9*slices.Max(listLastPay(network))
	})
}

// Every ledger node learns the randomness before the reveal is applied.
func TestEntriesAfterTheSealCannotChangeTheDraw(t *testing.T) {
	for name, interfere := range map[string]func(network *statetest.Network, loserID uint32){
		"stake": func(network *statetest.Network, loserID uint32) {
			network.MustSubmit(owner, &apiv1.AddStake{RelayId: loserID, Amount: 50})
		},
		"maintenance": func(network *statetest.Network, loserID uint32) {
			network.MustSubmit(owner, &apiv1.SetMaintenance{RelayId: loserID, Enabled: true})
		},
		"join": func(network *statetest.Network, _ uint32) {
			network.JoinRelays(1, 2*largeStake)
			network.ReportPresence()
		},
		"stream": func(network *statetest.Network, _ uint32) { network.CreateStreams(newOrders(1, 0)...) },
	} {
		t.Run(name, func(t *testing.T) {
			requireFixedByRules2(t, func(t *testing.T, sealed *statetest.Network) bool {
				sealed.JoinRelays(30, largeStake)
				sealed.Launch()
				sealed.CreateStreams(newOrder("premium", 1, 1_000_000, 100_000_000))
				sealed.SealRound(sealed.GetTime() + 2000)
				for trial := range 20 {
					drawWinner := func(network *statetest.Network) protocol.RelayID {
						_, err := network.RevealRound(network.GetSealedRound(), sha256.Sum256(fmt.Append(nil, trial)))
						require.NoError(t, err)
						return getHolder(network, 1, 0)
					}
					winnerID, biased := drawWinner(forkNetwork(t, sealed)), forkNetwork(t, sealed)
					if interfere(biased, uint32(winnerID)%30+1); drawWinner(biased) != winnerID {
						return false
					}
				}
				return true
			})
		})
	}
}

func TestDeadRelaysAreReplacedAtAnyShareOfStake(t *testing.T) {
	requireFixedByRules2(t, func(t *testing.T, network *statetest.Network) bool {
		populateAndLaunch(network, 10, newOrder("quotes", 5, 500, 50_000))
		deadIDs := network.GetStream(1).RelayIds
		for _, id := range deadIDs {
			network.Silent[protocol.RelayID(id)] = true
		}
		network.AdvanceTime(epochLength / 5)
		require.Equal(t, deadIDs, network.GetStream(1).RelayIds, "a restart must move no position")
		network.AdvanceTime(epochLength / 4)
		isReplaced := !slices.ContainsFunc(network.GetStream(1).RelayIds, func(id uint32) bool { return id == 0 || slices.Contains(deadIDs, id) })
		clear(network.Silent)
		network.AdvanceRound()
		require.Equal(t, deadIDs, network.GetStream(1).RelayIds, "a relay must take its position back")
		return isReplaced
	})
}

func TestRelaysCutOffFromTheLedgerKeepStreamsThatNobodyElseCanServe(t *testing.T) {
	network := populateAndLaunch(statetest.NewNetworkWithRules(t, epochLength, 2), 3, newOrder("quotes", 2, 500, 50_000))
	holderIDs := network.GetStream(1).RelayIds
	runOutage(network, 3*epochLength, 1, 2, 3)
	require.Equal(t, holderIDs, network.GetStream(1).RelayIds)
}

func TestAssignmentRespectsCapacity(t *testing.T) {
	network := populateAndLaunch(statetest.NewNetworkWithRules(t, epochLength, 2), 20, newOrders(400, 0)...)
	busyID := getHolder(network, 1, 0)
	reportAudience(network, 1, 12_000)
	network.MustSubmit(owner, &apiv1.UpdateRelay{RelayId: uint32(busyID), Address: "relay.invalid:1", Capacity: 8000})
	network.AdvanceTime(epochLength)
	require.Equal(t, busyID, getHolder(network, 1, 0), "a relay must not shed a stream without notice")
	network.AdvanceEpochs(4)
	require.EqualValues(t, 8000, network.GetAuditTarget(busyID).Relay.Capacity)
	require.NotContains(t, network.GetStream(1).RelayIds, uint32(busyID))
	pay := listLastPay(network)
	require.InDelta(t, 0.5, pay[busyID-1]/pay[busyID%20], 0.06, "half of the default capacity is due half of the pay")

	reportAudience(network, 1, 1_000_000)
	network.MustSubmit(owner, &apiv1.SetMaintenance{RelayId: uint32(getHolder(network, 1, 0)), Enabled: true})
	network.AdvanceRound()
	require.NotZero(t, getHolder(network, 1, 0), "a relay that can serve a part of the audience is better than none")
}

func TestRoundingUnderpaysNoRelayInTheLongRun(t *testing.T) {
	requireFixedByRules2(t, func(t *testing.T, network *statetest.Network) bool {
		pair := newOrder("pair", 2, 5, 1000)
		pair.Settings.MinRelayStake = largeStake + 1
		network.JoinRelays(2, largeStake+1)
		populateAndLaunch(network, 1, pair, newOrder("triple", 3, 4, 1000))
		network.AdvanceEpochs(15)
		t.Logf("relay 3 is paid %d of 20", network.GetRelay(3).TotalPaid)
		return math.Abs(float64(network.GetRelay(3).TotalPaid)-20) <= 1
	})
}

func TestRoundingUnderchargesNoStreamInTheLongRun(t *testing.T) {
	requireFixedByRules2(t, func(_ *testing.T, network *statetest.Network) bool {
		populateAndLaunch(network, 1, newOrder("mostly vacant", 3, 1, 1000))
		network.AdvanceEpochs(9)
		return network.GetRelay(1).TotalPaid == 3
	})
}
