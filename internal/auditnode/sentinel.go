package auditnode

import (
	"context"
	"net/http"
	"sync"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/view"
)

// SentinelConfig configures one shard of a sponsor's sentinel.
type SentinelConfig struct {
	Config
	// ShardIndex is the index in the sponsor's sentinel_addresses.
	ShardIndex int
	// LocalIssuer, when set, saves the requests for tickets.
	LocalIssuer TicketIssuer
}

// Sentinel audits the relays of one shard for their sponsor.
type Sentinel struct {
	loop       *coreLoop
	shardIndex int
}

// NewSentinel opens no connection.
func NewSentinel(config SentinelConfig) (*Sentinel, error) {
	auditor, err := newAuditor(config.Config)
	if err != nil {
		return nil, err
	}
	auditor.tickets.localIssuer = config.LocalIssuer
	return &Sentinel{loop: newCoreLoop(auditor), shardIndex: config.ShardIndex}, nil
}

// NewHandler serves the SentinelService under a transport.HTTPServer.
func (s *Sentinel) NewHandler() http.Handler {
	a := s.loop.auditor
	service := newReportService(a.Client.NetworkID(), a.View.GetSnapshot, a.View.Now, func(report *apiv1.Receipt) {
		if s.isWatching(a.View.GetSnapshot(), protocol.RelayID(report.GetRelayId())) {
			s.loop.sendReport(audit.LossReported{Receipt: report})
		}
	})
	_, handler := apiv1connect.NewSentinelServiceHandler(service, rpc.WithRequestLimit(maxReportRequestSize))
	return handler
}

// Run audits until ctx ends.
func (s *Sentinel) Run(ctx context.Context) {
	a := s.loop.auditor
	defer a.tickets.issuers.Close()
	snapshot, isAuditable := a.waitUntilAuditable(ctx, func(snapshot *view.Snapshot) bool { return snapshot.GetOwnSponsor() != nil })
	if !isAuditable {
		return
	}
	var tasks sync.WaitGroup
	tasks.Go(func() { s.loop.followNetwork(ctx, s.readDeliveries, s.listRelays) })
	s.loop.runCore(ctx, audit.NewSentinel(a.newCoreConfig(0), protocol.SponsorID(snapshot.GetOwnSponsor().GetId())))
	tasks.Wait()
}

func (s *Sentinel) isWatching(snapshot *view.Snapshot, relay protocol.RelayID) bool {
	return relay != 0 && int(relay)%max(1, len(snapshot.GetOwnSponsor().GetServices().GetSentinelAddresses())) == s.shardIndex
}

func (s *Sentinel) listRelays(snapshot *view.Snapshot) []audit.Position {
	isListed := map[protocol.RelayID]bool{}
	return listPositions(snapshot, func(relay protocol.RelayID) bool {
		isNew := !isListed[relay]
		isListed[relay] = true
		return isNew && s.isWatching(snapshot, relay)
	})
}

func (s *Sentinel) readDeliveries(ctx context.Context, snapshot *view.Snapshot) (watched, unwatched uint64, err error) {
	if snapshot.GetOwnSponsor() == nil { // The service key has been replaced.
		return 0, 0, nil
	}
	request := &apiv1.ListStreamsRequest{SponsorId: snapshot.GetOwnSponsor().GetId(), Status: apiv1.StreamStatus_STREAM_STATUS_OPEN, Page: &apiv1.Page{Size: rpc.MaxPageSize}}
	for page, err := range client.IteratePages(ctx, s.loop.auditor.Client.ListStreams, request) {
		if err != nil {
			return 0, 0, err
		}
		for _, stream := range page.GetStreams() {
			for position, subscriberCount := range stream.GetSubscriberCounts() {
				if position < len(stream.GetRelayIds()) && s.isWatching(snapshot, protocol.RelayID(stream.GetRelayIds()[position])) {
					watched += stream.GetMessagesPerEpoch() * uint64(subscriberCount)
				}
			}
		}
	}
	return watched, 0, nil
}
