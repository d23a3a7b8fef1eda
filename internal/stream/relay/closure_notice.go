package relay

import (
	"github.com/streamjury/streamjury/internal/protocol"
)

// A relay that loses the ledger just before a closure would go on confirming messages, so its head proves no end. The sponsor's
// issuer therefore states the closure. That holds only until the relay's view has a later round, which shows the truth.

// acceptClosureNotice drains the stream as if it had left the routes.
func (s *Server) acceptClosureNotice(st *stream) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	st.mutex.Lock()
	defer st.mutex.Unlock()
	if now := s.config.Now(); st.unassignedAt.IsZero() {
		st.unassignedAt, st.closureNoticeAt = now, protocol.NewTimestamp(now)
		s.noticedStreams[st.id] = st
		s.runFile.requestWrite()
	}
}

// SetLedgerTime takes the time of the view's last round, after SetRoutes has had the routes of that round. A stream that they
// still list outlasts an earlier notice of its closure, as after a restore of the ledger.
func (s *Server) SetLedgerTime(ledgerTime protocol.Timestamp) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, st := range s.noticedStreams {
		st.mutex.Lock()
		isContradicted := st.closureNoticeAt != 0 && st.closureNoticeAt < ledgerTime
		if isContradicted {
			st.closureNoticeAt = 0
		}
		if st.closureNoticeAt == 0 {
			delete(s.noticedStreams, id)
		}
		st.mutex.Unlock()
		if isContradicted && s.streams[id] == st {
			current := st.route.Load()
			st.setRoute(new(*current), s.config.Now())
		}
	}
}
