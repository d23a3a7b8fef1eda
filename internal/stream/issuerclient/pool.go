// Package issuerclient holds authenticated, shared connections to ticket issuers, for subscribers and auditors.
package issuerclient

import (
	"context"
	"crypto/tls"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const (
	// MaxAuditTicketsPerRequest bounds the subscriber keys of one IssueAuditTickets call, over all its orders.
	MaxAuditTicketsPerRequest = 1024
	// maxResponseSize holds the largest batch of audit tickets, each with its own route.
	maxResponseSize = 4 << 20
	// maxRequestsInFlight bounds the requests to one issuer. Without it, a slow issuer accumulates every waiting
	// subscription's request, answers each after its timeout, and is sent them all again.
	maxRequestsInFlight = 16
	// maxIssuerCount bounds the issuers that one pool stays connected to.
	maxIssuerCount = 256
	// requestTimeout covers a handshake and a request on a slow path.
	requestTimeout = 5 * time.Second
	// subscriberIdleTimeout frees the issuer's connection slot long before the subscriber's next request, epochs later.
	subscriberIdleTimeout = time.Second
)

// Issuer locates and authenticates one issuer.
type Issuer struct {
	Address string
	Trust   Trust
}

type issuerConnection struct {
	client apiv1connect.IssuerServiceClient
	http   *http.Client
	slots  chan struct{}
	// failure is the error of the latest request if the issuer did not answer it, and otherwise nil.
	failure atomic.Pointer[error]
}

// Pool keeps one HTTP/2 connection for each issuer. It is safe for concurrent use.
type Pool struct {
	dial         transport.DialFunc
	certificates []tls.Certificate
	connections  *lru.Cache[Issuer, *issuerConnection]
}

// NewPool returns an empty pool. An auditor passes its certificate; a subscriber passes none.
func NewPool(dial transport.DialFunc, certificate ...tls.Certificate) *Pool {
	// NewWithEvict fails only for a size below 1.
	connections, _ := lru.NewWithEvict(maxIssuerCount, func(_ Issuer, connection *issuerConnection) {
		connection.http.CloseIdleConnections()
	})
	return &Pool{dial: dial, certificates: certificate, connections: connections}
}

// Call sends request through method once few others are in flight to the issuer; the timeout starts after that wait.
// A call that waited behind an unanswered one fails with its error, so that a dead issuer costs all of them one timeout.
func Call[Request, Response any](ctx context.Context, pool *Pool, issuer Issuer,
	method func(apiv1connect.IssuerServiceClient, context.Context, *Request) (*Response, error), request *Request,
) (*Response, error) {
	connection := pool.getConnection(issuer)
	earlierFailure := connection.failure.Load()
	select {
	case connection.slots <- struct{}{}:
		defer func() { <-connection.slots }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if failure := connection.failure.Load(); failure != nil && failure != earlierFailure {
		return nil, *failure
	}
	requestContext, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := method(connection.client, requestContext, request)
	if err == nil || connect.IsWireError(err) {
		connection.failure.Store(nil)
	} else if ctx.Err() == nil {
		connection.failure.Store(&err)
		connection.http.CloseIdleConnections() // The connection may be half open.
	}
	return response, err
}

func (p *Pool) getConnection(issuer Issuer) *issuerConnection {
	if connection, exists := p.connections.Get(issuer); exists {
		return connection
	}
	config := transport.NewClientConfig(issuer.Trust.ServiceKey, p.certificates...)
	config.VerifyConnection = issuer.Trust.verifyConnection
	httpClient := transport.NewHTTPClient(p.dial, config)
	if len(p.certificates) == 0 {
		httpClient.Transport.(*http.Transport).IdleConnTimeout = subscriberIdleTimeout
	}
	connection := &issuerConnection{http: httpClient, slots: make(chan struct{}, maxRequestsInFlight), client: apiv1connect.NewIssuerServiceClient(
		httpClient, "https://"+issuer.Address, rpc.WithCodec(), rpc.WithResponseLimit(maxResponseSize))}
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
