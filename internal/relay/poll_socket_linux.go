package relay

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/streamjury/streamjury/internal/wire"
)

const (
	// maxUnsentKernelBytes bounds the kernel memory of a frozen reader. Bytes in flight do not count against it.
	maxUnsentKernelBytes = 128 << 10
	// maxPendingBytes is reached only by a client that requests TLS key updates and never reads the answers.
	maxPendingBytes = 4 * maxBatchBytes
	// maxQueueingDelay is the round-trip time above its minimum from which a path is congested. It exceeds the
	// 200 ms for which a client may delay an acknowledgement.
	maxQueueingDelay = 250 * time.Millisecond
	// congestionCheckInterval is the number of writes between two readings of the round-trip time.
	congestionCheckInterval = 16
)

// pollSocket is a TLS connection that the poller serves. crypto/tls still encrypts and decrypts every record,
// but through memory; the pollSocket makes the nonblocking system calls.
type pollSocket struct {
	poller     *poller
	secured    *tls.Conn
	descriptor int32
	// hasFailed is set by a failed write. The poller then gets an event for the socket and releases it.
	hasFailed bool
	// sendFlags is MSG_MORE while the answer to the first frame is written, so that its parts share packets.
	sendFlags uint16
	// sendCount wraps around. isCoalescing is true while Nagle's algorithm is on.
	sendCount    uint8
	isCoalescing bool
	// pending is ciphertext that the kernel has not accepted.
	pending    []byte
	transport  memoryTransport
	connection *connection
	// partialFrame is the start of a frame whose rest has not arrived.
	partialFrame []byte
	lingerTimer  *time.Timer
}

// newClient returns a socket whose TLS connection blocks on accepted until attachSocket.
func (p *poller) newClient(accepted net.Conn, config *tls.Config) *pollSocket {
	socket := &pollSocket{poller: p, transport: memoryTransport{Conn: accepted}}
	socket.secured = tls.Server(&socket.transport, config)
	return socket
}

// attachSocket moves the socket from the Go runtime to the poller as c's socket, and calls startLocked.
func (k *pollSocket) attachSocket(c *connection, startLocked func()) error {
	descriptor, err := takeDescriptor(k.transport.Conn.(syscall.Conn))
	if err != nil {
		return err
	}
	_ = k.transport.Conn.Close() // The duplicate keeps the socket open.
	p, s := k.poller, k.poller.server
	s.lock()
	defer s.mutex.Unlock()
	k.descriptor, k.connection, k.transport = int32(descriptor), c, memoryTransport{output: &p.outputBuffer}
	if err := k.watchEvents(unix.EPOLL_CTL_ADD, unix.EPOLLIN); err != nil {
		return errors.Join(fmt.Errorf("add socket to epoll: %w", err), unix.Close(descriptor))
	}
	s.workers.Add(1) // closeDescriptor calls Done.
	p.sockets[k.descriptor], c.socket = k, k
	k.sendFlags = unix.MSG_MORE
	startLocked()
	if k.sendFlags = 0; k.descriptor >= 0 && unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1) != nil {
		k.failSocket() // Setting the option sends what MSG_MORE held back.
	}
	// crypto/tls may have read past the first frame, and no event announces those bytes.
	if k.receiveFrames(nil); c.publisher != nil {
		s.flushAllStreamsLocked()
	}
	return nil
}

func takeDescriptor(accepted syscall.Conn) (descriptor int, err error) {
	raw, err := accepted.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(original uintptr) {
		// Without this option the send buffer's own limit applies, which is merely larger.
		_ = unix.SetsockoptInt(int(original), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentKernelBytes)
		descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0)
	})
	if err = errors.Join(controlErr, err); err != nil {
		return 0, fmt.Errorf("duplicate socket descriptor: %w", err)
	}
	return descriptor, nil
}

func (k *pollSocket) watchEvents(operation int, events uint32) error {
	return unix.EpollCtl(k.poller.descriptor, operation, int(k.descriptor), &unix.EpollEvent{Events: events, Fd: k.descriptor})
}

func (k *pollSocket) send(frames []byte) {
	if _, err := k.secured.Write(frames); err != nil {
		k.failSocket()
	}
	k.writeOutput()
	if k.sendCount++; k.sendCount%congestionCheckInterval == 0 {
		k.updateCoalescing()
	}
}

// updateCoalescing turns Nagle's algorithm on while the path is congested. A connection then sends one partial packet
// in each round trip, so the packet rate falls as the queue grows (journal/subscriber-overload.md).
func (k *pollSocket) updateCoalescing() {
	info, err := unix.GetsockoptTCPInfo(int(k.descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return
	}
	isCongested := time.Duration(int64(info.Rtt)-int64(info.Min_rtt))*time.Microsecond > maxQueueingDelay
	noDelay := 1
	if isCongested {
		noDelay = 0
	}
	if isCongested != k.isCoalescing && unix.SetsockoptInt(int(k.descriptor), unix.IPPROTO_TCP, unix.TCP_NODELAY, noDelay) == nil {
		k.isCoalescing = isCongested
	}
}

func (k *pollSocket) isBlocked() bool { return k.hasFailed || len(k.pending) > 0 }

func (k *pollSocket) prefetch() (sum byte) {
	const cacheLineSize = 64
	state := (*[unsafe.Sizeof(tls.Conn{})]byte)(unsafe.Pointer(k.secured))
	for offset := 0; offset < len(state); offset += cacheLineSize {
		sum += state[offset]
	}
	return sum
}

// writeOutput writes and empties the poller's output buffer.
func (k *pollSocket) writeOutput() {
	output := k.poller.outputBuffer
	k.poller.outputBuffer = output[:0]
	switch {
	case k.hasFailed || len(output) == 0:
	case len(k.pending) > maxPendingBytes:
		k.failSocket()
	case len(k.pending) > 0:
		k.pending = append(k.pending, output...)
	default:
		if rest := k.writeBytes(output); len(rest) > 0 {
			k.pending = slices.Clone(rest)
			if k.watchEvents(unix.EPOLL_CTL_MOD, unix.EPOLLIN|unix.EPOLLOUT) != nil {
				k.failSocket()
			}
		}
	}
}

// writeBytes returns the part of ciphertext that must wait. The call cannot block, so it bypasses the scheduler.
func (k *pollSocket) writeBytes(ciphertext []byte) []byte {
	byteCount, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(k.descriptor),
		uintptr(unsafe.Pointer(unsafe.SliceData(ciphertext))), uintptr(len(ciphertext)), uintptr(unix.MSG_NOSIGNAL|k.sendFlags), 0, 0)
	switch errno {
	case 0:
		return ciphertext[byteCount:]
	case unix.EAGAIN, unix.EINTR:
		return ciphertext
	default:
		k.failSocket()
		return nil
	}
}

// failSocket makes the poller release the connection at its next turn, so that send never changes the Server's state.
func (k *pollSocket) failSocket() {
	k.hasFailed, k.pending = true, nil
	_ = unix.Shutdown(int(k.descriptor), unix.SHUT_RDWR) // It fails only on a broken socket, which is ready anyway.
}

func (k *pollSocket) handleEvent(events uint32) {
	if events&^unix.EPOLLOUT != 0 {
		k.readInput()
	}
	s, c := k.poller.server, k.connection
	if events&unix.EPOLLOUT != 0 && len(k.pending) > 0 {
		if k.pending = k.writeBytes(k.pending); len(k.pending) == 0 {
			k.pending = nil
			if k.watchEvents(unix.EPOLL_CTL_MOD, unix.EPOLLIN) != nil {
				k.failSocket()
			}
			s.resumeOutputLocked(c)
		}
	}
	if k.hasFailed {
		s.releaseConnectionLocked(c)
	}
	if c.isClosed && len(k.pending) == 0 {
		k.closeDescriptor()
	}
}

func (k *pollSocket) readInput() {
	byteCount, err := unix.Read(int(k.descriptor), k.poller.inputBuffer)
	if byteCount > 0 {
		k.receiveFrames(k.poller.inputBuffer[:byteCount])
	} else if !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EINTR) {
		k.hasFailed, k.pending = true, nil
	}
}

// receiveFrames decrypts all of ciphertext and handles the frames that it completes.
func (k *pollSocket) receiveFrames(ciphertext []byte) {
	s, c := k.poller.server, k.connection
	k.transport.input = ciphertext
	buffer := append(k.poller.frameBuffer[:0], k.partialFrame...)
	for !c.isClosed {
		byteCount, readErr := k.secured.Read(buffer[len(buffer):cap(buffer)])
		k.writeOutput() // Reading may have answered a key update or sent an alert.
		rest, err := k.handleFrames(buffer[:len(buffer)+byteCount])
		buffer = append(buffer[:0], rest...)
		if err != nil {
			s.closeConnectionLocked(c, err)
		} else if errors.Is(readErr, errInputExhausted) {
			break
		} else if readErr != nil {
			s.releaseConnectionLocked(c)
		}
	}
	k.transport.input = nil
	k.partialFrame = append(k.partialFrame[:0], buffer...)
}

func (k *pollSocket) handleFrames(plaintext []byte) (rest []byte, err error) {
	for {
		frame, err := wire.SplitFrame(plaintext)
		if frame == nil {
			return plaintext, err
		}
		k.poller.server.handleFrameLocked(k.connection, frame)
		plaintext = plaintext[len(frame):]
	}
}

func (k *pollSocket) close() {
	if len(k.pending) == 0 {
		k.closeDescriptor()
		return
	}
	k.lingerTimer = time.AfterFunc(lingerTimeout, func() {
		k.poller.server.lock()
		defer k.poller.server.mutex.Unlock()
		k.closeDescriptor()
	})
}

func (k *pollSocket) closeDescriptor() {
	if k.descriptor < 0 {
		return
	}
	if k.lingerTimer != nil {
		k.lingerTimer.Stop()
	}
	// Closing alone would leave the socket in epoll while a forked child still holds a copy of the descriptor.
	_ = k.watchEvents(unix.EPOLL_CTL_DEL, 0)
	_ = unix.Close(int(k.descriptor))
	delete(k.poller.sockets, k.descriptor)
	k.descriptor, k.hasFailed, k.pending = -1, true, nil
	k.poller.server.workers.Done()
}
