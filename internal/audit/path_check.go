package audit

import (
	"time"

	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

// initialRetransmissionTimeout is the least delay that a lost SYN adds to a handshake (RFC 6298).
const initialRetransmissionTimeout = time.Second

// pathCheck dials an outage's control again, together with the confirming dial. The control's first answer shows only that
// the auditor's own path worked then, and one that flaps may fail the target a moment later.
type pathCheck struct {
	// dialAt is zero once the dial has begun. The control must acknowledge it by endAt.
	dialAt, endAt time.Time
	hasPassed     bool
}

// schedulePathCheck leaves the control as long as the confirming dial has. A flap can prolong the first handshake, so that counts only in part.
// One that is shorter than initialRetransmissionTimeout counts in full, because a distant control needs as long again, whatever the deadline.
// A Pong follows the frames of its link, so a silence in which the relay has sent one needs no check.
func (s *Sample) schedulePathCheck(dialAt time.Time) {
	o := &s.outage
	handshakeDuration := min(o.handshakeDuration, max(s.timing.Deadline/2, initialRetransmissionTimeout))
	o.check = pathCheck{dialAt: dialAt, endAt: dialAt.Add(s.timing.Deadline/2 + handshakeDuration)}
	o.check.hasPassed = !s.checksOwnPath || o.isAnswered && o.fault == subscribercore.FaultSilence
}

// advancePathCheck reports whether the check may still pass. Otherwise the outage needs another control, because this one may collude.
func (s *Sample) advancePathCheck(now time.Time) bool {
	o := &s.outage
	switch {
	case o.check.hasPassed:
	case !o.check.dialAt.IsZero():
		if s.awaitTime(now, o.check.dialAt) {
			s.closeLink(now, &o.control)
			o.control, o.check.dialAt = s.openLink(now, s.Ticket.Controls[o.controlCount-1], subscribercore.Mode{Start: subscribercore.StartRepairOnly}), time.Time{}
			s.awaitTime(now, o.check.endAt)
		}
	case o.control.Link == nil || s.awaitTime(now, o.check.endAt):
		s.closeLink(now, &o.control)
		o.reference, o.referenceAt, o.isMissed = wire.Header{}, time.Time{}, false
		return false
	}
	return true
}

func (s *Sample) observePathCheck(now time.Time, event subscribercore.LinkEvent) {
	o := &s.outage
	if fault := s.classifyEvent(now, &o.control, event).Fault; event.Kind == subscribercore.LinkAck || fault != subscribercore.FaultNone {
		o.check.hasPassed = event.Kind == subscribercore.LinkAck && o.check.dialAt.IsZero()
		s.closeLink(now, &o.control)
	}
}
