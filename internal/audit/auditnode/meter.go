package auditnode

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/streamjury/streamjury/internal/platform/transport"
)

// trafficKind is the kind label of the audit's metrics.
type trafficKind string

// A request and its reply are two messages, and a probe or receipt counts once for each hop.
const (
	kindTicketRequest   trafficKind = "ticket_request"
	kindSubscription    trafficKind = "covert_subscription"
	kindDelivery        trafficKind = "covert_delivery"
	kindProbe           trafficKind = "probe"
	kindLossReport      trafficKind = "loss_report"
	kindForwardedReport trafficKind = "forwarded_report"
	kindTransaction     trafficKind = "transaction"
)

// meter exports a process's audit traffic. The cores keep their own count for their budgets.
type meter struct {
	messages, bytes *prometheus.CounterVec
	samples         prometheus.Counter
	runningSamples  prometheus.Gauge
}

func newMeter(registerer prometheus.Registerer) meter {
	factory := promauto.With(registerer)
	return meter{
		messages:       factory.NewCounterVec(prometheus.CounterOpts{Name: "streamjury_audit_messages_total", Help: "Audit messages in both directions."}, []string{"kind"}),
		bytes:          factory.NewCounterVec(prometheus.CounterOpts{Name: "streamjury_audit_bytes_total", Help: "Audit bytes, with the handshakes of audit connections."}, []string{"kind"}),
		samples:        factory.NewCounter(prometheus.CounterOpts{Name: "streamjury_audit_samples_total", Help: "Samples of other relays."}),
		runningSamples: factory.NewGauge(prometheus.GaugeOpts{Name: "streamjury_audit_running", Help: "Samples in progress."}),
	}
}

func (m meter) addMessages(kind trafficKind, messageCount int) {
	m.messages.WithLabelValues(string(kind)).Add(float64(messageCount))
}

func (m meter) addBytes(kind trafficKind, byteCount int) {
	m.bytes.WithLabelValues(string(kind)).Add(float64(byteCount))
}

func (m meter) newCountingDial(dial transport.DialFunc, kind trafficKind) transport.DialFunc {
	return transport.NewCountingDial(dial, func(byteCount int) { m.addBytes(kind, byteCount) })
}
