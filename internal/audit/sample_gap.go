package audit

import (
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

// declaredGap is the longest run of messages that the sampled relay declared lost. A publisher may have discarded them,
// so a sample's declared loss counts only if a control can send one of them, chosen at random.
type declaredGap struct {
	after      protocol.Sequence
	count      uint64
	declaredAt time.Time

	control      link
	controlCount int
}

func (g *declaredGap) addRun(now time.Time, after protocol.Sequence, count uint64) {
	if count > g.count {
		g.after, g.count, g.declaredAt = after, count, now
	}
}

// completeSample ends the sample, once the controls have answered for its declared gap.
func (s *Sample) completeSample(now time.Time) []LinkAction {
	g := &s.gap
	s.LacksRoute = s.LacksRoute || s.awaitsRoutedDial
	s.closeLink(now, &s.link)
	s.closeLink(now, &s.outage.control)
	s.closeLink(now, &s.pairing.control)
	if g.control.Link != nil && isDue(now, s.wakeAt) {
		s.closeLink(now, &g.control)
	}
	switch {
	case g.control.Link != nil:
	case g.count == 0 || s.getLoss(classDeclared) == 0:
		s.endedAt = now
	case g.controlCount == len(s.Ticket.Controls):
		s.loss[measureAnchored][classDeclared], s.loss[measureOpening][classDeclared], s.endedAt = 0, 0, now
	default:
		control, mode := s.Ticket.Controls[g.controlCount], subscribercore.Mode{Start: subscribercore.StartRepairOnly}
		if s.selectTicket(control).GetBatchLimit() > 0 { // A limited ticket has no repairs, and its limit bounds the backlog.
			mode = subscribercore.Mode{Start: subscribercore.StartAfter, After: s.getTestedGapStart()}
		}
		g.control = s.openLink(now, control, mode)
		g.controlCount, s.wakeAt = g.controlCount+1, now.Add(subscribercore.DefaultConnectTimeout)
	}
	return s.actions
}

// getTestedGapStart returns the sequence before the message that a control must send.
func (s *Sample) getTestedGapStart() protocol.Sequence {
	return s.gap.after + protocol.Sequence(uint64(s.openedAt.UnixMicro())%s.gap.count)
}

func (s *Sample) observeGapControl(now time.Time, event subscribercore.LinkEvent) {
	g, after := &s.gap, s.getTestedGapStart()
	switch event.Kind {
	case subscribercore.LinkAck:
		if g.control.fedAt.IsZero() && !g.control.isLive {
			g.control.fedAt = now
			s.sendRequest(&g.control, RepairLink, subscribercore.Mode{After: after})
		}
	case subscribercore.LinkRepairData, subscribercore.LinkFrame:
		s.meter.addMessages(float64(event.Header.MessageCount))
		if s.closeLink(now, &g.control); event.Header.FirstSequence <= after+1 && after < event.Header.GetHead() {
			g.count = 0
		}
	case subscribercore.LinkRepairEnd, subscribercore.LinkClosed:
		s.closeLink(now, &g.control)
	default:
	}
}
