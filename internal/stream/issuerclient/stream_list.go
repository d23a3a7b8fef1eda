package issuerclient

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
)

const (
	// MaxListedStreams bounds the streams that one wildcard selects, so that their names fit into maxResponseSize.
	MaxListedStreams = 1 << 14
	// MinListingDelay is the least time between two listings of a wildcard.
	MinListingDelay = 2 * time.Second
)

// ErrTooManyStreams reports a wildcard that selects more than MaxListedStreams.
var ErrTooManyStreams = errors.New("too many streams")

// ListStreams returns the first answer of the issuers at addresses. Its errors are those of Session.RequestGrant, and ErrTooManyStreams.
func (p *Pool) ListStreams(ctx context.Context, trust Trust, addresses []string, request *apiv1.ListAdmittedStreamsRequest) (*apiv1.ListAdmittedStreamsResponse, error) {
	return callAnyIssuer(p.rankAddresses(addresses), func(address string) (*apiv1.ListAdmittedStreamsResponse, error) {
		response, err := Call(ctx, p, Issuer{Address: address, Trust: trust}, apiv1connect.IssuerServiceClient.ListAdmittedStreams, request)
		if refusal, isRefused := errors.AsType[*connect.Error](err); isRefused && refusal.Code() == connect.CodeOutOfRange {
			return nil, fmt.Errorf("%w: %s", ErrTooManyStreams, refusal.Message())
		} else if err != nil {
			return nil, classifyError(err, nil)
		}
		return response, nil
	})
}
