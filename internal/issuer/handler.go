package issuer

import (
	"fmt"
	"net/http"
	"net/netip"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
)

const (
	// maxRequestBytes holds the largest request for audit tickets.
	maxRequestBytes = 64 << 10
	// maxRequestRate is about what two cores serve, per second.
	maxRequestRate = 20_000
	// maxSourceCount sources together get maxRequestRate while the issuer is overloaded.
	maxSourceCount = 1000
)

// NewHandler serves the IssuerService under a transport.HTTPServer.
func (i *Issuer) NewHandler() http.Handler {
	_, handler := apiv1connect.NewIssuerServiceHandler(i, rpc.WithCodec(), rpc.WithRequestLimit(maxRequestBytes))
	limiter := newRequestLimiter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !limiter.admitRequest(request.RemoteAddr) {
			http.Error(writer, fmt.Sprintf("more than %d requests a second", maxRequestRate), http.StatusTooManyRequests)
			return
		}
		handler.ServeHTTP(writer, request)
	})
}

// requestLimiter keeps the lower half of its bucket for sources within their share. One host could otherwise get every
// juror's ticket request and every withholding receipt refused.
type requestLimiter struct {
	total   *rate.Limiter
	sources *lru.Cache[netip.Prefix, *rate.Limiter]
}

func newRequestLimiter() requestLimiter {
	sources, _ := lru.New[netip.Prefix, *rate.Limiter](10 * maxSourceCount) // It fails only for a size below 1.
	return requestLimiter{total: rate.NewLimiter(maxRequestRate, maxRequestRate), sources: sources}
}

// admitRequest treats an IPv4 address, or an IPv6 /64, as one source.
func (l requestLimiter) admitRequest(remoteAddress string) bool {
	if l.total.Tokens() < maxRequestRate/2 {
		addressPort, _ := netip.ParseAddrPort(remoteAddress) // Other kinds of address share the zero prefix.
		address := addressPort.Addr().Unmap()
		prefix, _ := address.Prefix(min(64, address.BitLen()))
		source, exists := l.sources.Get(prefix)
		if !exists {
			source = rate.NewLimiter(maxRequestRate/maxSourceCount, maxRequestRate/maxSourceCount)
			l.sources.Add(prefix, source)
		}
		if !source.Allow() {
			return false
		}
	}
	return l.total.Allow()
}
