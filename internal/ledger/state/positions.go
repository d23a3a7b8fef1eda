package state

import (
	"cmp"
	"slices"

	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/protocol"
)

// assignment is one position that a relay holds. A relay holds at most one position of a stream.
type assignment struct {
	streamID protocol.StreamID
	position uint32
}

func (r *relay) findAssignment(streamID protocol.StreamID) (index int, found bool) {
	return slices.BinarySearchFunc(r.assignments, streamID,
		func(assigned assignment, target protocol.StreamID) int { return cmp.Compare(assigned.streamID, target) })
}

func (r *relay) addAssignment(assigned *stream, position int) {
	index, _ := r.findAssignment(assigned.getID())
	r.assignments = slices.Insert(r.assignments, index, assignment{assigned.getID(), uint32(position)})
	r.load += assigned.Weight
	r.assignedLoad = r.assignedLoad.add(assigned.positionLoad)
	r.Record.StreamCount = uint32(len(r.assignments))
}

func (r *relay) removeAssignment(assigned *stream) {
	index, _ := r.findAssignment(assigned.getID())
	r.assignments = slices.Delete(r.assignments, index, index+1)
	r.load -= assigned.Weight
	r.assignedLoad = r.assignedLoad.subtract(assigned.positionLoad)
	r.Record.StreamCount = uint32(len(r.assignments))
}

func (t *stream) hasRelay(r *relay) bool { return slices.Contains(t.Record.RelayIds, r.Record.Id) }

// assignPosition gives a position of an open stream to r, which holds none of that stream, and displaces its holder.
func (s *State) assignPosition(assigned *stream, position int, r *relay) {
	s.endServicePeriod(assigned, position)
	s.pay.StartTenure(assigned.StreamState, position, r.RelayState)
	assigned.Record.RelayIds[position] = r.Record.Id
	r.addAssignment(assigned, position)
	s.markRelayChanged(r)
	s.markRouteChanged(assigned)
	if !slices.Contains(assigned.Record.RelayIds, 0) {
		s.indexVacancies(assigned)
	}
}

// indexVacancies enters the stream in the set of vacant streams, in that of starved streams, or in neither.
func (s *State) indexVacancies(indexed *stream) {
	delete(s.starvedStreams, indexed.getID())
	delete(s.vacantStreams, indexed.getID())
	switch {
	case !slices.Contains(indexed.Record.RelayIds, 0):
		indexed.Starved = false
	case indexed.Starved:
		s.starvedStreams.add(indexed.getID())
	default:
		s.vacantStreams.add(indexed.getID())
	}
}

// setPositionCount appends vacant positions, or removes the last ones with their holders and reservations.
func (s *State) setPositionCount(resized *stream, count int) {
	record := resized.Record
	for position := count; position < len(record.RelayIds); position++ {
		s.vacatePosition(resized, position)
	}
	s.totals.positionCount += uint64(count - len(record.RelayIds))
	s.totals.positionPay += uint64(count-len(record.RelayIds)) * resized.positionLoad.pay
	record.RelayIds, resized.PeriodStarts = resizeList(record.RelayIds, count), resizeList(resized.PeriodStarts, count)
	resized.Reservations = slices.DeleteFunc(resized.Reservations, func(reservation *statepb.Reservation) bool { return int(reservation.Position) >= count })
	s.indexVacancies(resized)
}

// resizeList truncates values or pads it with zeros.
func resizeList[Value any](values []Value, length int) []Value {
	if len(values) == length {
		return values
	}
	resized := make([]Value, length)
	copy(resized, values)
	return resized
}

// vacatePosition leaves the position to the next draw.
func (s *State) vacatePosition(vacated *stream, position int) {
	s.endServicePeriod(vacated, position)
	vacated.Starved = false
	s.indexVacancies(vacated)
	s.markRouteChanged(vacated)
}

// vacateAllPositions moves the relay's positions to its former positions.
func (s *State) vacateAllPositions(r *relay) {
	for _, assigned := range r.assignments {
		r.addFormerPosition(assigned)
	}
	for len(r.assignments) > 0 {
		last := r.assignments[len(r.assignments)-1]
		s.vacatePosition(lookUp(s.streams, last.streamID), int(last.position))
	}
}

func (r *relay) addFormerPosition(former assignment) {
	r.FormerPositions = append(r.FormerPositions, &statepb.StreamPosition{StreamId: uint32(former.streamID), Position: former.position})
}

// endServicePeriod removes the position's holder, if any, and records its paid time for the settlement.
func (s *State) endServicePeriod(vacated *stream, position int) {
	holder := lookUp(s.relays, vacated.Record.RelayIds[position])
	if holder == nil {
		return
	}
	s.pay.EndTenure(vacated.StreamState, position, holder.RelayState)
	vacated.Record.RelayIds[position], vacated.PeriodStarts[position] = 0, 0
	holder.removeAssignment(vacated)
	s.markRelayChanged(holder)
}

// shareStream reports whether both relays hold a position of the same stream.
func shareStream(left, right *relay) bool {
	if len(left.assignments) > len(right.assignments) {
		left, right = right, left
	}
	return slices.ContainsFunc(left.assignments, func(assigned assignment) bool {
		_, found := right.findAssignment(assigned.streamID)
		return found
	})
}
