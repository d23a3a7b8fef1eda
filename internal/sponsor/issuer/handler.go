package issuer

import (
	"fmt"
	"math"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const (
	// maxRequestBytes holds the largest request for audit tickets.
	maxRequestBytes = 64 << 10
	// maxRequestRate is about what two cores serve, per second.
	maxRequestRate = 20_000
	// sourceWindowS is the time constant, in seconds, with which a source's count of requests decays.
	sourceWindowS = 10
	// maxSourceCount is the number of sources that it takes to use the whole rate.
	maxSourceCount = maxRequestRate * sourceWindowS
)

// NewHandler serves the IssuerService under a transport.HTTPServer.
func (i *Issuer) NewHandler() http.Handler {
	_, handler := apiv1connect.NewIssuerServiceHandler(i, rpc.WithCodec(), rpc.WithRequestLimit(maxRequestBytes))
	limiter := newRequestLimiter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !limiter.admitRequest(i.identifySource(request), time.Now()) {
			http.Error(writer, fmt.Sprintf("more than %d requests a second", maxRequestRate), http.StatusTooManyRequests)
			return
		}
		handler.ServeHTTP(writer, request)
	})
}

// requestSource is the key of a relay or of the sponsor, or else an IPv4 address or an IPv6 /64.
type requestSource struct {
	key    identity.PublicKey
	prefix netip.Prefix
}

func (i *Issuer) identifySource(request *http.Request) requestSource {
	if key, err := transport.GetCallerKey(request.Context()); err == nil && (key == i.config.ServiceKey.Public() || i.auditors.isListed(key)) {
		return requestSource{key: key}
	}
	addressPort, _ := netip.ParseAddrPort(request.RemoteAddr) // Other kinds of address share the zero prefix.
	address := addressPort.Addr().Unmap()
	prefix, _ := address.Prefix(min(64, address.BitLen()))
	return requestSource{prefix: prefix}
}

// requestLimiter gives relays and the sponsor's daemons a bucket of their own, which no number of addresses can empty. The
// emptier a bucket is, the fewer recent requests a source may have, so its last tokens go to the quietest sources.
type requestLimiter struct {
	mutex                 sync.Mutex
	anonymous, identified *rate.Limiter
	sources               *simplelru.LRU[requestSource, recentRequests]
}

type recentRequests struct {
	count     float64
	updatedAt time.Time
}

func newRequestLimiter() *requestLimiter {
	sources, _ := simplelru.NewLRU[requestSource, recentRequests](maxSourceCount, nil) // It fails only for a size below 1.
	return &requestLimiter{anonymous: rate.NewLimiter(maxRequestRate, maxRequestRate), identified: rate.NewLimiter(maxRequestRate, maxRequestRate), sources: sources}
}

func (l *requestLimiter) admitRequest(source requestSource, now time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	bucket := l.identified
	if source.key == (identity.PublicKey{}) {
		bucket = l.anonymous
	}
	recent, _ := l.sources.Get(source)
	count := recent.count * math.Exp(-now.Sub(recent.updatedAt).Seconds()/sourceWindowS)
	l.sources.Add(source, recentRequests{count + 1, now})
	// Above half of the bucket, one source may have the whole rate.
	return count < math.Pow(maxSourceCount, 2*bucket.TokensAt(now)/maxRequestRate) && bucket.AllowN(now, 1)
}
