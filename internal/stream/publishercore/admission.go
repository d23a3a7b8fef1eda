package publishercore

import (
	"math"
	"time"

	"github.com/streamjury/streamjury/internal/protocol/wire"
)

const (
	// maxUnconfirmedBytes is how far Publish runs ahead of the relays at full speed.
	maxUnconfirmedBytes = 4 << 20
	// defaultByteRate stands in for the declared rate of a stream that has none, in bytes per second.
	defaultByteRate = 1 << 20
	// rateWindow is the period over which the stream's rate is compared with the declared rate.
	rateWindow = time.Second
	// averageRateFactor is above 1 so that the average of a stream under backpressure rises.
	averageRateFactor = 2
)

// pacer tells whether the stream is below its declared rate. Relays cannot hold back a stream that is.
type pacer struct {
	// nextMessageAt is when the next message is due at the declared rate.
	nextMessageAt time.Time
}

func (p *pacer) isBelowRate(now time.Time) bool { return !now.Before(p.nextMessageAt) }

func (p *pacer) recordMessage(now time.Time, size int, declaredRate uint32) {
	cost := time.Duration(size) * time.Second / defaultByteRate
	if declaredRate > 0 {
		cost = time.Second / time.Duration(declaredRate)
	}
	p.addCost(now, cost)
}

func (p *pacer) addCost(now time.Time, cost time.Duration) {
	p.nextMessageAt = now.Add(min(max(p.nextMessageAt.Sub(now), -rateWindow)+cost, rateWindow))
}

// averagePacer tells whether the stream is below averageRateFactor times its moving average. Without a declared rate,
// backpressure slows only what exceeds that, so it spreads out a burst and cannot lower the stream's lasting rate.
type averagePacer struct {
	pacer
	// recentBytes decays exponentially, with wire.BackpressureWindow as the time constant.
	recentBytes float64
	recordedAt  time.Time
}

func (p *averagePacer) recordBatch(now time.Time, size int) {
	const window = float64(wire.BackpressureWindow)
	p.recentBytes, p.recordedAt = p.recentBytes*math.Exp(-float64(now.Sub(p.recordedAt))/window)+float64(size), now
	p.addCost(now, time.Duration(window*float64(size)/(averageRateFactor*p.recentBytes)))
}

// admitMessage reports whether Publish may take another message, and makes room for it.
func (s *Stream) admitMessage(now time.Time) bool {
	c := &s.confirmation
	if s.history.isFull() {
		s.trimHistory(now)
	}
	isSlowed := s.hasBackpressure && (s.route.DeclaredRate > 0 || !s.averagePacer.isBelowRate(now))
	if !s.history.isFull() && !isSlowed && s.history.isWithin(c.confirmed, maxUnconfirmedBytes) {
		return true
	}
	// When no relay at all keeps up, the limit is the publisher's own link, and more messages would only be late.
	if !s.pacer.isBelowRate(now) || !s.history.isWithin(c.received, maxUnconfirmedBytes) {
		return false
	}
	s.discardUnconfirmed(now)
	return !s.history.isFull()
}

// trimHistory removes the confirmed batches that exceed the budget, or are old and have no last value.
func (s *Stream) trimHistory(now time.Time) {
	for len(s.history.batches) > 0 && s.history.batches[0].last <= s.confirmation.confirmed &&
		(s.history.isFull() || now.Sub(s.history.batches[0].sealedAt) > wire.GetRetentionTime(s.config.EpochLength) &&
			s.history.batches[0].last <= s.signer.GetNextHeader().GetLastValuesCursor()) {
		s.history.removeOldest()
	}
}

// releaseReserve removes the confirmed batches that every attached relay has, while they use the budget's reserve.
func (s *Stream) releaseReserve() {
	for h := &s.history; len(h.batches) > 0 && h.usesReserve(); s.history.removeOldest() {
		last := h.batches[0].last
		if last > s.confirmation.confirmed || s.countFeeds(func(feed *feed) bool { return feed.isAttached() && feed.acknowledged < last }) > 0 {
			return
		}
	}
}

// discardUnconfirmed keeps the stream flowing through a minority of relays, when the majority is stalled or cannot
// sustain a declared rate. It removes only batches that some relay has acknowledged.
func (s *Stream) discardUnconfirmed(now time.Time) {
	for c := &s.confirmation; s.history.isFull(); s.history.removeOldest() {
		oldest := s.history.batches[0]
		if oldest.last <= c.confirmed {
			continue // Another stream has taken from the budget since trimHistory.
		}
		isLate := s.route.DeclaredRate > 0 && now.Sub(oldest.sealedAt) >= ProgressTimeout
		if oldest.last > c.received || (!s.isMajorityStalled(now) && !isLate) {
			return
		}
		s.recordDiscard(c.confirmed, "the buffer overflowed while only a minority of relays acknowledged")
		c.confirmed = oldest.last
	}
}
