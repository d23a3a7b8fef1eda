package issuer

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/payloadkey"
	"github.com/streamjury/streamjury/internal/transport"
)

// RestorePayloadSecret implements the RPC of that name. A false secret affects only the caller's own batches.
func (i *Issuer) RestorePayloadSecret(ctx context.Context, request *apiv1.RestorePayloadSecretRequest) (*apiv1.RestorePayloadSecretResponse, error) {
	routes := i.getRoutes()
	publisherKey, err := transport.GetCallerKey(ctx)
	if err != nil || !routes.publisherKeys[publisherKey] {
		return nil, connect.NewError(connect.CodePermissionDenied, errors.New("the client certificate is not the publisher key of an open stream"))
	}
	serviceKey, err := identity.NewPublicKey(request.GetServiceKey())
	if err != nil || len(request.GetSharedKey()) != payloadkey.KeySize {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf(
			"service_key has %d bytes and shared_key %d, expected %d each", len(request.GetServiceKey()), len(request.GetSharedKey()), payloadkey.KeySize))
	}
	if !bytes.Equal(serviceKey[:], routes.GetOwnSponsor().GetPreviousServiceKey()) {
		return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("service_key %s is not the sponsor's previous service key", serviceKey))
	}
	if i.config.SecretStore == nil {
		return nil, connect.NewError(connect.CodeUnimplemented, errors.New("the issuer has no secret store"))
	}
	return &apiv1.RestorePayloadSecretResponse{}, i.config.SecretStore.AddSecret(publisherKey, serviceKey, payloadkey.Key(request.GetSharedKey()))
}
