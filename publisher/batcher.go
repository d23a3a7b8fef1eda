package publisher

import (
	"slices"
	"sync"
	"time"

	"github.com/streamjury/streamjury/internal/platform/timer"
	"github.com/streamjury/streamjury/internal/stream/publishercore"
)

// itemsPerWorker signatures or writes take about half a millisecond, beside which another goroutine costs little.
const itemsPerWorker = 32

// batcher runs the rounds of a publishercore.Cadence.
type batcher struct {
	timer timer.Precise

	mutex   sync.Mutex
	cadence publishercore.Cadence[*stream]
	// timerAt is the round for which the timer is set, if isTimerSet.
	timerAt    time.Time
	isTimerSet bool
	// links have frames of the present round to write.
	links []*link
}

// addStream takes a stream that has opened a batch, and has the result of Cadence.AddBatch.
func (b *batcher) addStream(now time.Time, opened *stream) (isListed bool) {
	sendAt, startsHold := opened.hold.RecordBatch(now)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if isListed = b.cadence.AddBatch(now, opened, opened.hold.IsHolding()); startsHold {
		b.cadence.AddHold(opened, sendAt)
	}
	b.setTimerLocked(now)
	return isListed
}

func (b *batcher) shortenHold(now time.Time, held *stream) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.cadence.ShortenHold(held)
	b.setTimerLocked(now)
}

func (b *batcher) setTimerLocked(now time.Time) {
	if roundAt, isScheduled := b.cadence.GetRoundTime(); isScheduled && (!b.isTimerSet || roundAt.Before(b.timerAt)) {
		b.timerAt, b.isTimerSet = roundAt, true
		b.timer.Reset(roundAt.Sub(now))
	}
}

func (b *batcher) takeRound(streams []*stream) (_ []*stream, nextAt time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	streams, nextAt = b.cadence.TakeRound(now, streams)
	b.isTimerSet = false
	b.setTimerLocked(now)
	return streams, nextAt
}

func (b *batcher) addLink(writable *link) {
	if !writable.isInRound.Load() && !writable.isInRound.Swap(true) {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.links = append(b.links, writable)
	}
}

// runRounds returns when the timer is closed. It writes to the relays itself, because waking a goroutine for each costs more
// than the write.
func (b *batcher) runRounds() {
	for streams := []*stream(nil); b.timer.Wait(); clear(streams) {
		var nextAt time.Time
		streams, nextAt = b.takeRound(streams[:0])
		runInChunks(streams, func(due *stream) { due.runRound(nextAt, b.addLink) })
		runInChunks(b.links, func(writable *link) {
			writable.isInRound.Store(false)
			writable.writeWithoutBlocking()
		})
		clear(b.links)
		b.links = b.links[:0]
	}
}

// runInChunks calls task for each item, on as many goroutines as the work justifies.
func runInChunks[T any](items []T, task func(T)) {
	if len(items) <= itemsPerWorker {
		for _, item := range items {
			task(item)
		}
		return
	}
	var workers sync.WaitGroup
	for chunk := range slices.Chunk(items, itemsPerWorker) {
		workers.Go(func() { runInChunks(chunk, task) })
	}
	workers.Wait()
}
