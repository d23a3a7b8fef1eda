package netfault

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxQueuedBytes bounds each direction's data in transit, as a TCP window does.
	maxQueuedBytes = 1 << 20
	// closeFlushTimeout bounds the delivery of queued writes to a peer that does not read after Close.
	closeFlushTimeout = 10 * time.Second
)

// segment is data in transit, or the error that follows all data.
type segment struct {
	data      []byte
	err       error
	arrivesAt time.Time
}

// segmentQueue is a FIFO queue of segments that counts their bytes.
type segmentQueue struct {
	segments  []segment
	byteCount int
}

func (q *segmentQueue) pushSegment(next segment) {
	q.segments = append(q.segments, next)
	q.byteCount += len(next.data)
}

// popBytes removes up to limit bytes of the first segment.
func (q *segmentQueue) popBytes(limit int) []byte {
	head := &q.segments[0]
	count := min(limit, len(head.data))
	data := head.data[:count]
	head.data = head.data[count:]
	q.byteCount -= count
	if len(head.data) == 0 {
		*head = segment{}
		q.segments = q.segments[1:]
	}
	return data
}

// Connection delays, holds or discards both directions of a socket. While idle it holds no goroutine, timer or buffer: Read waits
// on the socket's deadline, and a goroutine exists only while writes are in transit.
type Connection struct {
	net.Conn
	outbound, inbound *direction
	closesAtOnce      bool
	isHalfOpen        atomic.Bool

	// readMutex and writeMutex serialize callers; mutex guards the fields below it.
	readMutex  sync.Mutex
	writeMutex sync.Mutex
	received   segmentQueue
	// isEndHidden is true once Read has discarded the end of a half-open socket.
	isEndHidden bool
	// readSignal and writeSignal wake a blocked caller after a change of the guarded fields.
	readSignal  chan struct{}
	writeSignal chan struct{}

	mutex         sync.Mutex
	readDeadline  time.Time
	writeDeadline time.Time
	pending       segmentQueue
	isFlushing    bool
	writeError    error
	isClosed      bool
	// hasWritten is true once data has left for the peer.
	hasWritten bool
}

func newConnection(socket net.Conn, outbound, inbound *direction, closesAtOnce bool) *Connection {
	return &Connection{
		Conn: socket, outbound: outbound, inbound: inbound, closesAtOnce: closesAtOnce,
		readSignal: make(chan struct{}, 1), writeSignal: make(chan struct{}, 1),
	}
}

func sendSignal(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// waitForSignal returns on either signal or at deadline; a zero deadline never expires.
func waitForSignal(signal, healed chan struct{}, deadline time.Time) {
	var expired <-chan time.Time
	if !deadline.IsZero() {
		timer := time.NewTimer(time.Until(deadline))
		defer timer.Stop()
		expired = timer.C
	}
	select {
	case <-signal:
	case <-healed:
	case <-expired:
	}
}

func (c *Connection) checkUsableLocked(deadline time.Time) error {
	if c.isClosed {
		return net.ErrClosed
	}
	if !deadline.IsZero() && !time.Now().Before(deadline) {
		return os.ErrDeadlineExceeded
	}
	return nil
}

// Read keeps reading from the socket while it waits for the first queued segment, so that consecutive segments
// are delayed concurrently.
func (c *Connection) Read(buffer []byte) (int, error) {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	for len(buffer) > 0 {
		c.mutex.Lock()
		wakeAt := c.readDeadline
		if err := c.checkUsableLocked(wakeAt); err != nil {
			c.mutex.Unlock()
			return 0, err
		}
		canRead, healed := !c.isEndHidden, c.inbound.link.getHealSignal()
		if queued := c.received.segments; len(queued) > 0 && healed != nil {
			canRead = false
		} else if len(queued) > 0 {
			if !time.Now().Before(queued[0].arrivesAt) {
				c.mutex.Unlock()
				if queued[0].err != nil {
					return 0, queued[0].err
				}
				return copy(buffer, c.received.popBytes(len(buffer))), nil
			}
			if wakeAt.IsZero() || queued[0].arrivesAt.Before(wakeAt) {
				wakeAt = queued[0].arrivesAt
			}
			canRead = canRead && queued[len(queued)-1].err == nil && c.received.byteCount < maxQueuedBytes
		}
		_ = c.Conn.SetReadDeadline(wakeAt) // It fails only on a closed socket, which the read reports.
		c.mutex.Unlock()
		if !canRead {
			waitForSignal(c.readSignal, healed, wakeAt)
			continue
		}
		count, err := c.Conn.Read(buffer)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			continue
		}
		if c.isHalfOpen.Load() {
			c.isEndHidden = err != nil
			continue
		}
		transitTime := c.inbound.getTransitTime()
		if transitTime == 0 && len(c.received.segments) == 0 && !c.inbound.link.isBlocked() {
			return count, err
		}
		c.received.pushSegment(segment{data: bytes.Clone(buffer[:count]), err: err, arrivesAt: time.Now().Add(transitTime)})
	}
	return 0, nil
}

func (c *Connection) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	for {
		c.mutex.Lock()
		deadline := c.writeDeadline
		if err := cmp.Or(c.checkUsableLocked(deadline), c.writeError); err != nil {
			c.mutex.Unlock()
			return 0, err
		}
		if c.isHalfOpen.Load() {
			c.mutex.Unlock()
			return len(data), nil
		}
		transitTime := c.outbound.getTransitTime()
		if transitTime == 0 && !c.isFlushing && !c.outbound.link.isBlocked() {
			c.hasWritten = true
			_ = c.Conn.SetWriteDeadline(deadline)
			c.mutex.Unlock()
			return c.Conn.Write(data)
		}
		if c.pending.byteCount < maxQueuedBytes {
			c.enqueueWriteLocked(segment{data: bytes.Clone(data), arrivesAt: time.Now().Add(transitTime)})
			c.mutex.Unlock()
			return len(data), nil
		}
		c.mutex.Unlock()
		waitForSignal(c.writeSignal, nil, deadline)
	}
}

func (c *Connection) enqueueWriteLocked(next segment) {
	c.pending.pushSegment(next)
	if !c.isFlushing {
		c.isFlushing = true
		_ = c.Conn.SetWriteDeadline(time.Time{})
		go c.flushWrites()
	}
}

// flushWrites sends each pending segment at its arrival time, and closes the socket at the segment that Close queued.
func (c *Connection) flushWrites() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.pending.segments) > 0 {
		if healed := c.outbound.link.getHealSignal(); healed != nil {
			c.mutex.Unlock()
			<-healed
			if c.mutex.Lock(); c.isClosed {
				_ = c.Conn.SetWriteDeadline(time.Now().Add(closeFlushTimeout))
			}
			continue
		}
		head := c.pending.segments[0]
		c.hasWritten = true
		c.mutex.Unlock()
		time.Sleep(time.Until(head.arrivesAt))
		var err error
		if head.err != nil {
			_ = c.Conn.Close()
		} else {
			_, err = c.Conn.Write(head.data)
		}
		c.mutex.Lock()
		c.pending.popBytes(len(head.data))
		if c.writeError == nil {
			c.writeError = err
		}
		sendSignal(c.writeSignal)
	}
	c.isFlushing = false
}

// Close takes effect locally at once. The peer sees it after the pending writes.
func (c *Connection) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	c.isClosed = true
	sendSignal(c.readSignal)
	sendSignal(c.writeSignal)
	if c.isHalfOpen.Load() {
		go c.closeAfterPeer()
		return c.Conn.SetDeadline(time.Unix(1, 0))
	}
	transitTime, isBlocked := c.outbound.getTransitTime(), c.outbound.link.isBlocked()
	// A dial that is abandoned on a blocked link has never reached the peer, so it need not keep a socket until the heal.
	if isBlocked && !c.hasWritten || transitTime == 0 && !c.isFlushing && !isBlocked || c.closesAtOnce && transitTime > c.outbound.delay {
		return c.Conn.Close()
	}
	c.enqueueWriteLocked(segment{err: net.ErrClosed, arrivesAt: time.Now().Add(transitTime)})
	_ = c.Conn.SetReadDeadline(time.Now())
	_ = c.Conn.SetWriteDeadline(time.Now().Add(transitTime + closeFlushTimeout))
	return nil
}

// MakeHalfOpen loses all further data in both directions. Neither end learns when the other closes.
func (c *Connection) MakeHalfOpen() { c.isHalfOpen.Store(true) }

func (c *Connection) closeAfterPeer() {
	// Close and a blocked Read must return before the deadline is cleared.
	c.readMutex.Lock()
	c.mutex.Lock()
	_ = c.Conn.SetReadDeadline(time.Time{})
	c.mutex.Unlock()
	c.readMutex.Unlock()
	_, _ = io.Copy(io.Discard, c.Conn)
	_ = c.Conn.Close()
}

func (c *Connection) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *Connection) SetReadDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	c.readDeadline = deadline
	sendSignal(c.readSignal)
	// An expired deadline interrupts a blocked Read, which then computes its wake-up time again.
	return c.Conn.SetReadDeadline(time.Unix(1, 0))
}

func (c *Connection) SetWriteDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	c.writeDeadline = deadline
	sendSignal(c.writeSignal)
	if c.isFlushing {
		return nil
	}
	return c.Conn.SetWriteDeadline(deadline)
}
