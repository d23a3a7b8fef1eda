package workload

import (
	"math"
	"slices"
	"time"

	"gonum.org/v1/gonum/stat/distuv"

	"github.com/streamjury/streamjury/internal/sim/scenario"
)

// A stream's messages are a Poisson process whose rate is constant within each second. Second n covers
// [n, n+1) s after traffic start; the warm-up has negative seconds. Each second derives from the seed alone,
// so a subscriber process computes what it is owed without asking the publisher.

// maxInversionMean is the largest mean for which a Poisson count is drawn by sequential inversion.
const maxInversionMean = 30

// Indexes of the children of a stream's seed.
const (
	seedActivity = iota
	seedActivityPhase
	seedCount
	seedOffsets
	seedSize
)

// GetRate returns the stream's expected message count in second.
func (s *Stream) GetRate(second int) float64 {
	midpoint := scenario.Seconds(second) + 0.5
	if s.Tier.ActiveFraction < 1 {
		// Time is divided into periods of active_period_s, each active with probability active_fraction.
		period := math.Floor(float64(midpoint/s.Tier.ActivePeriodS) + s.seed.Derive(seedActivityPhase).GetUniform())
		if s.seed.Derive(seedActivity).Derive(int(period)).GetUniform() >= s.Tier.ActiveFraction {
			return 0
		}
	}
	rate := s.MessagesPerS / s.Tier.ActiveFraction
	for _, change := range s.rateChanges {
		if elapsed := midpoint - change.AtS; elapsed >= 0 && elapsed < change.DurationS {
			progress := 1.0
			if elapsed < change.RampS {
				progress = float64(elapsed / change.RampS)
			}
			rate *= 1 + (change.Factor-1)*progress
		}
	}
	return rate
}

// CountMessages returns the number of messages that the stream publishes in second.
func (s *Stream) CountMessages(second int) int {
	mean := s.GetRate(second)
	if mean == 0 {
		return 0
	}
	seed := s.seed.Derive(seedCount).Derive(second)
	if mean > maxInversionMean {
		return int(distuv.Poisson{Lambda: mean, Src: seed.NewRandom()}.Rand())
	}
	count, probability := 0, math.Exp(-mean)
	for remaining := seed.GetUniform() - probability; remaining > 0 && probability > 0; remaining -= probability {
		count++
		probability *= mean / float64(count)
	}
	return count
}

// ListMessageOffsets returns, in ascending order, the offset of each of second's messages from the start of second.
func (s *Stream) ListMessageOffsets(second int) []time.Duration {
	offsets := make([]time.Duration, s.CountMessages(second))
	seed := s.seed.Derive(seedOffsets).Derive(second)
	for index := range offsets {
		offsets[index] = time.Duration(seed.Derive(index).GetUniform() * float64(time.Second))
	}
	slices.Sort(offsets)
	return offsets
}

// GetPeakRate returns the stream's highest expected message count in any second.
func (s *Stream) GetPeakRate() float64 {
	peakFactor := 1.0
	for _, change := range s.rateChanges {
		factor := 1.0
		for _, other := range s.rateChanges {
			if NewEventInterval(*other).Contains(change.AtS.Duration()) {
				factor *= max(1, other.Factor)
			}
		}
		peakFactor = max(peakFactor, factor)
	}
	return peakFactor * s.MessagesPerS / s.Tier.ActiveFraction
}
