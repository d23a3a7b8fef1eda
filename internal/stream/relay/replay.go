package relay

import (
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/stream/relaycore"
)

const (
	// writeCost is the number of bytes that take as long to encrypt and send as one more system call.
	writeCost = 4 << 10
	// maxReplayCredit bounds a burst of old batches, from one feed's credit or from the shared rate.
	maxReplayCredit = 16 * relaycore.MaxChunkBytes
	// maxControlFrameBurst and controlFrameRate bound a client's frames. A full relay whose clients all send at this rate
	// spends about half a core on them.
	maxControlFrameBurst = 128
	controlFrameRate     = 2
	// verificationCost is the number of control frames that take as long as the signature checks of one.
	verificationCost = 4
)

// credit is the work that a client may request. It grows by what a live feed of the stream costs the relay, so no
// request makes a connection much more expensive than a live one.
type credit struct {
	replayBytes   int64
	controlFrames float64
	// The stream's totals and the time at the last refill.
	batchCount, batchBytes int64
	refilledAt             time.Time
}

// newCredit covers one write, which costs less than the handshake did.
func newCredit(batchCount, batchBytes int64, now time.Time) credit {
	return credit{replayBytes: 1, controlFrames: maxControlFrameBurst, batchCount: batchCount, batchBytes: batchBytes, refilledAt: now}
}

func (c *credit) refill(batchCount, batchBytes int64, now time.Time) {
	addedCount := batchCount - c.batchCount
	c.replayBytes = min(c.replayBytes+batchBytes-c.batchBytes+addedCount*writeCost, maxReplayCredit)
	c.controlFrames = min(c.controlFrames+float64(addedCount)+controlFrameRate*max(now.Sub(c.refilledAt).Seconds(), 0), maxControlFrameBurst)
	c.batchCount, c.batchBytes, c.refilledAt = batchCount, batchBytes, now
}

func (c *credit) spendControlFrame() error {
	if c.controlFrames--; c.controlFrames < 0 {
		return newRefusal(apiv1.CloseCode_CLOSE_CODE_OVERLOADED,
			"client sent more than a burst of %d control frames and %d a second", maxControlFrameBurst, controlFrameRate)
	}
	return nil
}

// chargeVerification may leave a debt, which the next frame must have paid.
func (c *credit) chargeVerification() { c.controlFrames -= verificationCost }

func (f *feed) refillCredit() {
	f.stream.mutex.Lock()
	defer f.stream.mutex.Unlock()
	f.credit.refill(f.stream.batchCount, f.stream.batchBytes, f.stream.server.config.Now())
}

// spendReplayCredit pays for one write of old batches, and may leave a debt. While there is one, it queues the feed and
// reports false.
func (f *feed) spendReplayCredit(cost int) bool {
	if f.refillCredit(); f.credit.replayBytes <= 0 {
		f.shard.replay.addFeed(f)
		return false
	}
	f.credit.replayBytes -= int64(cost)
	return true
}

// replayQueue pays the debts of one shard's feeds in turn, out of Limits.ReplayBytesPerSecond. It serves one feed in each
// task, so live batches never wait for more than one write of it.
type replayQueue struct {
	shard *shard
	// While feeds is not empty, serveFirstFeed is posted or waits for its timer.
	feeds []*feed
}

func (q *replayQueue) addFeed(f *feed) {
	if f.isWaitingForReplay {
		return
	}
	f.isWaitingForReplay = true
	if q.feeds = append(q.feeds, f); len(q.feeds) == 1 {
		q.scheduleFirstFeed()
	}
}

func (q *replayQueue) scheduleFirstFeed() {
	now := time.Now()
	debt := int(max(-q.feeds[0].credit.replayBytes, 0))
	if delay := q.shard.server.replayLimiter.ReserveN(now, debt).DelayFrom(now); delay > 0 {
		time.AfterFunc(delay, func() { q.shard.Post(q.serveFirstFeed) })
	} else {
		q.shard.Post(q.serveFirstFeed)
	}
}

func (q *replayQueue) serveFirstFeed() {
	f := q.feeds[0]
	for len(q.feeds) > 0 && (q.feeds[0] == f || q.feeds[0].hasSentClose) {
		q.feeds[0] = nil
		q.feeds = q.feeds[1:]
	}
	if len(q.feeds) > 0 {
		q.scheduleFirstFeed()
	}
	f.isWaitingForReplay, f.credit.replayBytes = false, max(f.credit.replayBytes, 1)
	if output := &q.shard.output; !output.isBusy() {
		f.flush()
	} else if !f.isWaitingForOutput {
		output.addFeed(f) // One client's repairs could otherwise take the whole uplink.
	}
}
