package node_test

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// lyingService alters the answers of an honest node.
type lyingService struct {
	apiv1connect.UnimplementedLedgerServiceHandler
	honest      apiv1connect.LedgerServiceClient
	liar        *apiv1.LedgerMember
	forgedKey   []byte
	alterUpdate func(*apiv1.WatchUpdate)
	callCount   atomic.Int32
}

func (s *lyingService) Watch(ctx context.Context, request *apiv1.WatchRequest, stream *connect.ServerStream[apiv1.WatchUpdate]) error {
	request.AcceptsCompactRoutes = false
	updates, err := s.honest.Watch(ctx, request)
	for err == nil && updates.Receive() {
		s.alterUpdate(updates.Msg())
		err = stream.Send(updates.Msg())
	}
	return err
}

func (s *lyingService) Submit(_ context.Context, request *apiv1.SubmitRequest) (*apiv1.SubmitResponse, error) {
	acknowledgement := &apiv1.Acknowledgement{Result: new(apiv1.TransactionResult), RecordIndex: 1}
	return &apiv1.SubmitResponse{Acknowledgements: slices.Repeat([]*apiv1.Acknowledgement{acknowledgement}, len(request.Transactions))}, nil
}

func (s *lyingService) GetNetwork(context.Context, *apiv1.GetNetworkRequest) (*apiv1.Network, error) {
	return &apiv1.Network{Members: []*apiv1.LedgerMember{s.liar}}, nil
}

func (s *lyingService) GetStreamRoute(_ context.Context, request *apiv1.GetStreamRequest) (*apiv1.StreamRoute, error) {
	return &apiv1.StreamRoute{StreamId: request.Id, PublisherKey: s.forgedKey}, nil
}

func (s *lyingService) GetAuditTarget(context.Context, *apiv1.GetAuditTargetRequest) (*apiv1.AuditTarget, error) {
	return new(apiv1.AuditTarget), nil
}

func (s *lyingService) GetRunLogs(ctx context.Context, request *apiv1.GetRunLogsRequest) (*apiv1.GetRunLogsResponse, error) {
	logs, err := s.honest.GetRunLogs(ctx, request)
	return &apiv1.GetRunLogsResponse{Streams: logs.GetStreams()}, err
}

func (s *lyingService) GetRelay(context.Context, *apiv1.GetRelayRequest) (*apiv1.Relay, error) {
	return nil, connect.NewError(connect.CodeNotFound, errors.New("no such relay"))
}

// startLying makes the liar answer with a lyingService until the test ends. Each response has a mark from the far future.
func (n *lyingNetwork) startLying(t *testing.T, alterUpdate func(*lyingService, *apiv1.WatchUpdate)) *lyingService {
	service := &lyingService{honest: newRawClient(n.Cluster, n.getHonestID()), liar: n.GetMember(n.liarID), forgedKey: identity.GenerateKey().Public().Bytes()}
	service.alterUpdate = func(update *apiv1.WatchUpdate) { alterUpdate(service, update) }
	_, handler := apiv1connect.NewLedgerServiceHandler(service)
	n.lyingHandler.Store(new(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(rpc.HistoryHeader, rpc.HistoryMark{LineageID: 1, LineageStartedAt: 1 << 60, RecordCount: 1 << 60}.Encode())
		service.callCount.Add(1)
		handler.ServeHTTP(writer, request)
	})))
	t.Cleanup(func() { n.lyingHandler.Store(nil) })
	return service
}

// newMisledClient returns a client that asks the liar first.
func (n *lyingNetwork) newMisledClient() *client.Client {
	return n.NewClientWith(client.Config{PreferredNode: n.liarID})
}

func (n *lyingNetwork) lieInAnswers(t *testing.T) {
	liar := n.startLying(t, nil)
	recipient := identity.GenerateKey().Public()
	for name, check := range map[string]func(*client.Client){
		"acknowledgement": func(ledger *client.Client) {
			_, err := ledger.Submit(n.NewContext(), n.AdminKey, ledgertest.NewTransfer(recipient, 7))
			require.NoError(t, err)
			balance, err := newDirectClient(n.Cluster, n.getHonestID()).GetBalance(n.NewContext(), recipient)
			require.NoError(t, err)
			require.EqualValues(t, 7, balance)
		},
		"rejection": func(ledger *client.Client) {
			_, err := ledger.Submit(n.NewContext(), n.AdminKey, ledgertest.NewTransfer(recipient, 2*ledgertest.AdminBalance))
			require.Equal(t, transaction.InsufficientFunds, client.GetRejectionCode(err))
		},
		"members and marks": func(ledger *client.Client) {
			for range 2 {
				_, err := ledger.GetNetwork(n.NewContext())
				require.NoError(t, err)
			}
			require.Len(t, ledger.Members(), n.nodeCount)
			require.Zero(t, ledger.GetRestoreCount())
		},
		"route": func(ledger *client.Client) {
			route, err := ledger.GetStreamRoute(n.NewContext(), 1)
			require.NoError(t, err)
			require.Equal(t, n.publisherKey.Public().Bytes(), route.PublisherKey)
		},
		"audit target": func(ledger *client.Client) {
			target, err := ledger.GetAuditTarget(n.NewContext(), 1)
			require.NoError(t, err)
			require.NotNil(t, target.Relay)
		},
		"run logs": func(ledger *client.Client) {
			logs, err := ledger.GetRunLogs(n.NewContext(), &apiv1.GetRunLogsRequest{StreamIds: []uint32{1}})
			require.NoError(t, err)
			require.Len(t, logs.Streams, 1)
			require.WithinDuration(t, time.Now(), time.UnixMilli(logs.TimeMs), time.Minute)
		},
		"missing record": func(ledger *client.Client) {
			_, err := ledger.GetRelay(n.NewContext(), 1)
			require.NoError(t, err)
		},
	} {
		previousCount := liar.callCount.Load()
		check(n.newMisledClient())
		require.Greater(t, liar.callCount.Load(), previousCount, "%s: the liar was not asked", name)
	}
}

// requireCorrectView runs a sponsor's view that starts at the liar, until it shows a stream that is created meanwhile.
func (n *lyingNetwork) requireCorrectView(t *testing.T, name string, alterUpdate func(*lyingService, *apiv1.WatchUpdate)) {
	var updateCount atomic.Int32
	launchTimeMs := n.GetStatus().LaunchTimeMs
	n.startLying(t, func(service *lyingService, update *apiv1.WatchUpdate) {
		updateCount.Add(1)
		alterUpdate(service, update)
	})
	ledger := n.newMisledClient()
	config := view.Config{Client: ledger, Filter: view.NewSponsorFilter(n.sponsor.ServiceKey.Public()), CachePath: filepath.Join(t.TempDir(), "view")}
	sponsorView := runView(t, config)
	n.WaitUntil("the liar has sent an update", func() bool { return updateCount.Load() > 0 })
	streamID, createdAtMs := n.addStream(name), time.Now().UnixMilli()
	_, err := sponsorView.WaitUntil(n.NewContext(), func(snapshot *view.Snapshot) bool {
		require.Len(t, snapshot.Members, n.nodeCount)
		for _, route := range snapshot.Routes {
			require.Equal(t, n.publisherKey.Public().Bytes(), route.PublisherKey)
		}
		require.Less(t, snapshot.Status.TimeMs, time.Now().Add(time.Minute).UnixMilli())
		require.Equal(t, launchTimeMs, snapshot.Status.LaunchTimeMs)
		require.Less(t, snapshot.Status.ActiveRelayCount, uint32(100))
		require.WithinDuration(t, time.Now(), sponsorView.Now(), time.Minute)
		return snapshot.Routes[streamID] != nil && snapshot.Status.TimeMs > createdAtMs
	})
	require.NoError(t, err)
	require.Len(t, ledger.Members(), n.nodeCount)
}

func TestLyingNodeMisleadsNoClientAndNoView(t *testing.T) {
	t.Parallel()
	runWithEachLiar(t, func(t *testing.T, n *lyingNetwork) {
		t.Run("answers", n.lieInAnswers)
		var firstStatus atomic.Pointer[apiv1.NetworkStatus]
		for name, alterUpdate := range map[string]func(*lyingService, *apiv1.WatchUpdate){
			"forged-key": func(service *lyingService, update *apiv1.WatchUpdate) {
				for _, route := range update.Routes {
					route.PublisherKey = service.forgedKey
				}
			},
			"forged-members": func(service *lyingService, update *apiv1.WatchUpdate) {
				update.Members = []*apiv1.LedgerMember{service.liar}
			},
			"withheld-change": func(_ *lyingService, update *apiv1.WatchUpdate) {
				if !update.ReplacesAll {
					update.Routes = nil
				}
			},
			"future-time": func(_ *lyingService, update *apiv1.WatchUpdate) { update.Status.TimeMs += time.Hour.Milliseconds() },
			"frozen-time": func(_ *lyingService, update *apiv1.WatchUpdate) {
				firstStatus.CompareAndSwap(nil, update.Status)
				update.Status = firstStatus.Load()
			},
			"early-launch": func(_ *lyingService, update *apiv1.WatchUpdate) {
				update.Status.LaunchTimeMs -= time.Hour.Milliseconds()
			},
			"forged-figure": func(_ *lyingService, update *apiv1.WatchUpdate) { update.Status.ActiveRelayCount = 1000 },
		} {
			t.Run(name, func(t *testing.T) { n.requireCorrectView(t, name, alterUpdate) })
		}
	})
}

func TestGenesisClientFindsTheMembersThroughOneFounder(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, ledgertest.Config{NodeCount: 3})
	added := cluster.ReplaceMember(3)
	cluster.WaitUntilServing(added)
	cluster.WaitUntil("the removed node leaves consensus", func() bool { return !cluster.GetNodeStatus(3).GetServing() })
	cluster.StopNode(3)
	cluster.StopNode(2)

	_, err := cluster.NewClient(identity.PrivateKey{}).Submit(cluster.NewContext(), cluster.AdminKey, ledgertest.NewTransfer(identity.GenerateKey().Public(), 1))
	require.NoError(t, err)
	snapshot, err := runView(t, view.Config{Client: cluster.NewClient(identity.PrivateKey{}), Filter: new(apiv1.WatchFilter)}).WaitUntilReady(cluster.NewContext())
	require.NoError(t, err)
	require.EqualValues(t, added, snapshot.Members[2].Id)
}

func TestViewFollowsMembersThatSentTheSponsorAtDifferentTimes(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, ledgertest.Config{NodeCount: 3})
	var warnings bytes.Buffer
	sponsorView := view.New(view.Config{
		Client: n.NewClientWith(client.Config{PreferredNode: 1}), Filter: view.NewSponsorFilter(n.sponsor.ServiceKey.Public()), Logger: slog.New(slog.NewTextHandler(&warnings, nil)),
	})
	stop := runInBackground(t, func(ctx context.Context) { _ = sponsorView.Run(ctx) })
	_, err := sponsorView.WaitUntilReady(n.NewContext())
	require.NoError(t, err)
	n.Submit(n.sponsor.ServiceKey, transaction.NewBody(&apiv1.ReportAudiences{}))
	n.StopNode(1)
	streamID := n.addStream("later")
	snapshot, err := sponsorView.WaitUntil(n.NewContext(), func(snapshot *view.Snapshot) bool { return snapshot.Routes[streamID] != nil })
	require.NoError(t, err)
	stop()
	require.Empty(t, snapshot.GetOwnSponsor().IssuerHeartbeatsMs)
	require.NotContains(t, warnings.String(), "do not show the same state")
}
