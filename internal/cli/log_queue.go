package cli

import (
	"io"
	"sync/atomic"
	"time"
)

const (
	// maxQueuedLogLines holds several seconds of debug logging.
	maxQueuedLogLines = 4096
	logDrainTimeout   = time.Second
)

// logQueue keeps a log reader that has stopped reading from stopping the daemon.
type logQueue struct {
	// lines carries nil to end the writer.
	lines        chan []byte
	drained      chan struct{}
	droppedCount atomic.Uint64
}

// startLogQueue calls reportDropped, which may write to output, once lines flow again after an overflow.
func startLogQueue(output io.Writer, reportDropped func(lineCount uint64)) *logQueue {
	queue := &logQueue{lines: make(chan []byte, maxQueuedLogLines), drained: make(chan struct{})}
	go func() {
		defer close(queue.drained)
		for line := <-queue.lines; line != nil; line = <-queue.lines {
			_, _ = output.Write(line) // There is nowhere to report the error.
			if lineCount := queue.droppedCount.Swap(0); lineCount > 0 {
				reportDropped(lineCount)
			}
		}
	}()
	return queue
}

func (q *logQueue) Write(line []byte) (int, error) {
	select {
	case q.lines <- append([]byte{}, line...):
	default:
		q.droppedCount.Add(1)
	}
	return len(line), nil
}

// drain waits up to logDrainTimeout for the queued lines to be written.
func (q *logQueue) drain() {
	for lines, timeout := q.lines, time.After(logDrainTimeout); ; {
		select {
		case lines <- nil:
			lines = nil
		case <-q.drained:
			return
		case <-timeout:
			return
		}
	}
}
