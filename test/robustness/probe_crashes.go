package main

import (
	"context"
	"errors"
	"time"

	"github.com/streamjury/streamjury/test/robustness/cluster"
)

// probeCrashes starts subscriptions after crashes and a takeover that leave no run able to confirm. In the episodes an old
// disk soon leaves such a run on most streams, which then permits a gap at every later start.
func (r *run) probeCrashes(ctx context.Context) error {
	f, deadline := &streamInjector{r, r.newRandom("crashes", 0)}, time.Now().Add(r.probeDuration)
	end := r.startFault("publisher overlap", r.streams[0].source.StreamName)
	err := f.startStandby(ctx, r.streams[0])
	end()
	for index := 0; err == nil && time.Now().Before(deadline); index++ {
		crashed := r.streams[1+index%(len(r.streams)-1)]
		end := r.startFault("publisher kill", crashed.source.StreamName)
		err = errors.Join(f.killPublisherWithDisk(ctx, crashed, cluster.DiskIntact), r.waitForCurrentRun(ctx, crashed))
		end()
		for _, s := range r.streams {
			r.startSubscriber(ctx, s, subscriberOptions{})
		}
	}
	return err
}
