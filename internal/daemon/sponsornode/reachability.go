package sponsornode

import (
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// reachability records whether the daemon reaches itself at its registered addresses.
type reachability struct {
	gauge  *prometheus.GaugeVec
	logger *slog.Logger
	// addresses has the address that was last reached for each setting, and isLost whether it has failed since.
	addresses map[string]string
	isLost    map[string]bool
}

func newReachability(registerer prometheus.Registerer, logger *slog.Logger) *reachability {
	return &reachability{logger: logger, addresses: map[string]string{}, isLost: map[string]bool{}, gauge: promauto.With(registerer).NewGaugeVec(prometheus.GaugeOpts{
		Name: "streamjury_sponsor_address_reachable", Help: "0 while the registered address of this daemon's index no longer leads to it. Absent until it has once.",
	}, []string{"setting"})}
}

// recordProbe reports whether the gauge has changed. A host need not reach its own public address, so only a loss counts.
func (r *reachability) recordProbe(setting, address string, isReached bool) (hasChanged bool) {
	switch knownAddress, isKnown := r.addresses[setting]; {
	case isReached:
		hasChanged = !isKnown || r.isLost[setting]
		r.addresses[setting], r.isLost[setting] = address, false
		r.gauge.WithLabelValues(setting).Set(1)
	case isKnown && knownAddress != address:
		delete(r.addresses, setting)
		r.gauge.DeleteLabelValues(setting)
	case isKnown && !r.isLost[setting]:
		hasChanged, r.isLost[setting] = true, true
		r.gauge.WithLabelValues(setting).Set(0)
		r.logger.Error("the registered address no longer leads to this daemon; check its port, firewall and load balancer", "setting", setting, "address", address)
	}
	return hasChanged
}
