package covert

import (
	"bytes"
	"context"
	"crypto/tls"
	"math/rand/v2"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/issuerclient"
	"github.com/streamjury/streamjury/internal/transport"
)

const (
	issuerTimeout = 5 * time.Second
	// maxSponsorCount bounds the sponsors whose last working issuer an auditor remembers.
	maxSponsorCount = 256
)

// remoteIssuers uses one issuer shard of each sponsor until it fails, so that an auditor holds one connection to it.
type remoteIssuers struct {
	pool *issuerclient.Pool
	// addresses is keyed by service key.
	addresses *lru.Cache[identity.PublicKey, string]
}

func newRemoteIssuers(dial transport.DialFunc, certificate tls.Certificate) *remoteIssuers {
	addresses, _ := lru.New[identity.PublicKey, string](maxSponsorCount) // It fails only for a size below 1.
	return &remoteIssuers{pool: issuerclient.NewPool(dial, certificate), addresses: addresses}
}

// chooseAddress returns the shard that answered last, or else that of a random stream. target must have a stream
// with serviceKey.
func (r *remoteIssuers) chooseAddress(serviceKey identity.PublicKey, target *apiv1.AuditTarget) string {
	if address, isKnown := r.addresses.Get(serviceKey); isKnown {
		return address
	}
	var addresses []string
	for _, stream := range target.GetStreams() {
		if bytes.Equal(stream.GetServiceKey(), serviceKey[:]) {
			addresses = append(addresses, stream.GetIssuerAddress())
		}
	}
	return addresses[rand.IntN(len(addresses))]
}

func (r *remoteIssuers) forgetAddress(serviceKey identity.PublicKey) { r.addresses.Remove(serviceKey) }

func (r *remoteIssuers) requestTickets(ctx context.Context, address string, serviceKey identity.PublicKey, request *apiv1.IssueAuditTicketsRequest,
) (*apiv1.IssueAuditTicketsResponse, error) {
	requestContext, cancel := context.WithTimeout(ctx, issuerTimeout)
	defer cancel()
	response, err := r.pool.GetClient(address, serviceKey).IssueAuditTickets(requestContext, request)
	if err == nil {
		r.addresses.Add(serviceKey, address)
	} else if ctx.Err() == nil {
		r.forgetAddress(serviceKey)
	}
	return response, err
}
