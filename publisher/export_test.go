package publisher

import (
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/protocol"
)

// ApplyRoute acts as if the ledger had sent routes in one update.
func (p *Publisher) ApplyRoute(routes ...*apiv1.StreamRoute) {
	snapshot := &view.Snapshot{Routes: map[StreamID]*apiv1.StreamRoute{}}
	for _, route := range routes {
		snapshot.Routes[StreamID(route.GetStreamId())] = route
	}
	p.applyRoutes(p.updateStreams(snapshot, nil))
}

// RemoveStream acts as if the ledger no longer had the stream.
func (p *Publisher) RemoveStream(id StreamID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.removeStreamLocked(id)
}

// HasRoute reports whether the publisher has applied a snapshot with the stream's route.
func (p *Publisher) HasRoute(id StreamID) bool {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.snapshot.Routes[id] != nil
}

// KnowsOfOutage reports whether the publisher's view lists unobserved time.
func (p *Publisher) KnowsOfOutage() bool {
	return len(p.view.GetSnapshot().Status.GetUnobservedPeriods()) > 0
}

// CountServiceAfter returns the number of the stream's periods of service that end after limit.
func (p *Publisher) CountServiceAfter(id StreamID, limit time.Time) (count int) {
	p.mutex.RLock()
	served := p.streams[id]
	p.mutex.RUnlock()
	for _, period := range served.takeService() {
		if period.End.After(limit) {
			count++
		}
	}
	return count
}

// ListServingRelays returns the relay of each period of service that the next tick would read.
func (p *Publisher) ListServingRelays(id StreamID) (relayIDs []uint32) {
	p.mutex.RLock()
	served := p.streams[id]
	p.mutex.RUnlock()
	for _, period := range served.takeService() {
		relayIDs = append(relayIDs, uint32(period.Relay))
	}
	return relayIDs
}

// MeasureRate acts as a report tick, and returns the rate that it would report.
func (p *Publisher) MeasureRate(id StreamID) uint64 { return p.findPublishedStream(id).measureRate() }

// PauseRoutes keeps the publisher from applying routes until resume is called.
func (p *Publisher) PauseRoutes() (resume func()) {
	p.mutex.Lock()
	return p.mutex.Unlock
}

// ListServiceStarts returns the start of each of the stream's periods of service.
func (p *Publisher) ListServiceStarts(id StreamID) (starts []time.Time) {
	for _, period := range p.findPublishedStream(id).takeService() {
		starts = append(starts, period.Start)
	}
	return starts
}

// SimulatePause acts as if the process had not run for the last duration.
func (p *Publisher) SimulatePause(duration time.Duration) {
	p.pauses.mutex.Lock()
	defer p.pauses.mutex.Unlock()
	p.pauses.heartbeatAt, p.pauses.pauses = time.Now().Add(-duration), nil
}

// CloseAndGetServiceEnd closes the publisher, and returns the latest network time in its log of service.
func (p *Publisher) CloseAndGetServiceEnd() time.Time {
	_ = p.Close()
	var endMs int64
	for _, times := range p.state.service {
		endMs = max(endMs, times.GetEnd())
	}
	return time.UnixMilli(endMs)
}

// IsTimeConfirmed reports whether the publisher may date its service.
func (p *Publisher) IsTimeConfirmed() bool { return p.isTimeConfirmed() }

// CloseAndSaveServiceAgain returns the number of positions whose service the publisher has dated until its closure, and the number
// that one more tick dates.
func (p *Publisher) CloseAndSaveServiceAgain(id StreamID) (firstCount, secondCount int) {
	served := p.findPublishedStream(id)
	_ = p.Close()
	p.removedStreams = append(p.removedStreams, served)
	p.saveService() // Acks can follow the last tick.
	firstCount, p.state.service, p.removedStreams = len(p.state.service), serviceLog{}, []*stream{served}
	p.saveService()
	return firstCount, len(p.state.service)
}

// GetTimeWithRelayOffset acts as if most relays had stated a time that is offset ahead. isSynchronized is true if the view's clock applies.
func (p *Publisher) GetTimeWithRelayOffset(offset time.Duration) (now time.Time, isSynchronized bool) {
	for id := protocol.RelayID(1000); id < 1100; id++ {
		p.relayClocks.recordTime(id, protocol.NewTimestamp(time.Now().Add(offset)))
	}
	now = p.getNetworkTime()
	_, isSynchronized = p.view.GetNetworkTime()
	return now, isSynchronized
}
