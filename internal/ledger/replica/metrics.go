package replica

import (
	"fmt"

	"github.com/prometheus/client_golang/prometheus"
)

type metrics struct {
	leaderID, term, isRecovered prometheus.Gauge
	indexes                     *prometheus.GaugeVec
	syncSeconds                 prometheus.Histogram
	snapshots, droppedEnvelopes *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer) (*metrics, error) {
	const prefix = "streamjury_replica_"
	newGauge := func(name, help string) prometheus.Gauge {
		return prometheus.NewGauge(prometheus.GaugeOpts{Name: prefix + name, Help: help})
	}
	newCounters := func(name, help, label string) *prometheus.CounterVec {
		return prometheus.NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help}, []string{label})
	}
	m := &metrics{
		leaderID:    newGauge("leader_id", "ID of the leader, or 0 while none is known."),
		term:        newGauge("term", "Current Raft term."),
		isRecovered: newGauge("recovered", "1 once the replica has caught up after its start."),
		indexes: prometheus.NewGaugeVec(prometheus.GaugeOpts{
			Name: prefix + "log_index", Help: "Last, committed and applied log index.",
		}, []string{"stage"}),
		syncSeconds: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "log_sync_seconds", Help: "Time to write and sync one batch of log records.",
			Buckets: prometheus.ExponentialBuckets(0.0001, 3, 10),
		}),
		snapshots:        newCounters("snapshots_total", "Snapshots saved, sent and received.", "action"),
		droppedEnvelopes: newCounters("dropped_envelopes_total", "Peer messages that were not sent or were ignored.", "reason"),
	}
	for _, collector := range []prometheus.Collector{m.leaderID, m.term, m.isRecovered, m.indexes, m.syncSeconds, m.snapshots, m.droppedEnvelopes} {
		if err := registerer.Register(collector); err != nil {
			return nil, fmt.Errorf("register metrics: %w", err)
		}
	}
	return m, nil
}

func (m *metrics) observeStatus(status Status) {
	m.leaderID.Set(float64(status.Leader))
	m.term.Set(float64(status.Term))
	if status.IsRecovered {
		m.isRecovered.Set(1)
	} else {
		m.isRecovered.Set(0)
	}
}

func (m *metrics) observeIndexes(last, committed, applied uint64) {
	m.indexes.WithLabelValues("last").Set(float64(last))
	m.indexes.WithLabelValues("committed").Set(float64(committed))
	m.indexes.WithLabelValues("applied").Set(float64(applied))
}
