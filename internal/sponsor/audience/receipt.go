package audience

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/sponsor/withholding"
)

// ErrUnknownSubscriber follows a change of the counter, until the subscriber renews.
var ErrUnknownSubscriber = errors.New("the counter has no record")

// Sender is what the counter knows of a receipt's sender.
type Sender struct {
	withholding.Subscription
	// IsGranted is true if a grant that applied in the epoch named the receipt's relay as the primary.
	IsGranted     bool
	Slot          protocol.Slot
	UsesWebSocket bool
}

// ClaimTime takes a verified receipt. It reduces receipt.DurationMs to the part of the epoch so far that no earlier
// receipt of the subscriber has claimed.
func (c *Counter) ClaimTime(receipt *apiv1.WithholdingReceipt, subscriber identity.PublicKey, schedule protocol.EpochSchedule, now protocol.Timestamp) (Sender, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	stream, epoch, relay := protocol.StreamID(receipt.GetTicket().GetStreamId()), protocol.Epoch(receipt.GetEpoch()), protocol.RelayID(receipt.GetRelayId())
	a, epochStart := c.audiences[stream], schedule.GetEnd(epoch-1)
	if a == nil || a.subscriptions[subscriber] == nil {
		return Sender{}, fmt.Errorf("%w of subscriber key %s", ErrUnknownSubscriber, subscriber)
	}
	holder := a.subscriptions[subscriber]
	switch {
	case !holder.isBilled() || holder.isReleased:
		return Sender{}, fmt.Errorf("subscriber key %s holds no covered ticket of a billed account", subscriber)
	case holder.coveredSince > epochStart:
		return Sender{}, fmt.Errorf("subscriber key %s had a best-effort ticket after the start of epoch %d", subscriber, epoch)
	case holder.receiptRightProbability == 0:
		return Sender{}, fmt.Errorf("no grant of subscriber key %s asked for receipts", subscriber)
	}
	claimed := holder.openClaims(epoch)
	receipt.DurationMs = min(receipt.GetDurationMs(), min(now, schedule.GetEnd(epoch)).Sub(epochStart).Milliseconds()-claimed.durationMs)
	if receipt.DurationMs <= 0 || claimed.receiptCount == maxReceiptsPerEpoch {
		return Sender{}, fmt.Errorf("subscriber key %s has no unclaimed time in epoch %d", subscriber, epoch)
	}
	claimed.durationMs, claimed.receiptCount = claimed.durationMs+receipt.DurationMs, claimed.receiptCount+1

	history := holder.primaries
	isGranted := slices.ContainsFunc(history.listPrimaries(now), func(period primaryPeriod) bool { return relay != 0 && period.relay == relay && period.End > epochStart })
	history.observeTicket(protocol.Timestamp(receipt.GetTicket().GetExpiresAtMs()))
	return Sender{IsGranted: isGranted, Slot: holder.slot, UsesWebSocket: holder.usesWebSocket, Subscription: withholding.Subscription{
		Stream: stream, Account: uint64(holder.account), AccountLimit: holder.withholdingLimit, RightProbability: holder.receiptRightProbability,
		BilledCount:   cmp.Or(float64(claimed.billedWeight), holder.billedWeight, 1),
		AssignedUntil: history.getAssignmentEnd(relay, now), AssignedPeriods: history.listAssignedPeriods(relay, now),
	}}, nil
}

// MeasureLoads follows each RunTick. It returns false until the ledger's figures are read: before that the rates are
// unknown, and so are the subscribers from before the counter's start.
func (c *Counter) MeasureLoads(routes Routes, status *apiv1.NetworkStatus, epoch protocol.Epoch, now protocol.Timestamp) (withholding.Tick, []withholding.StreamLoad, bool) {
	tick := withholding.Tick{Now: now, Status: status, Changes: c.takeLoadChanges()}
	loads := make([]withholding.StreamLoad, 0, len(routes))
	for _, route := range routes {
		load, isKnown := c.measureStreamLoad(route)
		if !isKnown { // A tick without the loads would hide a route change.
			return tick, nil, false
		}
		loads = append(loads, load)
	}
	tick.Revisions = c.recordBilledWeights(epoch, now)
	return tick, loads, true
}

// measureStreamLoad takes all reported subscribers as billed while the counter has none of its own, which gives each
// receipt its least weight.
func (c *Counter) measureStreamLoad(route *apiv1.StreamRoute) (load withholding.StreamLoad, isKnown bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	stream, relays := protocol.StreamID(route.GetStreamId()), route.GetRelays()
	reported := c.reported[stream]
	load = withholding.StreamLoad{
		Stream: stream, MessagesPerEpoch: reported.messagesPerEpoch, PayPerEpoch: route.GetPayPerEpoch(), KeyChange: route.GetKeyChange(),
		RouteVersion: route.GetRouteVersion(), IsPublisherStopped: reported.expiredRate > 0 && reported.messagesPerEpoch == 0,
		Positions: make([]withholding.PositionLoad, len(relays)),
	}
	for index, relay := range relays {
		count := float64(protocol.GetPositionCount(reported.subscriberCounts, index))
		load.Positions[index] = withholding.PositionLoad{Relay: protocol.RelayID(relay.GetRelayId()), SubscriberCount: count, BilledCount: count}
	}
	if c.isCounting && c.hasInherited {
		c.countBilledLocked(route, load.Positions)
	}
	return load, c.reported != nil
}

func (c *Counter) countBilledLocked(route *apiv1.StreamRoute, positions []withholding.PositionLoad) {
	a := c.openAudienceLocked(route)
	billedCounts, resumed := make([]float64, len(positions)), make([]accountMix, len(positions))
	for _, held := range a.subscriptions {
		if held.isReleased || !held.isBilled() && !held.isResumed {
			continue
		}
		index := findGrantedPosition(route, held)
		if !held.isBilled() {
			resumed[index].freeCount += a.getWeight(held)
		} else if billedCounts[index] += held.billedWeight; held.isResumed {
			resumed[index].billedCount += held.billedWeight
		}
	}
	for index, position := range a.Positions {
		previous := c.previousMixes[streamRelay{protocol.StreamID(route.GetStreamId()), positions[index].Relay}]
		positions[index].BilledCount = billedCounts[index] + countBilledInherited(float64(position.InheritedCount), previous, resumed[index])
	}
}

// findGrantedPosition returns the position of the primary in the last grant of held, unless that relay has left route.
func findGrantedPosition(route *apiv1.StreamRoute, held *subscription) int {
	for position, relay := range route.GetRelays() {
		if held.primary != 0 && protocol.RelayID(relay.GetRelayId()) == held.primary {
			return position
		}
	}
	return protocol.GetPrimaryPosition(held.slot, len(route.GetRelays()))
}
