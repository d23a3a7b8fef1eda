package auditnode

import (
	"context"
	"net/http"
	"sync"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/protocol"
)

// SentinelConfig configures one of a sponsor's sentinels.
type SentinelConfig struct {
	Config
	// ShardIndex is the index in the sponsor's sentinel_addresses.
	ShardIndex int
	// LocalIssuer, when set, saves the requests for tickets.
	LocalIssuer TicketIssuer
}

// Sentinel audits a sponsor's relays or one shard of them, or is a standby for another that does.
type Sentinel struct {
	auditor *auditor
	loop    *coreLoop
	standby *standby
}

// NewSentinel opens no connection.
func NewSentinel(config SentinelConfig) (*Sentinel, error) {
	auditor, err := newAuditor(config.Config)
	if err != nil {
		return nil, err
	}
	auditor.tickets.localIssuer = config.LocalIssuer
	loop := newCoreLoop(auditor)
	loop.isSentinel = true
	return &Sentinel{
		auditor: auditor, loop: loop,
		standby: &standby{index: config.ShardIndex, isLedgerConnected: config.View.IsConnected, canDial: auditor.canDial, forwarder: auditor.forwarder},
	}, nil
}

// NewHandler serves the SentinelService under a transport.HTTPServer.
func (s *Sentinel) NewHandler() http.Handler {
	a := s.auditor
	service := newReportService(a.Client.NetworkID(), a.View.GetSnapshot, a.View.Now, s.standby, func(report *apiv1.Receipt) {
		a.Logger.Debug("loss report", "relay_id", report.GetRelayId(), "unavailable", report.GetUnavailable())
		s.loop.sendReport(audit.LossReported{Receipt: report})
	})
	_, handler := apiv1connect.NewSentinelServiceHandler(service, rpc.WithRequestLimit(maxReportRequestSize))
	return handler
}

// Run audits until ctx ends.
func (s *Sentinel) Run(ctx context.Context) {
	a := s.auditor
	defer a.closeConnections()
	if a.waitUntilAuditable(ctx) {
		runForCurrentID(ctx, a.View.Follow(ctx), func(snapshot *view.Snapshot) uint32 { return snapshot.GetOwnSponsor().GetId() }, s.runCore)
	}
}

func (s *Sentinel) runCore(ctx context.Context, sponsorID uint32) {
	a := s.auditor
	var tasks sync.WaitGroup
	tasks.Go(func() {
		a.followNetwork(ctx, s.loop, nil, func(snapshot *view.Snapshot) []audit.Position { return s.standby.listRelays(ctx, snapshot) })
	})
	tasks.Go(func() { a.watchOwnDials(ctx, s.listRelayAddresses) })
	s.loop.runCore(ctx, audit.NewSentinel(a.newCoreConfig(0), protocol.SponsorID(sponsorID)))
	tasks.Wait()
}

func (s *Sentinel) listRelayAddresses() (addresses []string) {
	for _, route := range s.auditor.View.GetSnapshot().Routes {
		for _, relay := range route.GetRelays() {
			if relay.GetRelayId() != 0 {
				addresses = append(addresses, relay.GetAddress())
			}
		}
	}
	return addresses
}
