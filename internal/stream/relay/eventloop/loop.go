// Package eventloop serves many framed connections from one goroutine, so that a connection needs none of its own.
// A relay runs one Loop for each core.
package eventloop

import (
	"net"
	"runtime"
	"sync"
	"time"

	"github.com/streamjury/streamjury/internal/protocol/wire"
)

const (
	// bufferSize bounds one read, and is the pending output from which a socket is blocked.
	bufferSize = 64 << 10
	// lingerTimeout bounds the time that a closing connection may take to accept its last frames.
	lingerTimeout = 2 * time.Second
	// yieldInterval is how long a Loop runs before it lets other goroutines run. Yielding wakes an idle thread, which
	// would cost more than a short turn.
	yieldInterval = 500 * time.Microsecond
	// busyThreshold is how long a Loop runs before it needs the runtime's monitor thread, which polls other sockets after 10 ms.
	busyThreshold = 5 * time.Millisecond
)

// Socket is the sending side of a connection. Its methods must run on its Loop, and never block or call the Handler.
type Socket interface {
	// Send takes a copy of whole frames, even while the socket is blocked.
	Send(frames []byte)
	// IsBlocked reports whether the client is behind. Handler.HandleWritable is called when it no longer is.
	IsBlocked() bool
	// ReadProgress reports false if the connection is closed, or the kernel has no account of it.
	ReadProgress() (Progress, bool)
	// Prefetch loads the state that Send needs into the CPU cache. The result only keeps the loads from being removed.
	Prefetch() byte
	// Close sends what is pending, for at most two seconds, and then releases the connection.
	Close()
}

// Handler receives a connection's events on its Loop. No method is called after Socket.Close.
type Handler interface {
	// HandleOpen is the first event.
	HandleOpen(socket Socket)
	// HandleFrames receives the frames of one read, which are valid only during the call.
	HandleFrames(frames []wire.Frame)
	HandleWritable()
	// HandleFailure reports that no more frames will arrive, and must call Socket.Close. Only after
	// wire.ErrMalformedFrame can the socket still send.
	HandleFailure(cause error)
}

// Loop alternates between reading all ready sockets and running one posted task, so a task sees every frame that
// arrived before its turn. Code that runs on a Loop excludes all other code on it, and must not block.
type Loop struct {
	// mutex is held by whatever runs on the Loop.
	mutex       sync.Mutex
	poller      *poller
	openSockets sync.WaitGroup
	done        chan struct{}
	// continuation is the rest of the last task, or nil.
	continuation func()

	taskMutex sync.Mutex
	tasks     []func()
	// isAwake is true while the Loop will look at tasks again without being woken.
	isAwake bool
}

// Start returns a running Loop.
func Start() (*Loop, error) {
	l := &Loop{done: make(chan struct{})}
	var err error
	if l.poller, err = newPoller(l); err != nil {
		return nil, err
	}
	go func() {
		defer close(l.done)
		l.poller.callWhenReady(l.runUntilIdle)
	}()
	return l, nil
}

// Stop waits until every socket is released. Tasks that have not run by then are discarded.
func (l *Loop) Stop() {
	l.openSockets.Wait()
	l.poller.close()
	<-l.done
}

// Attach passes the ownership of plaintext to the Loop, unless it fails. It must not be called on a Loop.
func (l *Loop) Attach(plaintext net.Conn, handler Handler) error {
	if secured, isTLS := plaintext.(*TLSConn); isTLS {
		return l.poller.attach(secured, handler)
	}
	l.attachGoroutineSocket(plaintext, handler)
	return nil
}

// Execute runs task on the Loop, in the calling goroutine. It must not be called on a Loop.
func (l *Loop) Execute(task func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	task()
}

// Post queues task to run on the Loop. It may be called anywhere; the caller bounds the number of its queued tasks.
func (l *Loop) Post(task func()) {
	l.taskMutex.Lock()
	l.tasks = append(l.tasks, task)
	wasAwake := l.isAwake
	l.isAwake = true
	l.taskMutex.Unlock()
	if !wasAwake {
		l.poller.wake()
	}
}

// Continue may be called once by a posted task. It runs rest before any other task, but after the ready sockets are read.
func (l *Loop) Continue(rest func()) { l.continuation = rest }

func (l *Loop) runUntilIdle() {
	l.taskMutex.Lock()
	l.isAwake = true
	l.taskMutex.Unlock()
	startedAt := time.Now()
	for yieldedAt := startedAt; ; {
		l.mutex.Lock()
		hadEvents := l.poller.handleEvents(yieldedAt.Sub(startedAt) >= busyThreshold)
		if task := l.takeTask(); task != nil {
			task()
		}
		l.mutex.Unlock()
		if !hadEvents && l.trySleep() {
			return
		}
		if time.Since(yieldedAt) >= yieldInterval {
			runtime.Gosched() // On one core, handshakes and the auditor run here.
			yieldedAt = time.Now()
		}
	}
}

// trySleep reports false while a task waits. After true, Post wakes the Loop.
func (l *Loop) trySleep() bool {
	l.taskMutex.Lock()
	defer l.taskMutex.Unlock()
	l.isAwake = len(l.tasks) > 0 || l.continuation != nil
	return !l.isAwake
}

func (l *Loop) takeTask() (task func()) {
	if task, l.continuation = l.continuation, nil; task != nil {
		return task
	}
	l.taskMutex.Lock()
	defer l.taskMutex.Unlock()
	if len(l.tasks) > 0 {
		task, l.tasks[0] = l.tasks[0], nil
		l.tasks = l.tasks[1:]
	}
	return task
}

// splitFrames appends the whole frames at the start of plaintext to frames.
func splitFrames(frames []wire.Frame, plaintext []byte) (_ []wire.Frame, rest []byte, _ error) {
	for {
		frame, err := wire.SplitFrame(plaintext)
		if frame == nil {
			return frames, plaintext, err
		}
		frames, plaintext = append(frames, frame), plaintext[len(frame):]
	}
}
