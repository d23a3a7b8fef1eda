package relay

import (
	"math"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
)

// byteRateWindow is the time constant of a stream's mean rate. Backpressure handles shorter bursts.
const byteRateWindow = time.Minute

var errNoBandwidth = newRefusal(apiv1.CloseCode_CLOSE_CODE_OVERLOADED, "the stream's subscriptions exceed its share of the relay's bandwidth")

// liveDemand sums the bytes that have become due to a stream's subscribers since the last measurement, whether or not their
// connections could take them.
type liveDemand struct {
	byteCount, subscriberCount int64
	// recentBytes counts each batch with the decay since its publication. It is the estimate for a stream without subscribers.
	recentBytes int64
	// unmeteredBytes are those of the subscribers that byteCount and subscriberCount omit.
	unmeteredBytes int64
}

func (d *liveDemand) recordBatch(size int, age time.Duration) {
	d.recentBytes += int64(float64(size) * getRateDecay(age))
}

func getRateDecay(elapsed time.Duration) float64 {
	return math.Exp(-max(0, elapsed.Seconds()) / byteRateWindow.Seconds())
}

func (d *liveDemand) getBytesPerSubscriber() int64 {
	if d.subscriberCount == 0 {
		return max(d.recentBytes, d.byteCount)
	}
	return d.byteCount / d.subscriberCount
}

// countDemandLocked adds the batches since its last call that are due on the live feed. A publisher's resend of older ones
// is not. No publish time decides that, because a publisher could backdate a flood.
func (sub *subscriber) countDemandLocked() {
	st := sub.stream
	if sub.minPublishTime != 0 {
		return // The feed's start is not yet known.
	}
	byteCount := st.batchBytes - sub.countedBytes
	if sub.countedBytes = st.batchBytes; !sub.isLive || sub.isPaused() {
		return
	}
	if sub.startedAfter >= st.log.GetFloor() {
		byteCount = min(byteCount, int64(st.log.GetBytesAfter(sub.startedAfter)))
	}
	if sub.isUnmetered() {
		st.demand.unmeteredBytes += byteCount
	} else {
		st.demand.byteCount += byteCount
	}
}

// isUnmetered is true in the first stage of a covered ticket, so that a relay at its bandwidth still serves a sample. It is
// also true for a limited ticket that receives nothing, which would otherwise outrank subscribers at no cost.
func (sub *subscriber) isUnmetered() bool {
	limit := sub.access.batchLimit
	return limit > 0 && (limit <= ticket.FirstBatchLimit && !sub.access.isBestEffort || sub.isPaused() || sub.firstMode == nil && !sub.isLive)
}

// recordDemand runs once between two measurements, unless the stream has had no frame.
func (sub *subscriber) recordDemand() {
	sub.stream.mutex.Lock()
	defer sub.stream.mutex.Unlock()
	if sub.countDemandLocked(); !sub.isUnmetered() {
		sub.stream.demand.subscriberCount++
	}
}

// bandwidthMeter measures what one subscription of each stream is due, on average. Only runMaintenance uses it.
type bandwidthMeter struct {
	measuredAt time.Time
	// batchBytes has the totals of the last two measurements, the latest first.
	batchBytes map[*stream][2]int64
	byteRates  map[protocol.StreamID]float64
	// unmeteredByteRate is the sum for all unmetered subscriptions.
	unmeteredByteRate float64
}

func (m *bandwidthMeter) measureStreams(streams []*stream, now time.Time) {
	decay := getRateDecay(now.Sub(m.measuredAt))
	next := bandwidthMeter{now, make(map[*stream][2]int64, len(streams)), make(map[protocol.StreamID]float64, len(streams)), m.unmeteredByteRate * decay}
	for _, st := range streams {
		st.mutex.Lock()
		next.batchBytes[st] = [2]int64{st.batchBytes, m.batchBytes[st][0]}
		// The demand includes subscribers that have left, and may begin before the last measurement.
		byteCount := min(st.batchBytes-m.batchBytes[st][1], st.demand.getBytesPerSubscriber())
		next.unmeteredByteRate += float64(st.demand.unmeteredBytes) / byteRateWindow.Seconds()
		st.demand = liveDemand{}
		st.mutex.Unlock()
		next.byteRates[st.id] = m.byteRates[st.id]*decay + float64(byteCount)/byteRateWindow.Seconds()
	}
	*m = next
}

// shedTraffic closes subscriptions beyond Limits.LiveBytesPerSecond, which would make the relay late for all. Anyone with
// a ticket can cause unmetered traffic, so that displaces at most the auditors' share of the limit.
func (s *Server) shedTraffic(meter *bandwidthMeter) {
	meter.measureStreams(s.listStreams(), s.config.Now())
	limit := float64(s.config.Limits.LiveBytesPerSecond)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, removed := range s.subscribers.ShedTraffic(meter.byteRates, max(limit-meter.unmeteredByteRate, limit*rules.SubscriberCapacityPercent/100)) {
		removed.postClose(errNoBandwidth)
	}
}
