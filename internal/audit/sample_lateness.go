package audit

import (
	"math"
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

// pairingDelayDivisor gives the part of the deadline for which a sample waits before it opens a paired control. Most
// windows of a timely relay need none, and only lateness within that part of the deadline can remain unconfirmed.
const pairingDelayDivisor = 10

// pairing follows a control during the window. A frame that is late by the auditor's clock may have left the publisher
// late, and a control that is opened afterwards confirms only lateness that lasts until the stream's next frame.
type pairing struct {
	hasLateFrame, isFirstBatchLate bool
	// failedAt is when the control showed the last batch that counted as late.
	failedAt     time.Time
	control      link
	controlCount int
	// arrivals are the heads that the control showed inside the window, in order.
	arrivals []arrival
}

type arrival struct {
	head protocol.Sequence
	at   time.Time
}

// advancePairing opens and closes the control. It reports whether the relay still owes a message that the control showed.
func (s *Sample) advancePairing(now time.Time) (awaitsFrame bool) {
	p := &s.pairing
	// On a faster stream the control of advanceOpening comes soon enough.
	if !s.window.isPaired || s.windowStart.IsZero() || !s.window.hasNewFeed() || s.window.duration < s.getOpeningSpan()-s.getControlTimeout() {
		return false
	}
	awaitsFrame = len(p.arrivals) > 0 && p.arrivals[len(p.arrivals)-1].head > s.latest.GetHead()
	switch {
	case s.isWindowOver && p.control.Link != nil:
		if p.control.IsOpen() && !awaitsFrame && s.servedAt.IsZero() {
			s.servedAt = now
		}
		s.closeLink(now, &p.control)
	case !s.isWindowOver && p.control.Link == nil && p.controlCount < len(s.Ticket.Controls) && s.awaitTime(now, s.runStart.Add(s.timing.Deadline/pairingDelayDivisor)):
		p.control = s.openLink(now, s.Ticket.Controls[p.controlCount], subscribercore.Mode{Start: subscribercore.StartNew})
		p.controlCount++
	}
	return awaitsFrame
}

func (s *Sample) observePairedControl(now time.Time, event subscribercore.LinkEvent) {
	p, head := &s.pairing, event.Header.GetHead()
	switch {
	case s.classifyEvent(now, &p.control, event).Fault != subscribercore.FaultNone:
		s.closeLink(now, &p.control)
	case float64(len(p.arrivals)) > s.window.maxBatches:
		s.isWindowOver = true
	case now.Sub(event.Header.GetPublishTime()) > s.timing.Deadline: // The publisher may have sent it late.
	case head > s.latest.GetHead() && (len(p.arrivals) == 0 || head > p.arrivals[len(p.arrivals)-1].head):
		p.arrivals = append(p.arrivals, arrival{head, now})
	}
}

// observeLateFrame counts a batch of the window that the paired control showed more than a deadline ago.
func (s *Sample) observeLateFrame(now time.Time, header wire.Header) {
	p, head := &s.pairing, header.GetHead()
	index := slices.IndexFunc(p.arrivals, func(shown arrival) bool { return shown.head >= head })
	if p.hasLateFrame = true; index < 0 {
		s.extendOutage(now, subscribercore.FaultLate)
		return
	}
	if now.Sub(p.arrivals[index].at) > s.timing.Deadline && !header.GetPublishTime().Before(s.windowStart) {
		s.loss[measureOpening][classPath] += float64(header.MessageCount)
		p.failedAt, p.isFirstBatchLate = p.arrivals[index].at, p.isFirstBatchLate || s.delivered.frames == 0
	}
	s.servedHead, s.runStart, s.isAnchored = head, now, false
	s.endOutage(now)
}

// setLatest takes a signed frame that the relay shows at now. The relay's backlog from before the sample is unknown, so
// the queue at the declared rate starts with the first such frame.
func (s *Sample) setLatest(now time.Time, header wire.Header) {
	if s.timing.DeclaredRate > 0 && s.latest.RunID == 0 {
		s.queuedUntil = now
	} else {
		s.queuedUntil = s.getQueueEnd(header)
	}
	s.latest = header
}

// getQueueEnd returns the latest time at which a relay that works at the declared rate sends header, or the zero time
// if the stream declares no rate.
func (s *Sample) getQueueEnd(header wire.Header) time.Time {
	if s.timing.DeclaredRate == 0 || s.latest.RunID == 0 {
		return time.Time{}
	}
	start, queueTime := header.GetPublishTime(), countMessagesAfter(s.latest.GetHead(), header)/float64(s.timing.DeclaredRate)
	if s.queuedUntil.After(start) {
		start = s.queuedUntil
	}
	return start.Add(scaleDuration(time.Second, min(queueTime, math.MaxInt32)))
}
