package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/subscriber"
)

// Watchlist is the set of streams that a gateway may subscribe to.
type Watchlist struct {
	// Sources has stream names and wildcards. A wildcard ends with "*", and matches every name with that prefix.
	Sources []subscriber.Source
	// Ledger is needed only to expand a wildcard.
	Ledger *client.Client
}

func isWildcard(pattern string) bool { return strings.HasSuffix(pattern, "*") }

// matchesName reports whether pattern includes name, which may itself be a wildcard.
func matchesName(pattern, name string) bool {
	prefix, hasWildcard := strings.CutSuffix(pattern, "*")
	return name == pattern || hasWildcard && strings.HasPrefix(name, prefix)
}

// HasWildcard reports whether the watchlist needs its Ledger.
func (w Watchlist) HasWildcard() bool {
	return slices.ContainsFunc(w.Sources, func(source subscriber.Source) bool { return isWildcard(source.StreamName) })
}

// Validate refuses entries that overlap, because events and cursors identify a stream by its name alone.
func (w Watchlist) Validate() error {
	for index, source := range w.Sources {
		for _, earlier := range w.Sources[:index] {
			if matchesName(earlier.StreamName, source.StreamName) || matchesName(source.StreamName, earlier.StreamName) {
				return fmt.Errorf("the watchlist's entries %q and %q overlap", earlier.StreamName, source.StreamName)
			}
		}
	}
	return nil
}

// selectStreams returns the intersection of the watchlist and pattern.
func (w Watchlist) selectStreams(pattern string) Watchlist {
	selected := Watchlist{Ledger: w.Ledger}
	for _, source := range w.Sources {
		if matchesName(source.StreamName, pattern) {
			source.StreamName = pattern
		}
		if matchesName(pattern, source.StreamName) {
			selected.Sources = append(selected.Sources, source)
		}
	}
	return selected
}

// listSources expands the wildcards. With an error it still returns the streams that it knows.
func (w Watchlist) listSources(ctx context.Context) (sources []subscriber.Source, err error) {
	for _, source := range w.Sources {
		if !isWildcard(source.StreamName) {
			sources = append(sources, source)
			continue
		}
		pattern := source.StreamName
		names, listErr := w.listStreamNames(ctx, source)
		for _, source.StreamName = range names {
			if matchesName(pattern, source.StreamName) {
				sources = append(sources, source)
			}
		}
		err = errors.Join(err, listErr)
	}
	return sources, err
}

// listStreamNames returns the open streams of the sponsor of source. It is the only code that discovers streams.
func (w Watchlist) listStreamNames(ctx context.Context, source subscriber.Source) (names []string, _ error) {
	sponsor, err := w.Ledger.GetSponsorByKey(ctx, source.ServiceKey)
	if err != nil {
		return nil, fmt.Errorf("find the sponsor with the key %s: %w", source.ServiceKey, err)
	}
	request := &apiv1.ListStreamsRequest{SponsorId: sponsor.GetId(), Status: apiv1.StreamStatus_STREAM_STATUS_OPEN}
	for page, err := range client.IteratePages(ctx, w.Ledger.ListStreams, request) {
		if err != nil {
			return names, err
		}
		for _, stream := range page.GetStreams() {
			names = append(names, stream.GetSettings().GetName())
		}
	}
	return names, nil
}
