package audit

import (
	"math"
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// minPrice is the suspicion below which no relay is sampled, however much budget is left.
	minPrice = 4
	// maxLevel bounds the effort that one relay's suspicion buys.
	maxLevel = 8
	// Audits that have seen no fault may spend searchRefillShare of the allowance steadily, and searchBurstShare at
	// once. The price never rises above what leaves them minSearchShare.
	searchRefillShare = 0.28
	searchBurstShare  = 0.1
	minSearchShare    = 0.03
	// costPerLevel is the typical cost of one level for one epoch.
	costPerLevel = 150

	// A conviction in progress plans to spend between minBaseShare and maxBaseShare, by what scarcityFactor times as
	// many convictions would leave.
	minBaseShare   = 600
	maxBaseShare   = 2000
	scarcityFactor = 3
	// It may spend more, to convict sooner, but never slowShare of the allowance or reservedCost for each conviction in
	// progress, and it leaves as much as it takes for each of reservedAuditCount further droppers.
	slowShare          = 0.45
	reservedCost       = 2500
	reservedAuditCount = 6
	// finalShare of the allowance is left to the audits that have seen a fault. In a small network it is minFinalCount
	// messages, up to maxFinalShare.
	finalShare    = 0.1
	minFinalCount = 6000
	maxFinalShare = 0.4
	// Each report that reaches the sentinel stands for reportsPerForwarded that relays received. minReportCount more are
	// assumed, because the reports about a few droppers are a large share of a small network's traffic.
	reportsPerForwarded = 5
	minReportCount      = 900
	// inFlightShare covers the samples in flight that cost more than their estimate.
	inFlightShare = 0.02

	// The availability test's surge takes one sample per epoch for each allowancePerSurgeSample, within these rates.
	minSurgeSamplesPerEpoch = 350
	maxSurgeSamplesPerEpoch = 4000
	allowancePerSurgeSample = 40
)

// allocator divides a sentinel's budget between the search for droppers and the convictions in progress.
type allocator struct {
	epochLength time.Duration
	// budget pays for everything. searchBudget pays for the search as well, and its balance sets the price.
	budget       windowBudget
	searchBudget budget
	// reports estimates the reports that subscribers have sent.
	reports windowBudget
	price   float64
	// spareShare is what each conviction in progress may still spend on speed.
	spareShare float64
	// baseShare is what it may plan to spend when nothing is spare.
	baseShare float64
}

func newAllocator(epochLength time.Duration) allocator {
	return allocator{epochLength: epochLength, budget: newWindowBudget(epochLength), reports: newWindowBudget(epochLength), price: minPrice, baseShare: minBaseShare}
}

// setTraffic sets the allowance. No budget limits subscribers' reports, so it yields to those beyond reportShare.
func (a *allocator) setTraffic(now protocol.Timestamp, deliveriesPerEpoch float64) {
	allowance := sentinelShare * budgetEpochCount * deliveriesPerEpoch
	a.reports.allowance = reportShare * budgetEpochCount * deliveriesPerEpoch
	allowance = max(allowance+min(0, a.reports.getBalance(now))-minReportCount, allowance/2)
	a.budget.allowance = allowance
	a.searchBudget.setLimits(now, a.epochLength, searchBurstShare*allowance, searchRefillShare*allowance)
}

func (a *allocator) getLevel(suspicion float64) float64 {
	return min(math.Log(max(1, suspicion/a.price)), maxLevel)
}

// divideBudget takes the suspicions of the relays that the search covers, and the number and remaining cost of the
// convictions in progress.
func (a *allocator) divideBudget(now protocol.Timestamp, suspicions []float64, convictionCount int, committedCount float64) {
	balance, allowance := a.budget.getBalance(now), a.budget.allowance
	a.spareShare = max(0, (balance-slowShare*allowance)/(float64(convictionCount)+reservedAuditCount)-reservedCost)
	a.baseShare = min(max(balance/scarcityFactor/float64(convictionCount+2), minBaseShare), maxBaseShare)
	// The search spends its balance over an epoch, and leaves the convictions their part.
	searchCount := min(a.getSearchBalance(now), (balance-max(a.getFinalCount(), committedCount))/2)
	a.price = getPrice(suspicions, max(searchCount/costPerLevel, 1))
}

// getPrice returns the lowest price, from minPrice on, at which the levels add up to at most totalLevel.
func getPrice(suspicions []float64, totalLevel float64) float64 {
	slices.Sort(suspicions)
	logSum, count := 0.0, 0.0
	for _, suspicion := range slices.Backward(suspicions) {
		logSuspicion := math.Log(suspicion)
		if logSum-count*logSuspicion >= totalLevel {
			break
		}
		logSum, count = logSum+logSuspicion, count+1
	}
	return max(minPrice, math.Exp((logSum-totalLevel)/max(1, count)))
}

func (a *allocator) getSearchBalance(now protocol.Timestamp) float64 {
	return max(a.searchBudget.getBalance(now), minSearchShare*a.budget.allowance)
}

// canSpend reports whether an audit may open a sample.
func (a *allocator) canSpend(now protocol.Timestamp, hadFault bool) bool {
	if hadFault {
		return a.budget.getBalance(now) > inFlightShare*a.budget.allowance
	}
	return a.budget.getBalance(now) > a.getFinalCount()
}

func (a *allocator) getFinalCount() float64 {
	return min(max(finalShare*a.budget.allowance, minFinalCount), maxFinalShare*a.budget.allowance)
}

func (a *allocator) getSurgeRate() float64 {
	return min(max(minSurgeSamplesPerEpoch, a.budget.allowance/allowancePerSurgeSample), maxSurgeSamplesPerEpoch)
}
