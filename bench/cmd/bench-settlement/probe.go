package main

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

const (
	probeInterval = 20 * time.Millisecond
	// probeMargin is how long before and after an epoch's end its transfers are timed.
	probeMargin = 3 * time.Second
)

// startProbe submits transfers at a fixed rate. The result stops it, and describes their latency.
func (b *benchmark) startProbe(ctx context.Context) (stop func() string) {
	var calls sync.WaitGroup
	var mutex sync.Mutex
	var latencies []time.Duration
	submitTransfer := func() {
		start := time.Now()
		err := b.submit(ctx, b.sponsor, transaction.NewBody(&apiv1.Transfer{RecipientKey: b.cluster.AdminKey.Public().Bytes(), Amount: 1}))
		mutex.Lock()
		defer mutex.Unlock()
		if latencies = append(latencies, time.Since(start)); err != nil {
			fmt.Println("probe:", err)
		}
	}
	stopped := make(chan struct{})
	calls.Go(func() {
		for ticks := time.Tick(probeInterval); ; {
			calls.Go(submitTransfer)
			select {
			case <-stopped:
				return
			case <-ticks:
			}
		}
	})
	return func() string {
		close(stopped)
		calls.Wait()
		slices.Sort(latencies)
		return fmt.Sprintf("transfers: p50 %d ms, p99 %d ms", latencies[len(latencies)/2].Milliseconds(), latencies[len(latencies)*99/100].Milliseconds())
	}
}
