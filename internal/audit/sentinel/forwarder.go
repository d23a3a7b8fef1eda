package sentinel

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/transport"
)

const forwardTimeout = 5 * time.Second

// Forwarder is a relay's client of its sponsors' sentinels. Delivery is best effort: a report is only a hint, and
// the accused's other peers forward reports too. It is safe for concurrent use.
type Forwarder struct {
	dial        transport.DialFunc
	certificate tls.Certificate
	meter       audit.Meter
	logger      *slog.Logger
	context     context.Context
	cancel      context.CancelFunc
	senders     sync.WaitGroup

	mutex  sync.Mutex
	shards map[shardEndpoint]*shard
}

type shardEndpoint struct {
	address    string
	serviceKey identity.PublicKey
}

type shard struct {
	http    *http.Client
	service apiv1connect.SentinelServiceClient
	// pending holds the receipts that arrived during the request in flight.
	pending   []*apiv1.Receipt
	isSending bool
}

// NewForwarder returns a Forwarder that presents the relay's certificate. It meters messages; dial meters bytes.
func NewForwarder(dial transport.DialFunc, certificate tls.Certificate, meter audit.Meter, logger *slog.Logger) *Forwarder {
	ctx, cancel := context.WithCancel(context.Background())
	return &Forwarder{dial: dial, certificate: certificate, meter: meter, logger: logger, context: ctx, cancel: cancel, shards: map[shardEndpoint]*shard{}}
}

// ForwardReport sends receipt to the shard that watches its relay, without blocking. It discards the receipt when
// the sponsor has no sentinel or a full request is already waiting.
func (f *Forwarder) ForwardReport(services *apiv1.SponsorServices, receipt *apiv1.Receipt) {
	addresses := services.GetSentinelAddresses()
	serviceKey, err := identity.NewPublicKey(services.GetServiceKey())
	if err != nil || len(addresses) == 0 {
		return
	}
	endpoint := shardEndpoint{address: addresses[int(receipt.GetRelayId())%len(addresses)], serviceKey: serviceKey}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	destination := f.shards[endpoint]
	if destination == nil {
		httpClient := transport.NewHTTPClient(f.dial, transport.NewClientConfig(serviceKey, f.certificate))
		destination = &shard{http: httpClient, service: apiv1connect.NewSentinelServiceClient(
			httpClient, "https://"+endpoint.address, connect.WithReadMaxBytes(maxRequestSize))}
		f.shards[endpoint] = destination
	}
	if len(destination.pending) < MaxReportsPerRequest {
		destination.pending = append(destination.pending, receipt)
	}
	if !destination.isSending && f.context.Err() == nil {
		destination.isSending = true
		f.senders.Go(func() { f.sendPending(destination) })
	}
}

func (f *Forwarder) sendPending(destination *shard) {
	for {
		f.mutex.Lock()
		request := &apiv1.ForwardReportsRequest{Receipts: destination.pending}
		destination.pending, destination.isSending = nil, len(request.Receipts) > 0
		f.mutex.Unlock()
		if len(request.Receipts) == 0 {
			return
		}
		f.meter(audit.KindForwardedReport, len(request.Receipts), 0)
		ctx, cancel := context.WithTimeout(f.context, forwardTimeout)
		response, err := destination.service.ForwardReports(ctx, request)
		cancel()
		if err != nil || len(response.GetRefusalReasons()) > 0 {
			f.logger.Debug("the sentinel did not take every loss report", "error", err, "refusal_reasons", response.GetRefusalReasons())
		}
	}
}

// Close ends the requests in flight and closes the connections.
func (f *Forwarder) Close() {
	f.mutex.Lock()
	f.cancel()
	f.mutex.Unlock()
	f.senders.Wait()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, destination := range f.shards {
		destination.http.CloseIdleConnections()
	}
}
