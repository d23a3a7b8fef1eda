package relay

import (
	"maps"
	"sync/atomic"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/revocation"
)

var errRevoked = newRefusal(apiv1.CloseCode_CLOSE_CODE_UNAUTHORIZED, "the sponsor has revoked the ticket's account")

// revocationTable holds a list for each sponsor that has revoked an account.
type revocationTable struct {
	lists atomic.Pointer[map[protocol.SponsorID]*revocation.List]
}

func (t *revocationTable) getList(sponsor protocol.SponsorID) *revocation.List {
	if lists := t.lists.Load(); lists != nil {
		return (*lists)[sponsor]
	}
	return nil
}

// SetRevocations takes the records of the sponsors of the relay's streams, which the caller must not modify. One goroutine
// may call it at a time.
func (s *Server) SetRevocations(sponsors map[protocol.SponsorID]*apiv1.Sponsor) {
	lists := map[protocol.SponsorID]*revocation.List{}
	if previous := s.revocations.lists.Load(); previous != nil { // The streams of a sponsor that has left may still drain.
		lists = maps.Clone(*previous)
	}
	hasChanged := false
	for id, sponsor := range sponsors {
		if previous := lists[id]; previous != nil || len(sponsor.GetRevocations()) > 0 {
			lists[id] = previous.Update(sponsor.GetRevocations())
			hasChanged = hasChanged || lists[id].GetVersion() != previous.GetVersion()
		}
	}
	if s.revocations.lists.Store(&lists); hasChanged {
		s.requestAllChecks()
	}
}

// checkRevocation tests granted against the keys after checkedVersion, and returns the version for the next call.
func (st *stream) checkRevocation(granted access, checkedVersion uint64, now time.Time) (uint64, error) {
	list := st.server.revocations.getList(protocol.SponsorID(st.route.Load().GetSponsorId()))
	if list.IsTicketRevoked(granted.subscriberKey, granted.revocationTag, checkedVersion, protocol.NewTimestamp(now)) {
		return checkedVersion, errRevoked
	}
	return list.GetVersion(), nil
}
