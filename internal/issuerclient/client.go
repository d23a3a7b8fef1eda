// Package issuerclient holds pinned, shared connections to ticket issuers, for subscribers and auditors.
package issuerclient

import (
	"context"
	"crypto/tls"
	"net/http"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/transport"
)

const (
	// MaxAuditTicketsPerRequest bounds the subscriber keys of one IssueAuditTickets call, over all its orders.
	MaxAuditTicketsPerRequest = 1024
	// maxResponseSize holds the largest batch of audit tickets, each with its own 30-relay route.
	maxResponseSize = 16 << 20
	// maxPacedRequests bounds the requests of RunPaced in flight to one issuer. Without it, a slow issuer accumulates
	// every waiting subscription's request, answers each after its timeout, and is sent them all again.
	maxPacedRequests = 4
	// maxIssuerCount bounds the issuers that one pool stays connected to.
	maxIssuerCount = 256
)

type issuerEndpoint struct {
	address    string
	serviceKey identity.PublicKey
}

type issuerConnection struct {
	apiv1connect.IssuerServiceClient
	http  *http.Client
	slots chan struct{}
}

// Pool keeps one HTTP/2 connection for each issuer. It is safe for concurrent use.
type Pool struct {
	dial         transport.DialFunc
	certificates []tls.Certificate
	connections  *lru.Cache[issuerEndpoint, issuerConnection]
}

// NewPool returns an empty pool. An auditor passes its certificate; a subscriber passes none.
func NewPool(dial transport.DialFunc, certificate ...tls.Certificate) *Pool {
	// NewWithEvict fails only for a size below 1.
	connections, _ := lru.NewWithEvict(maxIssuerCount, func(_ issuerEndpoint, connection issuerConnection) {
		connection.http.CloseIdleConnections()
	})
	return &Pool{dial: dial, certificates: certificate, connections: connections}
}

// GetClient returns the client for the issuer at address, which must hold serviceKey.
func (p *Pool) GetClient(address string, serviceKey identity.PublicKey) apiv1connect.IssuerServiceClient {
	return p.getConnection(address, serviceKey)
}

// RunPaced calls request once few others are in flight to the issuer. timeout starts after that wait.
func (p *Pool) RunPaced(ctx context.Context, address string, serviceKey identity.PublicKey, timeout time.Duration,
	request func(context.Context, apiv1connect.IssuerServiceClient) error,
) error {
	connection := p.getConnection(address, serviceKey)
	select {
	case connection.slots <- struct{}{}:
		defer func() { <-connection.slots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return request(ctx, connection)
}

func (p *Pool) getConnection(address string, serviceKey identity.PublicKey) issuerConnection {
	endpoint := issuerEndpoint{address: address, serviceKey: serviceKey}
	if connection, exists := p.connections.Get(endpoint); exists {
		return connection
	}
	httpClient := transport.NewHTTPClient(p.dial, transport.NewClientConfig(serviceKey, p.certificates...))
	connection := issuerConnection{http: httpClient, slots: make(chan struct{}, maxPacedRequests), IssuerServiceClient: apiv1connect.NewIssuerServiceClient(
		httpClient, "https://"+address, rpc.WithCodec(), rpc.WithResponseLimit(maxResponseSize))}
	if existing, exists, _ := p.connections.PeekOrAdd(endpoint, connection); exists {
		return existing
	}
	return connection
}

// Close closes the idle connections.
func (p *Pool) Close() { p.connections.Purge() }
