package state

import (
	"cmp"
	"slices"
	"sort"

	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// Rebalancing tries one pair of relays for each relaysPerAttempt assignable relays in a round, within limits
	// that keep a round's work constant.
	relaysPerAttempt     = 16
	maxAttemptsPerRound  = 64
	imbalanceFactor      = 3  // A source has over this many times the recipient's load.
	positionsPerMove     = 50 // An epoch moves at most 2% of positions, because each move reconnects subscribers.
	minMovesPerEpoch     = 8
	donorPositionSamples = 8
)

// assignByLoad is the assignment of rules 1, which balances reported deliveries and reads the state at the reveal.
func (s *State) assignByLoad(draw drawSource) {
	s.fillVacancies(draw)
	s.rebalanceLoad(draw)
}

// fillVacancies draws a relay for each vacant position, heaviest streams first, which evens out the load best.
func (s *State) fillVacancies(draw drawSource) {
	streamIDs := s.vacantStreams.getSorted()
	if s.header.PoolGrew {
		streamIDs = append(streamIDs, s.starvedStreams.getSorted()...)
		s.header.PoolGrew = false
	}
	if len(streamIDs) == 0 {
		return
	}
	// A new set, because iterating a cleared map still costs its former size.
	s.vacantStreams = make(idSet[protocol.StreamID])
	slices.SortStableFunc(streamIDs, func(left, right protocol.StreamID) int {
		return cmp.Compare(lookUp(s.streams, right).Weight, lookUp(s.streams, left).Weight)
	})
	for _, streamID := range streamIDs {
		s.fillStream(lookUp(s.streams, streamID), draw)
	}
}

func (s *State) fillStream(vacant *stream, draw drawSource) {
	minStake := vacant.Record.Settings.MinRelayStake
	eligible := s.pool[:sort.Search(len(s.pool), func(index int) bool { return s.pool[index].Record.Stake < minStake })]
	for position, relayID := range vacant.Record.RelayIds {
		if relayID != 0 {
			continue
		}
		chosen := chooseRelay(vacant, eligible, draw)
		if chosen == nil {
			vacant.Starved = true
			s.starvedStreams.add(vacant.getID())
			return
		}
		s.assignPosition(vacant, position, chosen)
	}
}

// chooseRelay returns nil only when every eligible relay already serves the stream.
func chooseRelay(vacant *stream, eligible []*relay, draw drawSource) *relay {
	if len(eligible) == 0 {
		return nil
	}
	if chosen := drawLeastLoaded(eligible, draw, vacant.hasRelay); chosen != nil {
		return chosen
	}
	// Every candidate already serves the stream. This scan passes at most relay_count relays.
	start := draw.drawIndex(len(eligible))
	for offset := range eligible {
		if candidate := eligible[(start+offset)%len(eligible)]; !vacant.hasRelay(candidate) {
			return candidate
		}
	}
	return nil
}

// drawLeastLoaded returns the least loaded of candidateCount draws from relays, or nil when all are excluded.
func drawLeastLoaded(relays []*relay, draw drawSource, isExcluded func(*relay) bool) (chosen *relay) {
	for range candidateCount {
		candidate := relays[draw.drawIndex(len(relays))]
		if (chosen == nil || candidate.load < chosen.load) && !isExcluded(candidate) {
			chosen = candidate
		}
	}
	return chosen
}

// rebalanceLoad moves positions from busy relays to new or idle ones, so that every relay has traffic to audit.
// It leaves relays under audit alone, because the samples are weighted by the streams that they hold.
func (s *State) rebalanceLoad(draw drawSource) {
	if s.header.Epoch == 0 || len(s.pool) < 2 {
		return
	}
	moveLimit := max(s.totals.positionCount/positionsPerMove, minMovesPerEpoch)
	for range min(len(s.pool)/relaysPerAttempt+1, maxAttemptsPerRound) {
		if uint64(s.header.MoveCount) >= moveLimit {
			return
		}
		source := s.pool[draw.drawIndex(len(s.pool))]
		recipient := drawLeastLoaded(s.pool, draw, func(*relay) bool { return false })
		isImbalanced := len(source.assignments) > 1 && (source.load-1)/imbalanceFactor >= recipient.load
		if !isImbalanced || s.isUnderAudit(source) || s.isUnderAudit(recipient) {
			continue
		}
		if moved, position := s.chooseMove(source, recipient, draw); moved != nil {
			s.assignPosition(moved, position, recipient)
			s.header.MoveCount++
		}
	}
}

// chooseMove returns the heaviest of a sample of source's positions that leaves source at least as loaded as
// recipient, so that no move is ever undone. It skips positions that would add under an eighth to recipient's load.
func (s *State) chooseMove(source, recipient *relay, draw drawSource) (moved *stream, position int) {
	for range donorPositionSamples {
		assigned := source.assignments[draw.drawIndex(len(source.assignments))]
		candidate := lookUp(s.streams, assigned.streamID)
		isUseful := candidate.Weight <= (source.load-recipient.load)/2 && candidate.Weight >= recipient.load/8
		isEligible := recipient.Record.Stake >= candidate.Record.Settings.MinRelayStake && !candidate.hasRelay(recipient)
		if isUseful && isEligible && (moved == nil || candidate.Weight > moved.Weight) {
			moved, position = candidate, int(assigned.position)
		}
	}
	return moved, position
}

// updateLoads runs at the start of an epoch, when every load is 0.
func (s *State) updateLoads(current *stream) {
	current.updateWeight()
	for _, relayID := range current.Record.RelayIds {
		if holder := lookUp(s.relays, relayID); holder != nil {
			holder.load += current.Weight
		}
	}
}
