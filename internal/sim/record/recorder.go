package record

import (
	"fmt"
	"sync"

	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/timeline"
)

// Recorder collects one process's measurements. It is safe for concurrent use.
type Recorder struct {
	buckets  *plan.Buckets
	timeline *timeline.Timeline

	mutex        sync.Mutex
	measurements *Measurements
}

// NewRecorder returns a recorder with empty measurements.
func NewRecorder(buckets *plan.Buckets, clock *timeline.Timeline) *Recorder {
	return &Recorder{buckets: buckets, timeline: clock, measurements: NewMeasurements()}
}

// Update calls update with exclusive access to the measurements.
func (r *Recorder) Update(update func(*Measurements)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(r.measurements)
}

// AddToSeries adds amount to the current bucket of a series. Outside the traffic time it returns false instead.
func (r *Recorder) AddToSeries(name SeriesName, amount int64) bool {
	bucketIndex, isMeasured := r.buckets.FindIndex(r.timeline.GetElapsed())
	if isMeasured && amount != 0 {
		r.Update(func(measurements *Measurements) { measurements.AddToSeries(name, bucketIndex, amount) })
	}
	return isMeasured
}

// AddAuditMessages counts audit messages in the current bucket, unless the time is outside the traffic time.
func (r *Recorder) AddAuditMessages(kind AuditKind, messageCount int) {
	if bucketIndex, isMeasured := r.buckets.FindIndex(r.timeline.GetElapsed()); isMeasured {
		r.Update(func(measurements *Measurements) { measurements.AddAuditMessages(kind, bucketIndex, messageCount) })
	}
}

// AddToCounter adds amount to a counter.
func (r *Recorder) AddToCounter(name CounterName, amount int) {
	r.Update(func(measurements *Measurements) { measurements.Counters[name] += int64(amount) })
}

// AddProblem records a broken promise.
func (r *Recorder) AddProblem(format string, arguments ...any) {
	r.Update(func(measurements *Measurements) { measurements.AddProblem(fmt.Sprintf(format, arguments...)) })
}

// TakeMeasurements returns what was recorded since the previous call.
func (r *Recorder) TakeMeasurements() (taken *Measurements) {
	r.Update(func(measurements *Measurements) { taken, r.measurements = measurements, NewMeasurements() })
	return taken
}
