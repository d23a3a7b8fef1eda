package audit

import (
	"time"

	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// Measurement is the service that a sample of the sweep has received. No suspicion selects those samples, so they represent
// all relays. It is no evidence.
type Measurement struct {
	// IsAvailable is true if the relay acknowledged with a recent frame, and had no outage. Unlike evidence, it needs no control,
	// and so is also false when the publisher or all relays are down.
	IsAvailable bool
	LostCount   uint64
	Batches     []MeasuredBatch
}

// MeasuredBatch is a batch that arrived Delay after its publication.
type MeasuredBatch struct {
	MessageCount int
	Delay        time.Duration
}

// GetMeasurement returns nil unless the sample belongs to the sweep, and has ended without a fault of the auditor's host.
func (s *Sample) GetMeasurement() *Measurement {
	if s.measurement == nil || !s.IsDone() || s.LacksRoute || s.isAbandoned != nil && s.isAbandoned.Load() {
		return nil
	}
	s.measurement.IsAvailable = !s.windowStart.IsZero() && s.getDowntimeLoss() == 0
	return s.measurement
}

func (m *Measurement) addFrame(now time.Time, header wire.Header) {
	if m != nil && header.MessageCount > 0 {
		m.Batches = append(m.Batches, MeasuredBatch{header.MessageCount, now.Sub(header.GetPublishTime())})
	}
}

func (m *Measurement) addLoss(count float64) {
	if m != nil {
		m.LostCount += uint64(count)
	}
}

// markSweepSamples gives a Measurement to the first fresh sample of each relay after its turn in the sweep.
func (s *Sentinel) markSweepSamples() {
	for _, action := range s.actions {
		if run, isSample := action.(RunSample); isSample {
			if audited := run.Sample.sampler.suspect; audited.awaitsMeasurement && run.Sample.sampler == &audited.samplers[freshSampler] {
				audited.awaitsMeasurement, run.Sample.measurement = false, new(Measurement)
			}
		}
	}
}
