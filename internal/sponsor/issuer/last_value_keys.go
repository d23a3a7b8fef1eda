package issuer

import (
	"context"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

const (
	// A stream's last frame serves for lastFrameLifetime, and is fetched at most once in lastFrameInterval.
	lastFrameLifetime = time.Minute
	lastFrameInterval = 2 * time.Second
	maxCachedFrames   = 1 << 16
)

// lastFrameCache holds each stream's last frame, as its relays have shown it.
type lastFrameCache struct {
	mutex  sync.Mutex
	frames *lru.Cache[protocol.StreamScope, *lastFrame]
	slots  *semaphore.Weighted
}

type lastFrame struct {
	header             wire.Header
	fetchedAt, triedAt protocol.Timestamp
	isFetching         bool
}

func newLastFrameCache() *lastFrameCache {
	frames, _ := lru.New[protocol.StreamScope, *lastFrame](maxCachedFrames) // It fails only for a size below 1.
	return &lastFrameCache{frames: frames, slots: semaphore.NewWeighted(maxCheckedStreams)}
}

// deriveLastValueKeys returns the keys of a quiet stream's last values, if missingKey is one of them. It gives no other old key,
// because a relay may have recorded the stream. While it asks the relays it returns none, and the subscriber asks again.
func (i *Issuer) deriveLastValueKeys(ctx context.Context, route *apiv1.StreamRoute, missingKey payloadkey.ID, now protocol.Timestamp) []*apiv1.PayloadKey {
	hour, cache := missingKey.GetHour(), i.lastFrames
	if missingKey == 0 || hour >= payloadkey.GetHour(i.getOldestKeyTime(now).Time()) {
		return nil
	}
	scope := protocol.GetStreamScope(i.network, route)
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.frames.ContainsOrAdd(scope, new(lastFrame))
	last, _ := cache.frames.Get(scope)
	if firstHour := last.header.GetLastValuesHour(); now.Sub(last.fetchedAt) < lastFrameLifetime && (hour == firstHour || hour == firstHour+1) {
		start := protocol.Timestamp(int64(firstHour) * time.Hour.Milliseconds())
		return i.deriveKeysOfPeriod(route, scope, start, start.Add(time.Hour), now)
	}
	if !last.isFetching && now.Sub(last.triedAt) >= lastFrameInterval {
		last.isFetching = true
		go func() {
			header, isKnown := i.fetchLatestHeader(context.WithoutCancel(ctx), route)
			cache.mutex.Lock()
			defer cache.mutex.Unlock()
			if last.isFetching, last.triedAt = false, i.getTime(); isKnown {
				last.header, last.fetchedAt = header, last.triedAt
			}
		}()
	}
	return nil
}

// fetchLatestHeader requires frames from a majority, and waits for every relay. One can conceal a frame but not forge one, so a
// single honest answer decides.
func (i *Issuer) fetchLatestHeader(ctx context.Context, route *apiv1.StreamRoute) (latest wire.Header, isKnown bool) {
	_ = i.lastFrames.slots.Acquire(ctx, 1) // ctx does not end.
	releaseSlot := sync.OnceFunc(func() { i.lastFrames.slots.Release(1) })
	defer releaseSlot()
	ctx, cancel := context.WithTimeout(ctx, headTimeout)
	defer cancel()
	headers := make(chan wire.Header, len(route.GetRelays()))
	for _, relay := range route.GetRelays() {
		go func() {
			var header wire.Header
			if relay.GetRelayId() != 0 {
				header, _ = i.fetchLastHeader(ctx, route, relay)
			}
			headers <- header
		}()
	}
	answerCount := 0
	for range route.GetRelays() {
		if header := <-headers; header.RunID != 0 {
			if answerCount++; header.IsAfter(latest) {
				latest = header
			}
		}
		if isKnown = answerCount > protocol.CountRelays(route)/2; isKnown {
			releaseSlot() // A silent relay must not hold back other streams.
		}
	}
	return latest, isKnown
}
