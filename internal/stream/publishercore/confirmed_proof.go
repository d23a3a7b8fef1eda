package publishercore

import "github.com/streamjury/streamjury/internal/protocol/wire"

// removeOldestBatch keeps the proof of the last confirmed batch.
func (s *Stream) removeOldestBatch() {
	if c, batches := &s.confirmation, s.history.batches; batches[0].last <= c.confirmed && (len(batches) == 1 || batches[1].last > c.confirmed) {
		c.lastProof = wire.NewHeadProof(batches[0].frame)
	}
	s.history.removeOldest()
}

// mayHaveOnlyProof reports whether every relay that confirmed the last message may have lost it in a crash.
func (s *Stream) mayHaveOnlyProof() bool {
	return s.countFeeds(func(feed *feed) bool { return feed.isAttached() && feed.acknowledged >= s.confirmation.confirmed }) < s.getMajority()
}
