package auditnode

import (
	"context"
	"net/http"

	lru "github.com/hashicorp/golang-lru/v2"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/transport"
)

// maxSentinelCount bounds the sentinels that one relay stays connected to.
const maxSentinelCount = 256

// reportForwarder is a relay's client of its sponsors' sentinels. Delivery is best effort: a report only directs samples.
type reportForwarder struct {
	auditor   *auditor
	sentinels *lru.Cache[identity.PublicKey, *http.Client]
}

func newReportForwarder(auditor *auditor) *reportForwarder {
	// NewWithEvict fails only for a size below 1.
	sentinels, _ := lru.NewWithEvict(maxSentinelCount, func(_ identity.PublicKey, httpClient *http.Client) { httpClient.CloseIdleConnections() })
	return &reportForwarder{auditor: auditor, sentinels: sentinels}
}

func (f *reportForwarder) forwardReport(ctx context.Context, report *apiv1.Receipt) {
	a, snapshot := f.auditor, f.auditor.View.GetSnapshot()
	route := snapshot.Routes[protocol.StreamID(report.GetTicket().GetStreamId())]
	services := snapshot.Sponsors[protocol.SponsorID(route.GetSponsorId())].GetServices()
	addresses := services.GetSentinelAddresses()
	serviceKey, err := identity.NewPublicKey(services.GetServiceKey())
	if err != nil || len(addresses) == 0 {
		return
	}
	httpClient, exists := f.sentinels.Get(serviceKey)
	if !exists {
		httpClient = transport.NewHTTPClient(a.meter.newCountingDial(a.Dial, kindForwardedReport), transport.NewClientConfig(serviceKey, a.certificate))
		f.sentinels.Add(serviceKey, httpClient)
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	a.meter.addMessages(kindForwardedReport, 2)
	sentinel := apiv1connect.NewSentinelServiceClient(httpClient, "https://"+addresses[int(report.GetRelayId())%len(addresses)], rpc.WithResponseLimit(maxReportRequestSize))
	if _, err := sentinel.ForwardReport(ctx, &apiv1.ForwardReportRequest{Report: report}); err != nil {
		a.Logger.Debug("the sentinel did not take a loss report", "error", err)
	}
}
