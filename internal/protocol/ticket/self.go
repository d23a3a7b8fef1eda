package ticket

import (
	"math"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// SelfSlot is the slot of the tickets with which a relay samples itself.
const SelfSlot protocol.Slot = math.MaxUint64

// IssueSelf returns a ticket that only the relay with nodeKey accepts. It is best effort, so it displaces no covered subscriber.
func (s Stream) IssueSelf(nodeKey identity.PrivateKey, subscriber identity.PublicKey, expiry protocol.Timestamp) *apiv1.Ticket {
	return s.IssueChain(nodeKey, Terms{Slot: SelfSlot, Subscriber: subscriber, IsUnlimited: true, Expiry: expiry, IsBestEffort: true})[0]
}

// IsSelfIssued reports whether a relay verifies shown with its node key, instead of the stream's service key.
func IsSelfIssued(shown *apiv1.Ticket) bool {
	return protocol.Slot(shown.GetSlot()) == SelfSlot && shown.GetBestEffort()
}
