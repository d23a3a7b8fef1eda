package node

import (
	"context"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
)

const (
	// maxConcurrentScans bounds the cores, and the share of the state's lock, that one queue of lists and
	// searches can take.
	maxConcurrentScans = 2
	// maxConcurrentArchiveQueries bounds memory: a settlement with its charges decodes to about 15 MB.
	maxConcurrentArchiveQueries = 8
)

// scanSlots keeps a queue for trusted keys, because issuers, sentinels and publishers need lists to work.
type scanSlots struct{ shared, trusted *semaphore.Weighted }

func newScanSlots() scanSlots {
	return scanSlots{shared: semaphore.NewWeighted(maxConcurrentScans), trusted: semaphore.NewWeighted(maxConcurrentScans)}
}

func (s scanSlots) acquire(ctx context.Context, holder quotaHolder) (release func(), err error) {
	slots := s.shared
	if holder.class == trustedSigner {
		slots = s.trusted
	}
	if err := acquireSlot(ctx, slots, "list and search"); err != nil {
		return nil, err
	}
	return func() { slots.Release(1) }, nil
}

func acquireSlot(ctx context.Context, slots *semaphore.Weighted, kind string) error {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	if err := slots.Acquire(ctx, 1); err != nil {
		return newError(connect.CodeResourceExhausted, "node is busy with other %s calls: %w", kind, err)
	}
	return nil
}
