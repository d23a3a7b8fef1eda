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

func TestMissedTakeoverExplainsOneGapBeforeASubscriptionsFirstRun(t *testing.T) {
	for name, edit := range map[string]func(*Subscription){
		"explained":        nil,
		"later start":      func(s *Subscription) { s.SubscribedAt = 3 * time.Second },
		"certain":          func(s *Subscription) { s.Gaps[0].IsUncertain = false },
		"not from 0":       func(s *Subscription) { s.Gaps[0].After = 1 },
		"in the first run": func(s *Subscription) { s.Gaps[0].Through = 50 },
		"repeated":         func(s *Subscription) { s.Gaps = append(s.Gaps, s.Gaps[0]) },
	} {
		h := newValidHistory()
		subscription := h.Subscriptions[1]
		subscription.SubscribedAt, subscription.Gaps = 2*time.Second, []Gap{{At: time.Minute, DeliveryCount: 1, Through: 49, IsUncertain: true}}
		if edit != nil {
			edit(subscription)
		}
		require.NotEmpty(t, listViolations(h, checkGaps), name)
		require.Equal(t, edit == nil, h.FindOpenBug("gaps") == "missed-takeover-gives-late-gap", name)
	}
}

func TestLateRoundExplainsALongStopOnlyByItsCarriedShare(t *testing.T) {
	// stopped_time expects 21 s of the stop of 25 s to be unpaid.
	for name, planted := range map[string]struct {
		unpaidMs, carriedMs   int64
		hasFault, isExplained bool
	}{
		"carried share":   {1000, 2000, true, true},
		"smaller share":   {1000, 1999, true, false},
		"no ledger fault": {1000, 2000, false, false},
	} {
		h := newExcusedTimeHistory()
		h.Final, h.RelayOutages = &FinalState{}, h.RelayOutages[:1]
		if !planted.hasFault {
			h.Faults = nil
		}
		settlements := h.ListSettlements()
		for index, unpaidMs := range []int64{planted.unpaidMs, 10_000, 8000, 0} {
			settlements[index].Payments[0].UnpaidMs = unpaidMs
		}
		settlements[1].Charges[0].CarriedServiceMs, settlements[1].Charges[0].RelayIds = planted.carriedMs, []uint32{1}
		require.NotEmpty(t, listViolations(h, checkStoppedTime), name)
		require.Equal(t, planted.isExplained, h.FindOpenBug("stopped_time") != "", name)
	}
}

func TestMissedTakeoverExplainsNoGapAfterAProvenEnd(t *testing.T) {
	h := newValidHistory()
	h.PublisherRuns[0].Flushed, h.RelayOutages, h.Subscriptions[0].Gaps = true, nil, nil
	h.Subscriptions[1].SubscribedAt, h.Subscriptions[1].Gaps = 2*time.Second, []Gap{{At: time.Minute, DeliveryCount: 1, Through: 49, IsUncertain: true}}
	require.Len(t, listViolations(h, checkGaps), 1)
	require.Empty(t, h.FindOpenBug("gaps"))
}
