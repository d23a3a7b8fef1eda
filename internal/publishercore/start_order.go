package publishercore

import (
	"cmp"
	"math"
	"time"

	"github.com/streamjury/streamjury/internal/wire"
)

// A generation dates a claim, which a partition can delay without a limit. The upper half of a run ID therefore holds the
// low 31 bits of the generation in which its publisher started. A receiver gives it no meaning.
const startMask = math.MaxInt32

func (s *Stream) getWaitingTime(now time.Time) time.Duration {
	return now.Sub(cmp.Or(s.config.RequestedAt, s.election.startedAt))
}

// getStartTime returns the network time at which the stream was opened.
func (s *Stream) getStartTime(now time.Time) (startTime time.Time, isKnown bool) {
	networkTime, isKnown := s.config.GetSharedTime()
	return networkTime.Add(-s.getWaitingTime(now)), isKnown
}

// stampRunID is called before the first claim.
func (s *Stream) stampRunID(now time.Time) {
	if startTime, isKnown := s.getStartTime(now); isKnown {
		s.config.RunID = max(1, wire.RunID(wire.GetMinGeneration(startTime)&startMask)<<32|s.config.RunID&math.MaxUint32)
	}
}

// hasLaterPublisher reports whether the latest run is still open, and belongs to a publisher that started after this one.
// Within ProgressTimeout the clocks do not decide that, and the later claim wins.
func (s *Stream) hasLaterPublisher(now time.Time) bool {
	startTime, isKnown := s.getStartTime(now)
	latest, waitingTime := s.election.latest, s.getWaitingTime(now)
	if !isKnown || latest.RunID == 0 || latest.RunID.IsMinority() || latest.Type == wire.TypeRunEnd || waitingTime <= ProgressTimeout {
		return false
	}
	first, last := wire.GetMinGeneration(startTime.Add(ProgressTimeout)), wire.GetMinGeneration(startTime.Add(waitingTime))
	return (wire.Generation(latest.RunID>>32)-first)&startMask <= last-first
}
