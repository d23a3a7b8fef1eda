package node

import (
	"context"
	"sync"
	"time"

	"github.com/streamjury/streamjury/internal/platform/retry"
)

const (
	quorumProbeInterval = 250 * time.Millisecond
	// quorumLossTimeout outlasts a leader election, so that an election does not disconnect every watcher.
	quorumLossTimeout = 2500 * time.Millisecond
	// maxProbeGap is the shortest presence interval. A return is paid for one interval back, which covers such a gap.
	maxProbeGap = time.Second
)

// quorumMonitor tells whether this node's state is current, by passing a read barrier a few times a second. Calls
// that take no barrier of their own (watches) run only while it is.
type quorumMonitor struct {
	mutex sync.Mutex
	// lost is closed while the node is out of contact, and replaced when contact returns.
	lost chan struct{}
	// firstProbeAt and lastProbeAt bound the latest series of passed barriers that were at most maxProbeGap apart.
	firstProbeAt, lastProbeAt time.Time
}

func newQuorumMonitor() *quorumMonitor {
	monitor := &quorumMonitor{lost: make(chan struct{})}
	close(monitor.lost)
	return monitor
}

// getLostSignal returns a channel that is closed when the node is, or next falls, out of contact.
func (m *quorumMonitor) getLostSignal() <-chan struct{} {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.lost
}

func (m *quorumMonitor) isInContact() bool {
	select {
	case <-m.getLostSignal():
		return false
	default:
		return true
	}
}

// run probes until ctx ends, and calls onChange when contact is gained or lost.
func (m *quorumMonitor) run(ctx context.Context, readBarrier func(context.Context) error, onChange func(inContact bool)) {
	var contactedAt time.Time
	for ctx.Err() == nil {
		deadline := time.Now().Add(quorumLossTimeout)
		if m.isInContact() {
			deadline = contactedAt.Add(quorumLossTimeout)
		}
		probeContext, cancel := context.WithDeadline(ctx, deadline)
		err := readBarrier(probeContext)
		cancel()
		if err == nil {
			contactedAt = time.Now()
			m.recordProbe(contactedAt)
		}
		inContact := time.Since(contactedAt) < quorumLossTimeout
		if inContact != m.isInContact() {
			m.setContact(inContact)
			onChange(inContact)
		}
		delay := quorumProbeInterval
		if err != nil {
			delay /= 10
		}
		_ = retry.Sleep(ctx, delay) // The next iteration checks ctx.
	}
}

func (m *quorumMonitor) recordProbe(passedAt time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if passedAt.Sub(m.lastProbeAt) > maxProbeGap {
		m.firstProbeAt = passedAt
	}
	m.lastProbeAt = passedAt
}

// hasContinuousContact reports whether this node has run and reached a majority from start until now.
func (m *quorumMonitor) hasContinuousContact(start time.Time) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return !m.firstProbeAt.After(start) && time.Since(m.lastProbeAt) <= maxProbeGap
}

func (m *quorumMonitor) setContact(inContact bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if inContact {
		m.lost = make(chan struct{})
	} else {
		close(m.lost)
	}
}
