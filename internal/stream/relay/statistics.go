package relay

import (
	"fmt"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

const metricPrefix = "streamjury_relay_"

// Counters count events from Start. listMetrics describes each.
type Counters struct {
	ReceivedCount, InvalidFrameCount, GapCount                 uint64
	DeliveryCount, DeliveredBatchCount, DeliveredBytes         uint64
	BacklogDeliveryCount, BacklogBytes                         uint64
	RepairRequestCount, RepairDeliveryCount, RepairBytes       uint64
	WriteCount, HeartbeatCount                                 uint64
	ProbeCount, ForwardedProbeCount, ReturnedReceiptCount      uint64
	LossReportCount, DiscardedLossReportCount, LossReportBytes uint64
}

type counterMetric struct {
	value      *uint64
	name, help string
}

func (c *Counters) listMetrics() []counterMetric {
	return []counterMetric{
		{&c.ReceivedCount, "received_messages_total", "Distinct messages taken from publishers and peers."},
		{&c.InvalidFrameCount, "invalid_frames_total", "Frames from publishers with an invalid signature."},
		{&c.GapCount, "gaps_total", "Ranges of messages that the relay never received."},
		{&c.DeliveryCount, "deliveries_total", "Live messages sent to subscribers."},
		{&c.DeliveredBatchCount, "delivered_batches_total", "Live batches sent to subscribers."},
		{&c.DeliveredBytes, "delivered_bytes_total", "Bytes of live batches sent to subscribers."},
		{&c.BacklogDeliveryCount, "backlog_deliveries_total", "Messages sent as a backlog or to a peer."},
		{&c.BacklogBytes, "backlog_bytes_total", "Bytes of batches sent as a backlog or to a peer."},
		{&c.RepairRequestCount, "repair_requests_total", "Repairs requested."},
		{&c.RepairDeliveryCount, "repair_deliveries_total", "Messages sent as repairs."},
		{&c.RepairBytes, "repair_bytes_total", "Bytes of the answers to repairs."},
		{&c.WriteCount, "writes_total", "Writes that carried live or backlog batches."},
		{&c.HeartbeatCount, "heartbeats_total", "Heartbeats and run ends forwarded."},
		{&c.ProbeCount, "probes_total", "Probes received from peers."},
		{&c.ForwardedProbeCount, "forwarded_probes_total", "Probes forwarded to subscribers."},
		{&c.ReturnedReceiptCount, "returned_receipts_total", "Receipts returned to peers."},
		{&c.LossReportCount, "loss_reports_total", "Verified loss reports about other relays."},
		{&c.DiscardedLossReportCount, "discarded_loss_reports_total", "Loss reports that were invalid or over a limit."},
		{&c.LossReportBytes, "loss_report_bytes_total", "Bytes of all loss reports received."},
	}
}

func (c *Counters) addCounters(other *Counters) {
	added := other.listMetrics()
	for index, metric := range c.listMetrics() {
		*metric.value += *added[index].value
	}
}

// Statistics are a Server's own measurements.
type Statistics struct {
	Counters
	// CloseCounts counts the Close frames sent.
	CloseCounts map[apiv1.CloseCode]uint64

	// The remaining fields are current values. SubscriptionCount includes backup links.
	ConnectionCount, SubscriptionCount, HistoryBytes int
	// WaitingFeedCount counts the subscriptions and peers' feeds whose batches wait for the uplink.
	WaitingFeedCount int
	// ReclaimableBytes is the part of HistoryBytes that is evicted when other batches need the memory.
	ReclaimableBytes int
	// StreamCount and the counts below leave out the streams that are draining.
	StreamCount int
	// A stream on which the relay is not current counts as stalled when its publisher's link is silent or its peers are
	// unreachable, and as unpublished when nothing suggests that it has a publisher.
	StalledStreamCount, UnpublishedStreamCount int
	BackpressureStreamCount                    int
}

// GetStatistics returns a copy of the Server's measurements.
func (s *Server) GetStatistics() Statistics {
	statistics := Statistics{
		Counters:    Counters{ReceivedCount: s.receivedCount.Load(), GapCount: s.gapCount.Load()},
		CloseCounts: make(map[apiv1.CloseCode]uint64), HistoryBytes: int(s.historyBytes.Load()), ReclaimableBytes: int(s.reclaimableBytes.Load()),
	}
	for _, sh := range s.shards {
		sh.Execute(func() {
			statistics.addCounters(&sh.counters)
			statistics.ConnectionCount += len(sh.connections)
			statistics.WaitingFeedCount += sh.output.countFeeds()
			for code, count := range sh.closeCounts {
				statistics.CloseCounts[code] += count
			}
		})
	}
	for _, st := range s.listStreams() {
		st.addStatistics(&statistics)
	}
	return statistics
}

func (st *stream) addStatistics(statistics *Statistics) {
	st.mutex.Lock()
	defer st.mutex.Unlock()
	if statistics.SubscriptionCount += len(st.subscribers); !st.unassignedAt.IsZero() {
		return
	}
	statistics.StreamCount++
	if st.isCutOffLocked() {
		statistics.StalledStreamCount++
	} else if st.isStalled {
		statistics.UnpublishedStreamCount++
	}
	if st.laggingCount > 0 {
		statistics.BackpressureStreamCount++
	}
}

// registerCollector returns what the caller must unregister, which is nil without a registry.
func registerCollector(registry prometheus.Registerer, collector prometheus.Collector) (prometheus.Collector, error) {
	if registry == nil {
		return nil, nil
	}
	if err := registry.Register(collector); err != nil {
		return nil, fmt.Errorf("register relay metrics: %w", err)
	}
	return collector, nil
}

// collector exports Statistics at scrape time, so a delivery updates no shared metric.
type collector struct{ server *Server }

func (c collector) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(c, descriptions)
}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	statistics := c.server.GetStatistics()
	for _, metric := range statistics.listMetrics() {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+metric.name, metric.help, nil, nil), prometheus.CounterValue, float64(*metric.value))
	}
	sendGauge := func(name, help string, value int) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, nil), prometheus.GaugeValue, float64(value))
	}
	sendGauge("connections", "Established connections.", statistics.ConnectionCount)
	sendGauge("subscriptions", "Subscribers' connections, backup links included.", statistics.SubscriptionCount)
	sendGauge("waiting_subscriptions", "Subscriptions and peers' feeds whose batches wait because the uplink is full.", statistics.WaitingFeedCount)
	sendGauge("streams", "Assigned streams.", statistics.StreamCount)
	sendGauge("stalled_streams", "Streams on which the relay is not current although their publisher may be running.", statistics.StalledStreamCount)
	sendGauge("unpublished_streams", "Streams that have no known publisher.", statistics.UnpublishedStreamCount)
	sendGauge("backpressure_streams", "Streams whose publisher is asked to slow down.", statistics.BackpressureStreamCount)
	sendGauge("history_bytes", "Bytes of retained batches.", statistics.HistoryBytes)

	closes := prometheus.NewDesc(metricPrefix+"closes_total", "Close frames sent.", []string{"code"}, nil)
	for code, name := range apiv1.CloseCode_name {
		label := strings.ToLower(strings.TrimPrefix(name, "CLOSE_CODE_"))
		metrics <- prometheus.MustNewConstMetric(closes, prometheus.CounterValue, float64(statistics.CloseCounts[apiv1.CloseCode(code)]), label)
	}
}
