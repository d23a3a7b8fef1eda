package node

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

func TestLargeRequestsInProgressShareOneBudget(t *testing.T) {
	// The handler reports the result of its read, and then holds the request until its context ends.
	readErrors := make(chan error)
	var holder quotaHolder
	handler := limitRequestBodies(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, err := io.Copy(io.Discard, request.Body)
		readErrors <- err
		<-request.Context().Done()
	}), func(context.Context) quotaHolder { return holder }, func() {})
	content := make([]byte, rpc.MaxRequestBytes+1)
	startRequest := func(path string, size int) (finish func(), readErr error) {
		ctx, cancel := context.WithCancel(t.Context())
		done := make(chan struct{})
		go func() {
			defer close(done)
			handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPost, path, bytes.NewReader(content[:size])))
		}()
		return func() { cancel(); <-done }, <-readErrors
	}
	runRequest := func(path string, size int) error {
		finish, err := startRequest(path, size)
		finish()
		return err
	}
	const submitPath = apiv1connect.LedgerServiceSubmitProcedure
	require.ErrorAs(t, runRequest(apiv1connect.LedgerServiceSearchProcedure, smallRequestBytes+1), new(*http.MaxBytesError))
	require.ErrorAs(t, runRequest(submitPath, rpc.MaxRequestBytes+1), new(*http.MaxBytesError))

	var finishLast func()
	for range getLargeRequestLimits().shared / rpc.MaxRequestBytes {
		var err error
		finishLast, err = startRequest(submitPath, rpc.MaxRequestBytes)
		require.NoError(t, err)
	}
	require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(runRequest(submitPath, rpc.MaxRequestBytes)))
	require.NoError(t, runRequest(submitPath, smallRequestBytes))
	holder = quotaHolder{key: identity.PublicKey{1}, class: trustedSigner}
	require.NoError(t, runRequest(submitPath, rpc.MaxRequestBytes))
	holder.class = fundedSigner
	require.NoError(t, runRequest(submitPath, 256<<10))
	require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(runRequest(submitPath, rpc.MaxRequestBytes)))
	holder = quotaHolder{}
	finishLast()
	require.NoError(t, runRequest(submitPath, rpc.MaxRequestBytes))
}

func TestLongLifetimeCountsAgainstSignerRate(t *testing.T) {
	countAdmitted := func(lifetime time.Duration) (admittedCount int) {
		now, limiter := time.UnixMilli(1_800_000_000_000), newSignerLimiter(100)
		batch := &submission{
			transactions:    []*apiv1.Transaction{{}},
			checked:         []transaction.Checked{{Body: &apiv1.TransactionBody{ExpiresAtMs: now.Add(lifetime).UnixMilli()}}},
			classes:         []signerClass{fundedSigner},
			selectedIndexes: []int{0},
		}
		for ; ; admittedCount++ {
			if _, isAllowed := limiter.charge(now, now, batch); !isAllowed {
				return admittedCount
			}
		}
	}
	require.Equal(t, 400, countAdmitted(transaction.DefaultLifetime))
	require.Equal(t, 25, countAdmitted(transaction.MaxLifetime))
}
