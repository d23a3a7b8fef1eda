package publisher

import (
	"slices"
	"sync"
	"time"

	"github.com/streamjury/streamjury/internal/stream/publishercore"
)

// streamsPerSigner is about a millisecond of signatures, beside which another goroutine costs little.
const streamsPerSigner = 64

// batcher runs the rounds of a publishercore.Cadence.
type batcher struct {
	timer *preciseTimer

	mutex   sync.Mutex
	cadence publishercore.Cadence
	// streams have opened a batch since the last round.
	streams []*stream
	// links have frames of the present round to write.
	links map[*link]struct{}
}

func (b *batcher) addStream(now time.Time, opened *stream) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.streams = append(b.streams, opened); len(b.streams) == 1 {
		b.timer.start(b.cadence.ScheduleRound(now))
	}
}

func (b *batcher) addLink(writable *link) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.links[writable] = struct{}{}
}

// runRounds returns when the timer is closed. It signs and writes on one goroutine, because waking one for each relay
// costs more than the writes.
func (b *batcher) runRounds() {
	for streams := []*stream(nil); b.timer.wait(); clear(streams) {
		b.mutex.Lock()
		streams, b.streams = b.streams, streams[:0]
		b.mutex.Unlock()
		b.sealBatches(streams)
		for link := range b.links {
			link.writeWithoutBlocking()
		}
		clear(b.links)
	}
}

func (b *batcher) sealBatches(streams []*stream) {
	if len(streams) > streamsPerSigner {
		var signers sync.WaitGroup
		for chunk := range slices.Chunk(streams, streamsPerSigner) {
			signers.Go(func() { b.sealBatches(chunk) })
		}
		signers.Wait()
		return
	}
	for _, stream := range streams {
		stream.sealBatch(b.addLink)
	}
}
