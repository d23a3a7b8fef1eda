package issuer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
)

const (
	// secretFetchInterval is well below the time for which a subscriber waits for a payload key.
	secretFetchInterval = 2 * time.Second
	// maxSecretPeers bounds the issuers that are asked at once, and maxFetchedSecrets keeps a request below maxRequestBytes.
	maxSecretPeers    = 8
	maxFetchedSecrets = 1024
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
	sharedKeys := map[identity.PublicKey]payloadkey.Key{publisherKey: payloadkey.Key(request.GetSharedKey())}
	return &apiv1.RestorePayloadSecretResponse{}, i.config.SecretStore.AddSecrets(serviceKey, sharedKeys)
}

// GetPayloadSecrets implements the RPC of that name.
func (i *Issuer) GetPayloadSecrets(ctx context.Context, request *apiv1.GetPayloadSecretsRequest) (*apiv1.GetPayloadSecretsResponse, error) {
	// An issuer that still runs with a replaced key, which may have leaked, gives nothing to that key's holders.
	if caller, err := transport.GetCallerKey(ctx); err != nil || caller != i.config.ServiceKey.Public() || !i.getRoutes().HasSponsorKey(caller[:]) {
		return nil, connect.NewError(connect.CodePermissionDenied, errors.New("the client certificate is not the sponsor's service key"))
	}
	serviceKey, _ := identity.NewPublicKey(request.GetServiceKey()) // An invalid key has no secret.
	response := new(apiv1.GetPayloadSecretsResponse)
	for _, encoded := range request.GetPublisherKeys() {
		publisherKey, _ := identity.NewPublicKey(encoded)
		response.SharedKeys = append(response.SharedKeys, i.config.SecretStore.FindSharedKey(publisherKey, serviceKey))
	}
	return response, nil
}

// fetchMissingSecrets asks other issuers for the secrets of the previous service key that this one lacks, until ctx ends
// or relays no longer retain batches from before this issuer's start.
func (i *Issuer) fetchMissingSecrets(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, wire.GetRetentionTime(i.epochLength))
	defer cancel()
	for retry.Sleep(ctx, secretFetchInterval) == nil {
		routes := i.getRoutes()
		replacedKey, err := identity.NewPublicKey(routes.GetOwnSponsor().GetPreviousServiceKey())
		addresses := routes.getIssuerAddresses()
		if err != nil || len(addresses) < 2 {
			continue
		}
		missing := i.listMissingSecrets(routes, replacedKey)
		var requests sync.WaitGroup
		for _, index := range rand.Perm(len(addresses))[:min(len(addresses), maxSecretPeers)] {
			if index != i.config.ShardIndex {
				requests.Go(func() {
					if err := i.fetchSecrets(ctx, addresses[index], replacedKey, missing); err != nil {
						i.config.Logger.Debug("cannot fetch payload secrets from another issuer", "address", addresses[index], "error", err)
					}
				})
			}
		}
		requests.Wait()
	}
}

// listMissingSecrets returns the publisher keys under which relays may retain batches that this issuer cannot decrypt.
func (i *Issuer) listMissingSecrets(routes *routeTable, replacedKey identity.PublicKey) (missing [][]byte) {
	isChecked, oldestChange := map[identity.PublicKey]bool{}, i.getTime().Add(-wire.GetRetentionTime(i.epochLength))
	for _, route := range routes.Routes {
		if route.GetKeyChange().GetTimeMs() < int64(oldestChange) {
			continue
		}
		for _, encoded := range [][]byte{route.GetPublisherKey(), route.GetPreviousPublisherKey()} {
			if key, err := identity.NewPublicKey(encoded); err == nil && !isChecked[key] {
				if isChecked[key] = true; i.config.SecretStore.FindSharedKey(key, replacedKey) == nil {
					missing = append(missing, encoded)
				}
			}
		}
	}
	return missing
}

func (i *Issuer) fetchSecrets(ctx context.Context, address string, replacedKey identity.PublicKey, publisherKeys [][]byte) error {
	peer := i.getPeer(address)
	for batch := range slices.Chunk(publisherKeys, maxFetchedSecrets) {
		request := &apiv1.GetPayloadSecretsRequest{ServiceKey: replacedKey.Bytes(), PublisherKeys: batch}
		response, err := issuerclient.Call(ctx, i.config.Peers, peer, apiv1connect.IssuerServiceClient.GetPayloadSecrets, request)
		if err != nil {
			return err
		}
		sharedKeys := map[identity.PublicKey]payloadkey.Key{}
		for index, sharedKey := range response.GetSharedKeys() {
			if index < len(batch) && len(sharedKey) == payloadkey.KeySize {
				sharedKeys[identity.PublicKey(batch[index])] = payloadkey.Key(sharedKey)
			}
		}
		if err := i.config.SecretStore.AddSecrets(replacedKey, sharedKeys); err != nil {
			return err
		}
	}
	return nil
}
