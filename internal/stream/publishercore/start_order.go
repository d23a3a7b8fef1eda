package publishercore

import (
	"cmp"
	"math"
	"time"

	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// A generation dates a claim, which a partition can delay without a limit. A run ID therefore states when its publisher
// started, and that decides between two publishers in every phase. A receiver gives it no meaning.
const (
	// startMask selects the bits of the start's generation that the upper half of a run ID holds.
	startMask = math.MaxInt32
	// A minority ID has no upper half of its own. Above minorityRandomBits it holds 1 plus the start's Unix time modulo
	// startWindowSeconds, or 0.
	minorityRandomBits = 20
	// startWindowSeconds bounds how long before its generation a run can state a start. It also makes it unlikely that the
	// random ID of an earlier version appears to state one.
	startWindowSeconds = 1<<(32-minorityRandomBits) - 1
	// startMarginSeconds is the least difference of two start times that orders them despite the error of the clocks.
	startMarginSeconds = int64(ProgressTimeout / time.Second)
)

func getUnixTime(generation wire.Generation) int64 { return (generation - 1).GetEndTime().Unix() }

// stampRunID is called in phaseReading, before the ID is used.
func (s *Stream) stampRunID(now time.Time) {
	if networkTime, isKnown := s.config.GetSharedTime(); isKnown {
		start := wire.GetMinGeneration(networkTime.Add(-now.Sub(cmp.Or(s.config.RequestedAt, s.election.startedAt))))
		s.config.RunID = max(1, wire.RunID(start&startMask)<<32|s.config.RunID&math.MaxUint32)
		s.election.startUnixTime = getUnixTime(start)
	}
}

// getMinorityID returns the ID of this publisher's minority run in generation.
func (s *Stream) getMinorityID(generation wire.Generation) wire.RunID {
	id, start := s.config.RunID&(1<<minorityRandomBits-1), s.election.startUnixTime
	if start != 0 && isWithinStartWindow(start, generation) {
		id |= wire.RunID(1+start%startWindowSeconds) << minorityRandomBits
	}
	return id.GetMinorityID()
}

func isWithinStartWindow(startUnixTime int64, generation wire.Generation) bool {
	age := getUnixTime(generation) - startUnixTime
	return age >= 0 && age < startWindowSeconds
}

// decodeStartTime returns the Unix time at which the publisher of run started, or 0. The result is arbitrary for a random ID.
func decodeStartTime(run wire.Run) int64 {
	if !run.ID.IsMinority() {
		age := (run.Generation - wire.Generation(run.ID>>32)) & startMask
		if age >= run.Generation {
			return 0
		}
		return getUnixTime(run.Generation - age)
	}
	stamp, runTime := int64(run.ID&math.MaxUint32>>minorityRandomBits), getUnixTime(run.Generation)
	if stamp == 0 {
		return 0
	}
	return runTime - (runTime-(stamp-1))%startWindowSeconds
}

// isEarlierPublisher reports whether the publisher of run started before this one, which then supersedes that run.
func (s *Stream) isEarlierPublisher(run wire.Run) bool {
	start := decodeStartTime(run)
	return isWithinStartWindow(start, run.Generation) && start+startMarginSeconds <= s.election.startUnixTime
}

// hasLaterPublisher reports whether the latest run is still open, and belongs to a publisher that started after this one.
func (s *Stream) hasLaterPublisher() bool {
	e := &s.election
	if e.startUnixTime == 0 || e.latest.RunID == 0 || e.latest.Type == wire.TypeRunEnd || e.latest.HasReplacedKey {
		return false
	}
	start := decodeStartTime(e.latest.GetRun())
	networkTime, isKnown := s.config.GetSharedTime()
	return isKnown && start >= e.startUnixTime+startMarginSeconds && start <= networkTime.Unix()
}

// mustYield reports whether this publisher stops for a later one, whatever their generations. After a claim that
// requires a run that states its start, or the other publisher would stop for it too. A run that has a majority
// continues until it is superseded, because the later publisher may have crashed.
func (s *Stream) mustYield() bool {
	e := &s.election
	hasNoMajority := s.phase == phaseClaiming || s.phase == phaseRunning && e.isMinority
	return (s.phase == phaseReading || hasNoMajority && isWithinStartWindow(e.startUnixTime, s.getGeneration())) && s.hasLaterPublisher()
}
