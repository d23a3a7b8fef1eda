package eventloop

import (
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// goroutineSocket drives a blocking connection with one reader goroutine, and a writer goroutine while output is
// pending. It serves every connection that epoll cannot.
type goroutineSocket struct {
	loop      *Loop
	handler   Handler
	plaintext net.Conn
	// isClosed belongs to the Loop.
	isClosed bool

	// mutex guards the fields below, so that a write does not wait for the Loop.
	mutex     sync.Mutex
	pending   []byte
	isWriting bool
	// lingerTimer is set by Close.
	lingerTimer *time.Timer
}

func (l *Loop) attachGoroutineSocket(plaintext net.Conn, handler Handler) {
	g := &goroutineSocket{loop: l, handler: handler, plaintext: plaintext}
	l.Execute(func() {
		l.openSockets.Go(g.readFrames)
		handler.HandleOpen(g)
	})
}

func (g *goroutineSocket) notifyHandler(notify func()) {
	g.loop.Execute(func() {
		if !g.isClosed {
			notify()
		}
	})
}

func (g *goroutineSocket) readFrames() {
	reader := wire.NewReader(g.plaintext)
	var frames []wire.Frame
	for {
		frame, err := reader.ReadFrame()
		if err == nil {
			if frames = append(frames, frame); reader.HasFrame() {
				continue // Buffered frames stay valid until the Reader reads again.
			}
		}
		if len(frames) > 0 {
			g.notifyHandler(func() { g.handler.HandleFrames(frames) })
			frames = frames[:0]
		}
		if err != nil {
			g.notifyHandler(func() { g.handler.HandleFailure(err) })
			return
		}
	}
}

func (g *goroutineSocket) Send(frames []byte) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.pending = append(g.pending, frames...)
	g.startWriterLocked()
}

func (g *goroutineSocket) IsBlocked() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return len(g.pending) >= bufferSize
}

func (g *goroutineSocket) ReadProgress() (progress Progress, isRead bool) {
	if system, isSystem := g.plaintext.(syscall.Conn); isSystem {
		if raw, err := system.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { progress, isRead = readProgress(descriptor) }) // It fails only after Close.
		}
	}
	return progress, isRead
}

func (g *goroutineSocket) Prefetch() byte { return 0 }

func (g *goroutineSocket) Close() {
	g.isClosed = true
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.lingerTimer = time.AfterFunc(lingerTimeout, func() { _ = g.plaintext.Close() })
	g.startWriterLocked()
}

func (g *goroutineSocket) startWriterLocked() {
	if !g.isWriting {
		g.isWriting = true
		g.loop.openSockets.Go(g.writePending)
	}
}

func (g *goroutineSocket) writePending() {
	for {
		g.mutex.Lock()
		frames, lingerTimer := g.pending, g.lingerTimer
		g.pending, g.isWriting = nil, len(frames) > 0
		g.mutex.Unlock()
		if len(frames) == 0 {
			if lingerTimer != nil && lingerTimer.Stop() {
				_ = g.plaintext.Close()
			}
			return
		}
		if _, err := g.plaintext.Write(frames); err != nil {
			g.notifyHandler(func() { g.handler.HandleFailure(err) })
		} else if len(frames) >= bufferSize {
			g.notifyHandler(g.handler.HandleWritable)
		}
	}
}
