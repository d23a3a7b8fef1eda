package node

import (
	"context"
	"io"
	"net/http"
	"sync"

	"connectrpc.com/connect"

	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
)

// smallRequestBytes holds any query, and any flag or vote.
const smallRequestBytes = rpc.MaxQueryBytes

// limitRequestBodies ends an upload at its limit. Connect alone would read an oversized body to its end, and would
// buffer any number of requests at once. A request is read before its signers are known, so it is charged to the key of
// its connection.
func limitRequestBodies(next http.Handler, identifyCaller func(context.Context) quotaHolder, onRefuse func()) http.Handler {
	budget := newQuota(getLargeRequestLimits())
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != apiv1connect.LedgerServiceSubmitProcedure {
			request.Body = http.MaxBytesReader(writer, request.Body, smallRequestBytes)
		} else {
			body := &budgetedBody{
				ReadCloser: http.MaxBytesReader(writer, request.Body, rpc.MaxRequestBytes), budget: budget, onRefuse: onRefuse,
				getHolder: sync.OnceValue(func() quotaHolder { return identifyCaller(request.Context()) }),
			}
			defer body.releaseBudget()
			request.Body = body
		}
		next.ServeHTTP(writer, request)
	})
}

// budgetedBody charges bytes as they arrive, so a caller cannot take budget by only announcing a size.
type budgetedBody struct {
	io.ReadCloser
	budget    *quota
	getHolder func() quotaHolder
	onRefuse  func()

	readBytes int
	// releases has one element for each smallRequestBytes that the body holds beyond the first.
	releases []func()
}

func (b *budgetedBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.ReadCloser.Read(buffer)
	for b.readBytes += byteCount; b.readBytes > (1+len(b.releases))*smallRequestBytes; {
		release := b.budget.acquire(b.getHolder(), smallRequestBytes)
		if release == nil {
			b.onRefuse()
			return 0, newError(connect.CodeResourceExhausted, "node holds its limit of %d bytes of large requests", b.budget.limits.shared)
		}
		b.releases = append(b.releases, release)
	}
	return byteCount, err
}

func (b *budgetedBody) releaseBudget() {
	for _, release := range b.releases {
		release()
	}
}
