package view

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/platform/transport"
)

// pipeListener accepts in-memory connections, which let synctest's clock advance.
type pipeListener struct {
	connections chan net.Conn
	closed      <-chan struct{}
}

func (l pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (pipeListener) Close() error   { return nil }
func (pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

// fakeLedger serves every node that answers. Before the current update it sends one that still lags, and then answers the query.
type fakeLedger struct {
	apiv1connect.UnimplementedLedgerServiceHandler
	initial     *apiv1.Genesis
	status      *apiv1.NetworkStatus
	updateDelay time.Duration
	onKeepAlive func()
}

func (l fakeLedger) GetNetwork(ctx context.Context, _ *apiv1.GetNetworkRequest) (*apiv1.Network, error) {
	return &apiv1.Network{Status: l.status, Members: l.initial.Members}, retry.Sleep(ctx, l.updateDelay/2)
}

func (l fakeLedger) KeepAlive(context.Context, *apiv1.KeepAliveRequest) (*apiv1.KeepAliveResponse, error) {
	l.onKeepAlive()
	return &apiv1.KeepAliveResponse{}, nil
}

func (l fakeLedger) Watch(ctx context.Context, _ *apiv1.WatchRequest, stream *connect.ServerStream[apiv1.WatchUpdate]) error {
	lagging := &apiv1.NetworkStatus{TimeMs: l.status.TimeMs - time.Hour.Milliseconds()/2, SealedRound: l.status.SealedRound / 2}
	return errors.Join(stream.Send(&apiv1.WatchUpdate{Version: 2, Status: lagging}), retry.Sleep(ctx, l.updateDelay),
		stream.Send(&apiv1.WatchUpdate{Version: 3, Status: l.status}), retry.Sleep(ctx, time.Hour))
}

// measureFirstKeepalive starts a relay whose view is an hour old, and returns the simulated time until a node has its keepalive.
func measureFirstKeepalive(t *testing.T, parameters *apiv1.Parameters, isPreferredNodeSilent bool, updateDelay time.Duration) (delay time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		var tasks sync.WaitGroup
		t.Cleanup(tasks.Wait)
		startedAt := time.Now()
		pending, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		initial, listeners := &apiv1.Genesis{Parameters: parameters}, map[string]pipeListener{}
		_, handler := apiv1connect.NewLedgerServiceHandler(fakeLedger{
			initial: initial, status: &apiv1.NetworkStatus{TimeMs: startedAt.UnixMilli(), SealedRound: 1_000_000}, updateDelay: updateDelay, onKeepAlive: cancel,
		}, rpc.WithCodec())
		for id := uint64(1); id <= 3; id++ {
			key, address := client.GenerateKey(), fmt.Sprint("127.0.0.1:", id)
			initial.Members = append(initial.Members, &apiv1.LedgerMember{Id: id, NodeKey: key.Public().Bytes(), ApiAddress: address})
			listener := pipeListener{make(chan net.Conn), t.Context().Done()}
			if listeners[address] = listener; id == 1 && isPreferredNodeSilent {
				continue
			}
			certificate, err := transport.NewCertificate(key)
			require.NoError(t, err)
			config := transport.NewServerConfig(certificate)
			config.NextProtos = []string{"h2"}
			server := &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)}
			tasks.Go(func() { _ = server.Serve(tls.NewListener(listener, config)) })
		}
		dialPipe := func(ctx context.Context, _, address string) (net.Conn, error) {
			clientEnd, serverEnd := net.Pipe()
			select {
			case listeners[address].connections <- serverEnd:
				return clientEnd, nil
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		key := client.GenerateKey()
		ledger, err := client.New(client.Config{Genesis: initial, Key: key, PreferredNode: 1, Dial: dialPipe})
		require.NoError(t, err)
		defer ledger.Close()
		returning := New(Config{Client: ledger, Filter: NewRelayFilter(key.Public()), Logger: slog.New(slog.DiscardHandler)})
		returning.publishUpdate(&apiv1.WatchUpdate{
			Version: 1, Relay: &apiv1.Relay{Id: 1}, Status: &apiv1.NetworkStatus{TimeMs: startedAt.Add(-time.Hour).UnixMilli(), SealedRound: 1},
		})
		tasks.Go(func() { _ = returning.Run(t.Context()) })
		<-pending.Done()
		delay = time.Since(startedAt)
		synctest.Wait()
	})
	return delay
}

// The ledger pays one presence interval before a return's keepalive. The timeout of the view's query is that long too.
func TestReturningRelayPassesASilentNodeWithinThePaidInterval(t *testing.T) {
	for _, epochLength := range []time.Duration{10 * time.Second, 2 * time.Minute, time.Hour} {
		parameters := genesis.NewParameters(epochLength)
		require.Less(t, measureFirstKeepalive(t, parameters, true, 0), genesis.GetPresenceInterval(parameters), "epochs of %v", epochLength)
	}
}

func TestUpdateThatEndsALagTriggersAKeepalive(t *testing.T) {
	parameters := genesis.NewParameters(time.Minute)
	updateDelay := genesis.GetPresenceInterval(parameters) / 10
	require.Equal(t, updateDelay, measureFirstKeepalive(t, parameters, false, updateDelay))
}
