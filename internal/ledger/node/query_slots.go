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
	// maxConcurrentArchiveQueries bounds the memory of one queue: a settlement with its charges decodes to about 15 MB.
	maxConcurrentArchiveQueries = 8
)

// querySlots keeps a queue for funded keys, which anonymous callers cannot fill, and one for trusted keys, because
// issuers, sentinels and publishers need lists to work.
type querySlots struct {
	kind                    string
	shared, funded, trusted *semaphore.Weighted
}

func newQuerySlots(kind string, countPerQueue int64) querySlots {
	return querySlots{
		kind: kind, shared: semaphore.NewWeighted(countPerQueue), funded: semaphore.NewWeighted(countPerQueue), trusted: semaphore.NewWeighted(countPerQueue),
	}
}

func newScanSlots() querySlots { return newQuerySlots("list and search", maxConcurrentScans) }

func newArchiveSlots() querySlots { return newQuerySlots("history", maxConcurrentArchiveQueries) }

func (s querySlots) acquire(ctx context.Context, holder quotaHolder) (release func(), err error) {
	slots := s.shared
	switch holder.class {
	case trustedSigner:
		slots = s.trusted
	case fundedSigner:
		slots = s.funded
	}
	if err := acquireSlot(ctx, slots, s.kind); err != nil {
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
