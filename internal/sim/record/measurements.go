// Package record holds the simulator's ground truth: what its own code counted at publishers, subscribers,
// relay interceptors and dialers. Measurements of any set of processes merge into one.
package record

import (
	"slices"
	"strings"
	"time"

	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/sim/plan"
)

// maxProblemCount bounds the problems that one set of measurements lists.
const maxProblemCount = 20

// SeriesName names a series, which holds one sum for each bucket of plan.Buckets.
type SeriesName string

// The series. Owed and received messages are in the bucket of their scheduled time; the rest is by event time.
const (
	SeriesScheduled      SeriesName = "scheduled"
	SeriesPublished      SeriesName = "published"
	SeriesDeliveries     SeriesName = "deliveries"
	SeriesDeliveredBytes SeriesName = "delivered_bytes"
	SeriesOwed           SeriesName = "owed"
	SeriesReceived       SeriesName = "received"
	// SeriesSkipped is the owed messages that are missing between two that one publisher process sent.
	SeriesSkipped       SeriesName = "skipped"
	SeriesAuditMessages SeriesName = "audit_messages"
	SeriesAuditBytes    SeriesName = "audit_bytes"
	// SeriesObservedAuditBytes is the traffic of covert subscriptions, and of auditors with issuers and sentinels,
	// as the simulator's dialers count it. SeriesMeteredSocketBytes is the same traffic in the daemons' meter.
	SeriesObservedAuditBytes SeriesName = "observed_audit_bytes"
	SeriesMeteredSocketBytes SeriesName = "metered_socket_bytes"
	SeriesHeartbeats         SeriesName = "heartbeats"
	// SeriesLedgerBytes is the traffic between the ledger's API and its clients, TLS included.
	SeriesLedgerBytes SeriesName = "ledger_bytes"
	// SeriesReplicationBytes is the traffic among the ledger nodes.
	SeriesReplicationBytes SeriesName = "replication_bytes"
)

// GetCPUSeries names the CPU time of role's processes, in microseconds.
func GetCPUSeries(role plan.Role) SeriesName { return SeriesName("cpu_us/" + role) }

// GetMeteredSeries names the audit messages of one kind, as the daemons' meter counts them.
func GetMeteredSeries(kind audit.MessageKind) SeriesName { return SeriesName("metered/" + kind) }

// GetObservedSeries names the audit messages of one kind, as the simulator's own hooks count them.
func GetObservedSeries(kind audit.MessageKind) SeriesName { return SeriesName("observed/" + kind) }

// ListObservedKinds returns the kinds that have both series.
func ListObservedKinds() []audit.MessageKind {
	return []audit.MessageKind{audit.KindSubscription, audit.KindPing, audit.KindDelivery, audit.KindProbe, audit.KindLossReport}
}

// CounterName names a sum over the whole run.
type CounterName string

// The counters.
const (
	CounterSubscribers   CounterName = "subscribers"
	CounterSubscriptions CounterName = "subscriptions"
	// CounterConnected is the number of subscriptions from set-up that were established.
	CounterConnected      CounterName = "subscriptions_connected"
	CounterBadMessages    CounterName = "bad_messages"
	CounterFlagsAttempted CounterName = "cartel_flags_attempted"
	CounterFalseReports   CounterName = "false_loss_reports"
	CounterForgeries      CounterName = "forgeries_attempted"
	CounterDuplicates     CounterName = "duplicate_requests"
	CounterFaults         CounterName = "faults_injected"
	CounterUnsyncedBytes  CounterName = "unsynced_bytes_discarded"

	auditCounterPrefix = "audit/"
)

// GetAuditCounter names the audit messages of one kind.
func GetAuditCounter(kind string) CounterName { return CounterName(auditCounterPrefix + kind) }

// RelayRecord is what one relay's interceptor counted, from its planned start of misbehavior if it has one.
// The counts cover live deliveries to the subscribers connected to it, without covert subscriptions.
type RelayRecord struct {
	OwedCount    int64 `json:"owed"`
	DroppedCount int64 `json:"dropped"`
	// AssignedPerS is the mean rate of deliveries that its assignment gave it at its first drop.
	AssignedPerS float64 `json:"assigned_per_s,omitempty"`
	// FirstDropAt is nil unless it dropped on purpose.
	FirstDropAt *time.Duration `json:"first_drop_at,omitempty"`
}

// Memory is the peak resident memory of the processes of one role. A restart counts as another process.
type Memory struct {
	ProcessCount int64 `json:"process_count"`
	TotalBytes   int64 `json:"total_bytes"`
	MaxBytes     int64 `json:"max_bytes"`
}

// Measurements is the ground truth of one or more processes.
type Measurements struct {
	Series     map[SeriesName][]int64       `json:"series"`
	Counters   map[CounterName]int64        `json:"counters"`
	Histograms map[HistogramName]*Histogram `json:"histograms"`
	// Relays is keyed by relay index.
	Relays map[int]RelayRecord  `json:"relays"`
	Memory map[plan.Role]Memory `json:"memory"`
	// Problems are broken promises that a process witnessed directly.
	Problems []string `json:"problems,omitempty"`
}

// NewMeasurements returns empty measurements.
func NewMeasurements() *Measurements {
	return &Measurements{
		Series:     map[SeriesName][]int64{},
		Counters:   map[CounterName]int64{},
		Histograms: map[HistogramName]*Histogram{},
		Relays:     map[int]RelayRecord{},
		Memory:     map[plan.Role]Memory{},
	}
}

// AddToSeries adds amount to one bucket of a series.
func (m *Measurements) AddToSeries(name SeriesName, bucketIndex int, amount int64) {
	series := m.Series[name]
	if bucketIndex >= len(series) {
		series = append(series, make([]int64, bucketIndex+1-len(series))...)
		m.Series[name] = series
	}
	series[bucketIndex] += amount
}

// GetValue returns one bucket of a series.
func (m *Measurements) GetValue(name SeriesName, bucketIndex int) int64 {
	if series := m.Series[name]; bucketIndex < len(series) {
		return series[bucketIndex]
	}
	return 0
}

// SumSeries returns the sum of all buckets of a series.
func (m *Measurements) SumSeries(name SeriesName) (sum int64) {
	for _, amount := range m.Series[name] {
		sum += amount
	}
	return sum
}

// GetHistogram returns the named histogram, which it creates if necessary.
func (m *Measurements) GetHistogram(name HistogramName) *Histogram {
	if m.Histograms[name] == nil {
		m.Histograms[name] = NewHistogram()
	}
	return m.Histograms[name]
}

// GetAuditCounts returns the audit messages by kind.
func (m *Measurements) GetAuditCounts() map[string]int64 {
	counts := map[string]int64{}
	for name, count := range m.Counters {
		if kind, isAudit := strings.CutPrefix(string(name), auditCounterPrefix); isAudit {
			counts[kind] = count
		}
	}
	return counts
}

// AddProblem lists problem unless it is listed or the list is full.
func (m *Measurements) AddProblem(problem string) {
	if len(m.Problems) < maxProblemCount && !slices.Contains(m.Problems, problem) {
		m.Problems = append(m.Problems, problem)
	}
}

// Merge adds other to m.
func (m *Measurements) Merge(other *Measurements) {
	for name, series := range other.Series {
		for index, amount := range series {
			m.AddToSeries(name, index, amount)
		}
	}
	for name, count := range other.Counters {
		m.Counters[name] += count
	}
	for name, histogram := range other.Histograms {
		m.GetHistogram(name).Merge(histogram)
	}
	for index, addend := range other.Relays {
		relay := m.Relays[index]
		relay.OwedCount += addend.OwedCount
		relay.DroppedCount += addend.DroppedCount
		if relay.FirstDropAt == nil || addend.FirstDropAt != nil && *addend.FirstDropAt < *relay.FirstDropAt {
			relay.FirstDropAt, relay.AssignedPerS = addend.FirstDropAt, addend.AssignedPerS
		}
		m.Relays[index] = relay
	}
	for role, addend := range other.Memory {
		memory := m.Memory[role]
		m.Memory[role] = Memory{
			ProcessCount: memory.ProcessCount + addend.ProcessCount,
			TotalBytes:   memory.TotalBytes + addend.TotalBytes,
			MaxBytes:     max(memory.MaxBytes, addend.MaxBytes),
		}
	}
	for _, problem := range other.Problems {
		m.AddProblem(problem)
	}
}
