package sponsornode

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/platform/transport"
)

const (
	instancePath   = "/instance"
	instanceHeader = "Streamjury-Instance"
	// replicaProbeCount probes miss one of two replicas behind a random load balancer once in 256 checks.
	replicaProbeCount   = 8
	replicaProbeTimeout = 5 * time.Second
	// The delay between checks doubles, so that the first ones cover the time in which a load balancer adds a new daemon.
	minReplicaCheckDelay, maxReplicaCheckDelay = time.Second, 5 * time.Minute
)

// ErrSharedAddress ends the Run of the newer of two replicas. Each would count only its own part of the subscribers.
var ErrSharedAddress = errors.New("a load balancer divides a registered address between daemons, expected one; register an address for each, and give each its index")

// newInstanceID sorts by the start time.
func newInstanceID(now time.Time) string { return fmt.Sprintf("%020d-%s", now.UnixNano(), rand.Text()) }

// answerProbes tells only a holder of the service key when this daemon started.
func (d *daemon) answerProbes(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != instancePath {
			next.ServeHTTP(writer, request)
		} else if key, err := transport.GetCallerKey(request.Context()); err == nil && key == d.config.ServiceKey.Public() {
			writer.Header().Set(instanceHeader, d.instanceID)
		} else {
			http.NotFound(writer, request)
		}
	})
}

// probeAddress reports whether this daemon answers at address, and returns the oldest other daemon that does, or "".
func (d *daemon) probeAddress(ctx context.Context, address string) (isReached bool, otherID string) {
	client := transport.NewHTTPClient(d.config.Dial, transport.NewClientConfig(d.config.ServiceKey.Public(), *d.certificate.Load()))
	ctx, cancel := context.WithTimeout(ctx, replicaProbeTimeout)
	defer cancel()
	for range replicaProbeCount {
		request, err := http.NewRequestWithContext(ctx, http.MethodHead, "https://"+address+instancePath, nil)
		if err != nil {
			break
		}
		request.Close = true // A load balancer chooses a daemon for each connection.
		response, err := client.Do(request)
		if err != nil {
			break // A host need not reach its own public address.
		}
		_ = response.Body.Close()
		if id := response.Header.Get(instanceHeader); id == d.instanceID {
			isReached = true
		} else if id != "" && (otherID == "" || id < otherID) {
			otherID = id
		}
	}
	return isReached, otherID
}

func newConflictGauge(registerer prometheus.Registerer) *prometheus.GaugeVec {
	return promauto.With(registerer).NewGaugeVec(prometheus.GaugeOpts{
		Name: "streamjury_sponsor_index_conflict", Help: "1 while another daemon answers at the registered address of this daemon's index.",
	}, []string{"setting"})
}

// checkReplicas compares the daemons at the addresses of this daemon's indexes with itself, until ctx ends. A wrong index
// only sets a metric, because a change of the registered lists must not stop the issuers.
func (d *daemon) checkReplicas(ctx context.Context, conflicts *prometheus.GaugeVec) error {
	reached, delay := newReachability(d.config.Metrics, d.config.Logger), minReplicaCheckDelay
	checkIndex := func(setting string, index int, addresses []string) error {
		var isReached bool
		var address, otherID string
		if index < len(addresses) {
			address = addresses[index]
			isReached, otherID = d.probeAddress(ctx, address)
		}
		if ctx.Err() == nil && reached.recordProbe(setting, address, isReached) {
			delay = minReplicaCheckDelay
		}
		switch {
		case otherID == "":
			conflicts.WithLabelValues(setting).Set(0)
		case isReached && otherID < d.instanceID:
			return fmt.Errorf("%s %d, %s: %w", setting, index, addresses[index], ErrSharedAddress)
		default:
			conflicts.WithLabelValues(setting).Set(1)
			d.config.Logger.Error("another daemon answers at the address of this daemon's index; give each daemon its own", "setting", setting, "index", index, "address", addresses[index])
		}
		return nil
	}
	for ; retry.Sleep(ctx, delay) == nil; delay = min(2*delay, maxReplicaCheckDelay) {
		services := d.view.GetSnapshot().GetOwnSponsor().GetServices()
		var issuerErr, sentinelErr error
		if d.issuer != nil {
			issuerErr = checkIndex("issuer_index", d.config.IssuerIndex, services.GetIssuerAddresses())
		}
		if d.sentinel != nil {
			sentinelErr = checkIndex("sentinel_index", d.config.SentinelIndex, services.GetSentinelAddresses())
		}
		if err := errors.Join(issuerErr, sentinelErr); err != nil {
			return err
		}
	}
	return nil
}
