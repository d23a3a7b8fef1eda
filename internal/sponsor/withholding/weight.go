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

// tickLoad is a relay's load at one tick: all subscriptions, those of this issuer, and the billed ones among those.
// exclusive is the part of billed that no other issuer had at any tick.
type tickLoad struct{ total, home, billed, exclusive Load }

// peakLoad is what one of a relay's billed subscriptions is a share of. homeShare is the sum of this issuer's shares.
type peakLoad struct {
	Load
	homeShare float64
	// total is the greatest load of all subscriptions, and billed that of this issuer's billed ones.
	total, billed Load
	// exclusiveWeight is the greatest sampleWeight of tickLoad.exclusive.
	exclusiveWeight float64
}

// recordLoad takes the relay's load at one time.
func (p *peakLoad) recordLoad(load tickLoad) {
	p.total, p.billed = getMaxLoad(p.total, load.total), getMaxLoad(p.billed, load.billed)
	p.sampleWeight = max(p.sampleWeight, load.total.sampleWeight*load.billed.sampleWeight/max(minMessages, load.home.sampleWeight))
	p.deliveriesPerEpoch = max(p.deliveriesPerEpoch, load.total.deliveriesPerEpoch*load.billed.deliveriesPerEpoch/max(minMessages, load.home.deliveriesPerEpoch))
	p.exclusiveWeight = max(p.exclusiveWeight, load.exclusive.sampleWeight)
	p.homeShare = p.exclusiveWeight / max(minMessages, p.sampleWeight)
}

// recordPeaksBetweenTicks undoes each tick's changes in loads, and passes peaks the load after each start of a subscription.
func (e *epochRecord) recordPeaksBetweenTicks(loads map[protocol.RelayID]*[traffic.TicksPerEpoch]tickLoad, peaks map[protocol.RelayID]*peakLoad) {
	for slot, changes := range e.changes {
		for _, change := range slices.Backward(changes) {
			stream, ticks := e.streams[change.Stream], loads[change.Relay]
			if ticks == nil || stream == nil || !stream.isHome || stream.findPosition(change.Relay) < 0 {
				continue
			}
			load := &ticks[slot]
			if change.BilledCount > 0 {
				peaks[change.Relay].recordLoad(*load)
			}
			for _, part := range []*Load{&load.total, &load.home, &load.billed} {
				part.AddSubscriptions(-change.BilledCount, stream.messagesPerEpoch)
				*part = getMaxLoad(*part, Load{}) // The tick lacks a subscription whose stream has closed.
			}
			load.exclusive.AddSubscriptions(-change.BilledCount*(1-stream.positions[stream.findPosition(change.Relay)].maxOtherShare), stream.messagesPerEpoch)
		}
	}
}

// sumMovedLoads returns each relay's load of the senders that came without a lease after movedAfter.
func (e *epochRecord) sumMovedLoads(movedAfter protocol.Timestamp, epochMs float64) map[protocol.RelayID]Load {
	loads := map[protocol.RelayID]Load{}
	for _, receipt := range e.receipts {
		if load, stream := loads[receipt.relay], e.streams[receipt.Stream]; receipt.MovedAt > movedAfter && stream != nil {
			load.AddSubscriptions(receipt.BilledCount/receipt.probability*receipt.loss.durationMs/epochMs, stream.messagesPerEpoch)
			loads[receipt.relay] = load
		}
	}
	return loads
}

// measurePeaks returns each relay's greatest load in the epoch. The shares of the subscriptions that existed at any one
// time then add up to at most 1, so their claims for an outage add up to at most its length (P8). Each issuer claims
// its subscribers' part of that.
func (e *epochRecord) measurePeaks(epochMs float64) map[protocol.RelayID]*peakLoad {
	loads := map[protocol.RelayID]*[traffic.TicksPerEpoch]tickLoad{}
	for _, receipt := range e.receipts {
		if loads[receipt.relay] == nil {
			loads[receipt.relay] = new([traffic.TicksPerEpoch]tickLoad)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(e.streams)) {
		stream := e.streams[id]
		for index := range stream.positions {
			position := &stream.positions[index]
			ticks := loads[position.relay]
			for slot := 0; ticks != nil && slot < len(ticks); slot++ {
				count, billedCount := float64(position.subscriberCounts[slot]), float64(position.billedCounts[slot])
				totalCount := count + float64(position.otherCounts[slot])
				if ticks[slot].total.AddSubscriptions(totalCount, stream.messagesPerEpoch); stream.isHome && count > 0 {
					ticks[slot].home.AddSubscriptions(count, stream.messagesPerEpoch)
					ticks[slot].billed.AddSubscriptions(billedCount, stream.messagesPerEpoch)
					ticks[slot].exclusive.AddSubscriptions(billedCount*(totalCount*(1-position.maxOtherShare)/count), stream.messagesPerEpoch)
				}
			}
		}
	}
	// The ticks may have missed the subscriptions that came from an issuer which no longer reports.
	movedLoads, uncountedLoads := e.sumMovedLoads(0, epochMs), e.sumMovedLoads(e.lastTickAt, epochMs)
	peaks := make(map[protocol.RelayID]*peakLoad, len(loads))
	for relay, ticks := range loads {
		// Those that came after the last tick add to the ones that it counted at this issuer.
		moved, counted, uncounted := movedLoads[relay], ticks[e.lastTickSlot].home, uncountedLoads[relay]
		peak := &peakLoad{total: Load{
			max(moved.sampleWeight, counted.sampleWeight+uncounted.sampleWeight),
			max(moved.deliveriesPerEpoch, counted.deliveriesPerEpoch+uncounted.deliveriesPerEpoch),
		}}
		for _, tick := range ticks {
			peak.recordLoad(tick)
		}
		peaks[relay] = peak
	}
	e.recordPeaksBetweenTicks(loads, peaks)
	return peaks
}
