package history

import (
	"maps"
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

func (h *History) getSlotTimeMs(slot int64) int64 {
	return h.Final.Status.GetLaunchTimeMs() + slot*h.Epoch.Milliseconds()/h.getSlotsPerEpoch()
}

// slotSet holds slot numbers from 0 on.
type slotSet map[int64]bool

// position is a relay on a stream.
type position struct{ streamID, relayID uint32 }

// evidenceTally recomputes from the export which slots the members and the publishers have reported. No relay of a run
// withdraws, so each one's presence index is its ID.
type evidenceTally struct {
	h           *History
	firstMember map[[2]int64]uint64
	// settled is the part of covered that a settlement could pay.
	covered, settled map[uint32]slotSet
	// reported leaves out the slots that were covered at the time of the report.
	reported map[position]slotSet
}

func addSlot[K comparable](sets map[K]slotSet, key K, slot int64) {
	if sets[key] == nil {
		sets[key] = slotSet{}
	}
	if slot >= 0 {
		sets[key][slot] = true
	}
}

func (t *evidenceTally) addRecord(record Record) {
	slot := t.h.findSlot(record.Sightings.GetTimeMs())
	for bit := range 8 * len(record.Sightings.GetBitmap()) {
		if record.Sightings.Bitmap[bit/8]>>(bit%8)&1 == 0 {
			continue
		}
		key := [2]int64{int64(bit), slot}
		if first, exists := t.firstMember[key]; !exists {
			t.firstMember[key] = record.MemberID
		} else if first != record.MemberID {
			for covered := slot - 1; covered <= slot+1; covered++ {
				addSlot(t.covered, uint32(bit+1), covered)
			}
		}
	}
	for _, served := range record.Service {
		for slot := max(0, t.h.findSlot(served.GetPeriod().GetStartMs())); slot <= t.h.findSlot(served.GetPeriod().GetEndMs()-1); slot++ {
			for _, streamID := range served.GetStreamIds() {
				if !t.covered[served.GetRelayId()][slot] {
					addSlot(t.reported, position{streamID, served.GetRelayId()}, slot)
				}
			}
		}
	}
}

// sumSlotsMs returns the time of the slots in any of sets that lies from startMs up to endMs.
func (h *History) sumSlotsMs(startMs, endMs int64, sets ...slotSet) (sumMs int64) {
	union := slotSet{}
	for _, slots := range sets {
		maps.Copy(union, slots)
	}
	for slot := range union {
		sumMs += max(0, min(endMs, h.getSlotTimeMs(slot+1))-max(startMs, h.getSlotTimeMs(slot)))
	}
	return sumMs
}

// sumUnsettledMs returns the relay's time before endMs that sightings have covered since the last settlement.
func (t *evidenceTally) sumUnsettledMs(relayID uint32, endMs int64) int64 {
	return t.h.sumSlotsMs(0, endMs, t.covered[relayID]) - t.h.sumSlotsMs(0, endMs, t.settled[relayID])
}

// checkSightings judges each settlement under rules 4 against the evidence that precedes it in the export, and that evidence
// against the relays' stops.
func checkSightings(h *History, report reportFunc) {
	tally := &evidenceTally{h, map[[2]int64]uint64{}, map[uint32]slotSet{}, map[uint32]slotSet{}, map[position]slotSet{}}
	payer := &payAccount{evidenceTally: tally, report: report, totalShares: map[position]int64{}, totalReportedMs: map[uint32]int64{}}
	for _, record := range h.Export {
		tally.addRecord(record)
		for _, event := range record.Events {
			if settlement := event.GetEpochSettled(); settlement != nil {
				payer.checkSettlement(settlement)
			}
		}
	}
	tally.checkStops(report)
}

// payAccount holds what the settlements so far have paid.
type payAccount struct {
	*evidenceTally
	report          reportFunc
	totalShares     map[position]int64
	totalReportedMs map[uint32]int64
	// legacyCount is the number of epochs under earlier rules.
	legacyCount uint64
}

func (a *payAccount) checkSettlement(settlement *apiv1.Settlement) {
	if !usesSightings(settlement) {
		a.legacyCount++
	}
	for _, charge := range settlement.GetCharges() {
		if usesSightings(settlement) {
			a.checkCharge(settlement, charge)
		}
	}
	for relayID, slots := range a.covered {
		for slot := range slots {
			if usesSightings(settlement) && a.h.getSlotTimeMs(slot) < settlement.GetEpochEndMs() {
				addSlot(a.settled, relayID, slot)
			}
		}
	}
}

// checkCharge requires each share to pay only time that the evidence has added since the last settlement, and all shares so far
// to pay no time twice. The activation of rules 4 turns a relay's last keepalive into a sighting, which is in no record.
func (a *payAccount) checkCharge(settlement *apiv1.Settlement, charge *apiv1.StreamCharge) {
	h, streamID, epoch, endMs := a.h, charge.GetStreamId(), settlement.GetEpoch(), settlement.GetEpochEndMs()
	var activationMs, maxCarriedMs, maxReportedMs int64
	if a.legacyCount > 0 {
		activationMs = 3 * h.getPresenceInterval().Milliseconds()
	}
	unrecordedMs := activationMs
	if epoch > a.legacyCount+1 {
		unrecordedMs = 0
	}
	lateMs := map[uint32]int64{}
	for relayID := range h.InitialStakes {
		lateMs[relayID] = a.sumUnsettledMs(relayID, endMs-h.Epoch.Milliseconds()) + unrecordedMs
		maxReportedMs += h.sumSlotsMs(0, endMs, a.reported[position{streamID, relayID}])
	}
	maxCarriedMs = h.computeMaxCarriedMs(charge, lateMs)
	if a.totalReportedMs[streamID] += charge.GetReportedServiceMs(); a.totalReportedMs[streamID] > maxReportedMs || charge.GetCarriedServiceMs() > maxCarriedMs {
		a.report("epoch %d has the charge {%v}, expected at most %d ms carried, and %d ms reported so far", epoch, charge, maxCarriedMs, maxReportedMs)
	}
	for index, relayID := range charge.GetRelayIds()[:min(len(charge.GetRelayIds()), len(charge.GetRelayAmounts()))] {
		key, amount, plain := position{streamID, relayID}, int64(charge.GetRelayAmounts()[index]), &apiv1.StreamCharge{StreamId: streamID}
		addedMs := a.sumUnsettledMs(relayID, endMs) + unrecordedMs + min(charge.GetReportedServiceMs(), h.sumSlotsMs(0, endMs, a.reported[key]))
		if maxAmount := h.computeMaxShare(plain, addedMs); amount > maxAmount {
			a.report("epoch %d has the charge {%v}, expected at most %d for the %d ms of relay %d", epoch, charge, maxAmount, addedMs, relayID)
		}
		a.totalShares[key] += amount
		totalMs := h.sumSlotsMs(0, endMs, a.covered[relayID], a.reported[key]) + activationMs
		if maxAmount := h.computeMaxShare(plain, totalMs) + 2*int64(epoch-a.legacyCount); a.totalShares[key] > maxAmount {
			a.report("until epoch %d, stream %d has paid relay %d the amount %d, expected at most %d for %d ms", epoch, streamID, relayID, a.totalShares[key], maxAmount, totalMs)
		}
	}
}

// checkStops requires that the evidence covers at most two slots at each end of each stop. A publisher can date the return earlier.
// The last keepalive may take a slot to arrive, which moves the covered time but does not raise that sum.
func (t *evidenceTally) checkStops(report reportFunc) {
	h, slotMs := t.h, t.h.getPresenceInterval().Milliseconds()
	dead := RelayOutage{Interval: Interval{Start: h.DeadRelayKilledAt}, RelayID: h.DeadRelayID, StoppedUntil: math.MaxInt64 / 2}
	for _, outage := range append(slices.Clone(h.RelayOutages), dead) {
		if outage.IsRunning || outage.StoppedUntil == 0 {
			continue
		}
		startMs, endMs := h.StartTime.Add(outage.Start).UnixMilli(), h.StartTime.Add(outage.StoppedUntil).UnixMilli()
		checkEvidence := func(streamID uint32, returnToleranceMs int64) {
			sets := []slotSet{t.covered[outage.RelayID], t.reported[position{streamID, outage.RelayID}]}
			totalMs, interiorMs := h.sumSlotsMs(startMs, endMs, sets...), h.sumSlotsMs(startMs+3*slotMs, endMs-returnToleranceMs, sets...)
			if totalMs > 2*slotMs+returnToleranceMs || interiorMs > 0 {
				report("sightings and the reports for stream %d cover %d ms of the stop %+v, %d ms of them away from its ends", streamID, totalMs, outage, interiorMs)
			}
		}
		checkEvidence(0, 2*slotMs)
		for streamID := range h.Streams {
			checkEvidence(streamID, max(2*slotMs, maxReportedDowntime.Milliseconds()))
		}
	}
}
