package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/client"
)

// newSilentNode counts the requests that it leaves unanswered until their timeout.
func newSilentNode(timeoutCount *atomic.Int32) fakeNode {
	return fakeNode{getAccount: func(ctx context.Context) (uint64, error) {
		start := time.Now()
		if <-ctx.Done(); time.Since(start) > 900*time.Millisecond {
			timeoutCount.Add(1)
		}
		return 0, ctx.Err()
	}}
}

func TestSilentMemberIsNotAwaitedAgainWhileTwoOthersRefuse(t *testing.T) {
	t.Parallel()
	newRefusingNode := func(delay time.Duration) fakeNode {
		return fakeNode{getAccount: func(context.Context) (uint64, error) {
			time.Sleep(delay)
			return 0, connect.NewError(connect.CodeNotFound, errors.New("no such record"))
		}}
	}
	var timeoutCount atomic.Int32
	ledger := newClient(t, newRefusingNode(100*time.Millisecond), newRefusingNode(0), newSilentNode(&timeoutCount))
	for range 5 {
		_, err := ledger.GetBalance(t.Context(), client.PublicKey{})
		require.ErrorIs(t, err, client.ErrNotFound)
	}
	require.LessOrEqual(t, timeoutCount.Load(), int32(1))
}

func TestSilentMemberIsNotAwaitedAgainWhileARecordChanges(t *testing.T) {
	t.Parallel()
	// The first four answers of each call differ.
	var answerCount atomic.Uint64
	changing := fakeNode{getAccount: func(context.Context) (uint64, error) { return min(answerCount.Add(1), 5), nil }}
	var timeoutCount atomic.Int32
	ledger := newClient(t, changing, changing, newSilentNode(&timeoutCount))
	for range 5 {
		answerCount.Store(0)
		balance, err := ledger.GetBalance(t.Context(), client.PublicKey{})
		require.NoError(t, err)
		require.EqualValues(t, 5, balance)
	}
	require.LessOrEqual(t, timeoutCount.Load(), int32(1))
}

func TestDisputeReachesAMemberThatFailedEarlier(t *testing.T) {
	t.Parallel()
	for name, lie := range map[string]error{"balance": nil, "refusal": connect.NewError(connect.CodeNotFound, errors.New("no such record"))} {
		var hasRecovered atomic.Bool
		recovering := fakeNode{getAccount: func(context.Context) (uint64, error) {
			if !hasRecovered.Load() {
				return 0, errNoQuorum
			}
			return 7, nil
		}}
		lying := fakeNode{getAccount: func(context.Context) (uint64, error) {
			if hasRecovered.Load() {
				return 1, lie
			}
			return 7, nil
		}}
		ledger := newClient(t, recovering, lying, fakeNode{getAccount: func(context.Context) (uint64, error) { return 7, nil }})
		for range 2 {
			balance, err := ledger.GetBalance(t.Context(), client.PublicKey{})
			require.NoError(t, err, name)
			require.EqualValues(t, 7, balance, name)
			hasRecovered.Store(true)
		}
	}
}
