package withholding

import (
	"maps"
	"slices"

	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

const (
	// fullSampleMessages is the number of messages with which a subscription resolves the allowed loss. More add no
	// weight, because accounts' limits would cut off a claim that rests on the few subscribers of a fast stream.
	fullSampleMessages = 100 / rules.AllowedLossPercent
	// minMessages leaves a silent stream almost no weight, and gives equal weights where no publisher reports a rate.
	minMessages = 1.0 / fullSampleMessages
)

// Load sums a relay's subscriptions with two weights.
type Load struct {
	// sampleWeight is their evidence of the relay's service.
	sampleWeight       float64
	deliveriesPerEpoch float64
}

// AddSubscriptions adds count subscriptions of a stream with the given rate.
func (l *Load) AddSubscriptions(count float64, messagesPerEpoch uint64) {
	rate := max(minMessages, float64(messagesPerEpoch))
	l.sampleWeight += count * min(rate, fullSampleMessages)
	l.deliveriesPerEpoch += count * rate
}

func getMaxLoad(left, right Load) Load {
	return Load{max(left.sampleWeight, right.sampleWeight), max(left.deliveriesPerEpoch, right.deliveriesPerEpoch)}
}

// getShares returns one subscription's shares of l.
func (l *Load) getShares(messagesPerEpoch uint64) (sampleShare, deliveryShare float64) {
	var own Load
	own.AddSubscriptions(1, messagesPerEpoch)
	return own.sampleWeight / max(own.sampleWeight, l.sampleWeight), own.deliveriesPerEpoch / max(own.deliveriesPerEpoch, l.deliveriesPerEpoch)
}

// countRepresented returns the position's subscriptions for each billed one. billedCount is that of a receipt's sender,
// which may have existed at no tick.
func (p *positionRecord) countRepresented(billedCount float64) float64 {
	billedCount = max(billedCount, float64(slices.Max(p.billedCounts[:])))
	if billedCount == 0 {
		return 0
	}
	return max(1, float64(slices.Max(p.subscriberCounts[:]))/billedCount)
}

// relayLoad is a relay's load of all subscriptions, and of the billed ones. A billed subscription is a share of the second.
type relayLoad struct{ total, billed Load }

// recordPeak takes the relay's load at one time.
func (l *relayLoad) recordPeak(load relayLoad) {
	l.total, l.billed = getMaxLoad(l.total, load.total), getMaxLoad(l.billed, load.billed)
}

// recordPeaksBetweenTicks undoes each tick's changes in loads, and passes peaks the load after each start of a subscription.
func (e *epochRecord) recordPeaksBetweenTicks(loads map[protocol.RelayID]*[traffic.TicksPerEpoch]relayLoad, peaks map[protocol.RelayID]*relayLoad) {
	for slot, changes := range e.changes {
		for _, change := range slices.Backward(changes) {
			stream, ticks := e.streams[change.Stream], loads[change.Relay]
			if ticks == nil || stream == nil || stream.findPosition(change.Relay) < 0 {
				continue
			}
			load := &ticks[slot]
			if change.BilledCount > 0 {
				peaks[change.Relay].recordPeak(*load)
			}
			for _, part := range []*Load{&load.total, &load.billed} {
				part.AddSubscriptions(-change.BilledCount, stream.messagesPerEpoch)
				*part = getMaxLoad(*part, Load{}) // The tick lacks a subscription whose stream has closed.
			}
		}
	}
}

// measurePeaks returns each relay's greatest load in the epoch. The shares of the subscriptions that existed at any one
// time then add up to at most 1, so their claims for an outage add up to at most its length (P8).
func (e *epochRecord) measurePeaks() map[protocol.RelayID]*relayLoad {
	loads := map[protocol.RelayID]*[traffic.TicksPerEpoch]relayLoad{}
	for _, receipt := range e.receipts {
		if loads[receipt.relay] == nil {
			loads[receipt.relay] = new([traffic.TicksPerEpoch]relayLoad)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(e.streams)) {
		stream := e.streams[id]
		for index := range stream.positions {
			position := &stream.positions[index]
			ticks := loads[position.relay]
			for slot := 0; ticks != nil && slot < len(ticks); slot++ {
				ticks[slot].total.AddSubscriptions(float64(position.subscriberCounts[slot]), stream.messagesPerEpoch)
				ticks[slot].billed.AddSubscriptions(float64(position.billedCounts[slot]), stream.messagesPerEpoch)
			}
		}
	}
	peaks := make(map[protocol.RelayID]*relayLoad, len(loads))
	for relay, ticks := range loads {
		peaks[relay] = new(relayLoad)
		for _, tick := range ticks {
			peaks[relay].recordPeak(tick)
		}
	}
	e.recordPeaksBetweenTicks(loads, peaks)
	return peaks
}
