package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLateRoundExplainsAPaidStopOnlyByItsDelay(t *testing.T) {
	h := newValidHistory()
	h.RelayOutages[0].End, h.RelayOutages[0].StoppedUntil = 11*time.Second, 11*time.Second
	h.Export = append([]Record{{SealTimeMs: 2000}, {SealTimeMs: 4249}}, h.Export...)
	require.Empty(t, h.FindOpenBug("stopped_time"))
	h.Export[1].SealTimeMs++
	require.Equal(t, "late-round-lengthens-paid-stop", h.FindOpenBug("stopped_time"))
}

func TestLateRoundExplainsOneCarriedShareOfAStoppedRelay(t *testing.T) {
	for name, planted := range map[string]struct {
		epochs                []int
		carriedMs             int64
		hasFault, isExplained bool
		edit                  func(*History)
	}{
		"within the grace": {[]int{2}, 5000, true, true, nil},
		"whole grace":      {[]int{2}, 6000, true, false, nil},
		"paid twice":       {[]int{2, 3}, 2000, true, false, nil},
		"no ledger fault":  {[]int{2}, 2000, false, false, nil},
		"later stop without a ledger fault": {[]int{4}, 2000, true, false, func(h *History) {
			h.RelayOutages[0].End, h.RelayOutages[0].StoppedUntil = 12*time.Second, 12*time.Second
			h.RelayOutages[1] = RelayOutage{Interval: newInterval(20, 60), RelayID: 1, StoppedUntil: time.Minute}
		}},
	} {
		h := newExcusedTimeHistory()
		h.Final, h.RelayOutages[0].StoppedUntil = &FinalState{}, time.Hour
		h.InitialStakes, h.ListSettlements()[0].Payments[0].UndecidedMs = map[uint32]uint64{1: 1}, 7000
		if planted.edit != nil {
			planted.edit(h)
		}
		if !planted.hasFault {
			h.Faults = nil
		}
		for _, epoch := range planted.epochs {
			charge := h.ListSettlements()[epoch-1].Charges[0]
			charge.CarriedServiceMs, charge.RelayIds, charge.RelayAmounts = planted.carriedMs, []uint32{1}, []uint64{uint64(planted.carriedMs)}
		}
		require.NotEmpty(t, listViolations(h, checkServedTime), name)
		require.Equal(t, planted.isExplained, h.FindOpenBug("served_time") != "", name)
	}
}
