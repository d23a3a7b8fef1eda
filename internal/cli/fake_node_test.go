package cli_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/platform/keyfile"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// fakeNode accepts any transaction, and records the last.
type fakeNode struct {
	apiv1connect.UnimplementedLedgerServiceHandler
	// clockLead is how far the ledger's time is ahead of the client's clock.
	clockLead time.Duration
	// failoverTime is how long the node is unavailable to each new connection.
	failoverTime time.Duration
	// changeCount is the initial NetworkStatus.change_count.
	changeCount uint64
	// supersededCount is the number of transactions that a concurrent change supersedes before one is accepted.
	supersededCount uint64

	member *apiv1.LedgerMember
	body   atomic.Pointer[apiv1.TransactionBody]
	// availableAtMs is the end of the last request's failoverTime.
	availableAtMs  atomic.Int64
	rejectionCount atomic.Uint64
}

func (n *fakeNode) GetNetwork(context.Context, *apiv1.GetNetworkRequest) (*apiv1.Network, error) {
	status := &apiv1.NetworkStatus{RulesVersion: 3, TimeMs: time.Now().Add(n.clockLead).UnixMilli(), ChangeCount: n.changeCount + n.rejectionCount.Load()}
	return &apiv1.Network{Members: []*apiv1.LedgerMember{n.member}, Status: status}, nil
}

func (n *fakeNode) Submit(_ context.Context, request *apiv1.SubmitRequest) (*apiv1.SubmitResponse, error) {
	checked, err := transaction.Decode(request.Transactions[0])
	n.body.Store(checked.Body)
	result := new(apiv1.TransactionResult)
	if n.rejectionCount.Load() < n.supersededCount {
		n.rejectionCount.Add(1)
		result.RejectionCode = transaction.Superseded
	}
	return &apiv1.SubmitResponse{Acknowledgements: []*apiv1.Acknowledgement{{Result: result}}}, err
}

func (n *fakeNode) GetRelay(_ context.Context, request *apiv1.GetRelayRequest) (*apiv1.Relay, error) {
	return &apiv1.Relay{Id: request.GetId()}, nil
}

func (f *fixture) mustRunWithNode(node *fakeNode, arguments ...string) {
	key := identity.GenerateKey()
	certificate, err := transport.NewCertificate(key)
	require.NoError(f.t, err)
	_, handler := apiv1connect.NewLedgerServiceHandler(node)
	var availableTimes sync.Map
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		availableAtMs, _ := availableTimes.LoadOrStore(request.RemoteAddr, time.Now().Add(node.failoverTime).UnixMilli())
		if node.availableAtMs.Store(availableAtMs.(int64)); time.Now().UnixMilli() < availableAtMs.(int64) {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		handler.ServeHTTP(writer, request)
	}))
	node.member = f.GetMember(1).CloneVT()
	node.member.ApiAddress, node.member.NodeKey = server.Listener.Addr().String(), key.Public().Bytes()
	server.EnableHTTP2, server.TLS = true, transport.NewServerConfig(certificate)
	server.StartTLS()
	defer server.Close()
	f.mustRun(append(arguments, "--members", f.writeFile("member.json", protojson.Format(node.member)))...)
}

func TestSlowClientClockDoesNotShortenTheLifetimeOfARequestKey(t *testing.T) {
	t.Parallel()
	f, node := newFixture(t, ledgertest.Config{}), &fakeNode{clockLead: 30 * time.Minute}
	minExpiry := time.Now().Add(node.clockLead + 50*time.Minute)
	f.mustRunWithNode(node, "account", "transfer", "--amount", "5", "--from", f.getPath("sponsor.key"), "--to", f.AdminKey.Public().String(), "--request-key", "invoice-17")
	require.GreaterOrEqual(t, node.body.Load().ExpiresAtMs, minExpiry.UnixMilli())
}

func TestDefaultLaunchTimeOutlastsAFailover(t *testing.T) {
	t.Parallel()
	f, node := newFixture(t, ledgertest.Config{}), &fakeNode{failoverTime: 6 * time.Second}
	f.mustRunWithNode(node, "admin", "launch", "--admin-key", f.getPath("sponsor.key"))
	require.Greater(t, node.body.Load().GetLaunchNetwork().LaunchTimeMs, node.availableAtMs.Load())
}

func TestDelayedCommandDoesNotUndoALaterOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	nodeKey, err := keyfile.Generate(f.getPath("node.key"))
	require.NoError(t, err)
	f.Submit(f.sponsor, f.Client.NewJoinRelay(f.sponsor.Public(), nodeKey, "127.0.0.1:1", 10_000))
	network, err := f.Client.GetNetwork(f.NewContext())
	require.NoError(t, err)
	selector := []string{"--relay-id", "1", "--owner-key", f.getPath("sponsor.key")}

	// The fake node holds the first attempt back, as one that is cut off from the leader does.
	node := &fakeNode{changeCount: network.Status.ChangeCount}
	f.mustRunWithNode(node, append([]string{"relay", "maintenance", "start"}, selector...)...)
	f.mustRun(append([]string{"relay", "maintenance", "start"}, selector...)...)
	f.mustRun(append([]string{"relay", "maintenance", "end"}, selector...)...)
	_, err = f.Client.Submit(f.NewContext(), f.sponsor, node.body.Load())
	require.Equal(t, "active", f.queryObject("relay", "show", "--relay-id", "1")["status"])
	require.Equal(t, transaction.Superseded, client.GetRejectionCode(err))
}

func TestCommandThatAConcurrentOneSupersedesIsSignedAgain(t *testing.T) {
	t.Parallel()
	f, node := newFixture(t, ledgertest.Config{}), &fakeNode{changeCount: 5, supersededCount: 2}
	f.mustRunWithNode(node, "relay", "maintenance", "start", "--relay-id", "1", "--owner-key", f.getPath("sponsor.key"))
	require.EqualValues(t, 7, node.body.Load().GetKnownChangeCount())
}

func TestDelayedTransactionDoesNotUndoACommandThatLeftItsStreamUnchanged(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	path := f.writeStreamList(3, "")
	f.mustRun("stream", "import", path)
	f.mustRun("stream", "close", "s1")
	closed, err := f.Client.GetStream(f.NewContext(), 2)
	require.NoError(t, err)
	network, err := f.Client.GetNetwork(f.NewContext())
	require.NoError(t, err)

	require.EqualValues(t, 1, f.queryObject("stream", "import", f.writeStreamList(1, ""))["unchanged_count"])
	require.EqualValues(t, 1, f.queryObject("stream", "close", "s1", "s2")["closed_count"])
	for _, action := range []transaction.Action{
		&apiv1.CloseStream{StreamId: 1}, &apiv1.CreateStreams{Streams: []*apiv1.StreamOrder{{Settings: closed.Settings, TotalFunding: 1}}},
	} {
		delayed := transaction.NewBody(action)
		delayed.KnownChangeCount = new(network.Status.ChangeCount)
		_, err := f.Client.Submit(f.NewContext(), f.sponsor, delayed)
		assert.Equal(t, transaction.Superseded, client.GetRejectionCode(err), "%T", action)
	}
}
