package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

func TestSilentMemberIsNotAskedAgainWhileTwoOthersAnswer(t *testing.T) {
	t.Parallel()
	newRefusingNode := func(delay time.Duration) fakeNode {
		return fakeNode{getNetwork: func(context.Context) error {
			time.Sleep(delay)
			return connect.NewError(connect.CodeNotFound, errors.New("no such record"))
		}}
	}
	var silentRequestCount atomic.Int32
	silent := fakeNode{getNetwork: func(ctx context.Context) error {
		silentRequestCount.Add(1)
		<-ctx.Done()
		return ctx.Err()
	}}
	ledger := newClient(t, newRefusingNode(200*time.Millisecond), newRefusingNode(0), silent)
	const callCount, maxSilentRequestCount = 5, 2
	for range callCount {
		_, err := ledger.GetNetwork(t.Context())
		require.ErrorIs(t, err, client.ErrNotFound)
	}
	var violation error
	if count := silentRequestCount.Load(); count > maxSilentRequestCount {
		violation = fmt.Errorf("the silent member got %d requests in %d calls, expected at most %d", count, callCount, maxSilentRequestCount)
	}
	expectedfailure.Require(t, "silent-member-delays-each-query", violation, "the silent member got")
}
