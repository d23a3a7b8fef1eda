package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// newEvidenceHistory has epochs of 20 slots, and a stream whose one position pays 100 a second. In the first epoch relay 1 has
// sightings that cover 10 s and reports of another 4 s. In the second a late sighting covers the first one's last second.
func newEvidenceHistory() *History {
	const launchTimeMs = 1_800_000_000_000
	h := &History{
		StartTime: time.UnixMilli(launchTimeMs), Epoch: 20 * time.Second, InitialStakes: map[uint32]uint64{1: 1, 2: 1},
		Streams: map[uint32]StreamTerms{1: {PayPerEpoch: 2000, RelayCount: 1}}, Final: &FinalState{Status: &apiv1.NetworkStatus{LaunchTimeMs: launchTimeMs}},
	}
	addSighting := func(slot int64) {
		report := &apiv1.Sightings{TimeMs: launchTimeMs + 1000*slot, Bitmap: []byte{1}}
		h.Export = append(h.Export, Record{Sightings: report, MemberID: 1}, Record{Sightings: report, MemberID: 2})
	}
	addSettlement := func(epoch int64, charge *apiv1.StreamCharge) {
		charge.StreamId, charge.RelayIds = 1, []uint32{1}
		h.Export = append(h.Export, Record{Events: []*apiv1.Event{{Kind: &apiv1.Event_EpochSettled{EpochSettled: &apiv1.Settlement{
			Epoch: uint64(epoch), EpochEndMs: launchTimeMs + 20_000*epoch, Status: &apiv1.NetworkStatus{RulesVersion: 4}, Charges: []*apiv1.StreamCharge{charge},
		}}}}})
	}
	h.Export = []Record{{Service: []*apiv1.ServiceRecord{
		{RelayId: 1, StreamIds: []uint32{1}, Period: &apiv1.Period{StartMs: launchTimeMs + 10_000, EndMs: launchTimeMs + 14_000}},
	}}}
	for slot := range int64(9) {
		addSighting(slot)
	}
	addSettlement(1, &apiv1.StreamCharge{RelayAmounts: []uint64{1400}, ReportedServiceMs: 4000})
	addSighting(20)
	addSettlement(2, &apiv1.StreamCharge{RelayAmounts: []uint64{300}, CarriedServiceMs: 1000})
	return h
}

func TestPayNeedsTwoMembersOrThePublisherAndARunningRelay(t *testing.T) {
	hasViolation := func(modify func(h *History, first, second *apiv1.StreamCharge)) (isFound bool) {
		h := newEvidenceHistory()
		modify(h, h.ListSettlements()[0].Charges[0], h.ListSettlements()[1].Charges[0])
		checkSightings(h, func(string, ...any) { isFound = true })
		return isFound
	}
	stopRelay := func(start, end time.Duration) func(*History, *apiv1.StreamCharge, *apiv1.StreamCharge) {
		return func(h *History, _, _ *apiv1.StreamCharge) {
			h.RelayOutages = []RelayOutage{{Interval: Interval{start, end}, RelayID: 1, StoppedUntil: end}}
		}
	}
	require.False(t, hasViolation(stopRelay(0, 4*time.Second)))
	require.False(t, hasViolation(stopRelay(7*time.Second, 15*time.Second)))
	require.False(t, hasViolation(stopRelay(19*time.Second, time.Minute)))
	for name, modify := range map[string]func(h *History, first, second *apiv1.StreamCharge){
		"a stop beyond the tolerance of sightings": stopRelay(0, 4001*time.Millisecond),
		"a stop beyond the publisher's tolerance":  stopRelay(7*time.Second, 15001*time.Millisecond),
		"a sighting inside a stop":                 stopRelay(18999*time.Millisecond, time.Minute),
		"more than the evidence":                   func(_ *History, first, _ *apiv1.StreamCharge) { first.RelayAmounts[0] += 3 },
		"one member twice":                         func(h *History, _, _ *apiv1.StreamCharge) { h.Export[len(h.Export)-2].MemberID = 1 },
		"another relay's report":                   func(h *History, _, _ *apiv1.StreamCharge) { h.Export[0].Service[0].RelayId = 2 },
		"another stream's report":                  func(h *History, _, _ *apiv1.StreamCharge) { h.Export[0].Service[0].StreamIds[0] = 2 },
		"a report is charged twice":                func(_ *History, _, second *apiv1.StreamCharge) { second.ReportedServiceMs = 1 },
		"more than the late evidence is carried":   func(_ *History, _, second *apiv1.StreamCharge) { second.CarriedServiceMs++ },
		"evidence is paid an epoch late": func(_ *History, first, second *apiv1.StreamCharge) {
			first.RelayAmounts[0], second.RelayAmounts[0] = 1300, 400
		},
	} {
		require.True(t, hasViolation(modify), name)
	}
}

func TestUnobservedTimeIncludesOnlyTwoSlotsBetweenLateRounds(t *testing.T) {
	for lastSealMs, expectedMs := range map[int64]int64{7_900: 10_000, 8_000: 7_900} {
		h := &History{StartTime: time.UnixMilli(0), Epoch: 20 * time.Second, Final: &FinalState{}}
		h.Export = []Record{{SealTimeMs: 2_500}}
		for timeMs := int64(5_900); timeMs <= lastSealMs; timeMs += 100 {
			h.Export = append(h.Export, Record{SealTimeMs: timeMs})
		}
		settlement := &apiv1.Settlement{Epoch: 1, EpochEndMs: 20_000, Status: &apiv1.NetworkStatus{RulesVersion: 4}}
		h.Export = append(h.Export, Record{SealTimeMs: 12_000, Events: []*apiv1.Event{{Kind: &apiv1.Event_EpochSettled{EpochSettled: settlement}}}})
		require.Equal(t, expectedMs, h.sumMaxUnobservedTime(h.getEpochInterval(settlement)).Milliseconds(), "last seal at %d", lastSealMs)
	}
}
