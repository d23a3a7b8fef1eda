package timeset

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
)

// Slots divides each epoch into equal parts of at least one keepalive interval. The grid continues before the launch.
type Slots struct{ launchTimeMs, epochMs, countPerEpoch int64 }

// NewSlots takes a launchTimeMs of 0 while none is set.
func NewSlots(parameters *apiv1.Parameters, launchTimeMs int64) Slots {
	return Slots{launchTimeMs, parameters.EpochMs, parameters.EpochMs / genesis.GetPresenceInterval(parameters).Milliseconds()}
}

// Find returns the bounds of the slot that contains timeMs.
func (s Slots) Find(timeMs int64) (startMs, endMs int64) {
	offsetMs := ((timeMs-s.launchTimeMs)%s.epochMs + s.epochMs) % s.epochMs
	epochStartMs, index := timeMs-offsetMs, ((offsetMs+1)*s.countPerEpoch-1)/s.epochMs
	return epochStartMs + index*s.epochMs/s.countPerEpoch, epochStartMs + (index+1)*s.epochMs/s.countPerEpoch
}

// Widen returns the bounds of the slots that the time from startMs up to endMs touches.
func (s Slots) Widen(startMs, endMs int64) (widenedStartMs, widenedEndMs int64) {
	widenedStartMs, _ = s.Find(startMs)
	_, widenedEndMs = s.Find(endMs - 1)
	return widenedStartMs, widenedEndMs
}
