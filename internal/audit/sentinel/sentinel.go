// Package sentinel is the sponsor's auditor. Relays forward subscribers' loss reports to it; it samples relays
// covertly by their suspicion, and files a record once its own samples reach the threshold that carries a jury.
//
// Shard i of n watches the relays with ID % n == i, over all of the sponsor's streams.
package sentinel

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/audit/covert"
	"github.com/streamjury/streamjury/internal/audit/watcher"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/retry"
	"github.com/streamjury/streamjury/internal/transport"
	"github.com/streamjury/streamjury/internal/view"
)

// Config configures one shard. ServiceKey, Client, View and Listener are required.
type Config struct {
	ServiceKey identity.PrivateKey
	Client     *client.Client
	// View must select all of the sponsor's streams, with view.NewSponsorFilter and no shard. The caller runs it.
	View *view.View
	// Listener accepts the TCP connections to the shard's entry in SponsorServices.sentinel_addresses. Run closes it.
	Listener net.Listener
	// ShardIndex is the index of that entry.
	ShardIndex int
	// AuditDial opens covert subscriptions, and defaults to Dial. Its source address should be one that relays
	// cannot associate with the sponsor.
	AuditDial transport.DialFunc
	// LocalIssuer is the issuer in the same process. Without one the sentinel requests its tickets in batches.
	LocalIssuer covert.LocalIssuer
	Meter       audit.Meter
	// OnReady is called once the sponsor is known and reports are accepted.
	OnReady func()

	Dial    transport.DialFunc
	Now     func() time.Time
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Run serves until ctx ends, and then returns nil.
func Run(ctx context.Context, config Config) error {
	if config.ServiceKey.IsZero() || config.Client == nil || config.View == nil || config.Listener == nil {
		return errors.New("sentinel configuration needs ServiceKey, Client, View and Listener")
	}
	defer config.Listener.Close()
	config.Logger = cmp.Or(config.Logger, slog.Default()).With("role", "sentinel")
	certificate, err := transport.NewCertificate(config.ServiceKey)
	if err != nil {
		return err
	}
	snapshot, err := config.View.WaitUntil(ctx, func(snapshot *view.Snapshot) bool { return snapshot.GetOwnSponsor() != nil })
	if err != nil {
		return nil //nolint:nilerr // The end of ctx is the regular shutdown.
	}
	epochLength := protocol.GetEpochLength(snapshot.Parameters)
	sampler := covert.NewSampler(covert.Config{
		Network: config.Client.NetworkID(), EpochLength: epochLength, Certificate: certificate, Ledger: covert.NewLedger(config.Client, config.View),
		LocalIssuer: config.LocalIssuer, Dial: config.Dial, AuditDial: config.AuditDial, Meter: config.Meter, Now: config.Now, Logger: config.Logger, Metrics: config.Metrics,
	})
	defer sampler.Close()
	role := &role{sponsor: protocol.SponsorID(snapshot.GetOwnSponsor().GetId())}
	selector := audit.NewSentinel(epochLength, role.sponsor, covert.NewSecretRandom())
	relayWatcher := watcher.New(watcher.Config{
		Selector: selector, Role: role,
		Key: config.ServiceKey, Client: config.Client, View: config.View, Sampler: sampler, Logger: config.Logger,
	})
	server := newReportServer(certificate, config.Logger, &reportService{
		network: config.Client.NetworkID(), serviceKey: config.ServiceKey.Public(), getSnapshot: config.View.GetSnapshot, limiters: newLimiterTable(),
		getTime: sampler.GetTime, addReport: relayWatcher.AddReport,
	})

	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	tasks.Go(func() { relayWatcher.Run(ctx) })
	tasks.Go(func() { role.followDeliveries(ctx, config.Client, config.View, epochLength) })
	tasks.Go(func() {
		// The view may not hold the sponsor's streams yet, so it is read more often than the sentinel looks relays up.
		for retry.Sleep(ctx, epochLength/4) == nil {
			if snapshot := config.View.GetSnapshot(); snapshot.Status.GetEpoch() > 0 {
				relays := listShardRelays(snapshot, config.ShardIndex)
				relayWatcher.UpdateSelector(func(now protocol.Timestamp) { selector.WatchRelays(now, relays) })
			}
		}
	})
	if config.OnReady != nil {
		config.OnReady()
	}
	return server.Serve(ctx, config.Listener)
}
