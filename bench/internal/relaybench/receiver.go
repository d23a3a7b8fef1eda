package relaybench

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// receiveBufferSize holds one TLS record and the incomplete frame before it.
const receiveBufferSize = 16<<10 + wire.MaxBatchSize

// step is one schedule in flight.
type step struct {
	*schedule
	// pendingCount counts the receivers that still expect a message. The last one closes done.
	pendingCount atomic.Int64
	done         chan struct{}
}

// receiver checks every delivery of one connection, byte for byte and in order.
type receiver struct {
	broker      broker
	connection  *tls.Conn
	streamIndex int
	buffer      []byte

	mutex sync.Mutex
	step  *step
	// arrivals has the offset of each frame received in this step.
	arrivals    []time.Duration
	recordCount int
}

func newReceiver(b broker, connection *tls.Conn, streamIndex int) *receiver {
	return &receiver{broker: b, connection: connection, streamIndex: streamIndex, buffer: make([]byte, 0, receiveBufferSize)}
}

func (r *receiver) beginStep(next *step) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	expectedCount := len(next.byStream[r.streamIndex])
	r.step, r.arrivals, r.recordCount = next, make([]time.Duration, 0, expectedCount), 0
	if expectedCount > 0 {
		next.pendingCount.Add(1)
	}
}

// receiveFrames returns at the first error, which includes an empty polledSocket.
func (r *receiver) receiveFrames() error {
	for {
		byteCount, err := r.connection.Read(r.buffer[len(r.buffer):cap(r.buffer)])
		if err != nil {
			return err
		}
		r.buffer = r.buffer[:len(r.buffer)+byteCount]
		if err := r.checkFrames(time.Now()); err != nil {
			return err
		}
	}
}

// checkFrames consumes the complete frames in the buffer.
func (r *receiver) checkFrames(now time.Time) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.recordCount++
	for rest := r.buffer; ; {
		frame, err := r.broker.splitFrame(rest)
		if err == nil && frame.isMessage {
			err = r.checkMessage(rest[:frame.size], now)
		}
		if err == nil && frame.answer != nil {
			_, err = r.connection.Write(frame.answer)
		}
		if err != nil || frame.size == 0 {
			r.buffer = r.buffer[:copy(r.buffer, rest)]
			return err
		}
		rest = rest[frame.size:]
	}
}

func (r *receiver) checkMessage(frame []byte, now time.Time) error {
	if r.step == nil || len(r.arrivals) == len(r.step.byStream[r.streamIndex]) {
		return fmt.Errorf("stream %d delivered a message that was not due", r.streamIndex)
	}
	expected := r.step.byStream[r.streamIndex][len(r.arrivals)]
	if !bytes.Equal(frame, expected.delivered) {
		return fmt.Errorf("stream %d delivered other bytes than those of frame %d", r.streamIndex, len(r.arrivals))
	}
	r.arrivals = append(r.arrivals, now.Sub(r.step.startsAt))
	if len(r.arrivals) == cap(r.arrivals) && r.step.pendingCount.Add(-1) == 0 {
		close(r.step.done)
	}
	return nil
}
