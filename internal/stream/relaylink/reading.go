package relaylink

import (
	"errors"
	"os"
	"time"

	"github.com/streamjury/streamjury/internal/platform/timer"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

// A link is read by a goroutine of its own, or by a caller that would otherwise wait for its events. Passing an event to another
// goroutine wakes a second thread, which costs more than the signature (journal/subscriber-wake-ups.md).
const (
	// maxUnreadTime bounds how long a frame waits for that caller, which must not count as the relay's lateness.
	maxUnreadTime = 10 * time.Millisecond
	// idleInterval is the wait for a frame after which a link counts as idle.
	idleInterval = time.Second
)

var unreadTimers timer.Queue

type readerKind uint8

const (
	ownGoroutine readerKind = iota
	// noReader lasts until unreadTimer fires.
	noReader
	borrower
	// linkEnded follows the last event.
	linkEnded
)

// reading is the state of a link's input.
type reading struct {
	// The link's mutex guards these.
	kind                       readerKind
	isRequested, isInterrupted bool

	// The rest belongs to the present reader.
	unreadTimer *timer.Timer
	// spareUntil is when frames may have waited for maxUnreadTime. Only the time spent in waiting for one postpones it.
	spareUntil time.Time
	chain      wire.Chain
}

func (r *reading) recordWait(startedAt time.Time, wait time.Duration) {
	spareTime := min(max(r.spareUntil.Sub(startedAt), 0)+wait, maxUnreadTime)
	r.spareUntil = startedAt.Add(wait + spareTime)
}

// Borrow makes the caller the link's reader until it calls Return. If that fails, Config.HandleOffer says when to try again.
func (l *Link) Borrow() (isBorrowed bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	r := &l.reading
	if isBorrowed = r.kind == noReader && time.Now().Before(r.spareUntil) && r.unreadTimer.Stop(); isBorrowed {
		r.kind = borrower
	}
	r.isRequested = !isBorrowed
	return isBorrowed
}

// Return ends a successful Borrow.
func (l *Link) Return() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.reading.kind == borrower {
		l.leaveUnreadLocked()
	}
}

func (l *Link) leaveUnreadLocked() {
	r := &l.reading
	if r.kind = noReader; r.unreadTimer == nil {
		r.unreadTimer = unreadTimers.NewTimer(func() {
			l.mutex.Lock()
			r.kind = ownGoroutine
			l.mutex.Unlock()
			l.runReader()
		})
	}
	r.unreadTimer.Reset(time.Until(r.spareUntil))
}

// ReadBorrowed waits for frames, or for InterruptRead, and calls the link's handlers for them.
func (l *Link) ReadBorrowed() { l.readFrames() }

// InterruptRead ends the present or the next wait of ReadBorrowed.
func (l *Link) InterruptRead() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if r := &l.reading; r.kind == borrower && !r.isInterrupted {
		r.isInterrupted = true
		l.connection.SetReadDeadline(time.Unix(1, 0))
	}
}

func (l *Link) takeInterruption() (wasInterrupted bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if wasInterrupted = l.reading.isInterrupted; wasInterrupted {
		l.reading.isInterrupted = false
		l.connection.SetReadDeadline(time.Time{})
	}
	return wasInterrupted
}

// runReader is the link's own goroutine. An idle link continues on a new one, because a handshake or a signature check leaves a
// stack four times as large as the wait needs.
func (l *Link) runReader() {
	for {
		if isIdle, isOpen := l.readFrames(); !isOpen || l.offerReading() {
			return
		} else if isIdle {
			go l.runReader()
			return
		}
	}
}

// offerReading leaves the link to a caller that has asked for it, unless reading takes most of the time.
func (l *Link) offerReading() (isOffered bool) {
	if l.config.HandleOffer == nil {
		return false
	}
	l.mutex.Lock()
	r := &l.reading
	if isOffered = r.isRequested && time.Until(r.spareUntil) >= maxUnreadTime/2 && l.connection.IsInterruptible(); isOffered {
		r.isRequested, r.isInterrupted = false, false
		l.leaveUnreadLocked()
	}
	if l.mutex.Unlock(); isOffered {
		l.config.HandleOffer()
	}
	return isOffered
}

// readFrames waits for a frame, and passes on all that have arrived with it.
func (l *Link) readFrames() (isIdle, isOpen bool) {
	startedAt := time.Now()
	frame, readErr := l.connection.ReadFrame()
	wait := time.Since(startedAt)
	l.reading.recordWait(startedAt, wait)
	if errors.Is(readErr, os.ErrDeadlineExceeded) && l.takeInterruption() {
		return false, true
	}
	for ; readErr == nil; frame, readErr = l.connection.ReadFrame() {
		if l.emitInvalid(l.handleFrame(frame)); !l.connection.HasFrame() {
			if isIdle = wait >= idleInterval; isIdle {
				l.connection.ReleaseBuffer()
			}
			return isIdle, true
		}
	}
	l.emitInvalid(readErr)
	l.emitClosed(readErr)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.reading.kind = linkEnded
	return false, false
}

func (l *Link) emitInvalid(err error) {
	if errors.Is(err, wire.ErrMalformedFrame) || errors.Is(err, wire.ErrInvalidSignature) {
		l.config.HandleEvent(subscribercore.LinkEvent{Kind: subscribercore.LinkInvalid, Err: err})
	}
}
