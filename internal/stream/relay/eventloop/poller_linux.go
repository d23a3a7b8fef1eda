package eventloop

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// maxEventCount bounds the sockets that are read between two tasks.
const maxEventCount = 128

// poller is a Loop's epoll instance. Its map and buffers belong to the Loop.
type poller struct {
	loop       *Loop
	descriptor int
	// file registers descriptor with the Go runtime, so an idle Loop parks like any other goroutine.
	file    *os.File
	waiter  syscall.RawConn
	sockets map[int32]*pollSocket
	events  [maxEventCount]unix.EpollEvent
	// All sockets share these buffers: ciphertext read, plaintext read, and ciphertext to write.
	inputBuffer, plaintextBuffer, outputBuffer []byte
	frames                                     []wire.Frame
}

func newPoller(loop *Loop) (*poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create epoll instance: %w", err)
	}
	setupErr := unix.SetNonblock(descriptor, true)
	p := &poller{loop: loop, descriptor: descriptor, sockets: make(map[int32]*pollSocket), file: os.NewFile(uintptr(descriptor), "epoll")}
	p.waiter, err = p.file.SyscallConn()
	if err = errors.Join(setupErr, err); err != nil {
		p.close()
		return nil, fmt.Errorf("prepare epoll instance: %w", err)
	}
	return p, nil
}

func (p *poller) close() { _ = p.file.Close() }

// callWhenReady calls run whenever the epoll descriptor becomes readable, and after each wake, until close.
func (p *poller) callWhenReady(run func()) {
	runAndWait := func(uintptr) bool {
		run()
		return false
	}
	for p.file.SetReadDeadline(time.Time{}) == nil {
		_ = p.waiter.Read(runAndWait) // It ends with wake or close.
	}
}

// wake interrupts the Loop's wait with a past deadline, which needs no system call. It fails only after close.
func (p *poller) wake() { _ = p.file.SetReadDeadline(time.Unix(1, 0)) }

// pollEvents wakes the runtime's monitor thread only for a busy Loop. On one core, nothing else then polls the sockets of
// other goroutines.
func (p *poller) pollEvents(isBusy bool) (int, error) {
	if isBusy {
		return unix.EpollWait(p.descriptor, p.events[:], 0)
	}
	eventCount, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.descriptor), uintptr(unsafe.Pointer(&p.events)), maxEventCount, 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(eventCount), nil
}

// handleEvents serves the ready sockets, and reports whether there may be more.
func (p *poller) handleEvents(isBusy bool) bool {
	eventCount, err := p.pollEvents(isBusy)
	for _, event := range p.events[:max(eventCount, 0)] {
		if socket := p.sockets[event.Fd]; socket != nil {
			socket.handleEvent(event.Events)
		}
	}
	return eventCount > 0 || errors.Is(err, unix.EINTR)
}
