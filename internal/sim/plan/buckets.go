package plan

import (
	"math"
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

const (
	// bucketsPerEpoch is the step of the sliding three-epoch window of the audit budget and of a dropper's loss.
	bucketsPerEpoch = 10
	// maxFineEpochs is the length of the longest run with bucketsPerEpoch; longer runs have one bucket per epoch.
	maxFineEpochs = 50
)

// Bucket is a period of whole seconds within one epoch and one phase.
type Bucket struct {
	workload.Interval
	// EpochIndex is 0 for the first epoch of the traffic time.
	EpochIndex int
	PhaseIndex int
}

// Buckets divides the traffic time. It is the time axis of every measured series.
type Buckets struct {
	List []Bucket
	// Phases are the scenario's phases, preceded by one named "main" unless the first starts at 0.
	Phases []scenario.Phase

	indexBySecond []int32
}

func newBuckets(config *scenario.Scenario) *Buckets {
	buckets := &Buckets{Phases: config.Phases, indexBySecond: make([]int32, int(config.Run.DurationS))}
	if len(config.Phases) == 0 || config.Phases[0].AtS >= 1 {
		buckets.Phases = slices.Insert(slices.Clone(config.Phases), 0, scenario.Phase{Name: "main"})
	}
	stepCount := float64(bucketsPerEpoch)
	if config.CountEpochs() > maxFineEpochs {
		stepCount = 1
	}
	phaseIndex, previousStep := 0, -1.0
	for second := range buckets.indexBySecond {
		epochs := float64(second) / float64(config.Run.EpochS)
		startsPhase := phaseIndex+1 < len(buckets.Phases) && second >= int(buckets.Phases[phaseIndex+1].AtS)
		if startsPhase {
			phaseIndex++
		}
		start := time.Duration(second) * time.Second
		if step := math.Floor(epochs * stepCount); step != previousStep || startsPhase {
			previousStep = step
			buckets.List = append(buckets.List, Bucket{Interval: workload.Interval{Start: start}, EpochIndex: int(epochs), PhaseIndex: phaseIndex})
		}
		buckets.List[len(buckets.List)-1].End = start + time.Second
		buckets.indexBySecond[second] = int32(len(buckets.List) - 1)
	}
	return buckets
}

// CountSeconds returns the number of whole seconds of traffic time.
func (b *Buckets) CountSeconds() int { return len(b.indexBySecond) }

// FindIndex returns the bucket that contains instant; isMeasured is false outside the traffic time.
func (b *Buckets) FindIndex(instant time.Duration) (index int, isMeasured bool) {
	if instant < 0 || instant >= time.Duration(len(b.indexBySecond))*time.Second {
		return 0, false
	}
	return int(b.indexBySecond[instant/time.Second]), true
}

// PhaseLoad is the expected traffic of one phase, with the tiers' regular subscribers.
type PhaseLoad struct {
	Name           string
	MessagesPerS   float64
	DeliveriesPerS float64
}

// ListPhaseLoads estimates each phase's traffic from the middle second of each of its buckets.
func (p *Plan) ListPhaseLoads() []PhaseLoad {
	loads, bucketCounts := make([]PhaseLoad, len(p.Buckets.Phases)), make([]float64, len(p.Buckets.Phases))
	for _, bucket := range p.Buckets.List {
		bucketCounts[bucket.PhaseIndex]++
	}
	for _, bucket := range p.Buckets.List {
		load := &loads[bucket.PhaseIndex]
		load.Name = p.Buckets.Phases[bucket.PhaseIndex].Name
		for index := range p.Streams {
			rate := p.Streams[index].GetRate(int((bucket.Start+bucket.End)/2/time.Second)) / bucketCounts[bucket.PhaseIndex]
			load.MessagesPerS += rate
			load.DeliveriesPerS += rate * float64(p.Streams[index].SubscriberCount)
		}
	}
	return loads
}

// ListBestEffortIntervals returns the periods of the best-effort phases.
func (b *Buckets) ListBestEffortIntervals() []workload.Interval {
	var intervals []workload.Interval
	for _, bucket := range b.List {
		if b.Phases[bucket.PhaseIndex].BestEffort {
			intervals = append(intervals, bucket.Interval)
		}
	}
	return workload.MergeIntervals(intervals)
}
