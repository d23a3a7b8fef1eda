package subscribercore

import "github.com/streamjury/streamjury/internal/protocol/wire"

// Status says why a Subscription is not receiving the stream as it is published.
type Status uint8

const (
	// StatusLive means that nothing is known to be wrong.
	StatusLive Status = iota
	// StatusUnreachable means that no relay has accepted a connection.
	StatusUnreachable
	// StatusRepairing means that delivery waits for missing messages.
	StatusRepairing
	// StatusAhead means that the subscription resumed above the head of every relay that it has asked.
	StatusAhead
	// StatusNoPublisher means that the publisher has ended its run, or that a connected relay declares a stall.
	StatusNoPublisher
	// StatusLate means that frames arrive after the stream's deadline.
	StatusLate
	// StatusSilent means that no valid frame arrives and no relay says why. The cause may be this host's own link.
	StatusSilent
)

// GetStatus returns the state after the last event.
func (s *Subscription) GetStatus() Status {
	switch latest := s.order.latest; {
	case findOpenRelay(s.relays) == nil:
		return StatusUnreachable
	case s.start.isFixed && s.order.hasMissing():
		return StatusRepairing
	case latest.RunID != 0 && s.GetHead() >= latest.GetNextSequence():
		return StatusAhead
	case latest.Type == wire.TypeRunEnd:
		return StatusNoPublisher
	}
	status := StatusSilent
	for _, relay := range s.relays {
		switch link := relay.link; {
		case link == nil || !link.hasFeed():
		case link.fault == FaultLate:
			status = StatusLate
		case link.fault == FaultStall && status == StatusSilent:
			status = StatusNoPublisher
		case link.fault == FaultStall || link.fault == FaultSilence || link.fault == FaultInvalid:
		case link.isCurrent || s.feeds.primaryFault == FaultNone:
			return StatusLive
		}
	}
	return status
}
