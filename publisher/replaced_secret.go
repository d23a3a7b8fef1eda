package publisher

import (
	"context"
	"sync"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
)

// secretResendInterval is well below the time for which a subscriber waits for a payload key.
const secretResendInterval = 3 * time.Second

// sendReplacedSecrets gives the issuers the payload secret of a sponsor's previous service key, for as long as relays may
// retain batches under it. An issuer that starts on an empty directory has no other source, and can do so at any time.
func (p *Publisher) sendReplacedSecrets(snapshot *view.Snapshot) {
	issuers := issuerclient.NewPool(p.config.Dial, p.certificate)
	defer issuers.Close()
	var senders sync.WaitGroup
	defer senders.Wait()
	hasSender, isFirstSnapshot := map[identity.PublicKey]bool{}, true
	for previous := (*view.Snapshot)(nil); p.lifetime.Err() == nil || isFirstSnapshot; isFirstSnapshot = false {
		changed, _ := snapshot.DiffRoutes(previous)
		for _, route := range changed {
			replacedKey, err := identity.NewPublicKey(route.GetPreviousServiceKey())
			if err != nil || route.GetKeyChange() == nil || hasSender[replacedKey] {
				continue
			}
			duration := wire.GetRetentionTime(p.epochLength)
			if isFirstSnapshot { // Otherwise this process has used the replaced key until now.
				duration -= p.view.Now().Sub(time.UnixMilli(route.GetKeyChange().GetTimeMs()))
			}
			if duration > 0 {
				hasSender[replacedKey] = true
				senders.Go(func() { p.resendSecret(issuers, route, replacedKey, duration) })
			}
		}
		select {
		case <-snapshot.Superseded():
		case <-p.lifetime.Done():
		}
		previous, snapshot = snapshot, p.view.GetSnapshot()
	}
}

// resendSecret completes its first requests even if the publisher closes meanwhile.
func (p *Publisher) resendSecret(issuers *issuerclient.Pool, route *apiv1.StreamRoute, replacedKey identity.PublicKey, duration time.Duration) {
	secret, err := payloadkey.NewPublisherSecret(p.config.Key, replacedKey)
	if err != nil { // No batch was encrypted for such a key.
		return
	}
	sharedKey := secret.GetSharedKey()
	request := &apiv1.RestorePayloadSecretRequest{ServiceKey: replacedKey.Bytes(), SharedKey: sharedKey[:]}
	ctx, cancel := context.WithTimeout(p.lifetime, duration)
	defer cancel()
	for requestContext := context.WithoutCancel(ctx); ; requestContext = ctx {
		services := p.view.GetSnapshot().Sponsors[protocol.SponsorID(route.GetSponsorId())].GetServices()
		serviceKey, _ := identity.NewPublicKey(services.GetServiceKey()) // An absent key authenticates no issuer.
		var requests sync.WaitGroup
		for _, address := range services.GetIssuerAddresses() {
			requests.Go(func() {
				issuer := issuerclient.Issuer{Address: address, Trust: issuerclient.Trust{ServiceKey: serviceKey}}
				if _, err := issuerclient.Call(requestContext, issuers, issuer, apiv1connect.IssuerServiceClient.RestorePayloadSecret, request); err != nil {
					p.config.Logger.Debug("an issuer did not take the payload secret of the replaced service key", "address", address, "error", err)
				}
			})
		}
		requests.Wait()
		if retry.Sleep(ctx, secretResendInterval) != nil {
			return
		}
	}
}
