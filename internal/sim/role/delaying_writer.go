package role

import (
	"bytes"
	"net"
	"sync"
	"time"
)

// maxDelayedWrites bounds one connection's queue. A writer that fills it blocks.
const maxDelayedWrites = 1 << 14

// delayingWriter writes in order, each write no earlier than its delay. It has a goroutine only while writes wait.
type delayingWriter struct {
	net.Conn

	mutex sync.Mutex
	queue []delayedWrite
}

type delayedWrite struct {
	data      []byte
	dueAt     time.Time
	onWritten func([]byte)
}

func (w *delayingWriter) writeNow(due delayedWrite) error {
	_, err := w.Write(due.data)
	if err == nil && due.onWritten != nil {
		due.onWritten(due.data)
	}
	return err
}

// writeAfter must not be called concurrently. It calls onWritten, which may be nil, once the connection has taken data.
func (w *delayingWriter) writeAfter(data []byte, delay time.Duration, onWritten func([]byte)) error {
	if len(data) == 0 {
		return nil
	}
	w.mutex.Lock()
	if delay == 0 && len(w.queue) == 0 {
		w.mutex.Unlock()
		return w.writeNow(delayedWrite{data: data, onWritten: onWritten})
	}
	dueAt := time.Now().Add(delay)
	if last := len(w.queue) - 1; last >= 0 && w.queue[last].dueAt.After(dueAt) {
		dueAt = w.queue[last].dueAt
	}
	w.queue = append(w.queue, delayedWrite{data: bytes.Clone(data), dueAt: dueAt, onWritten: onWritten})
	queuedCount, firstDueAt := len(w.queue), w.queue[0].dueAt
	w.mutex.Unlock()
	if queuedCount == 1 {
		go w.flushQueue()
	} else if queuedCount >= maxDelayedWrites {
		time.Sleep(max(time.Until(firstDueAt), time.Second))
	}
	return nil
}

func (w *delayingWriter) flushQueue() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for ; len(w.queue) > 0; w.queue = w.queue[1:] {
		next := w.queue[0]
		w.mutex.Unlock()
		time.Sleep(time.Until(next.dueAt))
		_ = w.writeNow(next) // The relay's read reports a failed connection.
		w.mutex.Lock()
	}
}

// getDueTime returns when a write without a delay would leave.
func (w *delayingWriter) getDueTime() time.Time {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.queue) > 0 {
		return w.queue[len(w.queue)-1].dueAt
	}
	return time.Now()
}
