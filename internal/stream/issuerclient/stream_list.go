package issuerclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const (
	// MaxListedStreams bounds the streams that one wildcard selects, so that their names fit into maxResponseSize.
	MaxListedStreams = 1 << 14
	// MinListingDelay is the least time between two listings of a wildcard.
	MinListingDelay = 2 * time.Second
)

// ErrTooManyStreams reports a wildcard that selects more than MaxListedStreams.
var ErrTooManyStreams = errors.New("too many streams")

// errStaleListing makes callAnyIssuer ask another issuer.
var errStaleListing = errors.New("the issuer has no contact with the ledger")

// Lister lists the streams of one wildcard, from one goroutine at a time.
type Lister struct {
	pool              *Pool
	source            source
	trust             Trust
	fallbackAddresses []string
	// lastAddress has answered the previous listing.
	lastAddress string
}

// NewLister takes the arguments of NewSession and Session.SetSource, and opens no connection.
func (p *Pool) NewLister(address string, pinnedKey identity.PublicKey, fallbackAddresses []string, minSerial uint64) *Lister {
	return &Lister{pool: p, source: source{address, pinnedKey}, trust: Trust{ServiceKey: pinnedKey, SponsorKey: pinnedKey, MinSerial: minSerial}, fallbackAddresses: fallbackAddresses}
}

// ListStreams returns the first answer that is not stale, and otherwise the names of all stale ones. It starts with another issuer
// than the last time, because one notices the loss of the ledger only after seconds. Its errors are those of Session.RequestGrant,
// and ErrTooManyStreams.
func (l *Lister) ListStreams(ctx context.Context, request *apiv1.ListAdmittedStreamsRequest) (*apiv1.ListAdmittedStreamsResponse, error) {
	var stale *apiv1.ListAdmittedStreamsResponse
	addresses := l.pool.rankAddresses(slices.Concat(l.pool.listAddresses(l.source), l.fallbackAddresses), l.lastAddress)
	response, err := callAnyIssuer(addresses, func(address string) (*apiv1.ListAdmittedStreamsResponse, error) {
		ctx := ctx
		if stale != nil {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, comparisonTimeout)
			defer cancel()
		}
		response, err := l.callIssuer(ctx, address, request)
		if response.GetStale() {
			response.Names, stale = append(response.Names, stale.GetNames()...), response
			return nil, errStaleListing
		}
		return response, err
	})
	if err != nil && stale != nil {
		return stale, nil
	}
	return response, err
}

func (l *Lister) callIssuer(ctx context.Context, address string, request *apiv1.ListAdmittedStreamsRequest) (*apiv1.ListAdmittedStreamsResponse, error) {
	response, err := Call(ctx, l.pool, Issuer{Address: address, Trust: l.trust}, apiv1connect.IssuerServiceClient.ListAdmittedStreams, request)
	if refusal, isRefused := errors.AsType[*connect.Error](err); isRefused && refusal.Code() == connect.CodeOutOfRange {
		return nil, fmt.Errorf("%w: %s", ErrTooManyStreams, refusal.Message())
	} else if err != nil {
		return nil, classifyError(err, nil)
	}
	l.lastAddress = address
	l.pool.recordAddresses(l.source, response.GetIssuerAddresses(), response.GetStale())
	return response, nil
}
