package auditnode

import (
	"context"
	"crypto/rand"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	lru "github.com/hashicorp/golang-lru/v2"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

// maxSentinelCount bounds the sponsors that one relay stays connected to, and the failures that it remembers.
const maxSentinelCount = 256

// sentinelCall makes one ForwardReport call.
type sentinelCall func(ctx context.Context, serviceKey identity.PublicKey, address string, report *apiv1.Receipt) error

// reportForwarder is the client of sponsors' sentinels.
type reportForwarder struct {
	callSentinel sentinelCall
	// An address is skipped for retryInterval after its time in failedAt.
	retryInterval time.Duration
	failedAt      *lru.Cache[sentinelEndpoint, time.Time]
	// processID is random. ownAddress is the last address at which a sentinel has reached itself.
	processID  string
	ownAddress atomic.Pointer[string]

	mutex sync.Mutex
	// retryCounts holds, by sponsor ID, the reports that wait for a sentinel.
	retryCounts map[uint32]int
}

// sentinelEndpoint includes the key, because any sponsor may list another's address.
type sentinelEndpoint struct {
	serviceKey identity.PublicKey
	address    string
}

func newReportForwarder(epochLength time.Duration, callSentinel sentinelCall) *reportForwarder {
	failedAt, _ := lru.New[sentinelEndpoint, time.Time](maxSentinelCount) // It fails only for a size below 1.
	return &reportForwarder{callSentinel: callSentinel, retryInterval: traffic.GetTickInterval(epochLength), failedAt: failedAt, processID: rand.Text(), retryCounts: map[uint32]int{}}
}

// deliverReport forwards report until a sentinel answers, or its subscriber may report again. It calls handleFailure after
// the first attempt that fails, once isUnanswered is true for the report's sponsor.
func (f *reportForwarder) deliverReport(ctx context.Context, getSnapshot func() *view.Snapshot, report *apiv1.Receipt, handleFailure func()) {
	snapshot := getSnapshot()
	if f.forwardReport(ctx, snapshot, report) {
		return
	}
	sponsorID := snapshot.Routes[protocol.StreamID(report.GetTicket().GetStreamId())].GetSponsorId()
	f.addRetries(sponsorID, 1)
	defer f.addRetries(sponsorID, -1)
	handleFailure()
	ctx, cancel := context.WithTimeout(ctx, getRetryPeriod(snapshot))
	defer cancel()
	for retry.Sleep(ctx, f.retryInterval) == nil {
		// The waiting reports share one attempt in each interval.
		if serviceKey, ranked := rankRecipients(getSnapshot(), report); len(ranked) == 0 || f.offerReport(ctx, serviceKey, f.removeFailed(serviceKey, ranked), requestTimeout, report) {
			return
		}
	}
}

func getRetryPeriod(snapshot *view.Snapshot) time.Duration {
	return subscribercore.ReportIntervalEpochs * protocol.GetEpochLength(snapshot.Parameters)
}

func (f *reportForwarder) addRetries(sponsorID uint32, count int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.retryCounts[sponsorID] += count; f.retryCounts[sponsorID] == 0 {
		delete(f.retryCounts, sponsorID)
	}
}

// isUnanswered reports whether a report waits for one of the sponsor's sentinels.
func (f *reportForwarder) isUnanswered(sponsorID uint32) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.retryCounts[sponsorID] > 0
}

// forwardReport sends a relay's report to the first by rank of its stream's sentinels that answers.
func (f *reportForwarder) forwardReport(ctx context.Context, snapshot *view.Snapshot, report *apiv1.Receipt) (isAnswered bool) {
	serviceKey, ranked := rankRecipients(snapshot, report)
	addresses := f.removeFailed(serviceKey, ranked)
	if len(addresses) == 0 {
		addresses = ranked
	}
	// A running sentinel would refuse the report as too old after this time.
	ctx, cancel := context.WithTimeout(ctx, getMaxReportAge(snapshot))
	defer cancel()
	return f.offerReport(ctx, serviceKey, addresses, requestTimeout, report)
}

// rankRecipients returns no address for a stream that is unknown or has no sentinel.
func rankRecipients(snapshot *view.Snapshot, report *apiv1.Receipt) (serviceKey identity.PublicKey, addresses []string) {
	route := snapshot.Routes[protocol.StreamID(report.GetTicket().GetStreamId())]
	services := snapshot.Sponsors[protocol.SponsorID(route.GetSponsorId())].GetServices()
	serviceKey, err := identity.NewPublicKey(services.GetServiceKey())
	if err != nil {
		return serviceKey, nil
	}
	shardCount := CountShards(int(snapshot.Status.GetActiveRelayCount()), len(services.GetSentinelAddresses()))
	return serviceKey, rankSentinels(services.GetSentinelAddresses(), shardCount, int(report.GetRelayId())%shardCount)
}

func (f *reportForwarder) removeFailed(serviceKey identity.PublicKey, addresses []string) []string {
	return slices.DeleteFunc(slices.Clone(addresses), func(address string) bool {
		failedAt, hasFailed := f.failedAt.Peek(sentinelEndpoint{serviceKey, address})
		return hasFailed && time.Since(failedAt) < f.retryInterval
	})
}

// offerReport calls addresses in order, each with timeout, until one accepts report or rejects it as invalid.
func (f *reportForwarder) offerReport(ctx context.Context, serviceKey identity.PublicKey, addresses []string, timeout time.Duration, report *apiv1.Receipt) (isAnswered bool) {
	for _, address := range addresses {
		callContext, cancel := context.WithTimeout(ctx, timeout)
		err := f.callSentinel(callContext, serviceKey, address, report)
		cancel()
		if err == nil || connect.CodeOf(err) == connect.CodePermissionDenied {
			return true
		} else if ctx.Err() != nil {
			return false
		} else if connect.CodeOf(err) == connect.CodeAlreadyExists {
			f.ownAddress.Store(&address)
		}
		f.failedAt.Add(sentinelEndpoint{serviceKey, address}, time.Now())
	}
	return false
}

// sentinelClients holds one HTTP client for each service key.
type sentinelClients struct {
	auditor *auditor
	clients *lru.Cache[identity.PublicKey, *http.Client]
}

func newSentinelClients(auditor *auditor) sentinelClients {
	// NewWithEvict fails only for a size below 1.
	clients, _ := lru.NewWithEvict(maxSentinelCount, func(_ identity.PublicKey, httpClient *http.Client) { httpClient.CloseIdleConnections() })
	return sentinelClients{auditor: auditor, clients: clients}
}

func (c sentinelClients) callSentinel(ctx context.Context, serviceKey identity.PublicKey, address string, report *apiv1.Receipt) error {
	a := c.auditor
	httpClient, exists := c.clients.Get(serviceKey)
	if !exists {
		httpClient = transport.NewHTTPClient(a.meter.newCountingDial(a.Dial, kindForwardedReport), transport.NewClientConfig(serviceKey, a.certificate))
		c.clients.Add(serviceKey, httpClient)
	}
	a.meter.addMessages(kindForwardedReport, 2)
	sentinel := apiv1connect.NewSentinelServiceClient(httpClient, "https://"+address, rpc.WithResponseLimit(maxReportRequestSize))
	if serviceKey == a.Key.Public() {
		ctx = a.forwarder.newCallContext(ctx)
	}
	_, err := sentinel.ForwardReport(ctx, &apiv1.ForwardReportRequest{Report: report})
	if err != nil {
		a.Logger.Debug("the sentinel did not take a loss report", "address", address, "error", err)
	}
	return err
}
