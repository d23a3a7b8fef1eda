package subscriber

import (
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/failover"
	"github.com/streamjury/streamjury/internal/wire"
)

const (
	// minReadTimeout lets a read find data that is already waiting.
	minReadTimeout = 10 * time.Millisecond
	// minPongTimeout, plus the hedge delay, is the wait for a Pong before another relay is dialed.
	minPongTimeout = 500 * time.Millisecond
	// firstStallDelay gives a stalled relay the time to finish a repair of its own.
	firstStallDelay = 250 * time.Millisecond
	// maxStatusChanges is the number of status changes that restart the wait when no signed frame comes between
	// them. A relay could otherwise postpone every comparison by alternating its status.
	maxStatusChanges = 2
)

// liveness decides when silence calls for a ping or for a comparison with another relay.
type liveness struct {
	lastFrameAt time.Time
	// progressAt is the arrival of the last fresh signed frame, or the start of the current wait.
	progressAt        time.Time
	lastPublishMicros int64
	meanInterval      time.Duration
	// minTransit is the smallest arrival time minus publish time seen; it absorbs the clock offset.
	minTransit time.Duration
	// mayPing is true until the first ping of each silence.
	mayPing         bool
	pingSentAt      time.Time
	isStalled       bool
	comparisonCount int
	// statusChangeCount and linkCount run from the last fresh signed frame.
	statusChangeCount, linkCount int
}

func getLatest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func (l *liveness) resetForLink(isStalled bool, now time.Time) {
	l.recordFrame(now)
	l.progressAt, l.isStalled, l.mayPing = now, isStalled, true
	l.statusChangeCount, l.linkCount = 0, l.linkCount+1
	if !isStalled {
		l.comparisonCount = 0
	}
}

func (l *liveness) recordFrame(now time.Time) { l.lastFrameAt, l.pingSentAt = now, time.Time{} }

func (l *liveness) setStalled(isStalled bool, now time.Time) {
	if isStalled == l.isStalled {
		return
	}
	l.isStalled = isStalled
	if l.statusChangeCount++; l.statusChangeCount > maxStatusChanges {
		return
	}
	if l.progressAt = now; !isStalled {
		l.comparisonCount = 0
	}
}

// recordProgress ignores a replayed checkpoint, which would otherwise hide a silent relay.
func (l *liveness) recordProgress(message wire.Message, isMessage bool, now time.Time) {
	interval := time.Duration(message.PublishedAtMicros-l.lastPublishMicros) * time.Microsecond
	if !isMessage && interval <= 0 {
		return
	}
	transit := now.Sub(message.GetPublishTime())
	switch {
	case l.lastPublishMicros == 0:
		l.minTransit = transit
	case isMessage:
		// The cap keeps one idle period from hiding that the stream is active again.
		l.meanInterval += (min(max(interval, 0), 3*failover.MaxActiveInterval) - l.meanInterval) / 8
	}
	l.minTransit = min(l.minTransit, transit)
	l.lastPublishMicros, l.progressAt, l.mayPing, l.comparisonCount = message.PublishedAtMicros, now, isMessage, 0
	l.statusChangeCount, l.linkCount = 0, 0
}

func (l *liveness) getLateness(message wire.Message, now time.Time) time.Duration {
	return now.Sub(message.GetPublishTime()) - l.minTransit
}

// getComparisonTime doubles a stalled relay's wait after each comparison that finds the other relay no better.
func (l *liveness) getComparisonTime(epochLength, hedgeDelay time.Duration) time.Time {
	wait := failover.GetComparisonDelay(epochLength)
	if l.isStalled {
		wait = min(firstStallDelay<<min(l.comparisonCount, 16), max(wait, epochLength/2))
	}
	return l.progressAt.Add(wait + hedgeDelay)
}

// lacksPublisher reports a relay that says it is stalled, or has been silent for so long that it should say so.
func (l *liveness) lacksPublisher() bool {
	return l.isStalled || l.comparisonCount >= failover.MaxSilentComparisons
}

// getPingTime returns false when the stream is not active or this silence has had its ping.
func (l *liveness) getPingTime() (time.Time, bool) {
	isActive := l.lastPublishMicros != 0 && l.meanInterval < failover.MaxActiveInterval
	return l.lastFrameAt.Add(max(failover.MinPingDelay, failover.PingIntervalFactor*l.meanInterval)), isActive && l.mayPing
}

// getReadDeadline returns when silence next calls for action. Every wait grows with the client's recent delays.
func (s *Subscription) getReadDeadline() time.Time {
	l, hedgeDelay := &s.liveness, s.client.dials.getHedgeDelay()
	if s.standby.isTestingLink() {
		return time.Now().Add(maxConnectTimeout) // The standby's outcome interrupts the read.
	}
	if !l.pingSentAt.IsZero() {
		return l.pingSentAt.Add(minPongTimeout + hedgeDelay)
	}
	deadline := l.getComparisonTime(s.grant.epochLength, hedgeDelay)
	if pingAt, exists := l.getPingTime(); exists && pingAt.Before(deadline) {
		return pingAt
	}
	return deadline
}

// handleSilence runs after a read timeout. It returns an error when the subscription must leave the relay.
func (s *Subscription) handleSilence() error {
	l, now := &s.liveness, time.Now()
	if now.Before(s.getReadDeadline()) {
		return nil // The read was interrupted early.
	}
	s.grant, _ = s.keeper.getGrant()
	if !l.pingSentAt.IsZero() {
		s.startStandby(purposeReplace, s.listOtherRelays()...)
		return nil
	}
	s.startDueComparison(now)
	return s.sendPing()
}

// startDueComparison asks another relay for its head when the current one has made no progress for too long.
func (s *Subscription) startDueComparison(now time.Time) {
	l := &s.liveness
	if s.standby.isTestingLink() || !now.After(l.getComparisonTime(s.grant.epochLength, s.client.dials.getHedgeDelay())) {
		return
	}
	s.grant, _ = s.keeper.getGrant()
	if others := s.listOtherRelays(); len(others) > 0 {
		first := l.comparisonCount % len(others)
		s.startStandby(purposeCompare, slices.Concat(others[first:], others[:first])...)
	}
	l.comparisonCount++
	l.progressAt = now
}

func (s *Subscription) sendPing() error {
	s.liveness.pingSentAt, s.liveness.mayPing = time.Now(), false
	s.updateStats(func(stats *Stats) { stats.Pings++ })
	return s.link.connection.WriteControl(wire.TypePing, &apiv1.Ping{})
}
