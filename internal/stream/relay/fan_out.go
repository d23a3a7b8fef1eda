package relay

import (
	"slices"
	"sync/atomic"
)

const (
	// prefetchCount is how many connections' state fits the CPU's first-level cache.
	prefetchCount = 32
	// feedsPerShard is how many of a stream's feeds share a shard before the next shard gets any. Waking a shard costs
	// about one write, so this keeps that cost under 2%.
	feedsPerShard = 64
)

// fanOut is the feeds of one stream on one shard.
type fanOut struct {
	shard *shard
	// feeds changes only on the shard with stream.mutex held.
	feeds []*feed
	// oldestCursor is at most the cursor of every live feed.
	oldestCursor atomic.Uint64
	// hasCursorMoved is false while oldestCursor is exact.
	hasCursorMoved bool
	isScheduled    atomic.Bool
	// task is startPass, bound once.
	task func()
	// remainingCount is the number of leading feeds that the current pass has not flushed.
	remainingCount int
}

// pickShard returns the shard for the stream's next feed.
func (st *stream) pickShard() *shard {
	st.mutex.Lock()
	defer st.mutex.Unlock()
	getLoad := func(index int) int {
		if st.fanOuts[index] == nil || len(st.fanOuts[index].feeds) < feedsPerShard {
			return 0
		}
		return len(st.fanOuts[index].feeds)
	}
	shardCount := len(st.fanOuts)
	first := int(uint32(st.id) % uint32(shardCount))
	best := first
	for offset := range shardCount {
		if index := (first + offset) % shardCount; getLoad(index) < getLoad(best) {
			best = index
		}
	}
	return st.server.shards[best]
}

func (st *stream) addFeedLocked(f *feed) {
	group := st.fanOuts[f.shard.index]
	if group == nil {
		group = &fanOut{shard: f.shard}
		group.task = group.startPass
		group.oldestCursor.Store(uint64(maxSequence))
		st.fanOuts[f.shard.index], f.shard.fanOuts[group] = group, struct{}{}
	}
	f.fanOut, f.index = group, len(group.feeds)
	f.credit = newCredit(st.batchCount, st.batchBytes, st.server.config.Now())
	group.feeds = append(group.feeds, f)
}

func (st *stream) removeFeedLocked(f *feed) {
	group := f.fanOut
	if group == nil {
		return
	}
	lastIndex := len(group.feeds) - 1
	group.hasCursorMoved = true
	group.feeds[f.index] = group.feeds[lastIndex]
	group.feeds[f.index].index = f.index
	group.feeds[lastIndex] = nil
	if group.feeds = group.feeds[:lastIndex]; lastIndex == 0 {
		st.fanOuts[f.shard.index] = nil
		delete(f.shard.fanOuts, group)
	}
}

// schedule may be called on any goroutine. Batches that arrive while the task waits for its turn share its writes.
func (g *fanOut) schedule() {
	if !g.isScheduled.Swap(true) {
		g.shard.Post(g.task)
	}
}

func (g *fanOut) startPass() {
	g.isScheduled.Store(false)
	g.remainingCount = len(g.feeds)
	g.continuePass()
}

// continuePass lets the shard read during a long pass, so that a new batch reaches the remaining feeds and the other
// shards without waiting for its end.
func (g *fanOut) continuePass() {
	for g.remainingCount = min(g.remainingCount, len(g.feeds)); g.remainingCount > 0; {
		end := g.remainingCount
		g.remainingCount = max(end-prefetchCount, 0)
		if flushFeeds(g.feeds[g.remainingCount:end]); g.remainingCount >= prefetchCount {
			g.shard.Continue(g.continuePass)
			return
		}
	}
	g.publishOldestCursor()
}

// flushFeeds loads the state of several connections before it writes to them. The kernel's work evicts that state
// between a stream's turns; loaded together, the cache misses overlap (journal/relay-fan-out.md).
func flushFeeds(feeds []*feed) {
	for _, f := range feeds {
		if f.isLive {
			f.socket.Prefetch()
		}
	}
	// A pass runs backward, because the last feed takes the index of one that is removed.
	for _, f := range slices.Backward(feeds) {
		f.flush()
	}
}

func (g *fanOut) publishOldestCursor() {
	oldest := maxSequence
	for _, f := range g.feeds {
		if f.isLive {
			oldest = min(oldest, f.cursor)
		}
	}
	g.oldestCursor.Store(uint64(oldest))
	g.hasCursorMoved = false
}
