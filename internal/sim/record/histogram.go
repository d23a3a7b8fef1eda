package record

import (
	"fmt"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	maxHistogramValue = time.Hour
	// significantDigits gives 1% resolution in 26 KB of memory.
	significantDigits = 2
)

// HistogramName names a distribution of durations.
type HistogramName string

// HistogramLateArrival has the time since traffic start of each delivery that missed its stream's deadline.
const HistogramLateArrival HistogramName = "late_arrival"

// A stall is the largest delivery latency on a subscription among the messages published while its relay was down.
const (
	HistogramKillStall  HistogramName = "kill_stall"
	HistogramPauseStall HistogramName = "pause_stall"
)

// A join lasts from the call of Subscribe to its return: in the storm of the set-up, or later.
const (
	HistogramSetupJoin HistogramName = "setup_join"
	HistogramLaterJoin HistogramName = "later_join"
)

// HistogramTimerDelay is the lateness of a periodic timer in each subscriber process, which no fault pauses.
const HistogramTimerDelay HistogramName = "timer_delay"

// GetLatencyHistogram names the time from publication to the application, in one phase.
func GetLatencyHistogram(phaseIndex int) HistogramName {
	return HistogramName(fmt.Sprint("latency/", phaseIndex))
}

// Histogram is a distribution of durations in microseconds.
type Histogram struct{ counts *hdrhistogram.Histogram }

// NewHistogram returns an empty histogram.
func NewHistogram() *Histogram {
	return &Histogram{counts: hdrhistogram.New(1, maxHistogramValue.Microseconds(), significantDigits)}
}

// RecordDuration clamps duration to 0 to maxHistogramValue.
func (h *Histogram) RecordDuration(duration time.Duration) {
	_ = h.counts.RecordValue(min(max(duration, 0), maxHistogramValue).Microseconds()) // The value is in range.
}

// Merge adds other, which may be nil, to h.
func (h *Histogram) Merge(other *Histogram) {
	if other != nil {
		h.counts.Merge(other.counts)
	}
}

// GetCount returns the number of recorded durations.
func (h *Histogram) GetCount() int64 { return h.counts.TotalCount() }

// GetPercentileMs returns a percentile, from 0 to 100, in milliseconds; it is 0 for an empty histogram.
func (h *Histogram) GetPercentileMs(percentile float64) float64 {
	return float64(h.counts.ValueAtPercentile(percentile)) / 1000
}

// MarshalText implements encoding.TextMarshaler with HdrHistogram's compressed encoding.
func (h *Histogram) MarshalText() ([]byte, error) {
	return h.counts.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Histogram) UnmarshalText(text []byte) (err error) {
	h.counts, err = hdrhistogram.Decode(text)
	return err
}
