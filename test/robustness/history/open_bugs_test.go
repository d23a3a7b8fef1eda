package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

func TestLateRoundExplainsOnlyPayWithinIt(t *testing.T) {
	h := newValidHistory()
	h.RelayOutages[0].End, h.RelayOutages[0].StoppedUntil = 21*time.Second, 21*time.Second
	require.Empty(t, h.FindOpenBug("served_time"))
	h.Export[0].SealTimeMs, h.Export[4].SealTimeMs = 19_000, 22_000
	require.Empty(t, h.FindOpenBug("served_time"), "no report in that round names the relay")
	h.Export[1].Presence = newPresence(21_500)
	require.Empty(t, h.FindOpenBug("served_time"), "the report dates the return")
	h.Export[1].Presence = newPresence(19_000)
	require.Equal(t, "return-in-late-round-is-backdated", h.FindOpenBug("served_time"))
	h.Export[0].SealTimeMs = 20_000
	require.Empty(t, h.FindOpenBug("served_time"))
}

// newPresence returns a report of relay 1.
func newPresence(timeMs int64) *apiv1.Presence {
	return &apiv1.Presence{RelayBitmap: []byte{1 << 1}, Date: &apiv1.ReportDate{MinTimeMs: timeMs, MaxTimeMs: timeMs}}
}

func TestLostKeepalivesExplainOnlyUnpaidTimeBetweenALateRoundAndAStop(t *testing.T) {
	for name, planted := range map[string]struct {
		pause, lateRound Interval
		// Relay 1 is stopped from 77 s to 78 s. It is unpaid for that second in epoch 8, and for excessMs in excessEpoch.
		excessEpoch              uint64
		excessMs, lastReportAtMs int64
		isExplained              bool
	}{
		"stop just after an outage":          {newInterval(60, 76), newInterval(60, 76), 8, 1000, 60_000, true},
		"more than the time since an outage": {newInterval(60, 76), newInterval(60, 76), 8, 1001, 60_000, false},
		"keepalive recorded after an outage": {newInterval(60, 76), newInterval(60, 76), 8, 1, 76_250, false},
		"stop within an outage":              {newInterval(60, 79), newInterval(60, 79), 8, 1, 60_000, false},
		"stop after an observed late round":  {newInterval(71, 76), newInterval(71, 76), 8, 2250, 71_000, true},
		"paid part of that round":            {newInterval(71, 76), newInterval(71, 76), 8, 2251, 71_000, false},
		"late round without a fault":         {Interval{}, newInterval(71, 76), 8, 1, 71_000, false},
		"late round long before the stop":    {newInterval(67, 68), newInterval(67, 68), 8, 1, 67_000, false},
		"long pause of one node":             {newInterval(16, 80), Interval{}, 8, 6000, 70_000, false},
		"pause that ended before the stop":   {Interval{60 * time.Second, 71_100 * time.Millisecond}, Interval{}, 8, 6000, 70_000, false},
		"epoch that ended before the stop":   {newInterval(60, 80), Interval{}, 7, 6000, 64_000, false},
		"that epoch, with an outage":         {newInterval(60, 71), newInterval(60, 71), 7, 6000, 60_000, false},
	} {
		h := &History{
			StartTime: time.UnixMilli(0), Epoch: 10 * time.Second, InitialStakes: map[uint32]uint64{1: 40}, Final: newValidHistory().Final,
			Faults:       []Fault{{Interval: planted.pause, Kind: "ledger pause"}},
			RelayOutages: []RelayOutage{{Interval: newInterval(77, 78), RelayID: 1, StoppedUntil: 78 * time.Second}},
		}
		for timeMs := int64(250); timeMs <= 90_000; timeMs += 250 {
			if at := h.convertLedgerTime(timeMs); at <= planted.lateRound.Start || at >= planted.lateRound.End {
				h.Export = append(h.Export, Record{SealTimeMs: timeMs})
			}
			if timeMs == planted.lastReportAtMs {
				h.Export = append(h.Export, Record{Presence: newPresence(timeMs)})
			}
		}
		unpaidMs := map[uint64]int64{8: 1000}
		unpaidMs[planted.excessEpoch] += planted.excessMs
		for epoch := uint64(1); epoch <= 9; epoch++ {
			event := newSettlement(epoch, 0)
			event.GetEpochSettled().Payments[0].UnpaidMs = unpaidMs[epoch]
			h.Export = append(h.Export, Record{Events: []*apiv1.Event{event}})
		}
		require.Equal(t, planted.isExplained, h.FindOpenBug("epoch_unpaid_time") == "lost-keepalives-lengthen-unpaid-time", name)
	}
}

func TestLateRoundExplainsOnlyTheUnpaidTimeOfAnUnreportedReturn(t *testing.T) {
	h := newValidHistory()
	h.RelayOutages[0].StoppedUntil = 5 * time.Second
	h.Export = append([]Record{{SealTimeMs: 5000}, {}, {SealTimeMs: 7000}}, h.Export...)
	h.ListSettlements()[0].Payments[0].UnpaidMs += 2001
	require.Empty(t, h.FindOpenBug("unpaid_time"))
	h.ListSettlements()[0].Payments[0].UnpaidMs--
	require.Equal(t, "return-before-late-round-is-unpaid", h.FindOpenBug("unpaid_time"))
	h.Export[1].Presence = newPresence(5100)
	require.Empty(t, h.FindOpenBug("unpaid_time"))
}

func TestLateRoundExplainsAPaidStopOnlyByItsDelay(t *testing.T) {
	h := newValidHistory()
	h.RelayOutages[0].End, h.RelayOutages[0].StoppedUntil = 11*time.Second, 11*time.Second
	h.Export = append([]Record{{SealTimeMs: 2000}, {SealTimeMs: 4249}}, h.Export...)
	require.Empty(t, h.FindOpenBug("stopped_time"))
	h.Export[1].SealTimeMs++
	require.Equal(t, "late-round-lengthens-paid-stop", h.FindOpenBug("stopped_time"))
}

func TestUnobservedRoundExplainsNoUnpaidTimeOfAReturn(t *testing.T) {
	h := newValidHistory()
	h.RelayOutages[0].StoppedUntil = 5 * time.Second
	h.Export = append([]Record{{SealTimeMs: 5000}, {SealTimeMs: 11_250}}, h.Export...)
	h.ListSettlements()[0].Payments[0].UnpaidMs += 2000
	require.Equal(t, "return-before-late-round-is-unpaid", h.FindOpenBug("unpaid_time"))
	h.Export[1].SealTimeMs++
	require.Empty(t, h.FindOpenBug("unpaid_time"))
}
