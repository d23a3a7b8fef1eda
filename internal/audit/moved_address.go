package audit

import (
	"bytes"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

// A relay may close its former address as soon as the ledger has the new one. A sample therefore reads the address again
// once a control has shown an outage, and confirms it there. A relay gains nothing by changing its address often.

func isSameEndpoint(a, b *apiv1.RelayEndpoint) bool {
	return a.GetAddress() == b.GetAddress() && a.GetWebsocketUrl() == b.GetWebsocketUrl() && bytes.Equal(a.GetNodeKey(), b.GetNodeKey())
}

// SetEndpoint answers LocateTarget. An outage continues at a new endpoint, which gets a whole deadline to end it.
func (s *Sample) SetEndpoint(now time.Time, current *apiv1.RelayEndpoint) []LinkAction {
	o, hasMoved := &s.outage, !isSameEndpoint(s.Target, current)
	if s.actions = s.actions[:0]; s.IsDone() || o.referenceAt.IsZero() || s.gap.controlCount > 0 {
		return nil
	}
	if o.isLocated = true; !hasMoved {
		return s.advanceState(now)
	}
	isAccepted := s.link.Link != nil && s.link.IsOpen()
	if s.Target, s.hasMoved = current, true; !isAccepted || s.leavesFormerEndpoint {
		if s.closeLink(now, &s.link); isAccepted {
			o.fault = subscribercore.FaultDisconnected
		}
		s.scheduleConfirmation(now)
	}
	return s.advanceState(now)
}

// mayHaveMissedMove reports whether the sample confirmed an outage without the ledger's answer, at an endpoint other than current.
func (s *Sample) mayHaveMissedMove(current *apiv1.RelayEndpoint) bool {
	return !s.outage.referenceAt.IsZero() && !s.outage.isLocated && !isSameEndpoint(s.Target, current)
}
