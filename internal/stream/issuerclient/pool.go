// Package issuerclient holds authenticated, shared connections to ticket issuers, for subscribers and auditors.
package issuerclient

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"hash/maphash"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/platform/overload"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const (
	// MaxAuditTicketsPerRequest bounds the subscriber keys of one IssueAuditTickets call, over all its orders.
	MaxAuditTicketsPerRequest = 1024
	// maxIssuerCount bounds the issuers that one pool stays connected to.
	maxIssuerCount = 256
	// A subscriber's requests to issuers that do not answer are bounded by retryBurst at once, and then one in each retryInterval.
	retryBurst    = 8
	retryInterval = time.Second
	// failureLifetime is how long a failure lowers an issuer's rank.
	failureLifetime = time.Minute
	// minSilentDuration is the wait after which a request that its caller abandons lowers the issuer's rank too.
	minSilentDuration = tlsDelay
)

// Issuer locates and authenticates one issuer.
type Issuer struct {
	Address string
	Trust   Trust
	// IsRenewal selects a connection and a retry delay apart from those of joins.
	IsRenewal bool
}

// getSponsor returns what all issuers of the sponsor have in common.
func (i Issuer) getSponsor() Issuer { return Issuer{Trust: i.Trust, IsRenewal: i.IsRenewal} }

// source is the issuer's address and the pinned key of a stream's URL. One key may be a sponsor's in several networks.
type source struct {
	address   string
	pinnedKey identity.PublicKey
}

// Pool keeps one connection for each issuer. It is safe for concurrent use.
type Pool struct {
	dial         transport.DialFunc
	certificates []tls.Certificate
	connections  *lru.Cache[Issuer, *issuerConnection]
	// retryTimes holds, by Issuer.getSponsor, the end of the delay that an overloaded issuer has asked for.
	retryTimes *lru.Cache[Issuer, time.Time]
	// failureTimes holds, by address, when an issuer last left a request unanswered or refused it as overloaded.
	failureTimes *lru.Cache[string, time.Time]
	// registeredAddresses holds the sponsor's issuers, as the latest grant or listing has named them.
	registeredAddresses *lru.Cache[source, []string]
	// silences is keyed by Issuer.getSponsor.
	silences  *lru.Cache[Issuer, *retry.Silence]
	seed      maphash.Seed
	datagrams datagramPath
	// budget is nil for a daemon, whose requests follow a schedule.
	budget *retry.Budget
}

// NewPool returns an empty pool. An auditor passes its certificate; a subscriber passes none.
func NewPool(dial transport.DialFunc, certificate ...tls.Certificate) *Pool {
	pool := &Pool{dial: dial, certificates: certificate, seed: maphash.MakeSeed()}
	// These fail only for a size below 1.
	pool.connections, _ = lru.NewWithEvict(maxIssuerCount, func(_ Issuer, connection *issuerConnection) { connection.http.CloseIdleConnections() })
	pool.retryTimes, _ = lru.New[Issuer, time.Time](maxIssuerCount)
	pool.failureTimes, _ = lru.New[string, time.Time](maxIssuerCount)
	pool.registeredAddresses, _ = lru.New[source, []string](maxIssuerCount)
	pool.silences, _ = lru.New[Issuer, *retry.Silence](maxIssuerCount)
	if len(certificate) == 0 {
		pool.budget = &retry.Budget{Burst: retryBurst, Interval: retryInterval}
	}
	return pool
}

// Call sends request through method once few others are in flight to the issuer; the timeout starts after that wait.
// A call that waited behind an unanswered one fails with its error, so that a dead issuer costs all of them one timeout.
// During a subscriber's retry delay it fails at once, with an error that overload.FindRefusal recognizes.
func Call[Request, Response any](ctx context.Context, pool *Pool, issuer Issuer,
	method func(apiv1connect.IssuerServiceClient, context.Context, *Request) (*Response, error), request *Request,
) (response *Response, err error) {
	connection := pool.getConnection(issuer)
	err = connection.runRequest(ctx, pool.budget, func() error { return pool.checkRetryDelay(issuer) }, func(ctx context.Context) (err error) {
		sentAt := time.Now()
		if response, err = method(connection.client, ctx, request); err != nil && ctx.Err() != nil && time.Since(sentAt) >= minSilentDuration {
			pool.failureTimes.Add(issuer.Address, time.Now())
		}
		if refusal := overload.FindRefusal(err); refusal != nil && pool.budget != nil && refusal.RetryDelay > pool.getRetryDelay(issuer) {
			pool.retryTimes.Add(issuer.getSponsor(), time.Now().Add(refusal.RetryDelay))
			pool.failureTimes.Add(issuer.Address, time.Now())
		}
		return err
	})
	if err != nil && ctx.Err() == nil && !connection.isAnswering.Load() && overload.FindRefusal(err) == nil {
		pool.failureTimes.Add(issuer.Address, time.Now())
	}
	return response, err
}

// recordAddresses keeps what a current issuer has named over the addresses of a stale one.
func (p *Pool) recordAddresses(origin source, addresses []string, isStale bool) {
	if len(addresses) > 0 && (!isStale || !p.registeredAddresses.Contains(origin)) {
		p.registeredAddresses.Add(origin, addresses)
	}
}

// listAddresses returns the address of origin, and those that the pool has learned through it.
func (p *Pool) listAddresses(origin source) []string {
	registered, _ := p.registeredAddresses.Get(origin)
	return append([]string{origin.address}, registered...)
}

// rankAddresses returns the distinct addresses in the pool's own random order, so that clients spread over the issuers and
// one client's subscriptions share requests. Those of deferred follow, and then those that have failed recently, the latest failure last.
func (p *Pool) rankAddresses(addresses []string, deferred ...string) []string {
	oldest := time.Now().Add(-failureLifetime)
	getRecency := func(address string) time.Duration {
		failedAt, _ := p.failureTimes.Peek(address)
		return max(0, failedAt.Sub(oldest))
	}
	return slices.Compact(slices.SortedFunc(slices.Values(addresses), func(left, right string) int {
		return cmp.Or(cmp.Compare(getRecency(left), getRecency(right)), cmp.Compare(slices.Index(deferred, left), slices.Index(deferred, right)),
			cmp.Compare(maphash.String(p.seed, left), maphash.String(p.seed, right)))
	}))
}

func (p *Pool) getRetryDelay(issuer Issuer) time.Duration {
	retryAt, _ := p.retryTimes.Peek(issuer.getSponsor())
	return max(0, time.Until(retryAt))
}

func (p *Pool) checkRetryDelay(issuer Issuer) error {
	if delay := p.getRetryDelay(issuer); delay > 0 {
		return fmt.Errorf("an issuer of the sponsor has refused a request: %w", &overload.BusyError{RetryDelay: delay})
	}
	return nil
}

func (p *Pool) getConnection(issuer Issuer) *issuerConnection {
	if connection, exists := p.connections.Get(issuer); exists {
		return connection
	}
	connection := newIssuerConnection(issuer, p.dial, p.certificates)
	if p.budget != nil {
		added := new(retry.Silence)
		shared, _, _ := p.silences.PeekOrAdd(issuer.getSponsor(), added)
		connection.silence = cmp.Or(shared, added)
	}
	if existing, exists, _ := p.connections.PeekOrAdd(issuer, connection); exists {
		return existing
	}
	return connection
}

// CheckHandshake reports whether a process with serviceKey listens at address.
func (p *Pool) CheckHandshake(ctx context.Context, serviceKey identity.PublicKey, address string) bool {
	secured, err := transport.DialTLS(ctx, p.dial, address, transport.NewClientConfig(serviceKey, p.certificates...))
	if err == nil {
		_ = secured.Close()
	}
	return err == nil
}

// Close closes the idle connections.
func (p *Pool) Close() { p.connections.Purge() }
