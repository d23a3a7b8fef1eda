// Package weighting decides how many of a stream's subscriptions count toward the audit's weights and report rights.
// Issuers and the trials share it. journal/free-accounts.md derives what it can and cannot prevent.
package weighting

import (
	"math"
	"slices"
)

// chanceDeviations bounds a position's count, in standard deviations of a Poisson count above the median position's.
// A real audience exceeds it at about one position in a thousand, and then by a few subscriptions.
const chanceDeviations = 3

// Placement describes a subscription. DrawnPosition is uniformly random for a real subscriber. PrimaryPosition differs
// from it when that position was vacant, full or without the subscriber's transport.
type Placement struct {
	DrawnPosition, PrimaryPosition int
	IsBilled                       bool
}

// Position counts the subscriptions whose primary is one relay position.
type Position struct {
	// BilledCount and FreeCount change only through Stream.AddSubscriptions.
	BilledCount, FreeCount int
	// ReleasedCount subscriptions have ended, but their tickets and report rights are still valid.
	ReleasedCount int
	// InheritedCount subscriptions are from before the issuer's start, and have neither renewed nor left.
	InheritedCount int
	// UnweightedInheritedCount further ones count only toward the relay's quota.
	UnweightedInheritedCount int

	// The shares of BilledCount and FreeCount that count, as of the last Stream.UpdateWeights.
	billedWeight, freeWeight, freeReportWeight float64
}

// GetWeight returns how much one subscription counts toward the audit's weights.
func (p Position) GetWeight(isBilled bool) float64 {
	if isBilled {
		return p.billedWeight
	}
	return p.freeWeight
}

// GetReportWeight returns the factor of one subscription's probability of a report right.
func (p Position) GetReportWeight(isBilled bool) float64 {
	if isBilled {
		return p.billedWeight
	}
	return p.freeReportWeight
}

// GetWeightedCount returns the subscriber count to report to the ledger.
func (p Position) GetWeightedCount() int {
	return p.InheritedCount + int(math.Round(p.billedWeight*float64(p.BilledCount)+p.freeWeight*float64(p.FreeCount)))
}

// GetCoveredCount returns the unreleased subscriptions, whatever their weight.
func (p Position) GetCoveredCount() int {
	return p.BilledCount + p.FreeCount + p.InheritedCount + p.UnweightedInheritedCount
}

// Stream counts one stream's subscriptions.
type Stream struct {
	Positions []Position
	counts    map[Placement]int
}

// NewStream returns a Stream without subscriptions.
func NewStream(positionCount int) Stream {
	return Stream{slices.Repeat([]Position{{billedWeight: 1, freeWeight: 1, freeReportWeight: 1}}, positionCount), map[Placement]int{}}
}

// AddSubscriptions removes subscriptions when count is negative.
func (s *Stream) AddSubscriptions(placement Placement, count int) {
	if position := &s.Positions[placement.PrimaryPosition]; placement.IsBilled {
		position.BilledCount += count
	} else {
		position.FreeCount += count
	}
	if s.counts[placement] += count; s.counts[placement] == 0 {
		delete(s.counts, placement)
	}
}

// SumPositions returns the counts of the whole stream.
func (s *Stream) SumPositions() (sum Position) {
	for _, position := range s.Positions {
		sum.BilledCount += position.BilledCount
		sum.FreeCount += position.FreeCount
		sum.ReleasedCount += position.ReleasedCount
		sum.InheritedCount += position.InheritedCount
	}
	return sum
}

// UpdateWeights applies both caps to the present counts. Billed and free subscriptions are capped apart, so that no free
// one lowers a position's weighted count, or the weight of a billed one.
func (s *Stream) UpdateWeights(limit FreeLimit) {
	billedCounts, freeCounts := s.countWithinChance(true), s.countWithinChance(false)
	maxFreeCount := limit.getMaxCount(s.SumPositions().BilledCount, len(s.Positions))
	for index := range s.Positions {
		position := &s.Positions[index]
		position.billedWeight = getCountedShare(billedCounts[index], position.BilledCount)
		// A relay is audited on a stream only if some subscription counts there.
		maxFreeCount := max(maxFreeCount, float64(1-position.BilledCount))
		position.freeWeight = min(getCountedShare(freeCounts[index], position.FreeCount), maxFreeCount/float64(max(1, position.FreeCount)))
		// The square bounds the sum of the rights over any number of released subscriptions.
		releaseFactor := getCountedShare(maxFreeCount, position.ReleasedCount)
		position.freeReportWeight = position.freeWeight * releaseFactor * releaseFactor
	}
}

// countWithinChance returns each position's subscriptions without those that a uniform draw does not explain. The holder
// of many accounts can keep only those that draw its victim.
func (s *Stream) countWithinChance(isBilled bool) []float64 {
	counts := make([]float64, len(s.Positions))
	for placement, count := range s.counts {
		if placement.IsBilled == isBilled {
			counts[placement.DrawnPosition] += float64(count)
		}
	}
	slices.Sort(counts)
	// The square root of a Poisson count has a standard deviation of 1/2. The added 1 covers a mean above the median.
	root := math.Sqrt(counts[len(counts)/2]+1) + chanceDeviations/2.0
	clear(counts)
	for placement, count := range s.counts {
		if placement.IsBilled == isBilled {
			counts[placement.PrimaryPosition] += min(float64(count), math.Floor(root*root))
		}
	}
	return counts
}

func getCountedShare(maxCount float64, count int) float64 {
	if float64(count) <= maxCount {
		return 1
	}
	return maxCount / float64(count)
}

// FreeLimit caps the free subscriptions that count where the sponsor bills. The zero value caps nothing.
type FreeLimit struct{ medianBilledCount, medianFreeRatio float64 }

// NewFreeLimit takes the medians of the streams that have a billed subscription. Free accounts on fewer than half of
// those cannot choose the result.
func NewFreeLimit(streams []*Stream) FreeLimit {
	var billedCounts, freeRatios []float64
	for _, stream := range streams {
		if sum := stream.SumPositions(); sum.BilledCount > 0 {
			billedCounts, freeRatios = append(billedCounts, float64(sum.BilledCount)), append(freeRatios, float64(sum.FreeCount)/float64(sum.BilledCount))
		}
	}
	if len(billedCounts) == 0 {
		return FreeLimit{}
	}
	return FreeLimit{FindMedian(billedCounts), FindMedian(freeRatios)}
}

// IsBilling reports whether any subscription is billed.
func (l FreeLimit) IsBilling() bool { return l.medianBilledCount > 0 }

// getMaxCount returns one position's equal share of twice the free subscriptions that the stream's billedCount predicts,
// with the median billed audience added for chance. It is 0 where the median stream has only billed subscriptions, except
// on a stream that has none, which counts like the median one.
func (l FreeLimit) getMaxCount(billedCount, positionCount int) float64 {
	if !l.IsBilling() {
		return math.Inf(1)
	}
	ratio := 2 * l.medianFreeRatio
	if billedCount == 0 {
		ratio = max(1, ratio)
	}
	return math.Ceil(ratio * (float64(billedCount) + l.medianBilledCount) / float64(positionCount))
}

// FindMedian sorts values, which must not be empty, and returns their lower median.
func FindMedian(values []float64) float64 {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
