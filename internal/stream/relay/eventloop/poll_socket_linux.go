package eventloop

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

const (
	// maxUnsentKernelBytes bounds the kernel memory of a frozen reader. Bytes in flight do not count against it.
	maxUnsentKernelBytes = 128 << 10
	// maxPendingBytes is reached only by a client that requests TLS key updates and never reads the answers.
	maxPendingBytes = 16 * bufferSize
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
	pending   []byte
	transport *memoryTransport
	handler   Handler
	isClosed  bool
	quota     *InputQuota
	// partialFrame is the start of a frame whose rest has not arrived.
	partialFrame []byte
	lingerTimer  *time.Timer
}

// attach moves the socket from the Go runtime to the poller.
func (p *poller) attach(secured *TLSConn, handler Handler) error {
	descriptor, err := takeDescriptor(secured.accepted.Conn.(syscall.Conn))
	if err != nil {
		return err
	}
	_ = secured.accepted.Close() // The duplicate keeps the socket open.
	k := &pollSocket{poller: p, secured: secured.Conn, descriptor: int32(descriptor), transport: secured.transport, handler: handler, quota: secured.accepted.Quota}
	k.transport.detachSocket(&p.outputBuffer)
	p.loop.mutex.Lock()
	defer p.loop.mutex.Unlock()
	if err := k.watchEvents(unix.EPOLL_CTL_ADD, unix.EPOLLIN); err != nil {
		return errors.Join(fmt.Errorf("add socket to epoll: %w", err), unix.Close(descriptor))
	}
	if p.inputBuffer == nil {
		p.inputBuffer, p.plaintextBuffer = make([]byte, bufferSize), make([]byte, bufferSize+wire.HeaderSize+wire.MaxBodySize)
	}
	p.loop.openSockets.Add(1) // closeDescriptor calls Done.
	p.sockets[k.descriptor] = k
	k.sendFlags = unix.MSG_MORE
	handler.HandleOpen(k)
	if k.sendFlags = 0; k.descriptor >= 0 && unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1) != nil {
		k.failSocket() // Setting the option sends what MSG_MORE held back.
	}
	k.receiveFrames(nil) // crypto/tls may have read ahead, and no event announces those bytes.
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

func (k *pollSocket) Send(frames []byte) {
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
	info, isRead := readTCPInfo(uintptr(k.descriptor))
	if !isRead {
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

func (k *pollSocket) IsBlocked() bool { return k.hasFailed || len(k.pending) > 0 }

func (k *pollSocket) ReadProgress() (Progress, bool) { return readProgress(uintptr(k.descriptor)) }

func (k *pollSocket) Prefetch() (sum byte) {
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

// failSocket makes the poller release the connection at its next turn, so that Send never calls the Handler.
func (k *pollSocket) failSocket() {
	k.hasFailed, k.pending = true, nil
	_ = unix.Shutdown(int(k.descriptor), unix.SHUT_RDWR) // It fails only on a broken socket, which is ready anyway.
}

func (k *pollSocket) handleEvent(events uint32) {
	if events&^unix.EPOLLOUT != 0 {
		k.readInput()
	}
	if events&unix.EPOLLOUT != 0 && len(k.pending) > 0 {
		if k.pending = k.writeBytes(k.pending); len(k.pending) == 0 {
			k.pending = nil
			if k.watchEvents(unix.EPOLL_CTL_MOD, unix.EPOLLIN) != nil {
				k.failSocket()
			} else if !k.isClosed {
				k.handler.HandleWritable()
			}
		}
	}
	if k.hasFailed && !k.isClosed {
		k.handler.HandleFailure(io.ErrClosedPipe)
	}
	if k.isClosed && len(k.pending) == 0 {
		k.closeDescriptor()
	}
}

func (k *pollSocket) readInput() {
	byteCount, err := k.quota.readLimited(k.poller.inputBuffer, func(buffer []byte) (int, error) {
		return transport.ReadNonblocking(int(k.descriptor), buffer)
	})
	if byteCount > 0 {
		k.receiveFrames(k.poller.inputBuffer[:byteCount])
	} else if !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EINTR) {
		k.hasFailed, k.pending = true, nil
	}
}

// receiveFrames decrypts all of ciphertext and handles the frames that it completes.
func (k *pollSocket) receiveFrames(ciphertext []byte) {
	p := k.poller
	k.transport.input = ciphertext
	plaintext := append(p.plaintextBuffer[:0], k.partialFrame...)
	var err error
	for err == nil && !k.isClosed {
		for err == nil && len(plaintext) < cap(plaintext) {
			var byteCount int
			byteCount, err = k.secured.Read(plaintext[len(plaintext):cap(plaintext)])
			plaintext = plaintext[:len(plaintext)+byteCount]
		}
		k.writeOutput() // Reading may have answered a key update or sent an alert.
		frames, rest, splitErr := splitFrames(p.frames[:0], plaintext)
		if p.frames = frames; len(frames) > 0 {
			k.handler.HandleFrames(frames)
		}
		if plaintext = append(plaintext[:0], rest...); splitErr != nil {
			err = splitErr
		}
	}
	k.transport.input = nil
	k.partialFrame = append(k.partialFrame[:0], plaintext...)
	if !k.isClosed && !errors.Is(err, errInputExhausted) {
		k.handler.HandleFailure(err)
	}
}

func (k *pollSocket) Close() {
	if k.isClosed = true; len(k.pending) == 0 {
		k.closeDescriptor()
		return
	}
	k.lingerTimer = time.AfterFunc(lingerTimeout, func() { k.poller.loop.Execute(k.closeDescriptor) })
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
	k.poller.loop.openSockets.Done()
}
