package client_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
)

// slowResponseWriter sends at most 100 KiB/s.
type slowResponseWriter struct{ http.ResponseWriter }

func (w slowResponseWriter) Write(data []byte) (count int, err error) {
	for part := range slices.Chunk(data, 2<<10) {
		if _, err := w.ResponseWriter.Write(part); err != nil {
			return count, err
		}
		w.Flush()
		count += len(part)
		time.Sleep(20 * time.Millisecond)
	}
	return count, nil
}

func (w slowResponseWriter) Flush() { w.ResponseWriter.(http.Flusher).Flush() }

// newLargeKey returns incompressible bytes that take over 5 s through a slowResponseWriter, which exceeds the longest attempt timeout and the watch timeout.
func newLargeKey() []byte {
	key := make([]byte, 512<<10)
	_, _ = rand.Read(key)
	return key
}

func TestQueryCompletesOnALinkThatIsSlowerThanEveryAttempt(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	relay, err := newClient(t, fakeNode{isSlow: true, relay: &apiv1.Relay{NodeKey: newLargeKey()}}).GetRelay(ctx, 1)
	require.NoError(t, err)
	require.Len(t, relay.NodeKey, 512<<10)
}

// slowSocket receives at most 50 KiB/s, so the kernel's buffers fill with what the node has sent.
type slowSocket struct{ net.Conn }

func (s slowSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer[:min(len(buffer), 4<<10)])
	time.Sleep(time.Duration(count) * time.Second / (50 << 10))
	return count, err
}

func TestQueryCompletesBehindTheResponseOfAnAbandonedAttempt(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		return slowSocket{socket}, err
	}
	relay, err := newClientWithDial(t, dial, fakeNode{relay: &apiv1.Relay{NodeKey: newLargeKey()}}).GetRelay(ctx, 1)
	require.NoError(t, err)
	require.Len(t, relay.NodeKey, 512<<10)
}

type closeReportingSocket struct {
	net.Conn
	reportClose func()
}

func (s closeReportingSocket) Close() error {
	s.reportClose()
	return s.Conn.Close()
}

func TestFailoverClosesTheConnectionOfAnAbandonedResponse(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var closeCount atomic.Int32
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		return closeReportingSocket{socket, func() { closeCount.Add(1) }}, err
	}
	ledger := newClientWithDial(t, dial, fakeNode{watch: func(_ context.Context, _ *apiv1.WatchRequest, stream *connect.ServerStream[apiv1.WatchUpdate]) error {
		if closeCount.Load() > 0 {
			return stream.Send(&apiv1.WatchUpdate{Version: 1})
		}
		return errors.Join(stream.Send(&apiv1.WatchUpdate{Sponsors: []*apiv1.Sponsor{{Key: newLargeKey()}}, Continues: true}), errNoQuorum)
	}})
	errDone := errors.New("done")
	require.ErrorIs(t, ledger.Watch(ctx, &apiv1.WatchRequest{}, func(*apiv1.WatchUpdate) error { return errDone }), errDone)
}

func TestWatchStartsOnALinkThatIsSlowerThanItsTimeout(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	node := fakeNode{isSlow: true, watch: func(_ context.Context, _ *apiv1.WatchRequest, stream *connect.ServerStream[apiv1.WatchUpdate]) error {
		sponsors := []*apiv1.Sponsor{{Key: newLargeKey()}}
		return errors.Join(stream.Send(&apiv1.WatchUpdate{Continues: true}), // A part that arrives in time is no progress.
			stream.Send(&apiv1.WatchUpdate{Sponsors: sponsors, Continues: true}), stream.Send(&apiv1.WatchUpdate{Sponsors: sponsors}))
	}}
	errDone := errors.New("done")
	err := newClient(t, node, node).Watch(ctx, &apiv1.WatchRequest{}, func(*apiv1.WatchUpdate) error { return errDone })
	require.ErrorIs(t, err, errDone)
}

func TestWatchAfterAnOutageLeavesANodeThatTurnsSlow(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	var hasFailed atomic.Bool
	node := fakeNode{isSlow: true, watch: func(_ context.Context, request *apiv1.WatchRequest, stream *connect.ServerStream[apiv1.WatchUpdate]) error {
		if !hasFailed.Swap(true) {
			return errNoQuorum
		} else if request.KnownVersion == 1 {
			return stream.Send(&apiv1.WatchUpdate{Version: 3})
		}
		large := &apiv1.WatchUpdate{Version: 2, Sponsors: []*apiv1.Sponsor{{Key: bytes.Repeat(newLargeKey(), 8)}}}
		return errors.Join(stream.Send(&apiv1.WatchUpdate{Version: 1}), stream.Send(large))
	}}
	errDone, lastVersion := errors.New("done"), uint64(0)
	err := newClient(t, node).Watch(ctx, &apiv1.WatchRequest{}, func(update *apiv1.WatchUpdate) error {
		if lastVersion = update.Version; lastVersion > 1 {
			return errDone
		}
		return nil
	})
	require.ErrorIs(t, err, errDone)
	require.EqualValues(t, 3, lastVersion, "version 2 takes 40 s, and version 3 comes only in a new attempt")
}

func TestQueryLeavesASilentNodeAfterEveryNodeHasFailed(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	calls := make(chan struct{}, 100)
	node := fakeNode{pingInterval: 200 * time.Millisecond, getNetwork: func(ctx context.Context) error {
		if calls <- struct{}{}; len(calls) > 2 {
			return connect.NewError(connect.CodeNotFound, errors.New("third call"))
		}
		<-ctx.Done()
		return ctx.Err()
	}}
	_, err := newClient(t, node).GetNetwork(ctx)
	require.ErrorIs(t, err, client.ErrNotFound)
}
