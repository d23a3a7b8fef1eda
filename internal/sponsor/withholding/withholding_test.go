package withholding

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
)

const (
	epochLength = 600 * time.Second
	epochMs     = 600_000
	roundMs     = 2000
	graceMs     = 33_000
	tickMs      = epochMs / traffic.TicksPerEpoch
	launchTime  = protocol.Timestamp(1_000_000)
	// The receipts are for epoch 2.
	epochStart = epochLength
)

// testIssuer observes streams with one position each.
type testIssuer struct {
	*Table
	// The ledger seals no round from outageStart to outageEnd.
	outageStart, outageEnd time.Duration
	accountCount           uint64
}

func newTestIssuer() *testIssuer {
	return &testIssuer{Table: NewTable(&apiv1.Parameters{EpochMs: epochMs, RoundMs: roundMs})}
}

func newLoad(stream protocol.StreamID, messagesPerEpoch uint64, billedCount float64) StreamLoad {
	return StreamLoad{
		Stream: stream, MessagesPerEpoch: messagesPerEpoch, PayPerEpoch: 1000,
		Positions: []PositionLoad{{Relay: 1, SubscriberCount: billedCount, BilledCount: billedCount}},
	}
}

// runTicks runs from start until epoch 2 closes. Times are relative to the launch.
func (i *testIssuer) runTicks(start time.Duration, listLoads func(elapsed time.Duration) []StreamLoad) *testIssuer {
	for elapsed := start; elapsed <= epochStart+epochLength*3/2; elapsed += traffic.GetTickInterval(epochLength) {
		sealedTime := elapsed - max(0, min(elapsed, i.outageEnd)-i.outageStart)
		status := &apiv1.NetworkStatus{LaunchTimeMs: int64(launchTime), TimeMs: int64(launchTime.Add(elapsed)), SealedRound: uint64(sealedTime.Milliseconds() / roundMs)}
		i.RecordTick(Tick{Now: launchTime.Add(elapsed), Status: status}, slices.Values(listLoads(elapsed)))
	}
	return i
}

func (i *testIssuer) runSteadyTicks(loads ...StreamLoad) *testIssuer {
	return i.runTicks(0, func(time.Duration) []StreamLoad { return loads })
}

// addReceipts adds count receipts that are certain to be sent, from accounts without an effective limit.
func (i *testIssuer) addReceipts(count int, stream protocol.StreamID, duration time.Duration, loss ticket.EpochLoss) {
	for range count {
		receipt := loss.DrawReceipt(ticket.Million, 0)
		receipt.RelayId, receipt.Epoch, receipt.DurationMs = 1, 2, duration.Milliseconds()
		i.accountCount++
		i.AddReceipt(Subscription{Stream: stream, Account: i.accountCount, AccountLimit: 1e9, BilledCount: 1, RightProbability: 1}, receipt)
	}
}

// closeEpoch returns relay 1's claim, or nil.
func (i *testIssuer) closeEpoch() *apiv1.WithholdingClaim {
	return append(SumClaims(i.CloseEpochs(2)[2]), nil)[0]
}

func newSkips(lostCount, totalCount uint64) ticket.EpochLoss {
	return ticket.EpochLoss{TotalCount: totalCount, LossCount: lostCount, LostMessageCount: lostCount}
}

func newOutage(lostCount, totalCount uint64, length time.Duration) ticket.EpochLoss {
	return ticket.EpochLoss{TotalCount: totalCount, OutageCount: lostCount, OutageTime: length, LostMessageCount: lostCount}
}

// getNormalBound returns the normal approximation of getLowerBound for count equal estimates with the given sum.
func getNormalBound(sumMs, relativeVariance, count float64) float64 {
	return sumMs * (1 - math.Sqrt(-2*math.Log(maxBoundError)*relativeVariance/count))
}

func TestSilentStreamsAndFreeAccountsHideNoLoss(t *testing.T) {
	crowded := newLoad(1, 600, 10)
	crowded.Positions[0].SubscriberCount = 1000
	issuer := newTestIssuer().runSteadyTicks(crowded, newLoad(2, 0, 1000), newLoad(3, 600, 0))
	issuer.addReceipts(10, 1, epochLength, newSkips(60, 600))
	claim := issuer.closeEpoch()
	require.InEpsilon(t, epochMs/2, claim.LossMs, 0.02)
	require.InEpsilon(t, getNormalBound(epochMs/10, 1.0/60, 10), claim.DeliveryLossMs, 0.02)
}

func TestDrawnReceiptsClaimTheLossOnAverage(t *testing.T) {
	const subscriptionCount = 10_000
	loss := ticket.EpochLoss{TotalCount: 100, LossCount: 2, OutageCount: 5, OutageTime: epochLength / 20, LostMessageCount: 7}
	for _, minMillionths := range []uint32{1, 300_000, ticket.Million} {
		issuer := newTestIssuer().runSteadyTicks(newLoad(1, 100, subscriptionCount))
		for index := range subscriptionCount {
			if receipt := loss.DrawReceipt(minMillionths, (float64(index)+0.5)/subscriptionCount); receipt != nil {
				receipt.RelayId, receipt.Epoch, receipt.DurationMs = 1, 2, epochMs
				issuer.AddReceipt(Subscription{Stream: 1, Account: uint64(index), AccountLimit: 1, BilledCount: 1, RightProbability: 1}, receipt)
			}
		}
		claim := issuer.closeEpoch()
		receiptCount := float64(claim.ReceiptCount)
		expectedMs := getNormalBound(epochMs*0.07, 1-receiptCount/subscriptionCount+1.0/7, receiptCount)
		require.InEpsilonSlice(t, []uint64{epochMs / 10, epochMs / 20, uint64(expectedMs)}, []uint64{claim.LossMs, claim.OutageMs, claim.DeliveryLossMs}, 0.01)
	}
}

func TestLossOnAQuietStreamCountsAsItsDeliveries(t *testing.T) {
	for name, listLoads := range map[string]func(time.Duration) []StreamLoad{
		"steady rates":              func(time.Duration) []StreamLoad { return []StreamLoad{newLoad(1, 10, 50), newLoad(2, 9900, 5)} },
		"the quiet rate has fallen": func(time.Duration) []StreamLoad { return []StreamLoad{newLoad(1, 100, 50), newLoad(2, 9900, 5)} },
		"the other rate's rise is read after the epoch": func(elapsed time.Duration) []StreamLoad {
			if elapsed < epochStart+epochLength*5/4 {
				return []StreamLoad{newLoad(1, 10, 50), newLoad(2, 99, 5)}
			}
			return []StreamLoad{newLoad(1, 10, 50), newLoad(2, 9900, 5)}
		},
	} {
		issuer := newTestIssuer().runTicks(0, listLoads)
		issuer.addReceipts(50, 1, epochLength, newSkips(10, 10))
		require.LessOrEqual(t, issuer.closeEpoch().DeliveryLossMs, uint64(epochMs/100), name)
	}
}

func TestPositionWithoutBilledSubscriptionsCountsAsServed(t *testing.T) {
	quiet, busy := newLoad(1, 100, 5), newLoad(2, 99_000, 0)
	quiet.Positions[0].SubscriberCount, busy.Positions[0].SubscriberCount = 100, 10
	issuer := newTestIssuer().runSteadyTicks(quiet, busy)
	issuer.addReceipts(5, 1, epochLength, newSkips(100, 100))
	require.InEpsilon(t, getNormalBound(epochMs/100, 1.0/100, 5), issuer.closeEpoch().DeliveryLossMs, 0.02)
}

func TestFreeSubscriptionsRaiseNoClaim(t *testing.T) {
	getClaimMs := func(freeCount float64) uint64 {
		quiet := newLoad(1, 100, 5)
		quiet.Positions[0].SubscriberCount += freeCount
		issuer := newTestIssuer().runSteadyTicks(quiet, newLoad(2, 9900, 5))
		issuer.addReceipts(5, 1, epochLength, newSkips(100, 100))
		return issuer.closeEpoch().DeliveryLossMs
	}
	require.LessOrEqual(t, getClaimMs(10_000), getClaimMs(0))
}

func TestOutageClaimsAtMostItsLength(t *testing.T) {
	const outageLength = time.Minute
	duringBurst := newTestIssuer().runSteadyTicks(newLoad(1, 6000, 10))
	duringBurst.addReceipts(10, 1, epochLength, newOutage(5500, 6000, outageLength))
	require.InDelta(t, outageLength.Milliseconds(), duringBurst.closeEpoch().OutageMs, 1)

	briefAudience := newTestIssuer().runTicks(0, func(elapsed time.Duration) []StreamLoad {
		if epochStart <= elapsed && elapsed < epochStart+outageLength {
			return []StreamLoad{newLoad(1, 600, 10)}
		}
		return []StreamLoad{newLoad(1, 600, 0)}
	})
	briefAudience.addReceipts(10, 1, outageLength, newOutage(60, 60, outageLength))
	require.InDelta(t, outageLength.Milliseconds(), briefAudience.closeEpoch().OutageMs, 1)
}

func TestKeyChangeExcusesOnlyItsPropagation(t *testing.T) {
	const changedAt = epochStart + time.Minute
	for _, c := range []struct {
		name                              string
		changedAt, issuerStart, outageEnd time.Duration
		excusedMs                         uint64
	}{
		{name: "in the epoch", changedAt: changedAt, excusedMs: graceMs},
		{name: "in the previous epoch", changedAt: time.Minute},
		{name: "before a restart in the previous epoch", changedAt: time.Minute, issuerStart: epochStart / 2},
		{name: "before a ledger outage", changedAt: changedAt, outageEnd: changedAt + time.Minute, excusedMs: graceMs + 60_000},
	} {
		load, issuer := newLoad(1, 600, 1), newTestIssuer()
		load.KeyChange = &apiv1.KeyChange{TimeMs: int64(launchTime.Add(c.changedAt)), Round: uint64(c.changedAt.Milliseconds() / roundMs)}
		issuer.outageStart, issuer.outageEnd = c.changedAt, c.outageEnd
		issuer.runTicks(c.issuerStart, func(time.Duration) []StreamLoad { return []StreamLoad{load} })
		issuer.addReceipts(1, 1, epochLength, newSkips(120, 600))
		require.InDelta(t, 5*(120_000-c.excusedMs), issuer.closeEpoch().LossMs, 1, c.name)
	}
}

func TestChangeOfHolderExcusesAnOutageUnlessTheRelayReturns(t *testing.T) {
	const changedAt = epochStart + epochLength/2
	for _, c := range []struct {
		name      string
		isHeld    func(elapsed time.Duration) bool
		excusedMs uint64
	}{
		{"assigned", func(elapsed time.Duration) bool { return elapsed >= changedAt }, tickMs + graceMs},
		{"removed", func(elapsed time.Duration) bool { return elapsed < changedAt }, tickMs + graceMs},
		{"often in maintenance", func(elapsed time.Duration) bool { return elapsed%(2*time.Minute) != 30*time.Second }, 0},
	} {
		issuer := newTestIssuer().runTicks(0, func(elapsed time.Duration) []StreamLoad {
			load := newLoad(1, 600, 1)
			if !c.isHeld(elapsed) {
				load.Positions[0].Relay = 2
			}
			return []StreamLoad{load}
		})
		loss := newOutage(150, 300, 150*time.Second)
		loss.LossCount = 3
		issuer.addReceipts(1, 1, epochLength/2, loss)
		claim := issuer.closeEpoch()
		require.InDeltaSlice(t, []uint64{150_000 - c.excusedMs, 15_000}, []uint64{claim.OutageMs, claim.LossMs}, 1, c.name)
	}
}

func TestClosureExcusesAnOutageAsARemovalDoes(t *testing.T) {
	issuer := newTestIssuer().runTicks(0, func(elapsed time.Duration) []StreamLoad {
		if elapsed >= epochStart+epochLength/2 {
			return nil
		}
		return []StreamLoad{newLoad(1, 600, 1)}
	})
	loss := newOutage(150, 300, 150*time.Second)
	loss.LossCount = 3
	issuer.addReceipts(1, 1, epochLength/2, loss)
	claim := issuer.closeEpoch()
	require.InDeltaSlice(t, []uint64{150_000 - tickMs - graceMs, 15_000}, []uint64{claim.OutageMs, claim.LossMs}, 1)
}

func TestTableForgetsClosedStreams(t *testing.T) {
	issuer := newTestIssuer().runTicks(0, func(elapsed time.Duration) []StreamLoad {
		if elapsed > 0 {
			return nil
		}
		return []StreamLoad{newLoad(1, 600, 1)}
	})
	issuer.addReceipts(1, 1, epochLength, newSkips(600, 600))
	require.Nil(t, issuer.closeEpoch())
	require.Empty(t, issuer.histories)
	require.Zero(t, issuer.CountReceipts())
}

func TestAccountAddsAtMostItsLimitOverAllRelays(t *testing.T) {
	sums := SumClaims([]*apiv1.AccountClaim{
		{Account: 1, AccountLimit: 1000, RelayId: 1, PayPerMs: 1, LossMs: 3000, OutageMs: 1000, DeliveryLossMs: 9},
		{Account: 1, AccountLimit: 1000, RelayId: 2, PayPerMs: 1, LossMs: 100, DeliveryLossMs: 9000},
		{Account: 2, AccountLimit: 1000, RelayId: 2, PayPerMs: 1, LossMs: 900, DeliveryLossMs: 9},
	})
	require.Equal(t, []*apiv1.WithholdingClaim{
		{RelayId: 1, LossMs: 375, OutageMs: 125, DeliveryLossMs: 9, ReceiptCount: 1},
		{RelayId: 2, LossMs: 1000, DeliveryLossMs: 45 + 9, ReceiptCount: 2}, // 45 ms raise the bound on the burn by 500.
	}, sums)
}

func TestReceiptsAndRightsOfARelayAreBounded(t *testing.T) {
	var load Load
	load.AddSubscriptions(500, 10_000)
	load.AddSubscriptions(5000, 10)
	fast, slow := load.GetReceiptTerms(10_000, 1, 30_000), load.GetReceiptTerms(10, 1, 30_000)
	require.InDelta(t, receiptsPerRelay, 500*fast.RightProbability*fast.MinProbability+5000*slow.RightProbability*slow.MinProbability, 1e-6)
	require.InDelta(t, 0.0025*30_000, 0.15*2*(500*fast.RightProbability+5000*slow.RightProbability), 1e-6)
}

func TestOneLostMessageOfASmallSampleBurnsNothing(t *testing.T) {
	issuer := newTestIssuer().runSteadyTicks(newLoad(1, 30, 1))
	issuer.addReceipts(1, 1, epochLength, newSkips(1, 30))
	require.Less(t, issuer.closeEpoch().DeliveryLossMs, uint64(epochMs/1000), "a tenth of the allowed loss")
}

func TestOutageOfHalfTheSubscriptionsClaimsItsLength(t *testing.T) {
	for receiptCount, expectedMs := range map[int]int{1: 12_000, 5: 60_000, 9: 60_000} {
		issuer := newTestIssuer().runSteadyTicks(newLoad(1, 600, 10))
		issuer.addReceipts(receiptCount, 1, epochLength, newOutage(60, 600, time.Minute))
		require.InDelta(t, expectedMs, issuer.closeEpoch().OutageMs, 1)
	}
}

func TestAddedClaimLowersNothingAndAddsAtMostItsLimit(t *testing.T) {
	const limit, rounding = 5000, 2
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var claims []*apiv1.AccountClaim
		previous := new(apiv1.WithholdingClaim)
		for account := range uint64(10) {
			claims = append(claims, &apiv1.AccountClaim{
				Account: account, AccountLimit: limit, RelayId: 1, PayPerMs: 1, LossMs: 1000 * random.ExpFloat64(), OutageMs: 1000 * random.ExpFloat64(),
				DeliveryLossMs: 1000 * random.ExpFloat64(), RelativeVariance: random.Float64(),
			})
			sum := SumClaims(claims)[0]
			require.InDelta(t, previous.LossMs+previous.OutageMs+limit/2, sum.LossMs+sum.OutageMs, limit/2+rounding)
			require.InDelta(t, previous.DeliveryLossMs+0.09*limit/2, sum.DeliveryLossMs, 0.09*limit/2+rounding)
			previous = sum
		}
	}
}

func TestStatedOutageRaisesNoOtherClaim(t *testing.T) {
	var honestMs [2]float64
	for liarCount := range honestMs {
		issuer := newTestIssuer().runSteadyTicks(newLoad(1, 600, 10))
		issuer.addReceipts(9, 1, epochLength, newOutage(60, 600, time.Minute))
		issuer.addReceipts(liarCount, 1, epochLength, newOutage(600, 600, epochLength))
		for _, claim := range issuer.CloseEpochs(2)[2][:9] {
			honestMs[liarCount] += claim.OutageMs
		}
	}
	require.LessOrEqual(t, honestMs[1], honestMs[0])
}

func TestRateResetKeepsTheDeliveriesOfTheEpoch(t *testing.T) {
	for name, test := range map[string]struct {
		resetAt                       time.Duration
		isPublisherStopped, isAllowed bool
	}{
		"a restart in the epoch":                 {resetAt: epochStart + epochLength*17/20, isAllowed: true},
		"a restart after the epoch":              {resetAt: epochStart + epochLength*11/10, isAllowed: true},
		"a restart before the epoch":             {resetAt: epochStart - epochLength/10},
		"no frame since before the epoch":        {resetAt: epochStart + epochLength/2, isPublisherStopped: true},
		"no frame since the start of this epoch": {resetAt: epochStart + epochLength*6/5, isPublisherStopped: true, isAllowed: true},
	} {
		issuer := newTestIssuer().runTicks(0, func(elapsed time.Duration) []StreamLoad {
			busy := newLoad(2, 30_000, 15)
			if elapsed >= test.resetAt {
				busy.MessagesPerEpoch, busy.IsPublisherStopped = 0, test.isPublisherStopped
			}
			return []StreamLoad{newLoad(1, 60, 20), busy}
		})
		issuer.addReceipts(20, 1, epochLength, newOutage(18, 60, epochLength*3/10))
		assert.Equal(t, test.isAllowed, issuer.closeEpoch().DeliveryLossMs <= epochMs/100, name)
	}
}

func TestDrawnReceiptsClaimAtMostTheOutage(t *testing.T) {
	const subscriptionCount = 250
	random := rand.New(rand.NewPCG(1, 2))
	for range 20 {
		issuer := newTestIssuer().runSteadyTicks(newLoad(1, 600, subscriptionCount))
		for account := range uint64(subscriptionCount) {
			if receipt := newOutage(60, 600, time.Minute).DrawReceipt(receiptsPerRelay*ticket.Million/subscriptionCount, random.Float64()); receipt != nil {
				receipt.RelayId, receipt.Epoch, receipt.DurationMs = 1, 2, epochMs
				issuer.AddReceipt(Subscription{Stream: 1, Account: account, AccountLimit: 1e9, BilledCount: 1, RightProbability: 1}, receipt)
			}
		}
		claims := issuer.CloseEpochs(2)[2]
		outageMs := SumClaims(claims)[0].OutageMs
		require.InDelta(t, 60_000, outageMs, 1)

		// A colluder's claim, which its limit cuts to nothing, must not use up the outage.
		colluding := claims[0].CloneVT()
		colluding.Account, colluding.AccountLimit, colluding.OutageMs = subscriptionCount, 1e-9, 60_000
		require.InDelta(t, outageMs, SumClaims(slices.Insert(claims, 0, colluding))[0].OutageMs, 1)
	}
}

func TestDrawnReceiptsOfTwoIssuersClaimAtMostTheOutage(t *testing.T) {
	issuer := newTestIssuer().runSteadyTicks(newLoad(1, 600, 250))
	for account := range uint64(receiptsPerRelay + 5) {
		receipt := newOutage(60, 600, time.Minute).DrawReceipt(ticket.Million/10, 0)
		receipt.RelayId, receipt.Epoch, receipt.DurationMs = 1, 2, epochMs
		issuer.AddReceipt(Subscription{Stream: 1, Account: account, AccountLimit: 1e9, BilledCount: 1, RightProbability: 1}, receipt)
	}
	claims := issuer.CloseEpochs(2)[2]
	first, second := SumClaims(claims[:15])[0], SumClaims(claims[15:])[0]
	require.Greater(t, first.OutageMs+second.OutageMs, uint64(60_000))
	_, outageMs := rules.MergeOutageParts(slices.Concat(first.OutageParts, second.OutageParts))
	require.EqualValues(t, 60_000, outageMs)
}

func TestStartsOnAClosedStreamDoNotRaiseThePeakLoad(t *testing.T) {
	issuer := newTestIssuer().runTicks(0, func(elapsed time.Duration) []StreamLoad {
		if elapsed == epochStart {
			return []StreamLoad{newLoad(1, 600, 1), newLoad(2, 600, 0)}
		}
		return []StreamLoad{newLoad(1, 600, 1)}
	})
	issuer.epochs[2].changes[1] = slices.Repeat([]LoadChange{{Stream: 2, Relay: 1, BilledCount: 1}}, 5)
	issuer.addReceipts(1, 1, epochLength, newOutage(60, 600, time.Minute))
	require.InDelta(t, time.Minute.Milliseconds(), issuer.closeEpoch().OutageMs, 1)
}

func TestRelayIsInTheSameBatchWhateverTheOtherClaims(t *testing.T) {
	getBatchIDs := func(relayIDs ...uint32) (ids []uint64) {
		var claims []*apiv1.AccountClaim
		for _, relayID := range relayIDs {
			claims = append(claims, &apiv1.AccountClaim{Account: uint64(relayID), AccountLimit: 1, RelayId: relayID})
		}
		for _, batch := range NewBatches(7, 0, claims) {
			ids = append(ids, batch.BatchId)
		}
		return ids
	}
	require.Equal(t, []uint64{7<<32 + 1, 7<<32 + 2}, getBatchIDs(1, 999, 1000))
	require.Equal(t, []uint64{7<<32 + 2}, getBatchIDs(1000))
}
