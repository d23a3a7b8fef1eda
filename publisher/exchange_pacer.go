package publisher

import (
	"sync"
	"time"

	"github.com/streamjury/streamjury/internal/protocol/runlog"
	"github.com/streamjury/streamjury/internal/stream/publishercore"
)

const (
	// minRunBatchSize is the size of the first batches, whose rate is unknown. maxRunExchanges of them take about 1 s at 1 Mbit/s.
	minRunBatchSize = 32
	// These bound the duration for which a request is sized, so that only an outage causes a timeout.
	minTargetRequestTime = publishercore.ProgressTimeout / 5
	maxTargetRequestTime = publishercore.ProgressTimeout / 2
)

// exchangePacer divides the streams that need the ledger into batches, by the measured rate (journal/publisher-progress.md).
// It is safe for concurrent use.
type exchangePacer struct {
	// idleTimer expires once the ledger has answered no request for ProgressTimeout.
	idleTimer *time.Timer

	mutex     sync.Mutex
	remaining []*stream
	batchSize int
	// targetRequestTime follows the duration of the smallest batches, which may be all latency.
	targetRequestTime time.Duration
}

func newExchangePacer(streams []*stream, onTimeout func()) *exchangePacer {
	return &exchangePacer{idleTimer: time.AfterFunc(publishercore.ProgressTimeout, onTimeout), remaining: streams, batchSize: minRunBatchSize}
}

func (e *exchangePacer) takeBatch() (batch []*stream) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	count := min(e.batchSize, len(e.remaining))
	batch, e.remaining = e.remaining[:count:count], e.remaining[count:]
	return batch
}

func (e *exchangePacer) takeRemaining() (streams []*stream) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	streams, e.remaining = e.remaining, nil
	return streams
}

func (e *exchangePacer) recordProgress() { e.idleTimer.Reset(publishercore.ProgressTimeout) }

// recordExchange takes the duration of a batch's slowest request. The size at most doubles, because a link may pass a burst above its rate.
func (e *exchangePacer) recordExchange(streamCount int, duration time.Duration) {
	e.recordProgress()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if streamCount <= minRunBatchSize {
		e.targetRequestTime = min(max(2*duration, minTargetRequestTime), maxTargetRequestTime)
	}
	size := int(e.targetRequestTime * time.Duration(streamCount) / max(duration, e.targetRequestTime/2))
	e.batchSize = min(max(size, minRunBatchSize), runlog.MaxBatchSize)
}
