package subscriber

import (
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/relayclient"
	"github.com/streamjury/streamjury/internal/wire"
)

// link is an accepted subscription at one relay.
type link struct {
	// The first four fields, which every message uses, share a cache line.
	connection *relayclient.Connection
	record     *relayRecord
	relayID    RelayID
	// hasSentMessage is false while the relay may still be skipping messages that it no longer retains.
	hasSentMessage bool

	relay *apiv1.RelayEndpoint
	// grant holds the ticket that the relay accepted.
	grant      *grant
	openedAt   time.Time
	backlogEnd Sequence
	isStalled  bool
	// isPrompt is false after a slow dial. The subscriber's own host or network may then be why another relay failed.
	isPrompt  bool
	headProof wire.HeadProof
	// provenHead and proofError are the result of verifying headProof. A repair's link leaves them unset.
	provenHead wire.ProvenHead
	proofError error
}

// isRecentBacklog reports whether a message may be late because it preceded the link. That holds for one heartbeat
// interval only: the relay states backlogEnd, and could otherwise deliver as slowly as it likes.
func (l *link) isRecentBacklog(sequence Sequence, now time.Time) bool {
	return sequence <= l.backlogEnd && now.Sub(l.openedAt) < wire.GetHeartbeatInterval(l.grant.epochLength)
}

// closeConnection accepts a nil link.
func (l *link) closeConnection() {
	if l != nil {
		l.connection.Close()
	}
}
