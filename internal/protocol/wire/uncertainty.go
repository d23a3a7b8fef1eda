package wire

import "github.com/streamjury/streamjury/internal/protocol"

// No receiver compares the run ID of an uncertain frame's Previous, so that field can say where the uncertainty ends. A mask
// that depends on the frame's own run tells this use from a real ID, also when an older publisher passes the value on.

// goldenRatioMultiplier spreads similar runs over all 64 bits.
const goldenRatioMultiplier = 0x9e37_79b9_7f4a_7c15

func (r Run) getUncertaintyMask() RunID { return (r.ID + RunID(r.Generation)) * goldenRatioMultiplier }

// EncodeUncertaintyEnd returns the Previous.RunID with which an uncertain frame of r states that no run from generation end
// up to r has a confirmed message.
func (r Run) EncodeUncertaintyEnd(end Generation) RunID { return RunID(end) ^ r.getUncertaintyMask() }

// GetUncertaintyEnd returns the sequence number below which messages above Previous may exist.
func (h Header) GetUncertaintyEnd() protocol.Sequence {
	if !h.IsPreviousUncertain {
		return h.FirstSequence
	}
	run := h.GetRun()
	if end := Generation(h.Previous.RunID ^ run.getUncertaintyMask()); end > GetGeneration(h.Previous.Sequence) && end < run.Generation {
		return end.GetFirstSequence()
	}
	return h.FirstSequence
}
