package publisher

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/publishercore"
)

const (
	minConnectTimeout = 3 * time.Second
	maxConnectTimeout = 12 * time.Second
	minRetryDelay     = 100 * time.Millisecond
	maxRetryDelay     = 2 * time.Second
)

type linkKey struct {
	relayID          protocol.RelayID
	address, nodeKey string
}

// link carries all of a publisher's streams to one relay, over successive connections.
type link struct {
	publisher *Publisher
	relayID   protocol.RelayID
	endpoint  *apiv1.RelayEndpoint
	cancel    context.CancelFunc
	// wake holds a token while the writer has work.
	wake    chan struct{}
	session atomic.Pointer[session]
	// isInRound is true while the batcher lists the link.
	isInRound atomic.Bool
	// ackedAt is nil before the first Ack.
	ackedAt atomic.Pointer[time.Time]

	mutex       sync.Mutex
	streams     map[StreamID]*stream
	isConnected bool
	// scheduled is the queue of streams that have frames to write.
	scheduled []*stream
	// lastRoutes has the unwritten Route frames of streams that the relay has left. The link stays open until drainedAt.
	lastRoutes []byte
	drainedAt  time.Time
}

func (l *link) addStream(added *stream) (isConnected bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.streams[added.id] = added
	return l.isConnected
}

func (l *link) removeStream(removed *stream) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.streams[removed.id] == removed { // A stream may return while its earlier run drains.
		delete(l.streams, removed.id)
	}
}

func (l *link) findStream(id StreamID) *stream {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.streams[id]
}

func (l *link) isUnused() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.streams) == 0
}

// sendLastRoute tells the subscribers of a relay that leaves a stream where that continues.
func (l *link) sendLastRoute(now time.Time, frame wire.Frame) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isConnected {
		l.lastRoutes, l.drainedAt = append(l.lastRoutes, frame...), now.Add(wire.DrainDelay)
		l.wakeWriter()
	}
}

func (l *link) takeLastRoutes() (frames []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	frames, l.lastRoutes = l.lastRoutes, nil
	return frames
}

func (l *link) isDraining() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return time.Now().Before(l.drainedAt)
}

func (l *link) wakeWriter() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

func (l *link) scheduleStream(writable *stream) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.scheduled = append(l.scheduled, writable)
}

// writeWithoutBlocking wakes the writer for what the socket does not take at once.
func (l *link) writeWithoutBlocking() {
	if current := l.session.Load(); current == nil || !current.tryWriteScheduled() {
		l.wakeWriter()
	}
}

// takeScheduled returns the queue, and reuses spare for the next one.
func (l *link) takeScheduled(spare []*stream) (scheduled []*stream) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	scheduled, l.scheduled = l.scheduled, spare[:0]
	return scheduled
}

// applyEvent drops the event if target has left this link meanwhile.
func (l *link) applyEvent(target *stream, event func(now time.Time)) {
	target.applyEvent(func(now time.Time) {
		if target.links[l.relayID] == l {
			event(now)
		}
	})
}

func (l *link) setConnected(isConnected bool, redialDelay time.Duration) {
	l.mutex.Lock()
	l.isConnected, l.scheduled, l.lastRoutes = isConnected, nil, nil
	streams := slices.Collect(maps.Values(l.streams))
	l.mutex.Unlock()
	for _, stream := range streams {
		l.applyEvent(stream, func(now time.Time) {
			if isConnected {
				stream.core.HandleConnect(now, l.relayID)
				stream.core.SetRedialDelay(l.relayID, redialDelay)
			} else {
				stream.core.HandleDisconnect(now, l.relayID)
			}
		})
	}
}

func (l *link) maintainConnection(ctx context.Context) {
	config := &l.publisher.config
	redial := publishercore.Redial{ProbeInterval: transport.RedialInterval}
	for attempt := 0; ; attempt++ {
		dialContext, cancel := context.WithTimeout(ctx, retry.GetDelay(attempt, minConnectTimeout, maxConnectTimeout))
		dialedAt := time.Now()
		current, err := dialSession(dialContext, l)
		cancel()
		if err == nil {
			connectedAt := time.Now()
			l.setConnected(true, redial.GetDelay(connectedAt.Sub(dialedAt)))
			if err = current.run(ctx); time.Since(connectedAt) > maxRetryDelay {
				attempt = 0
			}
			redial.RecordDisconnect(current.getSilence())
		} else {
			redial.RecordFailedDial(time.Since(dialedAt))
		}
		l.setConnected(false, 0)
		if ctx.Err() == nil {
			config.Logger.Debug("relay link failed", "relay", l.relayID, "error", err)
		}
		backoff := retry.GetDelay(attempt, minRetryDelay, maxRetryDelay)
		redial.RecordBackoff(backoff)
		// A link whose streams are all superseded dials again only for a new stream.
		for isWaiting := true; isWaiting; isWaiting = l.isUnused() {
			if retry.Sleep(ctx, backoff) != nil {
				return
			}
		}
	}
}
