//go:build !linux

package idle

import (
	"context"
	"time"
)

func limitThreads(context.Context, *loadMeter) {}

// RunTicker calls handleTick at each interval until ctx ends, with the time at which the tick was due.
func RunTicker(ctx context.Context, interval time.Duration, handleTick func(dueAt time.Time)) {
	runGoTicker(ctx, interval, handleTick)
}
