package auditnode

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

const (
	// An honest relay sends a few frames that are no new batch or heartbeat, each in answer to a request or a probe.
	surplusFramesPerSecond = 10
	surplusFrameBurst      = 100
	// maxWakeDelay is the scheduling delay above which the process counts as paused.
	maxWakeDelay = 50 * time.Millisecond
)

// frameLimiter slows the reading of a link whose frames are no progress. Each costs a verification or a signature, so a
// relay could otherwise occupy one of the auditor's cores with each sample. Only the link's goroutine uses it.
type frameLimiter struct {
	limiter *rate.Limiter
	// A frame is progress if it follows latest and was published after oldest. It pays for one other, such as a Gap.
	latest    wire.Header
	oldest    time.Time
	hasCredit bool
}

func newFrameLimiter(oldest time.Time) *frameLimiter {
	return &frameLimiter{limiter: rate.NewLimiter(surplusFramesPerSecond, surplusFrameBurst), oldest: oldest}
}

// waitAfterFrame returns when the link may read its next frame, or ctx ends. A probe is the zero event.
func (l *frameLimiter) waitAfterFrame(ctx context.Context, event subscribercore.LinkEvent) {
	switch {
	case event.Kind == subscribercore.LinkFrame && event.Header.IsAfter(l.latest) && event.Header.GetPublishTime().After(l.oldest):
		l.latest, l.hasCredit = event.Header, true
	case l.hasCredit:
		l.hasCredit = false
	default:
		_ = l.limiter.Wait(ctx) // The end of ctx also closes the link.
	}
}

// sampleClock is monotonic from startTime, so that no correction of network time looks like lateness.
type sampleClock struct {
	startTime, startedAt time.Time
	// latest is the last result of advanceTime, and extendedWakeTime the last timer that it extended.
	latest, extendedWakeTime time.Time
}

// advanceTime returns the time for a step of a sample whose timer is set for wakeTime. If the process was paused past it,
// the relay's answer may be unread in the socket. The clock then omits the pause, and the timer runs as long again.
func (c *sampleClock) advanceTime(wakeTime time.Time) time.Time {
	now := c.startTime.Add(time.Since(c.startedAt))
	if delay := now.Sub(wakeTime); delay > maxWakeDelay && wakeTime.After(c.latest) && wakeTime.After(c.extendedWakeTime) {
		now = wakeTime.Add(-min(delay, wakeTime.Sub(c.latest)))
		c.startTime, c.startedAt, c.extendedWakeTime = now, time.Now(), wakeTime
	}
	c.latest = now
	return now
}
