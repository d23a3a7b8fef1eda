package auditnode

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
)

const (
	// MaxSentinelConnections leaves one for each relay of a full-scale network.
	MaxSentinelConnections = 10_000
	// maxReportRequestSize holds one report, or an error.
	maxReportRequestSize = 4 << 10
	// reportsPerSecond bounds the signatures that one relay makes the sentinel verify.
	reportsPerSecond = 50
)

// reportService implements SentinelService.
type reportService struct {
	network     protocol.NetworkID
	getSnapshot func() *view.Snapshot
	advanceTime func() time.Time
	standby     *standby
	addReport   func(*apiv1.Receipt)
	limiters    *lru.Cache[identity.PublicKey, *rate.Limiter]
	// startedAt is on the local clock.
	startedAt time.Time
}

func newReportService(network protocol.NetworkID, getSnapshot func() *view.Snapshot, advanceTime func() time.Time, standby *standby, addReport func(*apiv1.Receipt)) *reportService {
	limiters, _ := lru.New[identity.PublicKey, *rate.Limiter](MaxSentinelConnections) // It fails only for a size below 1.
	return &reportService{network: network, getSnapshot: getSnapshot, advanceTime: advanceTime, standby: standby, addReport: addReport, limiters: limiters, startedAt: time.Now()}
}

func (s *reportService) ForwardReport(ctx context.Context, request *apiv1.ForwardReportRequest) (*apiv1.ForwardReportResponse, error) {
	caller, err := transport.GetCallerKey(ctx)
	if err != nil {
		return nil, connect.NewError(connect.CodePermissionDenied, err)
	}
	if err := s.standby.forwarder.checkCallerProcess(ctx); err != nil {
		return nil, err
	}
	if err := s.acceptReport(ctx, caller, request.GetReport()); err != nil {
		return nil, err
	}
	return &apiv1.ForwardReportResponse{}, nil
}

// acceptReport never passes on what another of the sponsor's sentinels has verified and handed over. It ignores the
// end of ctx, with which a caller could activate a standby.
func (s *reportService) acceptReport(ctx context.Context, caller identity.PublicKey, report *apiv1.Receipt) error {
	snapshot := s.getSnapshot()
	if bytes.Equal(caller[:], snapshot.GetOwnSponsor().GetServices().GetServiceKey()) {
		if !s.standby.isLedgerConnected() {
			return connect.NewError(connect.CodeUnavailable, errors.New("sentinel has no connection to the ledger"))
		}
	} else if len(snapshot.Routes) == 0 {
		return connect.NewError(connect.CodeUnavailable, errors.New("sentinel has not read its streams from the ledger"))
	} else if err := s.verifyReport(caller, report); err != nil {
		return connect.NewError(connect.CodePermissionDenied, err)
	} else if s.standby.forwardToActiveShard(context.WithoutCancel(ctx), snapshot, protocol.RelayID(report.GetRelayId()), report) {
		return nil
	}
	if !s.standby.canDial() {
		return connect.NewError(connect.CodeUnavailable, errors.New("sentinel cannot open audit connections"))
	} else if report != nil {
		s.addReport(report)
	}
	return nil
}

// getMaxReportAge keeps a relay that saves reports from making an honest relay's scattered losses look like one burst.
func getMaxReportAge(snapshot *view.Snapshot) time.Duration {
	return protocol.GetEpochLength(snapshot.Parameters)/4 + requestTimeout
}

func (s *reportService) verifyReport(caller identity.PublicKey, report *apiv1.Receipt) error {
	snapshot, now := s.getSnapshot(), protocol.NewTimestamp(s.advanceTime())
	stream := protocol.StreamID(report.GetTicket().GetStreamId())
	route := snapshot.Routes[stream]
	maxAge := getMaxReportAge(snapshot)
	if time.Since(s.startedAt) < maxAge && int64(now) > report.GetSignedAtMs() { // Relays have kept the reports of its downtime.
		maxAge += getRetryPeriod(snapshot)
	}
	switch age := now.Sub(protocol.Timestamp(report.GetSignedAtMs())); {
	case !slices.ContainsFunc(route.GetRelays(), func(relay *apiv1.RelayEndpoint) bool { return bytes.Equal(relay.GetNodeKey(), caller[:]) }):
		return fmt.Errorf("caller %s is not a relay of stream %d", caller, stream)
	case !isAboutPrimary(route, report):
		return fmt.Errorf("relay %d is not the subscriber's primary on stream %d", report.GetRelayId(), stream)
	case len(report.GetNonce()) > 0 || (report.GetMissedCount() == 0 && !report.GetUnavailable()):
		return fmt.Errorf("receipt reports no loss at relay %d", report.GetRelayId())
	case age.Abs() > maxAge:
		return fmt.Errorf("report was signed %s ago, limit is %s", age, maxAge)
	case !s.allowReport(caller):
		return fmt.Errorf("caller %s exceeds %d reports per second", caller, reportsPerSecond)
	}
	_, err := ticket.NewStream(s.network, route).VerifyReceipt(report, now)
	return err
}

func (s *reportService) allowReport(caller identity.PublicKey) bool {
	limiter := rate.NewLimiter(reportsPerSecond, 2*reportsPerSecond)
	if existing, exists, _ := s.limiters.PeekOrAdd(caller, limiter); exists {
		limiter = existing
	}
	return limiter.AllowN(s.advanceTime(), 1)
}
