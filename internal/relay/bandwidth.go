package relay

import (
	"math"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// byteRateWindow is the time constant of a stream's mean rate. Backpressure handles shorter bursts.
const byteRateWindow = time.Minute

var errNoBandwidth = newRefusal(apiv1.CloseCode_CLOSE_CODE_OVERLOADED, "the stream's subscriptions exceed its share of the relay's bandwidth")

// bandwidthMeter measures what one subscription of each stream receives. Only runMaintenance uses it.
type bandwidthMeter struct {
	measuredAt time.Time
	batchBytes map[*stream]int64
	byteRates  map[protocol.StreamID]float64
}

func (m *bandwidthMeter) measureStreams(streams []*stream, now time.Time) {
	decay := math.Exp(-max(0, now.Sub(m.measuredAt).Seconds()) / byteRateWindow.Seconds())
	next := bandwidthMeter{now, make(map[*stream]int64, len(streams)), make(map[protocol.StreamID]float64, len(streams))}
	for _, st := range streams {
		st.mutex.Lock()
		next.batchBytes[st] = st.batchBytes
		st.mutex.Unlock()
		next.byteRates[st.id] = m.byteRates[st.id]*decay + float64(next.batchBytes[st]-m.batchBytes[st])/byteRateWindow.Seconds()
	}
	*m = next
}

// shedTraffic closes subscriptions beyond Limits.LiveBytesPerSecond, which would make the relay late for all.
func (s *Server) shedTraffic(meter *bandwidthMeter) {
	meter.measureStreams(s.listStreams(), s.config.Now())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, removed := range s.subscribers.ShedTraffic(meter.byteRates, float64(s.config.Limits.LiveBytesPerSecond)) {
		removed.postClose(errNoBandwidth)
	}
}
