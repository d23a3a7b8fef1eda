package history

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWatchlistsCheckFindsPlantedViolations(t *testing.T) {
	newHistory := func() *History {
		reader := &Reader{IsComplete: true, Subscription: Subscription{Stream: "long", Deliveries: []Delivery{{Sequence: 11}, {Sequence: 12, Line: 1}}}}
		return &History{
			WatchedStreams: []WatchedStream{{"long", Interval{1, 1 + MaxListingTime}}, {"short", Interval{1, MaxListingTime}}},
			RecordedRuns:   []*RecordedRun{{Stream: "long", Messages: []PublishedMessage{{2, 11}, {3, 12}}, ConfirmedCount: 2}},
			Watchlists:     []*Watchlist{{Readers: map[string]*Reader{"long": reader}}},
		}
	}
	require.Empty(t, listViolations(newHistory(), checkWatchlists))
	for name, plant := range map[string]func(*History, *Reader){
		"omitted stream":       func(h *History, _ *Reader) { h.WatchedStreams[1].End++ },
		"start at the head":    func(_ *History, r *Reader) { r.Deliveries = r.Deliveries[1:] },
		"missing last message": func(_ *History, r *Reader) { r.Deliveries = r.Deliveries[:1] },
		"repeat after resume":  func(_ *History, r *Reader) { r.Deliveries = append(r.Deliveries, r.Deliveries[1]) },
	} {
		h := newHistory()
		plant(h, h.Watchlists[0].Readers["long"])
		require.NotEmpty(t, listViolations(h, checkWatchlists), name)
	}
}
