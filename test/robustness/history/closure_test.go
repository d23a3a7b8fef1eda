package history

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGapAtAClosureNeedsACause(t *testing.T) {
	const closedAt = time.Minute
	aroundClosure := Interval{closedAt, closedAt + time.Second}
	addLastRoute := func(h *History, ids ...uint32) { h.Routes = append(h.Routes, &Route{aroundClosure, "s", ids}) }
	moveBeforeClosure := func(h *History, movedAt time.Duration) {
		h.Routes[0].Start = movedAt
		h.Routes = slices.Insert(h.Routes, 0, &Route{Interval{0, movedAt}, "s", []uint32{1, 4, 5}})
		h.Faults = []Fault{{Interval: Interval{closedAt / 2, closedAt}, Kind: "stream closed", Target: "s"}}
	}
	for name, test := range map[string]struct {
		alter       func(*History)
		isPermitted bool
	}{
		"no fault":        {func(*History) {}, false},
		"open stream":     {func(h *History) { h.Routes = h.Routes[:1] }, false},
		"minority outage": {func(h *History) { h.RelayOutages = []RelayOutage{{Interval: aroundClosure, RelayID: 1}} }, false},
		"earlier restart": {func(h *History) {
			h.Faults = []Fault{{Interval: Interval{0, time.Second}, Kind: "sponsor daemon kill"}}
		}, false},
		"issuer restart":          {func(h *History) { h.Faults = []Fault{{Interval: aroundClosure, Kind: "sponsor daemon kill"}} }, true},
		"late move of a minority": {func(h *History) { addLastRoute(h, 1, 2, 4) }, false},
		"late move of a majority": {func(h *History) { addLastRoute(h, 1, 4, 5) }, true},
		"late move in an upgrade": {func(h *History) { addLastRoute(h, 1, 2, 4); h.IsUpgraded = true }, true},
		"late move and an outage": {func(h *History) {
			addLastRoute(h, 1, 2, 4)
			h.RelayOutages = []RelayOutage{{Interval: aroundClosure, RelayID: 1}}
		}, true},
		"one vacancy":                     {func(h *History) { addLastRoute(h, 1, 2) }, false},
		"two vacancies":                   {func(h *History) { addLastRoute(h, 1) }, true},
		"move before the publisher's end": {func(h *History) { moveBeforeClosure(h, closedAt/4) }, false},
		"move after the publisher's end":  {func(h *History) { moveBeforeClosure(h, 3*closedAt/4) }, true},
		"move before an outage of the ledger": {func(h *History) {
			moveBeforeClosure(h, closedAt/4)
			h.Faults = append(h.Faults, Fault{Interval: Interval{closedAt / 4, closedAt}, Kind: "ledger pause"})
			h.NetworkReads = []StatusRead{{Call: newCall(1, 60, 60)}}
		}, true},
		"majority outage": {func(h *History) {
			h.RelayOutages = []RelayOutage{{Interval: aroundClosure, RelayID: 1}, {Interval: aroundClosure, RelayID: 2}}
		}, true},
	} {
		h := &History{
			Routes:        []*Route{{Interval{0, closedAt}, "s", []uint32{1, 2, 3}}, {Interval{closedAt, math.MaxInt64}, "s", nil}},
			Subscriptions: []*Subscription{{Stream: "s", Gaps: []Gap{{At: 2 * closedAt, Through: math.MaxInt64, IsUncertain: true}}}},
		}
		test.alter(h)
		isPermitted := true
		checkGaps(h, func(string, ...any) { isPermitted = false })
		require.Equal(t, test.isPermitted, isPermitted, name)
	}
}
