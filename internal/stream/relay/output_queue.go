package relay

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/streamjury/streamjury/internal/stream/relay/admission"
	"github.com/streamjury/streamjury/internal/stream/relaycore"
)

const (
	// A packet holds segmentBytes, and Ethernet, IP and TCP add packetHeaderBytes. TLS adds recordHeaderBytes to a write.
	segmentBytes, packetHeaderBytes, recordHeaderBytes = 1448, 66, 22
	// chargeBytes is the output that a shard sums before it updates the outputClock, which all shards share.
	chargeBytes = 4 << 10
	// maxOutputLead is how far the output may run ahead of its rate, and the length of a turn.
	maxOutputLead = 10 * time.Millisecond
	// maxOutputLag is how much unused time the output may make up for, so that late timers on a busy host waste no bandwidth.
	maxOutputLag = relaycore.CongestedDelay
	// primaryTurnCount turns of primaries precede each turn of a backup or peer, which is thus slowed but never starved.
	primaryTurnCount = 7
)

// outputClock paces the output of all shards. Feeds wait for it in the relay, because a queue in the network drops packets, also
// those of handshakes, Pongs and Acks, and each such loss looks like a failed relay. It is safe for concurrent use.
type outputClock struct {
	startedAt time.Time
	// byteDuration has the bits of a float64 in nanoseconds, and is 0 without a limit.
	byteDuration atomic.Uint64
	// emptyAfter is the time from startedAt at which the output so far is due to have left.
	emptyAfter atomic.Int64
	sentBytes  atomic.Int64
}

// setByteRate applies the lower of two rates in bytes a second, where 0 is no limit.
func (c *outputClock) setByteRate(configured, measured float64) {
	var duration float64
	for _, rate := range []float64{configured, measured} {
		if rate > 0 {
			duration = max(duration, float64(time.Second)/rate)
		}
	}
	// The bytes that are ahead keep their number. At the rate of a pause they could otherwise delay the feeds for minutes.
	previous := math.Float64frombits(c.byteDuration.Swap(math.Float64bits(duration)))
	if lead := c.emptyAfter.Load() - int64(time.Since(c.startedAt)); lead > 0 && previous > 0 {
		c.emptyAfter.Add(int64(float64(lead) * (duration/previous - 1)))
	}
}

func (c *outputClock) getDuration(byteCount int) time.Duration {
	return time.Duration(float64(byteCount) * math.Float64frombits(c.byteDuration.Load()))
}

// addBytes returns how long further batches must wait.
func (c *outputClock) addBytes(byteCount int) time.Duration {
	c.sentBytes.Add(int64(byteCount))
	if c.byteDuration.Load() == 0 {
		return 0
	}
	for elapsed := int64(time.Since(c.startedAt)); ; {
		previous := c.emptyAfter.Load()
		if next := max(previous, elapsed-int64(maxOutputLag)) + int64(c.getDuration(byteCount)); c.emptyAfter.CompareAndSwap(previous, next) {
			return time.Duration(next-elapsed) - maxOutputLead
		}
	}
}

// outputQueue holds the feeds of one shard that wait for the outputClock. A waiting feed reserves nothing, so one that is closed
// costs the others no time.
type outputQueue struct {
	shard *shard
	// While either list has a feed, serveNextFeed is posted or waits for its timer.
	primaries, others []*feed
	turnCount         int
	// unchargedBytes is the output that the outputClock has yet to count.
	unchargedBytes int
	// isAhead is the last answer of the outputClock, and hasDelayedFeed is cleared by each UplinkSample.
	isAhead, hasDelayedFeed bool
}

// recordWrite counts every write, also one that has not waited.
func (q *outputQueue) recordWrite(byteCount int) {
	byteCount += recordHeaderBytes + (1+byteCount/segmentBytes)*packetHeaderBytes
	if q.unchargedBytes += byteCount; q.unchargedBytes >= chargeBytes {
		q.chargeOutput()
	}
}

func (q *outputQueue) chargeOutput() (delay time.Duration) {
	delay = q.shard.server.output.addBytes(q.unchargedBytes)
	q.unchargedBytes, q.isAhead = 0, delay > 0
	return delay
}

func (q *outputQueue) countFeeds() int { return len(q.primaries) + len(q.others) }

// isBusy reports whether a feed's next batches would wait.
func (q *outputQueue) isBusy() bool {
	return q.countFeeds() > 0 || q.isAhead && q.chargeOutput() > 0
}

// takeOutputTurn returns the part of chunk that the feed may write now, or queues it.
func (f *feed) takeOutputTurn(chunk relaycore.Chunk) (_ relaycore.Chunk, hasTurn bool) {
	q, clock := &f.shard.output, &f.shard.server.output
	switch {
	case f.hasOutputTurn:
		f.hasOutputTurn = false
		return takeBatches(chunk, func(byteCount int) bool { return clock.getDuration(byteCount) < maxOutputLead }), true
	case !q.isBusy() || f.shard.server.ctx.Err() != nil:
		return chunk, true
	case !f.isWaitingForOutput:
		q.addFeed(f)
	}
	return relaycore.Chunk{}, false
}

func (q *outputQueue) addFeed(f *feed) {
	list := &q.others
	if sub, isSubscriber := f.role.(*subscriber); isSubscriber && sub.admitted.Priority == admission.Primary {
		list = &q.primaries
	}
	f.isWaitingForOutput, *list = true, append(*list, f)
	if q.countFeeds() == 1 {
		q.shard.Post(q.serveNextFeed)
	}
}

// serveNextFeed gives one feed one write.
func (q *outputQueue) serveNextFeed() {
	q.hasDelayedFeed = true
	if delay := q.chargeOutput(); delay > 0 {
		time.AfterFunc(min(delay, minSampleDuration), func() { q.shard.Post(q.serveNextFeed) }) // Each sample may raise the rate.
		return
	}
	list := &q.primaries
	if q.turnCount++; len(q.primaries) == 0 || len(q.others) > 0 && q.turnCount > primaryTurnCount {
		list, q.turnCount = &q.others, 0
	}
	f := (*list)[0]
	if (*list)[0], *list = nil, (*list)[1:]; q.countFeeds() > 0 {
		q.shard.Post(q.serveNextFeed)
	}
	f.isWaitingForOutput, f.hasOutputTurn = false, true
	f.flush()
	f.hasOutputTurn = false
}
