package world

import (
	"time"

	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/failover"
	"github.com/streamjury/streamjury/internal/sim/adversary"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

// subscriber is the current identity of one subscriber, at its primary position.
type subscriber struct {
	id           uint64
	subscribedAt time.Duration
	expiresAt    time.Duration
	nextReportAt time.Duration
	returnAt     time.Duration
	// receivedCount and missedCount cover the time since the last report.
	receivedCount, missedCount int32
	lossScore, lateCount       int16
	// gapCount numbers the gaps, so that a timer can tell whether its gap is still undetected.
	gapCount uint16
	hasGap   bool
	// isAway is true while the identity uses another relay. It tries to return at returnAt, unless hasBannedRelay.
	isAway, hasBannedRelay bool
}

// getSubscriber returns the identity that now holds the position's subscription with the given ordinal.
func (w *world) getSubscriber(held *position, ordinal int) *subscriber {
	if held.subscribers == nil {
		held.subscribers = make([]subscriber, held.subscriberCount)
	}
	current := &held.subscribers[ordinal]
	if current.id == 0 || current.expiresAt <= w.now {
		index := held.firstSubscriber + ordinal
		for generation, lifetime := range w.audience.ListLifetimes(workload.Subscriber{Index: index}) {
			if lifetime.End > w.now {
				*current = subscriber{
					id: uint64(w.seed.Derive(index).Derive(generation)), expiresAt: lifetime.End, nextReportAt: -workload.Never,
					subscribedAt: max(lifetime.Start, time.Duration(w.traffic.firstSecond)*time.Second), gapCount: current.gapCount + 1,
				}
				break
			}
		}
	}
	if current.isAway && !current.hasBannedRelay && current.returnAt <= w.now && held.relay != nil {
		w.returnToRelay(held, current)
	}
	return current
}

// returnToRelay resubscribes at the primary relay, or reports it again if it is still unavailable.
func (w *world) returnToRelay(held *position, current *subscriber) {
	if !held.relay.isServing() {
		w.leaveUnavailableRelay(held, current)
		return
	}
	current.isAway, current.hasGap, current.subscribedAt = false, false, current.returnAt
}

// scheduleReturn moves the subscriber to another relay for the return interval, with the jitter of retry.AddJitter.
func (w *world) scheduleReturn(current *subscriber) {
	interval := failover.GetReturnInterval(w.epochLength)
	current.isAway, current.lateCount = true, 0
	current.returnAt = w.now + time.Duration(float64(interval)*(0.75+w.random.Float64()/2))
}

func (w *world) leaveUnavailableRelay(held *position, current *subscriber) {
	w.scheduleReturn(current)
	w.sendDueReport(held, current, true)
}

func (w *world) banRelay(held *position, current *subscriber) {
	current.isAway, current.hasBannedRelay = true, true
	w.sendReport(held, current, false)
}

func (w *world) deliverToSubscribers(held *position) {
	member := held.relay
	w.recordOwedDeliveries(member, held.subscriberCount)
	w.recordBurstShare(held)
	for ordinal := range held.subscriberCount {
		current := w.getSubscriber(held, ordinal)
		if !member.isServing() {
			w.disconnectSubscriber(held, current)
			w.recordDelivery(member, !member.isDown)
		}
		delivery := adversary.Delivery{SubscriberID: current.id, SubscribedAt: current.subscribedAt}
		if current.isAway {
			// An honest relay's 1% is of all that it owes. Driving subscribers away earns it no new allowance.
			if member.dropper == nil {
				w.decideDelivery(member, held.stream, delivery)
			}
			continue
		}
		action := w.decideDelivery(member, held.stream, delivery)
		w.recordDelivery(member, action != adversary.Forward)
		switch action {
		case adversary.Forward:
			if current.hasGap {
				w.detectGap(held, current)
			}
			current.receivedCount, current.lossScore = current.receivedCount+1, max(0, current.lossScore-1)
		case adversary.Drop, adversary.Conceal, adversary.Replay:
			w.openGap(held, current, delivery, action != adversary.Conceal)
		case adversary.Alter, adversary.Forge:
			current.receivedCount, current.missedCount = 0, current.missedCount+1
			w.banRelay(held, current)
		case adversary.Delay:
			if current.lateCount++; current.lateCount >= failover.MaxLateCount {
				w.scheduleReturn(current)
				late := *current
				w.scheduleAfter(adversary.GetLateDelay(held.stream.Tier.DeadlineS.Duration()), func() { w.sendDueReport(held, &late, true) })
			}
		}
	}
}

// openGap records a missing message. The subscriber detects it at its next message, or else from a Pong on an active
// stream, from a heartbeat, or by comparing with another relay after a heartbeat failed to come.
func (w *world) openGap(held *position, current *subscriber, delivery adversary.Delivery, isClaimedInPong bool) {
	if current.missedCount++; current.hasGap {
		return
	}
	current.hasGap = true
	current.gapCount++
	delay, isProved := failover.GetComparisonDelay(w.epochLength), false
	if rate := w.getRateRatio(held.stream) * held.stream.MessagesPerS; rate*failover.MaxActiveInterval.Seconds() > 1 && isClaimedInPong {
		// The silence began one mean interval before the missing message.
		delay, isProved = max(failover.MinPingDelay, time.Duration((failover.PingIntervalFactor-1)/rate*float64(time.Second))), true
	} else if w.traffic.countMessages(held.stream.Index, w.now+1, w.now+w.heartbeatInterval) == 0 {
		delivery.IsSynthetic = true
		if w.decideDelivery(held.relay, held.stream, delivery) == adversary.Forward {
			delay, isProved = w.heartbeatInterval, true
		}
	}
	member, gapCount := held.relay, current.gapCount
	w.scheduleAfter(delay, func() {
		switch {
		case !current.hasGap || current.gapCount != gapCount || current.isAway || held.relay != member:
		case isProved:
			w.detectGap(held, current)
		default:
			w.leaveUnavailableRelay(held, current)
		}
	})
}

func (w *world) detectGap(held *position, current *subscriber) {
	current.hasGap, current.lossScore = false, current.lossScore+failover.GapScore
	if current.lossScore >= failover.BanScore {
		w.banRelay(held, current)
	} else {
		w.sendDueReport(held, current, false)
	}
}

// loseDelivery loses one of the stream's deliveries, unless a policy decides on it. The subscriber reports at once.
func (w *world) loseDelivery(published *stream) {
	held := w.drawPosition(published)
	for held.subscriberCount == 0 {
		held = w.drawPosition(published)
	}
	if held.relay == nil || held.relay.policy != nil {
		return
	}
	if current := w.getSubscriber(held, w.random.IntN(held.subscriberCount)); !current.isAway && w.now >= current.nextReportAt {
		receivedCount := w.traffic.countMessages(published.Index, max(current.subscribedAt, current.nextReportAt-failover.GetReportInterval(w.epochLength)), w.now)
		current.receivedCount, current.missedCount = int32(receivedCount), 1
		w.sendReport(held, current, false)
	}
}

// disconnectSubscribers moves every subscriber away from a relay that stopped serving.
func (w *world) disconnectSubscribers(member *relay) {
	for _, held := range member.positions {
		for ordinal := range held.subscriberCount {
			w.disconnectSubscriber(held, w.getSubscriber(held, ordinal))
		}
	}
}

func (w *world) disconnectSubscriber(held *position, current *subscriber) {
	if !current.isAway {
		w.leaveUnavailableRelay(held, current)
	}
}

func (w *world) signsReceipts(current *subscriber) bool {
	return workload.Seed(current.id).GetUniform() >= w.scenario.Subscribers.NoReceiptFraction
}

func (w *world) newReport(held *position, current *subscriber, isUnavailable bool) audit.Report {
	return audit.Report{
		Accused: held.relay.id, Source: current.id, Unavailable: isUnavailable, SubscriptionAge: w.now - current.subscribedAt,
		ReceivedCount: uint32(current.receivedCount), MissedCount: uint32(current.missedCount),
	}
}

func (w *world) sendDueReport(held *position, current *subscriber, isUnavailable bool) {
	if w.now >= current.nextReportAt {
		w.sendReport(held, current, isUnavailable)
	}
}

// sendReport sends a loss report to the next relay in the subscriber's order.
func (w *world) sendReport(held *position, current *subscriber, isUnavailable bool) {
	if held.relay != nil && w.signsReceipts(current) {
		w.countAudit(SpenderSubscriber, 1, receiptSize)
		report := w.newReport(held, current, isUnavailable)
		w.receiveReport(held.getNextRelay(current.id), report)
		for index := uint64(1); index <= failover.ReportCopyCount && current.isAway && held.relay.isServing(); index++ {
			w.countAudit(SpenderSubscriber, 1, receiptSize)
			w.receiveReport(held.getNextRelay(current.id+2*index), report)
		}
	}
	current.receivedCount, current.missedCount, current.nextReportAt = 0, 0, w.now+failover.GetReportInterval(w.epochLength)
}

// getNextRelay returns the running relay that a subscriber of the position tries next, or nil.
func (p *position) getNextRelay(subscriberID uint64) *relay {
	positions := p.stream.positions
	for offset := range uint64(len(positions)) {
		if next := &positions[(subscriberID>>1+offset)%uint64(len(positions))]; next != p && next.relay != nil && next.relay.isServing() {
			return next.relay
		}
	}
	return nil
}
