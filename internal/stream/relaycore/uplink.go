package relaycore

import "time"

// journal/relay-output-queue.md has the measurements behind these numbers.
const (
	// CongestedDelay is the queue delay from which an uplink is congested. It exceeds a delayed acknowledgement of Linux.
	CongestedDelay = 50 * time.Millisecond
	// targetDelay is the queue that a limited uplink keeps, so that it never idles.
	targetDelay = CongestedDelay / 2
	// errorGain and trendGain weigh the distance from targetDelay and the change of the delay, each as a share of the sample's
	// duration. They keep the loop stable although a sample shows the effect of the limit before the last.
	errorGain, trendGain = 0.1, 0.4
	// emptyFactor is the least rise after a sample without a queue, whatever the round trip.
	emptyFactor = 1.02
	// A queue is steady while its delay changes by under 1/steadyDivisor of the time.
	steadyDivisor = 10
	// congestedFactor applies too to a steady queue from CongestedDelay, because a full one drops packets and hides the excess.
	congestedFactor = 0.8
	// minFactor bounds one change, and minByteRate, which is 0.5 Mbit/s, all reductions.
	minFactor, minByteRate = 0.5, 62_500
	// A queue that exceeds targetDelay for drainTimeout, although the limit has fallen by congestedFactor, pauses the output. One
	// that outlasts the pause and the kernel's backlog too is not the relay's, and the output then has no limit for suspensionTime.
	drainTimeout, suspensionTime = 500 * time.Millisecond, 8 * time.Second
	// limitLifetime is how long a limit lasts after it has last delayed a feed.
	limitLifetime = 2 * time.Second
	// BaselineInterval is the time over which the output of an uncongested relay is averaged.
	BaselineInterval = 4 * time.Second
)

// UplinkSample is one measurement of the queue that all of a relay's connections share.
type UplinkSample struct {
	// QueueDelay is that of the least delayed path, at the start of Duration.
	QueueDelay, Duration time.Duration
	// SentBytes is the output during Duration, and HasDelayedFeed is true if a feed waited for the limit then.
	SentBytes      int64
	HasDelayedFeed bool
	// AcknowledgedBytes is the output that has arrived during Duration. It is needed only while UplinkLimit.IsPaused.
	AcknowledgedBytes int64
}

// isKernelDrained is false while the kernel still delivers an earlier burst, and while the link delivers nothing.
func (s UplinkSample) isKernelDrained() bool {
	return s.AcknowledgedBytes > 0 && s.AcknowledgedBytes <= s.SentBytes+int64(minByteRate*s.Duration.Seconds())
}

// UplinkLimit finds the rate at which a relay's output leaves no long queue in the network. The zero value is no limit.
type UplinkLimit struct {
	byteRate      float64
	previousDelay time.Duration
	// drainedAt is when the delay was last within targetDelay, or the limit began. drainedRate is the limit at that time.
	drainedAt   time.Time
	drainedRate float64
	// pausedAt is zero unless the output is at getMinRate to drain the queue.
	pausedAt                  time.Time
	expiresAt, suspendedUntil time.Time
	// isSlowStart lasts until output at the limit has kept a queue. A limit that was taken between two bursts is far too low.
	isSlowStart bool
	// baselineRates are the means of the last two uncongested intervals. The later may end with a burst that no sample has seen yet.
	baselineRates [2]float64
}

// AddBaseline takes the output of an interval of about BaselineInterval without a congested sample.
func (l *UplinkLimit) AddBaseline(sentBytes int64, duration time.Duration) {
	l.baselineRates = [2]float64{l.baselineRates[1], float64(sentBytes) / duration.Seconds()}
}

// getMinRate is below what the link has carried without a queue, so it drains the relay's own. Yielding more to another sender's
// queue would only delay the feeds.
func (l *UplinkLimit) getMinRate() float64 {
	return max(congestedFactor*min(l.baselineRates[0], l.baselineRates[1]), minByteRate)
}

// AddSample returns the limit in bytes a second, or 0 for none. While there is one, the caller takes the next sample at once.
func (l *UplinkLimit) AddSample(now time.Time, sample UplinkSample) (byteRate float64) {
	isCongested := sample.QueueDelay >= CongestedDelay
	if isCongested || sample.HasDelayedFeed && l.byteRate > 0 {
		l.expiresAt = now.Add(limitLifetime)
	}
	isPaused, isDrained := l.IsPaused(), sample.QueueDelay <= targetDelay || l.byteRate == 0
	isStuck := !isDrained && l.isSteady(sample)
	if isPaused && isStuck && sample.isKernelDrained() && now.Sub(l.pausedAt) > drainTimeout+2*sample.Duration {
		l.suspendedUntil = now.Add(suspensionTime)
	}
	if now.Before(l.suspendedUntil) || !now.Before(l.expiresAt) {
		*l = UplinkLimit{suspendedUntil: l.suspendedUntil, baselineRates: l.baselineRates}
		return 0
	}
	if sentRate := float64(sample.SentBytes) / sample.Duration.Seconds(); l.byteRate == 0 || isCongested && !sample.HasDelayedFeed && sentRate < l.byteRate {
		l.byteRate, l.isSlowStart = sentRate, true
	} else if sample.HasDelayedFeed && !isDrained && (isStuck || sample.QueueDelay > l.previousDelay) {
		l.isSlowStart = false
	}
	if !isPaused {
		l.byteRate = max(l.byteRate*l.getFactor(sample), l.getMinRate())
	}
	if l.previousDelay = sample.QueueDelay; isDrained {
		l.drainedAt, l.drainedRate, l.pausedAt = now, l.byteRate, time.Time{}
	} else if !isPaused && isStuck && now.Sub(l.drainedAt) > drainTimeout && l.byteRate <= max(congestedFactor*l.drainedRate, l.getMinRate()) {
		l.pausedAt = now
	}
	if l.IsPaused() {
		return l.getMinRate()
	}
	return l.byteRate
}

// IsPaused reports whether the output is at its minimum to drain the queue.
func (l *UplinkLimit) IsPaused() bool { return !l.pausedAt.IsZero() }

func (l *UplinkLimit) isSteady(sample UplinkSample) bool {
	return (sample.QueueDelay - l.previousDelay).Abs() < sample.Duration/steadyDivisor
}

func (l *UplinkLimit) getFactor(sample UplinkSample) float64 {
	delay, change := sample.QueueDelay, sample.QueueDelay-l.previousDelay
	factor := 1 + (errorGain*(targetDelay-delay).Seconds()-trendGain*change.Seconds())/sample.Duration.Seconds()
	if delay >= CongestedDelay && l.isSteady(sample) {
		factor *= congestedFactor
	} else if l.isSlowStart && delay <= targetDelay {
		factor = 1 / minFactor
	} else if delay == 0 {
		factor = max(factor, emptyFactor)
	}
	if !sample.HasDelayedFeed || delay >= CongestedDelay {
		factor = min(factor, 1) // Nothing has tested the limit, or the fall may follow a sample whose packets were all lost.
	}
	return min(max(factor, minFactor), 1/minFactor)
}
