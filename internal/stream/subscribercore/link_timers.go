package subscribercore

import (
	"time"

	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// GetWakeTime returns when the next LinkTick is due, or the zero time if none is. An early tick is harmless.
func (l *Link) GetWakeTime() time.Time {
	switch {
	case l.isClosed:
		return time.Time{}
	case l.isAwaitingPong && l.hasFeed() && l.fault == FaultNone:
		return GetEarliest(l.requestedAt.Add(l.getSilenceTimeout()), l.getSilenceTime())
	case l.isAwaitingResponse():
		return GetEarliest(l.getTimeoutTime(), l.getSilenceTime())
	default:
		return GetEarliest(l.getPingTime(), l.getSilenceTime())
	}
}

// getTimeoutTime returns when an unanswered request ends the link.
func (l *Link) getTimeoutTime() time.Time {
	return l.requestedAt.Add(max(l.config.ConnectTimeout, l.congestedTimeout))
}

func (l *Link) getSilenceTimeout() time.Duration {
	if l.silentSince.Before(l.tolerantUntil) {
		return max(l.responseTimeout, min(l.config.Deadline, l.config.ConnectTimeout)/2)
	}
	return l.responseTimeout
}

// getSilenceTime returns when the publisher's next signed frame is overdue.
func (l *Link) getSilenceTime() time.Time {
	switch {
	case !l.hasFeed():
		return time.Time{}
	case l.burstLength >= wire.BurstBatchCount:
		return l.silentSince.Add(wire.BurstInterval + l.getSilenceTimeout())
	default:
		return l.silentSince.Add(wire.GetHeartbeatInterval(l.config.EpochLength) + l.config.Deadline)
	}
}

func (l *Link) getPingTime() time.Time {
	if !l.hasFeed() || !l.mayPing {
		return time.Time{}
	}
	return l.silentSince.Add(max(minPingDelay, pingIntervalFactor*l.meanInterval, 2*l.answeredSilence))
}

func (l *Link) checkTimers(now time.Time) (observation Observation) {
	switch {
	case l.isAwaitingResponse() && isDue(now, l.getTimeoutTime()):
		return l.raiseFault(FaultDisconnected)
	case l.isAwaitingPong && l.hasFeed() && l.fault == FaultNone && isDue(now, l.requestedAt.Add(l.getSilenceTimeout())):
		return l.raiseFault(FaultSilence)
	case isDue(now, l.getSilenceTime()):
		if l.fault != FaultStall {
			l.fault = FaultSilence
		}
		observation.Fault, l.silentSince, l.burstLength = l.fault, now, 0
		l.mayPing = false
	case !isDue(now, l.getPingTime()):
		return Observation{}
	}
	if !l.isAwaitingPong {
		observation.ShouldPing = true
		l.startPing(now)
	}
	return observation
}

func (l *Link) startPing(now time.Time) {
	l.isAwaitingPong, l.requestedAt = true, now
}

// isDue is false for the zero time, which stands for never.
func isDue(now, dueAt time.Time) bool { return !dueAt.IsZero() && !now.Before(dueAt) }

// GetEarliest treats the zero time as never.
func GetEarliest(first, second time.Time) time.Time {
	if first.IsZero() || !second.IsZero() && second.Before(first) {
		return second
	}
	return first
}

func getLatest(first, second time.Time) time.Time {
	if first.After(second) {
		return first
	}
	return second
}
