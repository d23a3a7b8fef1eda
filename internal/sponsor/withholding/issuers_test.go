package withholding

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// newSharedLoad has ownCount billed subscriptions at this issuer, and otherCount at others.
func newSharedLoad(ownCount, otherCount float64) []StreamLoad {
	load := newLoad(1, 600, ownCount)
	load.Positions[0].OtherCount = otherCount
	return []StreamLoad{load}
}

func TestIssuersOfOneStreamClaimAnOutageOnce(t *testing.T) {
	const outageLength = time.Minute
	// 40 of 100 subscriptions move to the second issuer: before the epoch, in it, and before they send their receipts.
	for _, moveTime := range []time.Duration{epochStart / 2, epochStart + epochLength/2, epochStart + epochLength*11/10} {
		countMoved := func(elapsed time.Duration) float64 {
			if elapsed < moveTime {
				return 0
			}
			return 40
		}
		first := newTestIssuer().runTicks(0, func(elapsed time.Duration) []StreamLoad {
			return newSharedLoad(100-countMoved(elapsed), countMoved(elapsed))
		})
		second := newTestIssuer().runTicks(0, func(elapsed time.Duration) []StreamLoad {
			return newSharedLoad(countMoved(elapsed), 100-countMoved(elapsed))
		})
		first.addReceipts(60, 1, epochLength, newOutage(60, 600, outageLength))
		second.addReceipts(40, 1, epochLength, newOutage(60, 600, outageLength))
		for index := range second.epochs[2].receipts {
			second.epochs[2].receipts[index].MovedAt = launchTime.Add(moveTime)
		}
		require.InDelta(t, 0.6*float64(outageLength.Milliseconds()), first.closeEpoch().OutageMs, 2, "move after %s", moveTime)
		require.InDelta(t, 0.4*float64(outageLength.Milliseconds()), second.closeEpoch().OutageMs, 2, "move after %s", moveTime)
	}
}

func TestUncountedSubscriptionsClaimTheirMeanLoss(t *testing.T) {
	issuer := newTestIssuer().runSteadyTicks(newSharedLoad(0, 0)...)
	issuer.addReceipts(20, 1, epochLength, newSkips(3, 600))
	for index := range issuer.epochs[2].receipts {
		issuer.epochs[2].receipts[index].MovedAt = launchTime.Add(epochStart + epochLength)
	}
	require.InDelta(t, rules.WithholdingMultiplier*epochMs/200, issuer.closeEpoch().LossMs, 2)
}

func TestCountedAndUncountedSubscriptionsClaimTheirDeliveriesOnce(t *testing.T) {
	// The leases of 50 of 100 subscriptions expire before the epoch or in it. They return in it or after it.
	for _, expiryTime := range []time.Duration{0, epochStart + epochLength/4} {
		for _, returnTime := range []time.Duration{epochStart + epochLength/2, epochStart + epochLength} {
			issuer := newTestIssuer().runTicks(0, func(elapsed time.Duration) []StreamLoad {
				if expiryTime <= elapsed && elapsed <= returnTime {
					return newSharedLoad(50, 0)
				}
				return newSharedLoad(100, 0)
			})
			issuer.addReceipts(100, 1, epochLength, newSkips(6, 600))
			for index := range 50 {
				issuer.epochs[2].receipts[index].MovedAt = launchTime.Add(returnTime)
			}
			require.InEpsilon(t, getNormalBound(epochMs/100, 1.0/6, 100), issuer.closeEpoch().DeliveryLossMs, 0.02, "expiry %s, return %s", expiryTime, returnTime)
		}
	}
}

func TestAudiencesThatOtherIssuersHaveNotCountedClaimAnOutageOnce(t *testing.T) {
	const outageLength = 3 * time.Second
	// Each issuer's stream has 50 subscriptions for its duration. The other issuer never reads that count.
	for _, durations := range [][2]time.Duration{{4 * time.Second, 4 * time.Second}, {4 * time.Second, epochLength / 2}, {epochLength / 5, epochLength / 5}} {
		var parts []*apiv1.OutagePart
		for _, duration := range durations {
			issuer := newTestIssuer().runTicks(0, func(elapsed time.Duration) []StreamLoad {
				if start := epochStart + time.Minute + time.Second; start <= elapsed && elapsed < start+duration {
					return newSharedLoad(50, 0)
				}
				return newSharedLoad(0, 0)
			})
			issuer.addReceipts(50, 1, duration, newOutage(3, uint64(duration/time.Second), outageLength))
			parts = append(parts, issuer.closeEpoch().OutageParts...)
		}
		_, totalMs := rules.MergeOutageParts(parts)
		require.InDelta(t, outageLength.Milliseconds(), totalMs, 1, "durations %s", durations)
	}
}

func TestIssuersThatCountEachOtherClaimAllOutagesOfShortSubscriptions(t *testing.T) {
	var parts []*apiv1.OutagePart
	for _, ownCount := range []int{10, 30} {
		issuer := newTestIssuer().runSteadyTicks(newSharedLoad(float64(ownCount), float64(40-ownCount))...)
		issuer.addReceipts(4*ownCount, 1, epochLength/4, newOutage(150, 150, epochLength/4))
		parts = append(parts, issuer.closeEpoch().OutageParts...)
	}
	_, totalMs := rules.MergeOutageParts(parts)
	require.InDelta(t, epochMs, totalMs, 2)
}
