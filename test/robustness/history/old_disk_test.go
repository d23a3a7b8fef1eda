package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestGapWithinARunNeedsAnOldDiskAndALostMajority(t *testing.T) {
	addGap := func(h *History, through uint64) {
		gap := h.Subscriptions[0].Gaps[0]
		gap.Through = through
		h.Subscriptions[0].Gaps = append(h.Subscriptions[0].Gaps, gap)
	}
	addSecondReturn := func(h *History) {
		h.RelayOutages = append(h.RelayOutages, RelayOutage{Interval: newInterval(27, 29), RelayID: 3, StoppedUntil: 28 * time.Second, HasOldDisk: true})
	}
	// moveRelay3 replaces relay 3 with relay 4, which every party knows a grace of 6 s later.
	moveRelay3 := func(h *History, seconds int) {
		h.Routes = []*Route{{newInterval(0, seconds), "s", []uint32{1, 2, 3}}, {newInterval(seconds, 100), "s", []uint32{1, 2, 4}}}
		h.NetworkReads = []StatusRead{{Call: newCall(1, seconds, seconds)}}
	}
	for name, test := range map[string]struct {
		alter       func(*History)
		isPermitted bool
	}{
		"old disk and an outage":  {func(*History) {}, true},
		"intact disks":            {func(h *History) { h.RelayOutages[0].HasOldDisk = false }, false},
		"one relay":               {func(h *History) { h.RelayOutages = h.RelayOutages[:1] }, false},
		"half of the relays":      {func(h *History) { h.Routes[0].RelayIDs = []uint32{1, 2, 3, 4} }, false},
		"gap before the return":   {func(h *History) { h.Subscriptions[0].Gaps[0].At = 15 * time.Second }, false},
		"gap before the timeout":  {func(h *History) { h.Subscriptions[0].Gaps[0].At = 24 * time.Second }, false},
		"outage after the redial": {func(h *History) { h.RelayOutages[1].Interval = newInterval(27, 40) }, false},
		"disjoint outages": {func(h *History) {
			h.Routes[0].RelayIDs, h.RelayOutages[1].Interval = []uint32{1, 2, 3, 4, 5}, newInterval(10, 22)
			h.RelayOutages = append(h.RelayOutages, RelayOutage{Interval: newInterval(23, 40), RelayID: 3})
		}, false},
		"half-open link":           {func(h *History) { h.RelayOutages, h.Cuts = h.RelayOutages[:1], []Cut{{newInterval(18, 19), 2, "s"}} }, true},
		"two gaps for one return":  {func(h *History) { addGap(h, 19) }, false},
		"two gaps for two returns": {func(h *History) { addSecondReturn(h); addGap(h, 19) }, true},
		"repeated gap":             {func(h *History) { addSecondReturn(h); addGap(h, 9) }, false},
		"old disk and a new relay": {func(h *History) { moveRelay3(h, 18); h.RelayOutages = h.RelayOutages[:1] }, false},
		"old disk and a new relay whose view may lag": {func(h *History) {
			moveRelay3(h, 18)
			h.RelayOutages, h.Faults = h.RelayOutages[:1], []Fault{{Interval: newInterval(17, 19), Kind: "ledger pause"}}
		}, true},
		"two moves without a fault": {func(h *History) {
			moveRelay3(h, 15)
			h.RelayOutages, h.Routes = nil, append(h.Routes[:1], &Route{newInterval(15, 20), "s", []uint32{1, 4, 5}}, &Route{newInterval(20, 100), "s", []uint32{6, 4, 5}})
		}, false},
		"another stream's half-open link": {func(h *History) {
			h.RelayOutages, h.Cuts = h.RelayOutages[:1], []Cut{{newInterval(18, 19), 2, "other"}}
		}, false},
		"half-open link after its timeout": {func(h *History) { h.RelayOutages, h.Cuts = h.RelayOutages[:1], []Cut{{newInterval(12, 13), 2, "s"}} }, false},
		"old disk after a move":            {func(h *History) { moveRelay3(h, 3); h.RelayOutages = h.RelayOutages[:1] }, false},
		"move without a majority":          {func(h *History) { moveRelay3(h, 15); h.RelayOutages[0].HasOldDisk = false }, true},
		"move before the outages":          {func(h *History) { moveRelay3(h, 3); h.RelayOutages[0].HasOldDisk = false }, false},
		"move with a majority":             {func(h *History) { moveRelay3(h, 15); h.RelayOutages = h.RelayOutages[1:] }, false},
		"gap long after it":                {func(h *History) { h.PublisherRuns[0].WriteTimes[0] = 40 * time.Second }, false},
	} {
		h := &History{
			Routes:        []*Route{{newInterval(0, 100), "s", []uint32{1, 2, 3}}},
			PublisherRuns: []*PublisherRun{{Stream: "s", WriteTimes: []time.Duration{time.Second}}},
			RelayOutages: []RelayOutage{
				{Interval: newInterval(10, 21), RelayID: 1, StoppedUntil: 20 * time.Second, HasOldDisk: true}, {Interval: newInterval(10, 30), RelayID: 2},
			},
			Subscriptions: []*Subscription{
				{Stream: "s", Deliveries: []Delivery{{Sequence: 1}}, Gaps: []Gap{{At: time.Minute, DeliveryCount: 1, After: 1, Through: 9, IsUncertain: true}}},
			},
		}
		test.alter(h)
		isPermitted := true
		checkGaps(h, func(string, ...any) { isPermitted = false })
		assert.Equal(t, test.isPermitted, isPermitted, name)
	}
}
