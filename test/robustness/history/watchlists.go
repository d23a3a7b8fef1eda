package history

import "time"

// MaxListingTime is the time in which a watchlist lists its wildcard twice, also if it asks further issuers after a stale one.
const MaxListingTime = 8 * time.Second

// WatchedStream is a stream that every Watchlist selects. It was open at least during Interval.
type WatchedStream struct {
	Name string
	Interval
}

// Watchlist is an application that follows a wildcard through any number of watchlists, each resumed from the last cursors.
type Watchlist struct {
	Kind string
	// StartedAt is when the first Watch returned.
	StartedAt time.Duration
	// Readers has each stream that an event has named.
	Readers map[string]*Reader
}

// checkWatchlists requires each watchlist to name every stream that outlives two listings, and applies P9 to those that it names.
func checkWatchlists(h *History, report reportFunc) {
	for index, watchlist := range h.Watchlists {
		for _, stream := range h.WatchedStreams {
			if reader := watchlist.Readers[stream.Name]; reader != nil {
				checkReader(h, index, reader, report)
			} else if stream.End-max(stream.Start, watchlist.StartedAt) >= MaxListingTime {
				report("%s watchlist %d never names %s, which was open from %v to %v", watchlist.Kind, index, stream.Name, stream.Start, stream.End)
			}
		}
	}
}
