package idle

import (
	"context"
	"time"
)

// runGoTicker is RunTicker without a kernel timer.
func runGoTicker(ctx context.Context, interval time.Duration, handleTick func(dueAt time.Time)) {
	for ticks := time.Tick(interval); ; {
		select {
		case <-ctx.Done():
			return
		case dueAt := <-ticks:
			handleTick(dueAt)
		}
	}
}
