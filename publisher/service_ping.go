package publisher

import (
	"maps"
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/ledger/rpc"
)

// outageDetector decides when the relays are pinged for evidence of their service. An idle stream has one Ack for each
// heartbeat, so a relay that leaves or fails would lose the time since then.
type outageDetector struct {
	// listedEndMs is the end of the latest unobserved period that a poll has seen.
	listedEndMs int64
}

// pollOutage returns true while the ledger's next seal is overdue, and once for each outage that the ledger lists.
func (d *outageDetector) pollOutage(p *Publisher) bool {
	snapshot := p.view.GetSnapshot()
	if outages := snapshot.Status.GetUnobservedPeriods(); len(outages) > 0 && outages[len(outages)-1].GetEndMs() != d.listedEndMs {
		d.listedEndMs = outages[len(outages)-1].GetEndMs()
		return true
	}
	maxSealAge := rpc.GetHeartbeatInterval(snapshot.Parameters) + 2*time.Duration(snapshot.Parameters.GetRoundMs())*time.Millisecond
	return !p.view.IsConnected() || p.getNetworkTime().Sub(p.getCachedTime()) > maxSealAge
}

func (s *session) sendServicePing() {
	s.awaitsServicePong.Store(true)
	s.needsPing.Store(true)
	s.link.wakeWriter()
}

// handlePong visits the link's streams only after sendServicePing, because each Flush causes a Pong too.
func (s *session) handlePong() {
	if !s.awaitsServicePong.Swap(false) {
		return
	}
	s.link.mutex.Lock()
	streams := slices.Collect(maps.Values(s.link.streams))
	s.link.mutex.Unlock()
	for _, stream := range streams {
		s.link.applyEvent(stream, func(now time.Time) { stream.core.HandlePong(now, s.link.relayID) })
	}
}
