package view

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/platform/durable"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol"
)

// A cache file is cacheHeader || checksum || an encoded WatchUpdate that replaces everything. The checksum also
// covers the network ID and the filter, so that the cache of another network or role is never used. A sponsor's
// view also uses the cache of an earlier service key.
const (
	cacheHeader = "streamjury view 2\n"
	// version1CacheHeader precedes routes that are not compact.
	version1CacheHeader = "streamjury view 1\n"
)

// A view is saved at most once in minCacheInterval, and a large one for at most one part in cachePauseFactor of the time: that of a
// sponsor with 40,000 streams takes 7 MB.
const minCacheInterval, cachePauseFactor = time.Second, 50

func computeCacheChecksum(network protocol.NetworkID, filter *apiv1.WatchFilter, body []byte) ([]byte, error) {
	encodedFilter, err := filter.MarshalVT()
	if err != nil {
		return nil, err
	}
	digest := sha256.New()
	digest.Write(network[:])
	digest.Write(encodedFilter)
	digest.Write(body)
	return digest.Sum(nil), nil
}

func encodeCache(network protocol.NetworkID, filter *apiv1.WatchFilter, snapshot *Snapshot) ([]byte, error) {
	update := &apiv1.WatchUpdate{
		Version:     snapshot.Version,
		ReplacesAll: true,
		Status:      snapshot.Status,
		Members:     snapshot.Members,
		Relay:       snapshot.Relay,
		Sponsors:    slices.Collect(maps.Values(snapshot.Sponsors)),
		Cases:       slices.Collect(maps.Values(snapshot.Cases)),
	}
	for _, route := range snapshot.Routes {
		update.Routes = append(update.Routes, route.CloneVT())
	}
	new(rpc.RouteCompactor).CompactRoutes(update)
	body, err := update.MarshalVT()
	if err != nil {
		return nil, err
	}
	checksum, err := computeCacheChecksum(network, filter, body)
	return slices.Concat([]byte(cacheHeader), checksum, body), err
}

func decodeCache(network protocol.NetworkID, filter *apiv1.WatchFilter, content []byte) (*apiv1.WatchUpdate, error) {
	content, hasHeader := bytes.CutPrefix(content, []byte(cacheHeader))
	if !hasHeader {
		content, hasHeader = bytes.CutPrefix(content, []byte(version1CacheHeader))
	}
	if !hasHeader || len(content) < sha256.Size {
		return nil, fmt.Errorf("the file does not start with %q and a checksum", cacheHeader)
	}
	checksum, body := content[:sha256.Size], content[sha256.Size:]
	update := &apiv1.WatchUpdate{}
	if err := update.UnmarshalVT(body); err != nil {
		return nil, err
	}
	matchesChecksum := func(filter *apiv1.WatchFilter) bool {
		expectedChecksum, err := computeCacheChecksum(network, filter, body)
		return err == nil && bytes.Equal(checksum, expectedChecksum)
	}
	if matchesChecksum(filter) || filter.GetSponsorKey() != nil && len(update.Sponsors) == 1 && matchesChecksum(newServiceKeyFilter(update.Sponsors[0])) {
		return update, new(rpc.RouteCompactor).ExpandRoutes(update)
	}
	return nil, errors.New("checksum mismatch: the file is damaged, or belongs to another network or key")
}

func newServiceKeyFilter(sponsor *apiv1.Sponsor) *apiv1.WatchFilter {
	return &apiv1.WatchFilter{Role: &apiv1.WatchFilter_SponsorKey{SponsorKey: sponsor.GetServices().GetServiceKey()}}
}

func (v *View) loadCache() error {
	if v.config.CachePath == "" {
		return nil
	}
	content, err := os.ReadFile(v.config.CachePath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	update, err := decodeCache(v.config.Client.NetworkID(), v.config.Filter, content)
	if err != nil {
		return err
	}
	for _, route := range update.Routes {
		// The first release cached no sponsor key, without which a subscriber cannot follow a replaced service key.
		if len(route.GetSponsorKey()) == 0 && len(update.Sponsors) == 1 {
			route.SponsorKey = update.Sponsors[0].GetKey()
		}
	}
	v.publishUpdate(update)
	v.GetSnapshot().MarkCached() // New has not returned yet.
	// The genesis members are the client's default. A list that differs from them was learned later.
	client := v.config.Client
	if slices.EqualFunc(client.Members(), client.Genesis().Members, (*apiv1.LedgerMember).EqualVT) {
		return client.SetMembers(update.Members)
	}
	// Configured members may have been replaced since, or may be those of a restore. A new member has a greater ID.
	members := client.Members()
	lastID := members[len(members)-1].GetId()
	for _, cached := range update.Members {
		if cached.GetId() > lastID {
			members = append(members, cached)
		}
	}
	return client.SetMembers(members)
}

func (v *View) saveCache() {
	snapshot := v.GetSnapshot()
	if key := v.config.Filter.GetSponsorKey(); key != nil && !snapshot.HasSponsorKey(key) {
		return // The ledger has replaced key, and the daemon with the next one needs the routes.
	}
	content, err := encodeCache(v.config.Client.NetworkID(), v.config.Filter, snapshot)
	if err == nil {
		err = durable.WriteFile(v.config.CachePath, content)
	}
	if err != nil {
		v.config.Logger.Warn("cannot save the ledger view cache", "path", v.config.CachePath, "error", err)
	}
}

// maintainCache saves each change, and a pending one when ctx ends.
func (v *View) maintainCache(ctx context.Context) {
	for {
		select {
		case <-v.cacheStale:
		case <-ctx.Done():
			if len(v.cacheStale) > 0 {
				v.saveCache()
			}
			return
		}
		start := time.Now()
		v.saveCache()
		_ = retry.Sleep(ctx, max(minCacheInterval, cachePauseFactor*time.Since(start))) // The next iteration checks ctx.
	}
}
