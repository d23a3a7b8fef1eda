package history

import (
	"math"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// maxReportedDowntime is how long before a relay's return its publisher can date that: it notices no shorter pause, and counts
// the delay before a redial as service.
const maxReportedDowntime = 5 * time.Second

// usesSightings reports whether rules 4 decided the settlement's paid time.
func usesSightings(settlement *apiv1.Settlement) bool {
	return settlement.GetStatus().GetRulesVersion() >= 4
}

// usesSightingsAt reports whether rules 4 were in force at the ledger time timeMs.
func (h *History) usesSightingsAt(timeMs int64) bool {
	return slices.ContainsFunc(h.ListSettlements(), func(settlement *apiv1.Settlement) bool {
		return usesSightings(settlement) && settlement.GetEpochEndMs()-h.Epoch.Milliseconds() <= timeMs
	})
}

func (h *History) getSlotsPerEpoch() int64 { return int64(h.Epoch / h.getPresenceInterval()) }

// findSlot returns the slot that contains timeMs. Slot 0 starts at the launch.
func (h *History) findSlot(timeMs int64) int64 {
	return int64(math.Floor(float64((timeMs-h.Final.Status.GetLaunchTimeMs()+1)*h.getSlotsPerEpoch()-1) / float64(h.Epoch.Milliseconds())))
}

func (h *History) getSlotStartMs(timeMs int64) int64 {
	return h.Final.Status.GetLaunchTimeMs() + h.findSlot(timeMs)*h.Epoch.Milliseconds()/h.getSlotsPerEpoch()
}

type relaySlot struct {
	relayID uint32
	slot    int64
}

// sightingTally recomputes from the export which slots the members' reports cover. No relay of a run withdraws, so each
// one's presence index is its ID.
type sightingTally struct {
	h           *History
	firstMember map[relaySlot]uint64
	isCovered   map[relaySlot]bool
}

func (t *sightingTally) addReport(record Record) {
	slot := t.h.findSlot(record.Sightings.GetTimeMs())
	for bit := range 8 * len(record.Sightings.GetBitmap()) {
		if record.Sightings.Bitmap[bit/8]>>(bit%8)&1 == 0 {
			continue
		}
		key := relaySlot{uint32(bit + 1), slot}
		if first, exists := t.firstMember[key]; !exists {
			t.firstMember[key] = record.MemberID
		} else if first != record.MemberID {
			for covered := slot - 1; covered <= slot+1; covered++ {
				t.isCovered[relaySlot{key.relayID, covered}] = true
			}
		}
	}
}

// countCoveredMs returns the relay's covered time from the start of firstEpoch to the end of lastEpoch.
func (t *sightingTally) countCoveredMs(relayID uint32, firstEpoch, lastEpoch uint64) int64 {
	var slotCount int64
	for slot := int64(firstEpoch-1) * t.h.getSlotsPerEpoch(); slot < int64(lastEpoch)*t.h.getSlotsPerEpoch(); slot++ {
		if t.isCovered[relaySlot{relayID, slot}] {
			slotCount++
		}
	}
	return slotCount * t.h.Epoch.Milliseconds() / t.h.getSlotsPerEpoch()
}

// checkSightings requires, at each settlement under rules 4, that a stream has paid a relay for no more time than two members'
// reports so far and its publisher's cover, and for no more than the relay has run. Evidence covers up to two slots at each
// end of a stop.
func checkSightings(h *History, report reportFunc) {
	tally := &sightingTally{h, map[relaySlot]uint64{}, map[relaySlot]bool{}}
	totalShares, reportedMs, legacyCount := map[[2]uint32]int64{}, map[uint32]int64{}, uint64(0)
	for _, record := range h.Export {
		tally.addReport(record)
		for _, event := range record.Events {
			settlement := event.GetEpochSettled()
			if settlement != nil && !usesSightings(settlement) {
				legacyCount++
			}
			for _, charge := range settlement.GetCharges() {
				streamID, epoch := charge.GetStreamId(), settlement.GetEpoch()
				reportedMs[streamID] += charge.GetReportedServiceMs()
				for index, relayID := range charge.GetRelayIds()[:min(len(charge.GetRelayIds()), len(charge.GetRelayAmounts()))] {
					key := [2]uint32{streamID, relayID}
					if totalShares[key] += int64(charge.GetRelayAmounts()[index]); !usesSightings(settlement) {
						continue
					}
					maxMs := tally.countCoveredMs(relayID, legacyCount+1, epoch) + reportedMs[streamID]
					if legacyCount > 0 { // The activation turns the last keepalive into a sighting.
						maxMs += int64(legacyCount)*h.Epoch.Milliseconds() + 2*h.getPresenceInterval().Milliseconds()
					}
					maxMs = min(maxMs, h.computeMaxRunningTime(relayID, settlement, legacyCount, reportedMs[streamID] > 0).Milliseconds())
					if maxAmount := h.computeMaxShare(&apiv1.StreamCharge{StreamId: streamID}, maxMs) + 2*int64(epoch); totalShares[key] > maxAmount {
						report("until epoch %d, stream %d has paid relay %d the amount %d, expected at most %d for %d ms", epoch, streamID, relayID, totalShares[key], maxAmount, maxMs)
					}
				}
			}
		}
	}
}

// computeMaxRunningTime returns the time from the launch to the end of settlement's epoch, less the relay's stops after the
// first legacyCount epochs, each without the tolerance of the evidence.
func (h *History) computeMaxRunningTime(relayID uint32, settlement *apiv1.Settlement, legacyCount uint64, isReported bool) time.Duration {
	end, running := h.getEpochInterval(settlement).End, time.Duration(settlement.GetEpoch())*h.Epoch
	judged, tolerance := Interval{end - running + time.Duration(legacyCount)*h.Epoch, end}, 2*h.getPresenceInterval()
	returnTolerance := tolerance
	if isReported {
		returnTolerance = max(tolerance, maxReportedDowntime)
	}
	dead := RelayOutage{Interval: Interval{Start: h.DeadRelayKilledAt}, RelayID: h.DeadRelayID, StoppedUntil: math.MaxInt64}
	for _, outage := range append(slices.Clone(h.RelayOutages), dead) {
		if outage.RelayID == relayID && !outage.IsRunning {
			running -= max(0, min(judged.End, outage.StoppedUntil-returnTolerance)-max(judged.Start, outage.Start+tolerance))
		}
	}
	return running
}
