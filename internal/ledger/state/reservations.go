package state

import (
	"slices"

	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
)

// reservePositions lets the relay take its present positions back. That limits an honest relay's loss to the time
// away, and leaves a dishonest one no way to redraw its streams.
func (s *State) reservePositions(r *relay) {
	for _, assigned := range r.assignments {
		reservePosition(lookUp(s.streams, assigned.streamID), assigned.position, r)
	}
}

func reservePosition(reserved *stream, position uint32, r *relay) {
	reserved.Reservations = append(reserved.Reservations, &statepb.Reservation{RelayId: r.Record.Id, Position: position})
}

// reclaimPositions waits until the relay is both active and present, so that no working substitute is displaced by
// a relay that is down.
func (s *State) reclaimPositions(r *relay) {
	if mayReclaim := r.Record.Status == statusActive || s.rules.reclaimsDuringNotice && r.IsServing(); !mayReclaim || r.Record.Absent {
		return
	}
	for _, former := range r.FormerPositions {
		reclaimed := lookUp(s.streams, former.StreamId)
		if position, exists := reclaimed.takeReservation(r); exists && !reclaimed.hasRelay(r) {
			s.assignPosition(reclaimed, int(position), r)
		}
	}
	r.FormerPositions = nil
}

// takeReservation removes r's reservation and returns its position. It also removes the later reservations of
// that position, which belong to r's substitutes and must not displace r.
func (t *stream) takeReservation(r *relay) (position uint32, exists bool) {
	index := slices.IndexFunc(t.Reservations, r.ownsReservation)
	if index < 0 {
		return 0, false
	}
	position = t.Reservations[index].Position
	remaining := slices.DeleteFunc(t.Reservations[index:], func(later *statepb.Reservation) bool { return later.Position == position })
	t.Reservations = t.Reservations[:index+len(remaining)]
	return position, true
}

func (s *State) cancelReservations(r *relay) {
	for _, former := range r.FormerPositions {
		reserved := lookUp(s.streams, former.StreamId)
		reserved.Reservations = slices.DeleteFunc(reserved.Reservations, r.ownsReservation)
	}
}

func (r *relay) ownsReservation(reservation *statepb.Reservation) bool {
	return reservation.RelayId == r.Record.Id
}
