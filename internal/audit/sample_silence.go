package audit

import (
	"time"

	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

// silenceWatch is a subscription that stays open for its whole window, which costs nothing while the relay is silent.
//
// It fails if the relay has then sent no frame and declared nothing, although a control has a later frame. A Pong ends it,
// which follows whatever the relay has sent, so neither a partition nor a pause of the auditor can cause that result.
type silenceWatch struct {
	hasPinged, hasEnded bool
}

func (s *Sample) observeWatchedTarget(now time.Time, event subscribercore.LinkEvent) {
	switch {
	case event.Kind == subscribercore.LinkTick, event.Kind == subscribercore.LinkInvalid:
	case event.Kind == subscribercore.LinkAck && s.windowStart.IsZero():
		s.watch.hasEnded = s.classifyEvent(now, &s.link, event).Fault != subscribercore.FaultNone
		s.startWindow(now, event.Header)
	case event.Kind == subscribercore.LinkPong && s.watch.hasPinged:
		s.watch.hasEnded, s.isSilent, s.loss[measureOpening][classPath] = true, true, max(1, s.countMissing())
	default:
		s.classifyEvent(now, &s.link, event)
		s.watch.hasEnded = true
	}
}

func (s *Sample) advanceWatch(now time.Time) []LinkAction {
	o, isComplete := &s.outage, s.watch.hasEnded
	switch s.wakeAt = (time.Time{}); {
	case isComplete:
	case s.windowStart.IsZero():
		isComplete = s.awaitTime(now, s.openedAt.Add(subscribercore.DefaultConnectTimeout))
	case !s.awaitTime(now, s.windowStart.Add(s.window.duration)):
	case o.referenceAt.IsZero():
		o.fault = subscribercore.FaultSilence
		isComplete = o.control.Link == nil && !s.openControl(now)
		s.wakeAt = o.control.getWakeTime()
	case s.awaitTime(now, o.referenceAt.Add(s.timing.Deadline)):
		if !s.watch.hasPinged {
			s.watch.hasPinged = true
			s.sendRequest(&s.link, PingLink, subscribercore.Mode{})
		}
		isComplete = s.awaitTime(now, o.referenceAt.Add(s.timing.Deadline+subscribercore.DefaultConnectTimeout))
	}
	if isComplete {
		return s.completeSample(now)
	}
	return s.actions
}
