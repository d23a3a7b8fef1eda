package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGapWithinARunNeedsAnOldDiskAndALostMajority(t *testing.T) {
	for name, test := range map[string]struct {
		alter       func(*History)
		isPermitted bool
	}{
		"old disk and an outage": {func(*History) {}, true},
		"intact disks":           {func(h *History) { h.RelayOutages[0].HasOldDisk = false }, false},
		"one relay":              {func(h *History) { h.RelayOutages = h.RelayOutages[:1] }, false},
		"half of the relays":     {func(h *History) { h.Routes[0].RelayIDs = []uint32{1, 2, 3, 4} }, false},
		"gap before the return":  {func(h *History) { h.Subscriptions[0].Gaps[0].At = 15 * time.Second }, false},
		"gap long after it":      {func(h *History) { h.PublisherRuns[0].WriteTimes[0] = 40 * time.Second }, false},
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
		require.Equal(t, test.isPermitted, isPermitted, name)
	}
}
