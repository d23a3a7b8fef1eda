package withholding

import (
	"github.com/streamjury/streamjury/internal/protocol"
)

// WeightRevision corrects a position's billed counts for subscriptions whose weights have changed in the epoch, so that
// every tick counts them with their mean weights, as their receipts do.
type WeightRevision struct {
	Stream protocol.StreamID `json:"id"`
	Relay  protocol.RelayID  `json:"relay"`
	// EarlierCount adds to the epoch's earlier ticks from Since on, and CurrentCount to the tick that has the revision.
	Since        protocol.Timestamp `json:"since_ms"`
	EarlierCount float64            `json:"earlier_count"`
	CurrentCount float64            `json:"current_count"`
}

// storedRevision belongs to the tick of slot, and firstSlot is that of Since.
type storedRevision struct {
	WeightRevision
	firstSlot, slot int
}

// recordRevisions takes those of the tick of slot, which replaces any earlier tick of that slot.
func (t *Table) recordRevisions(epoch protocol.Epoch, slot int, revisions []WeightRevision) {
	record := t.epochs[epoch]
	for index := len(record.revisions) - 1; index >= 0 && record.revisions[index].slot == slot; index-- {
		record.revisions[index].CurrentCount = 0
	}
	for _, revision := range revisions {
		record.revisions = append(record.revisions, storedRevision{revision, min(slot, max(0, t.getSlot(epoch, revision.Since))), slot})
	}
}

// revisePeaks applies the revisions to the billed counts, and lowers each peak to that of the mean weights. It raises none,
// because the mean weights of one account's subscriptions can add up to more than its limit allows.
func (e *epochRecord) revisePeaks() {
	if len(e.revisions) == 0 {
		return
	}
	for _, revision := range e.revisions {
		if stream := e.streams[revision.Stream]; stream != nil && stream.findPosition(revision.Relay) >= 0 {
			counts := &stream.positions[stream.findPosition(revision.Relay)].billedCounts
			for slot := revision.firstSlot; slot < revision.slot; slot++ {
				counts[slot] += float32(revision.EarlierCount)
			}
			counts[revision.slot] += float32(revision.CurrentCount)
		}
	}
	for _, stream := range e.streams {
		for index := range stream.positions {
			position := &stream.positions[index]
			for slot, count := range position.billedCounts { // It can be negative in a slot that had no tick.
				position.billedCounts[slot], position.subscriberCounts[slot] = max(0, count), max(position.subscriberCounts[slot], count)
			}
		}
	}
	for relay, revised := range e.measurePeaks() {
		e.peaks[relay].billed = getMinLoad(e.peaks[relay].billed, revised.billed)
	}
	e.revisions = nil
}

func getMinLoad(left, right Load) Load {
	return Load{min(left.sampleWeight, right.sampleWeight), min(left.deliveriesPerEpoch, right.deliveriesPerEpoch)}
}
