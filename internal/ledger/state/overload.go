package state

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// This file serves only rules 3. There each sponsor admits subscribers up to its own share of a relay's capacity, so several together can exceed it. The relay
// must then refuse some, and their receipts state a loss that is not its fault.

// overloadSamplesPerEpoch equals the most reports of an audience in an epoch.
const overloadSamplesPerEpoch = 20

// capacityDemand is what one sponsor or stream asks of a relay.
type capacityDemand struct {
	subscriberCount, pay, refusedCount uint64
	messagesPerEpoch                   uint64
	streams                            []*capacityDemand
}

// recordOverload runs before the ledger time advances to timeMs, which is at most the end of the epoch.
func (s *State) recordOverload(timeMs int64) {
	if !s.rules.excusesOverload || s.header.Epoch == 0 || len(s.sponsors.elements) < 2 || timeMs <= s.header.TimeMs {
		return
	}
	intervalMs, endMs := s.parameters.EpochMs/overloadSamplesPerEpoch, int64(s.GetNextEpochEnd())
	sampleCount := (endMs-s.header.TimeMs+intervalMs-1)/intervalMs - (endMs-timeMs+intervalMs-1)/intervalMs
	if sampleCount == 0 {
		return
	}
	unweightedCounts := make([]uint64, len(s.relays.elements)+1)
	for _, live := range s.liveStreams {
		if count := live.getUnweightedCountPerPosition(); count > 0 {
			for _, relayID := range live.Record.RelayIds {
				unweightedCounts[s.relays.findRow(relayID)] += count
			}
		}
	}
	for _, r := range s.relays.elements {
		capacity := uint64(protocol.GetRelayCapacity(r.Record.Capacity))
		if !r.Record.Absent && r.assignedLoad.subscriptionCount+unweightedCounts[s.relays.findRow(r.Record.Id)] > capacity {
			s.recordRefusals(r, capacity, uint64(sampleCount*intervalMs))
		}
	}
}

func (t *stream) getUnweightedCountPerPosition() uint64 {
	positionCount := uint64(max(1, len(t.Record.RelayIds)))
	return (uint64(t.Record.UnweightedSubscriberCount) + positionCount - 1) / positionCount
}

// recordRefusals adds the refused share of each sponsor's deliveries, as a part of durationMs, to its OverloadMs. Subscribers
// above a sponsor's share excuse nothing, or a relay could refuse everyone by lowering its capacity.
func (s *State) recordRefusals(r *relay, capacity, durationMs uint64) {
	demands := s.collectDemands(r)
	sponsorIDs := slices.Sorted(maps.Keys(demands))
	admitted := make([]*capacityDemand, len(sponsorIDs))
	for index, id := range sponsorIDs {
		admitted[index] = &capacityDemand{subscriberCount: min(demands[id].subscriberCount, (capacity*rules.SubscriberCapacityPercent+99)/100), pay: demands[id].pay}
	}
	divideCapacity(slices.Clone(admitted), capacity)
	for index, id := range sponsorIDs {
		demand := demands[id]
		divideCapacity(demand.streams, demand.subscriberCount-admitted[index].refusedCount)
		var deliveries, refusedDeliveries uint64
		for _, stream := range demand.streams {
			rate := max(1, min(stream.messagesPerEpoch, maxPositionDeliveries/stream.subscriberCount))
			deliveries, refusedDeliveries = deliveries+rate*stream.subscriberCount, refusedDeliveries+rate*stream.refusedCount
		}
		if refusedDeliveries > 0 {
			s.ensureSponsorPay(r, id).OverloadMs += scaleSaturating(durationMs, refusedDeliveries, deliveries)
		}
	}
}

// collectDemands leaves out an audience that its issuer no longer confirms. The relay closes such subscriptions first.
func (s *State) collectDemands(r *relay) map[uint32]*capacityDemand {
	demands := map[uint32]*capacityDemand{}
	for _, held := range r.assignments {
		served := lookUp(s.streams, held.streamID)
		record, count := served.Record, uint64(served.getSubscriberCount(int(held.position)))+served.getUnweightedCountPerPosition()
		if _, confirmedAtMs := s.getConfirmationTimesMs(record); count == 0 || !s.isReportCurrent(confirmedAtMs) {
			continue
		}
		if demands[record.SponsorId] == nil {
			demands[record.SponsorId] = new(capacityDemand)
		}
		demand, pay := demands[record.SponsorId], max(1, record.Settings.PayPerEpoch/uint64(record.Settings.RelayCount))
		demand.subscriberCount, demand.pay = demand.subscriberCount+count, addSaturating(demand.pay, pay)
		demand.streams = append(demand.streams, &capacityDemand{subscriberCount: count, pay: pay, messagesPerEpoch: record.MessagesPerEpoch})
	}
	return demands
}

// divideCapacity sets each refusedCount as a relay does, which refuses from the demand with the most subscribers for its
// pay. It reorders demands.
func divideCapacity(demands []*capacityDemand, capacity uint64) {
	slices.SortStableFunc(demands, func(left, right *capacityDemand) int {
		leftHigh, leftLow := bits.Mul64(left.subscriberCount, right.pay)
		rightHigh, rightLow := bits.Mul64(right.subscriberCount, left.pay)
		return cmp.Or(cmp.Compare(leftHigh, rightHigh), cmp.Compare(leftLow, rightLow))
	})
	var remainingPay uint64
	for _, demand := range demands {
		remainingPay = addSaturating(remainingPay, demand.pay)
	}
	for _, demand := range demands {
		servedCount := min(demand.subscriberCount, scaleSaturating(capacity, demand.pay, max(remainingPay, demand.pay)))
		demand.refusedCount = demand.subscriberCount - servedCount
		capacity, remainingPay = capacity-servedCount, subtractSaturating(remainingPay, demand.pay)
	}
}
