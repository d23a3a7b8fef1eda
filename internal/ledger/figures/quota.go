package figures

import (
	"cmp"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// sponsorUsage sums one sponsor's positions at one relay.
type sponsorUsage struct {
	sponsorID uint32
	pay       float64
	// demandCount has all reported ticket holders, and heldCount the covered ones.
	demandCount, heldCount float64
	confirmedAtMs          int64
	// shareCount is the sponsor's part of the relay by pay, targetCount its part by pay and demand, and quota what it may hold now.
	shareCount, targetCount, quota float64
}

// maxPagePositions bounds the time for which one page of quotas delays the ledger to a few milliseconds.
const maxPagePositions = 20_000

// ListQuotas returns the quotas of a sponsor at the next relays that it shares with another sponsor.
func ListQuotas(ledger *state.State, request *apiv1.ListQuotasRequest) *apiv1.ListQuotasResponse {
	response, epochLength, positionCount := new(apiv1.ListQuotasResponse), protocol.GetEpochLength(ledger.GetParameters()), 0
	if ledger.GetSponsorCount() < 2 {
		return response
	}
	for relay := range ledger.IterateRelayIDs(uint64(request.GetFirstRelayId())) {
		if positionCount >= maxPagePositions {
			response.NextRelayId = uint32(relay)
			break
		}
		usages, count := sumUsages(ledger, relay)
		positionCount += 1 + count
		if own := findUsage(usages, request.GetSponsorId()); own != nil && len(usages) > 1 {
			divideQuota(usages, float64(rules.GetCoveredCapacity(ledger.GetRelay(relay).GetCapacity())), ledger.GetTime(), epochLength)
			response.Quotas = append(response.Quotas, &apiv1.Quota{RelayId: uint32(relay), Count: roundDown(own.quota), OfflineCount: roundDown(min(own.quota, own.shareCount))})
		}
	}
	return response
}

// roundDown gives a count that is an integer but for rounding errors the same result on every processor.
func roundDown(count float64) uint32 { return uint32(count + 1e-3) }

func findUsage(usages []*sponsorUsage, sponsorID uint32) *sponsorUsage {
	if index := slices.IndexFunc(usages, func(usage *sponsorUsage) bool { return usage.sponsorID == sponsorID }); index >= 0 {
		return usages[index]
	}
	return nil
}

func sumUsages(ledger *state.State, relay protocol.RelayID) (usages []*sponsorUsage, positionCount int) {
	for stream, position := range ledger.IteratePositions(relay) {
		usage := findUsage(usages, stream.SponsorId)
		if usage == nil {
			usage = &sponsorUsage{sponsorID: stream.SponsorId, confirmedAtMs: ledger.ObserveStream(protocol.StreamID(stream.Id)).AudienceReportedAtMs}
			usages = append(usages, usage)
		}
		bestEffortCount, relayCount := float64(stream.UnweightedSubscriberCount), float64(len(stream.RelayIds))
		for _, count := range stream.UnweightedCoveredCounts {
			bestEffortCount -= float64(count)
		}
		heldCount := float64(protocol.GetPositionCount(stream.SubscriberCounts, position)) + float64(protocol.GetPositionCount(stream.UnweightedCoveredCounts, position))
		usage.heldCount, usage.demandCount = usage.heldCount+heldCount, usage.demandCount+heldCount+max(0, bestEffortCount)/relayCount
		usage.pay, usage.confirmedAtMs = usage.pay+max(1, float64(stream.Settings.PayPerEpoch))/relayCount, max(usage.confirmedAtMs, stream.AudienceReportedAtMs)
		positionCount++
	}
	return usages, positionCount
}

// divideQuota sets the quotas of a relay that covers capacity subscriptions, and reorders usages. A sponsor grows toward its
// target only into room that no other holds, so together they never pass capacity.
func divideQuota(usages []*sponsorUsage, capacity float64, now protocol.Timestamp, epochLength time.Duration) {
	var totalPay, totalDeficit float64
	for _, usage := range usages {
		totalPay += usage.pay
	}
	for _, usage := range usages {
		usage.shareCount = capacity * usage.pay / totalPay
		// A sponsor without the ledger falls back to its share, as its tickets expire.
		if silence := now.Sub(protocol.Timestamp(usage.confirmedAtMs)) - genesis.GetReportLifetime(epochLength); silence > genesis.GetMaxLeaseDuration(epochLength) {
			usage.demandCount, usage.heldCount = usage.shareCount, min(usage.heldCount, usage.shareCount)
		} else if silence > 0 {
			usage.demandCount = usage.shareCount
		}
	}
	setTargets(usages, capacity, totalPay)
	freeCount := capacity
	for _, usage := range usages {
		freeCount, totalDeficit = freeCount-usage.heldCount, totalDeficit+max(0, usage.targetCount-usage.heldCount)
	}
	for _, usage := range usages {
		if usage.quota = usage.targetCount; usage.targetCount > usage.heldCount {
			usage.quota = usage.heldCount + max(0, freeCount)*(usage.targetCount-usage.heldCount)/totalDeficit
		}
	}
}

// setTargets meets the demands in a max-min fair way, weighted by pay, and divides the rest of capacity by pay.
func setTargets(usages []*sponsorUsage, capacity, totalPay float64) {
	slices.SortStableFunc(usages, func(a, b *sponsorUsage) int { return cmp.Compare(a.demandCount/a.pay, b.demandCount/b.pay) })
	remainingPay := totalPay
	for _, usage := range usages {
		usage.targetCount = min(usage.demandCount, capacity*usage.pay/max(remainingPay, usage.pay))
		capacity, remainingPay = capacity-usage.targetCount, remainingPay-usage.pay
	}
	for _, usage := range usages {
		usage.targetCount += capacity * usage.pay / totalPay
	}
}
