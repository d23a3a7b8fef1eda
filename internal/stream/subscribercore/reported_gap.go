package subscribercore

import "github.com/streamjury/streamjury/internal/protocol"

// reportedGap is the range (after, until] that the latest possible gaps cover. No delivery has followed them.
type reportedGap struct{ after, until protocol.Sequence }

// admitAction returns false for a possible gap within that range. Several runs can each imply the same gap.
// One that follows a delivery is admitted, because the application may have restored its state since the last.
func (r *reportedGap) admitAction(action *Action) bool {
	switch {
	case action.Kind == ActionDeliver:
		*r = reportedGap{}
	case action.Kind != ActionGap || !action.IsUncertain:
	case action.After > r.until || action.Until < r.after:
		*r = reportedGap{action.After, action.Until}
	case action.After >= r.after && action.Until <= r.until:
		return false
	default:
		*r = reportedGap{min(r.after, action.After), max(r.until, action.Until)}
	}
	return true
}
