package withholding

import (
	"cmp"
	"slices"

	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/protocol"
)

// isBrief reports whether all ticks of the epoch can have missed the sender.
func (r storedReceipt) isBrief(epochMs float64) bool {
	return r.loss.durationMs < epochMs/traffic.TicksPerEpoch
}

// measureBriefPeaks returns each relay's greatest load of brief senders that existed at the same time.
func (e *epochRecord) measureBriefPeaks(epochEnd protocol.Timestamp, epochMs float64) map[protocol.RelayID]Load {
	type loadChange struct {
		timeMs, count    float64
		relay            protocol.RelayID
		messagesPerEpoch uint64
	}
	var changes []loadChange
	for _, receipt := range e.receipts {
		if stream := e.streams[receipt.Stream]; stream != nil && receipt.isBrief(epochMs) {
			endMs, count := float64(min(epochEnd, receipt.AssignedUntil)), receipt.BilledCount/receipt.probability
			changes = append(changes, loadChange{endMs - receipt.loss.durationMs, count, receipt.relay, stream.messagesPerEpoch},
				loadChange{endMs, -count, receipt.relay, stream.messagesPerEpoch})
		}
	}
	slices.SortFunc(changes, func(left, right loadChange) int {
		return cmp.Or(cmp.Compare(left.timeMs, right.timeMs), cmp.Compare(left.count, right.count))
	})
	loads, peaks := map[protocol.RelayID]Load{}, map[protocol.RelayID]Load{}
	for _, change := range changes {
		load := loads[change.relay]
		load.AddSubscriptions(change.count, change.messagesPerEpoch)
		loads[change.relay], peaks[change.relay] = load, getMaxLoad(load, peaks[change.relay])
	}
	return peaks
}

// removeCommonOutages leaves a relay's brief senders only what they claim beyond its other senders. The shares of each
// group add up to 1, so both can claim all of one outage.
func removeCommonOutages(outages []claimedOutage) {
	otherMs := map[uint32]float64{}
	for _, outage := range outages {
		if !outage.isBrief {
			otherMs[outage.claim.RelayId] += outage.claim.OutageMs
		}
	}
	for _, outage := range outages {
		if outage.isBrief {
			commonMs := min(outage.claim.OutageMs, otherMs[outage.claim.RelayId])
			outage.claim.OutageMs -= commonMs
			otherMs[outage.claim.RelayId] -= commonMs
		}
	}
}
