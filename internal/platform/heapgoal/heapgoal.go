// Package heapgoal keeps the garbage collector from doubling the memory of a large cache.
//
// By default the heap grows to twice its live size between collections, so that the cost of marking stays proportional
// to allocation. Byte buffers cost almost nothing to mark, and need no such headroom. See journal/relay-heap-goal.md.
package heapgoal

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	defaultPercent = 100
	// cacheHeadroomDivisor gives a full cache a headroom of an eighth of its size.
	cacheHeadroomDivisor = 8
)

// getPercent returns a GOGC that keeps the default headroom for the live bytes beyond cacheBytes, and for the scannable
// bytes, which are those with pointers.
func getPercent(liveBytes, scannableBytes, cacheBytes int64) int {
	headroomBytes := max(liveBytes-cacheBytes, scannableBytes, cacheBytes/cacheHeadroomDivisor)
	return int(min(defaultPercent, defaultPercent*headroomBytes/max(liveBytes, 1)))
}

// Adjust sets the process's GOGC after each collection until ctx ends, for a heap with a cache of up to cacheBytes of
// byte buffers. It does nothing if the environment sets GOGC: 100 saves about 1% of a core, and doubles the cache's memory.
func Adjust(ctx context.Context, cacheBytes int64) {
	if os.Getenv("GOGC") != "" {
		return
	}
	defer debug.SetGCPercent(defaultPercent)
	collected := make(chan struct{}, 1)
	sizes := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	for {
		// The object has a pointer, so the allocator does not combine it with a live one.
		runtime.AddCleanup(new(*byte), func(collected chan struct{}) { collected <- struct{}{} }, collected)
		metrics.Read(sizes)
		debug.SetGCPercent(getPercent(int64(sizes[0].Value.Uint64()), int64(sizes[1].Value.Uint64()), cacheBytes))
		select {
		case <-collected:
		case <-ctx.Done():
			return
		}
	}
}
