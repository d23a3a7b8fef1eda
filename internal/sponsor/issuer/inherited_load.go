package issuer

import (
	"github.com/streamjury/streamjury/internal/protocol"
)

type streamRelay struct {
	stream protocol.StreamID
	relay  protocol.RelayID
}

// accountMix divides a position's weighted subscriptions.
type accountMix struct{ billedCount, freeCount float64 }

// setPreviousLoads takes the last tick that was logged before the issuer's start, or nil.
func (t *audienceTable) setPreviousLoads(logged *loggedTick, now protocol.Timestamp) {
	if logged == nil || now.Sub(logged.TimeMs) > t.leaseDuration {
		return
	}
	_, loads := logged.decode()
	mixes := map[streamRelay]accountMix{}
	for _, load := range loads {
		for _, position := range load.Positions {
			mixes[streamRelay{load.Stream, position.Relay}] = accountMix{position.BilledCount, max(0, position.SubscriberCount-position.BilledCount)}
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.previousMixes = mixes
}

// countBilledInherited returns how many of a position's inherited subscriptions may be billed. previous is from before
// the start, and resumed has renewed since. The greater estimate applies, so that a restart enlarges nobody's weight.
func countBilledInherited(inheritedCount float64, previous, resumed accountMix) float64 {
	return min(inheritedCount, max(0, previous.billedCount-resumed.billedCount, inheritedCount-(previous.freeCount-resumed.freeCount)))
}
