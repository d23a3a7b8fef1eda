// Package subscribercore holds a subscriber's decisions. It reads no clock and opens no socket.
//
// A Link classifies the events of one connection, for subscribers and auditors alike. A Subscription combines the
// links to a primary relay and its backups into one ordered stream. A LossPolicy decides what a subscription reports
// about its primary. Package relaylink turns a connection into events.
package subscribercore

import (
	"cmp"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

const (
	// DefaultConnectTimeout covers a handshake between continents with two lost packets.
	DefaultConnectTimeout = 5 * time.Second
	// minResponseTimeout exceeds a handshake between continents. A link adds the duration of its own handshake.
	minResponseTimeout = 500 * time.Millisecond
	// handshakeRoundTrips is the length of a handshake: TCP, TLS and Subscribe.
	handshakeRoundTrips = 3
	// A link pings after a silence of pingIntervalFactor mean batch intervals, and at least minPingDelay. Poisson
	// arrivals then cause one ping for e^4 = 55 batches. It pings again whenever the silence has doubled.
	pingIntervalFactor = 4
	minPingDelay       = time.Second
	// A feed is catching up while its delay falls by 1/catchUpDivisor of the time, over at least catchUpInterval.
	catchUpInterval = time.Second
	catchUpDivisor  = 10
)

// Timing holds a stream's parameters.
type Timing struct {
	EpochLength time.Duration
	// Deadline is the longest time from publication to delivery that is not late.
	Deadline time.Duration
	// DeclaredRate is in messages a second, or 0. Time that a batch would queue at that rate is not lateness.
	DeclaredRate uint32
	// ClockOffset is network time minus the caller's time, which must be monotonic.
	ClockOffset time.Duration
}

// LinkConfig describes one connection.
type LinkConfig struct {
	Timing
	Mode Mode
	// ConnectTimeout ends a link whose relay leaves a dial, SetMode or Ping unanswered. 0 is DefaultConnectTimeout.
	ConnectTimeout time.Duration
}

// Link classifies the events of one connection to a relay.
type Link struct {
	outdated                                      outdatedFeed
	config                                        LinkConfig
	isQueued, isOpen, isClosed, isUnauthenticated bool
	// pendingAckCount is the number of modes that the relay has not acknowledged.
	pendingAckCount int
	responseTimeout time.Duration
	// measuredSince is zero, or the time of the Ping that checks whether the path explains a slow handshake.
	measuredSince time.Time
	// fault lasts until the live feed is current again.
	fault     Fault
	isCurrent bool
	// hasBacklog means that the feed's last frame was older than the deadline, even if the declared rate explains that.
	hasBacklog bool

	// head is the position of the live feed, and declaredUntil the end of the gaps that the relay declared above it.
	head          protocol.Sequence
	declaredUntil protocol.Sequence
	// backlogUntil is the relay's head when the feed started.
	backlogUntil protocol.Sequence
	// latest is the feed's last signed frame, or the head proof if the feed started there.
	latest       wire.Header
	invalidCount uint64

	// requestedAt is the start of the wait for a SubscribeAck or Pong. Any frame ends the wait for a Pong.
	requestedAt                time.Time
	isAwaitingPong, mayPing    bool
	feedStartedAt, silentSince time.Time
	meanInterval               time.Duration
	burstLength                int
	// answeredSilence is the time from silentSince to the answer of the last Ping since then, or 0.
	answeredSilence time.Duration
	// queueDelay is how long the latest frame would wait in a queue that drains at the declared rate.
	queueDelay time.Duration
	// sampledDelay was the feed's delay at sampledAt.
	sampledDelay time.Duration
	sampledAt    time.Time
	isCatchingUp bool
	// tolerantUntil lengthens the timeouts after a silence that ended by itself, as silences do on a busy host.
	tolerantUntil time.Time
	// congestedTimeout lengthens the ConnectTimeout. Only a Subscription sets it, before each tick.
	congestedTimeout time.Duration
}

// NewLink returns the classifier of a connection whose dial starts at now.
func NewLink(now time.Time, config LinkConfig) *Link {
	config.ConnectTimeout = cmp.Or(config.ConnectTimeout, DefaultConnectTimeout)
	return &Link{config: config, pendingAckCount: 1, requestedAt: now, responseTimeout: minResponseTimeout}
}

// IsOpen reports whether the relay has accepted the subscription and the link has not ended.
func (l *Link) IsOpen() bool { return l.isOpen && !l.isClosed }

// GetHead returns the last message that the live feed has delivered or passed.
func (l *Link) GetHead() protocol.Sequence { return l.head }

// GetLatest returns the live feed's last signed frame, or the zero Header.
func (l *Link) GetLatest() wire.Header { return l.latest }

// GetFault returns the fault that the live feed has not recovered from. It recovers with a batch that arrives within
// the deadline or, unless it has omitted batches, with such a heartbeat.
func (l *Link) GetFault() Fault { return l.fault }

// IsCurrent reports whether the last signed frame arrived within the deadline, and no fault persists.
func (l *Link) IsCurrent() bool { return l.isCurrent && l.fault == FaultNone }

// SetMode records that the caller sends a SetMode frame.
func (l *Link) SetMode(now time.Time, mode Mode) {
	if !l.isAwaitingResponse() {
		l.requestedAt = now
	}
	l.config.Mode, l.fault, l.isCurrent = mode, FaultNone, false
	l.pendingAckCount++
}

// RestartTimers is called when the caller reads the connection again after a pause, which was not the relay's fault.
func (l *Link) RestartTimers(now time.Time) {
	l.requestedAt, l.feedStartedAt, l.silentSince, l.answeredSilence = now, now, now, 0
	if l.fault == FaultLate {
		l.fault = FaultNone
	}
}

func (l *Link) isLive() bool             { return l.config.Mode.Start != StartRepairOnly }
func (l *Link) hasFeed() bool            { return l.isLive() && l.pendingAckCount == 0 }
func (l *Link) isAwaitingResponse() bool { return l.pendingAckCount > 0 || l.isAwaitingPong }

// isDelivering needs a signed frame or proof at the feed's position. An acknowledgement alone shows nothing, because a relay
// accepts a start before its history while it asks its peers for that range.
func (l *Link) isDelivering() bool { return l.hasFeed() && l.fault == FaultNone && l.latest.RunID != 0 }

// Step classifies one event. After FaultDisconnected the caller closes the connection, and events are ignored.
func (l *Link) Step(now time.Time, event LinkEvent) Observation {
	if l.isClosed {
		return Observation{}
	}
	if event.Kind != LinkTick && l.isAwaitingPong {
		l.isAwaitingPong, l.answeredSilence = false, now.Sub(l.silentSince)
	}
	wasOpen := l.isOpen
	observation := l.classifyEvent(now, event)
	if !wasOpen && l.responseTimeout > 2*minResponseTimeout {
		l.measuredSince, observation.ShouldPing = now, true
	} else if event.Kind == LinkPong && !l.measuredSince.IsZero() {
		l.responseTimeout, l.measuredSince = min(l.responseTimeout, minResponseTimeout+handshakeRoundTrips*now.Sub(l.measuredSince)), time.Time{}
	}
	if class := observation.Fault.GetClass(); l.isUnauthenticated && (class == ClassRelay || class == ClassDeclared) {
		observation.Fault = FaultUnauthenticated
	}
	return observation
}

func (l *Link) classifyEvent(now time.Time, event LinkEvent) Observation {
	switch {
	case event.Kind == LinkTick:
		return l.checkTimers(now)
	case event.Kind == LinkClosed:
		return l.raiseFault(FaultDisconnected)
	case event.Kind == LinkQueued, event.Kind == LinkDequeued:
		l.isQueued, l.requestedAt = event.Kind == LinkQueued, now
	case event.Kind == LinkInvalid, event.Kind == LinkAck && l.pendingAckCount == 0:
		l.fault = FaultInvalid
		l.invalidCount++
		return Observation{Fault: FaultInvalid, Missed: Count{Batches: 1}}
	case event.Kind == LinkAck:
		return l.startFeed(now, event)
	case event.Kind == LinkRepairData:
		return Observation{Delivered: countBatch(event.Header)}
	case !l.hasFeed(): // The frame belongs to an earlier mode.
	case event.Kind == LinkFrame:
		return l.classifyFrame(now, event.Header)
	case event.Kind == LinkGap && event.After <= max(l.head, l.declaredUntil):
		l.declaredUntil = max(l.declaredUntil, event.Until) // The next signed frame shows how much is missing.
	case event.Kind == LinkStatus && event.IsStalled && l.latest.Type != wire.TypeRunEnd:
		return l.raiseFault(FaultStall)
	case event.Kind == LinkPong && event.Head > l.head && event.Head >= l.latest.FirstSequence && l.fault != FaultStall:
		return l.classifyClaimedHead(event.Head)
	}
	return Observation{}
}

// classifyClaimedHead takes a head above the feed's from a Pong, which follows every batch up to its head. The claim is
// unsigned, so the feed stays where it is, and the next signed frame counts the same messages again.
func (l *Link) classifyClaimedHead(head protocol.Sequence) Observation {
	if l.head == 0 && l.latest.RunID == 0 || l.head < l.backlogUntil {
		return l.raiseFault(FaultSilence)
	}
	l.fault = l.classifyOmission(head)
	return Observation{Fault: l.fault, Missed: Count{Batches: 1, Messages: countMessages(l.head, head)}}
}

func (l *Link) classifyOmission(until protocol.Sequence) Fault {
	if until <= l.declaredUntil {
		return FaultDeclaredGap
	}
	return FaultSkip
}

func (l *Link) raiseFault(fault Fault) Observation {
	l.fault, l.isClosed = fault, fault == FaultDisconnected
	return Observation{Fault: fault}
}

func (l *Link) startFeed(now time.Time, ack LinkEvent) Observation {
	if !l.isOpen {
		l.isOpen, l.isUnauthenticated = true, ack.IsUnauthenticated
		l.responseTimeout += now.Sub(l.requestedAt)
	}
	l.pendingAckCount--
	l.RestartTimers(now)
	if !l.hasFeed() {
		return Observation{}
	}
	mode, proven := l.config.Mode, ack.Header.GetHead()
	l.head = min(ack.After, proven)
	if mode.Start == StartAfter {
		l.head = max(l.head, mode.After)
	}
	l.latest, l.declaredUntil, l.burstLength, l.backlogUntil = wire.Header{}, 0, 0, proven
	l.sampledAt, l.isCatchingUp, l.hasBacklog = time.Time{}, false, false
	l.mayPing = ack.Header.MessageCount > 0 || l.head < proven
	if l.head == proven {
		l.latest = ack.Header
	}
	switch {
	case ack.Header.RunID == 0, ack.IsStalled && ack.Header.Type != wire.TypeRunEnd:
		return l.raiseFault(FaultStall)
	case mode.Start == StartAfter && l.head > mode.After:
		return Observation{Fault: FaultDeclaredGap, Missed: Count{Batches: 1, Messages: countMessages(mode.After, l.head)}}
	}
	return Observation{}
}

func (l *Link) classifyFrame(now time.Time, header wire.Header) (observation Observation) {
	continuity := header.Classify(l.head)
	if continuity == wire.Stale || !header.IsAfter(l.latest) {
		return Observation{} // A replayed frame is no progress.
	}
	if continuity == wire.Missing && (l.head != 0 || l.latest.RunID != 0) {
		observation.Fault, observation.Missed = l.classifyOmission(header.Previous), l.countMissed(header)
	}
	l.advanceFeed(now, header)
	l.recordDelay(now, l.getDelay(now, header))
	if l.fault == FaultSilence && observation.Fault == FaultNone {
		l.tolerantUntil = now.Add(wire.GetHeartbeatInterval(l.config.EpochLength))
	}
	// A backlog is due one deadline after it was requested.
	if l.isCurrent || now.Sub(l.feedStartedAt) <= l.config.Deadline {
		observation.Delivered = countBatch(header)
	} else {
		observation.Fault, observation.Late = cmp.Or(observation.Fault, FaultLate), countBatch(header)
	}
	l.fault = cmp.Or(observation.Fault, l.fault)
	if l.isCurrent && (header.MessageCount > 0 || l.fault != FaultSkip && l.fault != FaultDeclaredGap) {
		l.fault = FaultNone
	}
	return observation
}

// getDelay returns the frame's age, without the time that the publisher's excess over the declared rate explains.
func (l *Link) getDelay(now time.Time, header wire.Header) time.Duration {
	return now.Add(l.config.ClockOffset - l.queueDelay).Sub(header.GetPublishTime())
}

func (l *Link) recordDelay(now time.Time, delay time.Duration) {
	l.isCurrent, l.hasBacklog = delay <= l.config.Deadline, delay+l.queueDelay > l.config.Deadline
	if l.sampledAt.IsZero() {
		l.sampledAt, l.sampledDelay = now, delay
	} else if elapsed := now.Sub(l.sampledAt); elapsed >= catchUpInterval {
		l.sampledAt, l.sampledDelay, l.isCatchingUp = now, delay, l.sampledDelay-delay >= elapsed/catchUpDivisor
	}
}

// isFailing is false for a late feed that is catching up, which another relay would not do sooner.
func (l *Link) isFailing() bool {
	return l.fault != FaultNone && (l.fault != FaultLate || !l.isCatchingUp)
}

func (l *Link) advanceFeed(now time.Time, header wire.Header) {
	heartbeatInterval := wire.GetHeartbeatInterval(l.config.EpochLength)
	interval := min(max(header.GetPublishTime().Sub(l.latest.GetPublishTime()), 0), heartbeatInterval)
	if rate := time.Duration(l.config.DeclaredRate); rate > 0 {
		messageCount := time.Duration(header.MessageCount)
		if header.GetRun() == l.latest.GetRun() {
			messageCount = time.Duration(header.GetNextSequence() - l.latest.GetNextSequence())
		}
		l.queueDelay = min(max(l.queueDelay-interval, 0)+messageCount*time.Second/rate, l.config.EpochLength)
	}
	if l.latest.RunID != 0 {
		l.meanInterval += ((interval - l.meanInterval) / 8).Truncate(time.Microsecond)
	}
	isLiveBatch := header.MessageCount > 0 && header.FirstSequence > l.backlogUntil
	// The heartbeat that ends a burst does not show that the stream is idle.
	l.mayPing = header.MessageCount > 0 || header.Type == wire.TypeHeartbeat && l.burstLength >= wire.BurstBatchCount
	if l.burstLength++; !isLiveBatch || interval >= wire.BurstInterval || header.GetRun() != l.latest.GetRun() {
		l.burstLength = 0
	}
	l.head = max(l.head, header.GetHead())
	l.latest, l.invalidCount, l.silentSince, l.answeredSilence = header, 0, now, 0
}

func (l *Link) countMissed(header wire.Header) Count {
	batchCount := uint64(1)
	if header.GetRun() == l.latest.GetRun() {
		expected := uint64(l.latest.BatchNumber) + countBatch(l.latest).Batches
		batchCount = max(uint64(header.BatchNumber), expected+1) - expected
	} else if wire.GetGeneration(l.head) < header.GetRun().Generation {
		batchCount = max(uint64(header.BatchNumber)-1, 1)
	}
	return Count{Batches: batchCount - min(batchCount, l.invalidCount), Messages: countMessages(l.head, header.Previous)}
}

// countMessages returns the number of messages in (after, until] that belong to the run of until, and at least 1.
func countMessages(after, until protocol.Sequence) uint64 {
	return max(uint64(until-max(after, wire.GetGeneration(until).GetFirstSequence()-1)), 1)
}

func countBatch(header wire.Header) Count {
	return Count{Batches: uint64(min(header.MessageCount, 1)), Messages: uint64(header.MessageCount)}
}
