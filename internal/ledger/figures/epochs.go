package figures

import (
	"math"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// FillEpochs returns one element for each epoch from first to last: the item of that epoch, or the zero value for an
// epoch that has none because it paid nothing.
func FillEpochs[Item interface{ GetEpoch() uint64 }](items []Item, first, last uint64) []Item {
	if last < first {
		return nil
	}
	filled := make([]Item, last-first+1)
	for _, item := range items {
		if epoch := item.GetEpoch(); first <= epoch && epoch <= last {
			filled[epoch-first] = item
		}
	}
	return filled
}

// Calendar converts between epochs and times. LaunchTimeMs is 0 until the launch is set.
type Calendar struct{ LaunchTimeMs, EpochMs int64 }

// NewCalendar returns the calendar of network.
func NewCalendar(network *apiv1.Network) Calendar {
	return Calendar{network.GetStatus().GetLaunchTimeMs(), network.GetParameters().GetEpochMs()}
}

func (c Calendar) getSchedule() protocol.EpochSchedule {
	return protocol.EpochSchedule{LaunchTime: protocol.Timestamp(c.LaunchTimeMs), Length: time.Duration(c.EpochMs) * time.Millisecond}
}

// GetEpoch returns the epoch that contains timeMs.
func (c Calendar) GetEpoch(timeMs int64) uint64 {
	return uint64(c.getSchedule().GetEpoch(protocol.Timestamp(timeMs)))
}

// GetEndMs returns the end of epoch, or the greatest time when that is unknown or out of range.
func (c Calendar) GetEndMs(epoch uint64) int64 {
	if c.LaunchTimeMs == 0 || epoch > uint64((math.MaxInt64-c.LaunchTimeMs)/c.EpochMs) {
		return math.MaxInt64
	}
	return int64(c.getSchedule().GetEnd(protocol.Epoch(epoch)))
}

// GetEpochs returns the epochs whose last millisecond lies in period, which are those whose settlements an account
// statement of that period includes. A period.EndMs of 0 means no end. An empty range has its first epoch after its last.
func (c Calendar) GetEpochs(period *apiv1.Period) *apiv1.EpochRange {
	epochs := &apiv1.EpochRange{FirstEpoch: c.GetEpoch(period.GetStartMs())}
	if period.GetEndMs() != 0 {
		unfinished := c.GetEpoch(period.EndMs)
		if unfinished <= 1 { // A LastEpoch of 0 would mean no end.
			return &apiv1.EpochRange{FirstEpoch: 2, LastEpoch: 1}
		}
		epochs.LastEpoch = unfinished - 1
	}
	return epochs
}
