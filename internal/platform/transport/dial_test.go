package transport_test

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/platform/transport"
)

func TestDialEndsWithinASecondOfAPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		healedAt := time.Now().Add(7500 * time.Millisecond)
		var pendingCount atomic.Int64
		dial := transport.OverlapDials(func(ctx context.Context, _, _ string) (net.Conn, error) {
			pendingCount.Add(1)
			defer pendingCount.Add(-1)
			for backoff := time.Second; time.Now().Before(healedAt); backoff *= 2 {
				if err := retry.Sleep(ctx, backoff); err != nil {
					return nil, err
				}
			}
			socket, _ := net.Pipe()
			return socket, nil
		})
		countAtHeal := make(chan int64, 1)
		time.AfterFunc(time.Until(healedAt), func() { countAtHeal <- pendingCount.Load() })
		_, err := dial(t.Context(), "tcp", "relay")
		require.NoError(t, err)
		require.LessOrEqual(t, time.Since(healedAt), time.Second)
		require.EqualValues(t, 2, <-countAtHeal)
	})
}

func TestSlowPathConnectsAndSurplusConnectionsAreClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		accepted := make(chan net.Conn, 2)
		dial := transport.OverlapDials(func(context.Context, string, string) (net.Conn, error) {
			time.Sleep(1500 * time.Millisecond)
			client, server := net.Pipe()
			accepted <- server
			return client, nil
		})
		_, err := dial(t.Context(), "tcp", "relay")
		require.NoError(t, err)
		first, second := <-accepted, <-accepted
		_, err = second.Read(nil)
		require.ErrorIs(t, err, io.EOF)
		require.NoError(t, first.SetDeadline(time.Time{}), "the returned connection is open")
	})
}

func TestOverlappingDialReturnsARefusalOrItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for delay, expected := range map[time.Duration]error{0: net.ErrClosed, time.Hour: context.DeadlineExceeded} {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			_, err := transport.OverlapDials(func(ctx context.Context, _, _ string) (net.Conn, error) {
				_ = retry.Sleep(ctx, delay)
				return nil, net.ErrClosed
			})(ctx, "tcp", "relay")
			cancel()
			require.ErrorIs(t, err, expected)
		}
	})
}
