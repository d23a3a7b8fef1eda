// Package servicelevel sums a sentinel's measurements for each stream and day, stores the sums, and serves them to `sponsor sla`.
package servicelevel

import (
	"maps"
	"math"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/audit"
)

const (
	// DayLength is the period of one sum.
	DayLength = 24 * time.Hour
	// bucketsPerDoubling makes a delay up to 19% too long.
	bucketsPerDoubling = 4
)

// Day is a UTC day, counted from 1970-01-01.
type Day uint32

// GetDay returns the day that includes at.
func GetDay(at time.Time) Day { return Day(max(0, at.Unix()) / int64(DayLength/time.Second)) }

// GetStart returns the day's first instant.
func (d Day) GetStart() time.Time { return time.Unix(int64(d)*int64(DayLength/time.Second), 0).UTC() }

func (d Day) String() string { return d.GetStart().Format(time.DateOnly) }

func newLevel(measured *audit.Measurement) *apiv1.ServiceLevel {
	level := &apiv1.ServiceLevel{SampleCount: 1}
	if measured.IsAvailable {
		level.AvailableCount, level.LostCount, level.DelayCounts = 1, measured.LostCount, map[uint32]uint64{}
		for _, batch := range measured.Batches {
			level.DelayCounts[uint32(math.Ceil(bucketsPerDoubling*math.Log2(max(1, batch.Delay.Seconds()*1000))))] += uint64(batch.MessageCount)
		}
	}
	return level
}

// AddLevel adds level to the sum of the stream name.
func AddLevel(sums map[string]*apiv1.ServiceLevel, name string, level *apiv1.ServiceLevel) {
	if sums[name] == nil {
		sums[name] = new(apiv1.ServiceLevel)
	}
	sum := sums[name]
	sum.SampleCount, sum.AvailableCount, sum.LostCount = sum.SampleCount+level.GetSampleCount(), sum.AvailableCount+level.GetAvailableCount(), sum.LostCount+level.GetLostCount()
	if sum.DelayCounts == nil {
		sum.DelayCounts = map[uint32]uint64{}
	}
	for bucket, count := range level.GetDelayCounts() {
		sum.DelayCounts[bucket] += count
	}
}

// CountDelivered returns the messages that the samples of level have received.
func CountDelivered(level *apiv1.ServiceLevel) (count uint64) {
	for _, bucketCount := range level.GetDelayCounts() {
		count += bucketCount
	}
	return count
}

// GetDelayMs returns a delay that percent of the delivered messages did not exceed. It needs enough messages for one to exceed it.
func GetDelayMs(level *apiv1.ServiceLevel, percent uint64) (delayMs uint64, isKnown bool) {
	totalCount, count := CountDelivered(level), uint64(0)
	for _, bucket := range slices.Sorted(maps.Keys(level.GetDelayCounts())) {
		if count += level.DelayCounts[bucket]; 100*count >= percent*totalCount {
			return uint64(math.Ceil(math.Exp2(float64(bucket) / bucketsPerDoubling))), (100-percent)*totalCount >= 100
		}
	}
	return 0, false
}
