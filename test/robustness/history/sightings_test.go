package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// Relay 1 has the only position of a stream that pays 100 a second, in an epoch of 20 slots.
func TestPayNeedsTwoMembersOrThePublisherAndARunningRelay(t *testing.T) {
	countViolations := func(secondMemberID uint64, reportedMs int64, stop time.Duration, amount uint64) (count int) {
		const launchTimeMs = 1_800_000_000_000
		h := &History{Epoch: 20 * time.Second, Streams: map[uint32]StreamTerms{1: {PayPerEpoch: 2000, RelayCount: 1}}}
		h.Final = &FinalState{Status: &apiv1.NetworkStatus{LaunchTimeMs: launchTimeMs}}
		for slot := range int64(9) {
			report := &apiv1.Sightings{TimeMs: launchTimeMs + 1000*slot, Bitmap: []byte{1}}
			h.Export = append(h.Export, Record{Sightings: report, MemberID: 1}, Record{Sightings: report, MemberID: secondMemberID})
		}
		settlement := &apiv1.Settlement{
			Epoch: 1, EpochEndMs: launchTimeMs + 20_000, Status: &apiv1.NetworkStatus{RulesVersion: 4},
			Charges: []*apiv1.StreamCharge{{StreamId: 1, RelayIds: []uint32{1}, RelayAmounts: []uint64{amount}, ReportedServiceMs: reportedMs}},
		}
		h.Export = append(h.Export, Record{Events: []*apiv1.Event{{Kind: &apiv1.Event_EpochSettled{EpochSettled: settlement}}}})
		start := h.getEpochInterval(settlement).Start
		h.RelayOutages = []RelayOutage{{Interval: Interval{start, start + stop}, RelayID: 1, StoppedUntil: start + stop}}
		checkSightings(h, func(string, ...any) { count++ })
		return count
	}
	require.Zero(t, countViolations(2, 0, 0, 1000))
	require.Equal(t, 1, countViolations(2, 0, 0, 1010), "more than the covered time")
	require.Equal(t, 1, countViolations(1, 0, 0, 1000), "one member twice")
	require.Zero(t, countViolations(2, 10_000, 7*time.Second, 2000))
	require.Equal(t, 1, countViolations(2, 10_000, 8*time.Second, 2000), "a stop beyond the publisher's tolerance")
	require.Zero(t, countViolations(2, 0, 14*time.Second, 1000))
	require.Equal(t, 1, countViolations(2, 0, 15*time.Second, 1000), "a stop beyond that of sightings")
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
