// Package readiness calls a function when a socket has input, so that an idle connection needs no goroutine.
package readiness

import (
	"cmp"
	"io"
	"net"
	"os"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ErrWouldBlock is a timeout, the one kind of error after which a tls.Conn can be read again.
var ErrWouldBlock = os.ErrDeadlineExceeded

// Socket is a connection whose Read returns ErrWouldBlock in place of waiting.
type Socket struct {
	net.Conn
	raw         syscall.RawConn
	poller      *poller
	id          int32
	handleInput func()
	// eventCount counts the events since handleInput was last not running.
	eventCount atomic.Int32
	hasEnded   atomic.Bool

	// The goroutine in handleInput owns the other fields.
	isOnPoller, isDrained bool
	buffer                []byte
	count                 int
	errno                 syscall.Errno
	read                  func(uintptr)
}

func New(connection net.Conn) *Socket {
	c, ok := connection.(syscall.Conn)
	if !ok {
		return nil
	}
	raw, _ := c.SyscallConn()
	s := &Socket{Conn: connection, raw: raw}
	s.read = func(descriptor uintptr) {
		count, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(s.buffer))), uintptr(len(s.buffer)), 0, 0, 0)
		s.count, s.errno = int(count), errno
	}
	return s
}

func (s *Socket) Start(handleInput func()) {
	s.handleInput, s.id = handleInput, nextID.Add(1)
	s.poller = getPollers()[int(s.id)%len(getPollers())]
	s.poller.mutex.Lock()
	s.poller.sockets[s.id] = s
	s.poller.mutex.Unlock()
	_ = s.raw.Control(func(descriptor uintptr) {
		_ = unix.EpollCtl(s.poller.descriptor, unix.EPOLL_CTL_ADD, int(descriptor), &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: s.id})
	})
	s.handleEvent(false)
}

func (s *Socket) handleEvent(isOnPoller bool) (isStillOnPoller bool) {
	if s.eventCount.Add(1) > 1 {
		return isOnPoller
	}
	for count := int32(1); count > 0; count = s.eventCount.Add(-count) {
		s.isOnPoller, s.isDrained = isOnPoller, false
		s.handleInput()
		isOnPoller = s.isOnPoller
	}
	return isOnPoller
}

func (s *Socket) ReleasePoller() {
	if s != nil && s.isOnPoller {
		s.isOnPoller = false
		go s.poller.run()
	}
}

func (s *Socket) Stop() {
	s.poller.mutex.Lock()
	delete(s.poller.sockets, s.id)
	s.poller.mutex.Unlock()
	s.handleEvent(false)
}

func (s *Socket) Read(buffer []byte) (int, error) {
	if s.isDrained {
		return 0, ErrWouldBlock
	}
	s.buffer = buffer
	switch err := s.raw.Control(s.read); {
	case err != nil:
		return 0, err
	case s.errno == unix.EAGAIN:
		return 0, ErrWouldBlock
	case s.errno != 0:
		return 0, s.errno
	case s.count == 0:
		return 0, io.EOF
	}
	s.isDrained = s.count < len(buffer) && !s.hasEnded.Load()
	return s.count, nil
}

var nextID atomic.Int32

type poller struct {
	descriptor int
	waiter     syscall.RawConn
	events     [128]unix.EpollEvent
	pending    []unix.EpollEvent
	mutex      sync.Mutex
	sockets    map[int32]*Socket
}

var getPollers = sync.OnceValue(func() (pollers []*poller) {
	count, _ := strconv.Atoi(os.Getenv("POLLERS"))
	for range cmp.Or(count, runtime.GOMAXPROCS(0)) {
		descriptor, _ := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		_ = unix.SetNonblock(descriptor, true)
		p := &poller{descriptor: descriptor, sockets: map[int32]*Socket{}}
		p.waiter, _ = os.NewFile(uintptr(descriptor), "epoll").SyscallConn()
		pollers = append(pollers, p)
		go p.run()
	}
	return pollers
})

func (p *poller) run() {
	poll := func(descriptor uintptr) bool {
		count, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, descriptor, uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), 0, 0, 0)
		p.pending = p.events[:max(int(count), 0)]
		return len(p.pending) > 0
	}
	for len(p.pending) > 0 || p.waiter.Read(poll) == nil {
		event := p.pending[0]
		p.pending = p.pending[1:]
		p.mutex.Lock()
		s := p.sockets[event.Fd]
		p.mutex.Unlock()
		if s == nil {
			continue
		}
		if event.Events != unix.EPOLLIN {
			s.hasEnded.Store(true)
		}
		if !s.handleEvent(true) {
			return
		}
	}
}
