package auditnode

import (
	"errors"
	"net"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/streamjury/streamjury/internal/platform/transport"
)

// This file detects the failures that the auditor's own host causes. None of them counts toward an ejection.

// delayDivisor gives the part of a timeout from which a scheduling delay may explain its expiry. An answer passes
// several goroutines, each of which may wait that long.
const delayDivisor = 4

// isLocalDialError reports whether a dial failed for lack of a socket, an address or a route on this host, or of its proxy.
func isLocalDialError(err error) bool {
	if errors.Is(err, transport.ErrProxyUnreachable) {
		return true
	}
	failure, isOpError := errors.AsType[*net.OpError](err)
	if !isOpError || failure.Op != "dial" {
		return false
	}
	return isAnyErrno(err, syscall.EAFNOSUPPORT, syscall.EADDRNOTAVAIL, syscall.EADDRINUSE) || lacksResources(err) || isMissingRoute(err)
}

// isRemoteDialError reports whether a dial failed for a cause outside this host.
func isRemoteDialError(err error) bool {
	failure, isOpError := errors.AsType[*net.OpError](err)
	return isOpError && failure.Op == "dial" && !isLocalDialError(err)
}

func lacksResources(err error) bool {
	return isAnyErrno(err, syscall.EMFILE, syscall.ENFILE, syscall.ENOBUFS, syscall.ENOMEM)
}

func isAnyErrno(err error, errnos ...syscall.Errno) bool {
	return slices.ContainsFunc(errnos, func(errno syscall.Errno) bool { return errors.Is(err, errno) })
}

// isMissingRoute reports whether a dial failed because this host has no route to the address, lacks its family, or cannot
// resolve its name, or because the same may hold for its proxy. The relay chooses its address, so such a failure may cost
// it its streams, but never its membership.
func isMissingRoute(err error) bool {
	if errors.Is(err, transport.ErrProxyUnreachable) {
		return false
	}
	if _, isDNSError := errors.AsType[*net.DNSError](err); isDNSError || errors.Is(err, transport.ErrProxyLacksRoute) {
		return true
	}
	failure, isOpError := errors.AsType[*net.OpError](err)
	if !isOpError || failure.Op != "dial" || !isAnyErrno(err, syscall.ENETUNREACH, syscall.EAFNOSUPPORT, syscall.EADDRNOTAVAIL) {
		return false
	}
	address, isTCP := failure.Addr.(*net.TCPAddr)
	if !isTCP {
		return false
	}
	// An ICMP message or a lack of ports causes the same errors. A UDP dial sends nothing, and only looks up the route.
	socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(address.AddrPort()))
	if err == nil {
		_ = socket.Close()
	}
	return err != nil && !lacksResources(err)
}

// delayMonitor measures how long the process's goroutines wait for a CPU. It runs only during a measurement, and is
// safe for concurrent use. The zero value is ready.
type delayMonitor struct {
	mutex sync.Mutex
	// longestDelays holds the result so far of each measurement.
	longestDelays map[*time.Duration]struct{}
	// dueAt is when the monitor's goroutine should next run, or zero while there is none.
	dueAt time.Time
}

// startMeasurement returns the function that ends the measurement, and returns its longest scheduling delay.
func (m *delayMonitor) startMeasurement() (endMeasurement func() time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.dueAt.IsZero() {
		m.longestDelays, m.dueAt = map[*time.Duration]struct{}{}, time.Now()
		go func() {
			for m.recordDelay() {
				time.Sleep(maxWakeDelay)
				runtime.Gosched() // A goroutine that a timer wakes precedes those that wait in the run queue.
			}
		}()
	}
	longest := new(time.Duration)
	m.longestDelays[longest] = struct{}{}
	return func() time.Duration {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		delete(m.longestDelays, longest)
		return max(*longest, time.Since(m.dueAt))
	}
}

// recordDelay reports whether a measurement remains.
func (m *delayMonitor) recordDelay() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delay := time.Since(m.dueAt)
	for longest := range m.longestDelays {
		*longest = max(*longest, delay)
	}
	if m.dueAt = time.Now().Add(maxWakeDelay); len(m.longestDelays) == 0 {
		m.dueAt = time.Time{}
	}
	return !m.dueAt.IsZero()
}
