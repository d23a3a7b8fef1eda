package issuer

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
)

// getPeer returns the sponsor's issuer at address.
func (i *Issuer) getPeer(address string) issuerclient.Issuer {
	return issuerclient.Issuer{Address: address, Trust: issuerclient.Trust{ServiceKey: i.config.ServiceKey.Public()}}
}

// authenticatePeer returns an error unless the caller has the sponsor's service key.
func (i *Issuer) authenticatePeer(ctx context.Context) error {
	if caller, err := transport.GetCallerKey(ctx); err != nil || caller != i.config.ServiceKey.Public() {
		return connect.NewError(connect.CodePermissionDenied, errors.New("the client certificate is not the sponsor's service key"))
	}
	return nil
}
