package issuer

import (
	"bytes"
	"context"
	"errors"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/keyescrow"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// maintainKeyEscrow escrows the service key, and loads the secrets that the sponsor stores for it, until ctx ends.
func (i *Issuer) maintainKeyEscrow(ctx context.Context) {
	var loadedVersion uint64
	for snapshot := range i.config.View.Follow(ctx) {
		sponsor := snapshot.GetOwnSponsor()
		if snapshot.Status.GetRulesVersion() < keyescrow.MinRulesVersion || !bytes.Equal(sponsor.GetServices().GetServiceKey(), i.config.ServiceKey.Public().Bytes()) {
			continue
		}
		var err error
		if version := sponsor.GetReplacedSecretsVersion(); version != loadedVersion {
			if err = i.loadReplacedSecrets(ctx, sponsor); err == nil {
				loadedVersion = version
			}
		}
		if !sponsor.GetServiceKeyEscrowed() {
			err = errors.Join(err, i.escrowServiceKey(ctx, sponsor))
		}
		if err != nil && retry.Sleep(ctx, secretFetchInterval) == nil {
			i.config.Logger.Warn("a request for the key escrow failed; the ledger's next update repeats it", "error", err)
		}
	}
}

func (i *Issuer) escrowServiceKey(ctx context.Context, sponsor *apiv1.Sponsor) error {
	sponsorKey, err := identity.NewPublicKey(sponsor.GetKey())
	if err != nil {
		return err
	}
	ciphertext, err := keyescrow.EncryptServiceKey(i.config.ServiceKey, sponsorKey)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, i.getTickTimeout())
	defer cancel()
	_, err = i.config.Ledger.Submit(ctx, i.config.ServiceKey, transaction.NewBody(&apiv1.EscrowServiceKey{Ciphertext: ciphertext}))
	return err
}

// loadReplacedSecrets returns only an error of the query. The store saves again by itself.
func (i *Issuer) loadReplacedSecrets(ctx context.Context, sponsor *apiv1.Sponsor) error {
	ctx, cancel := context.WithTimeout(ctx, i.getTickTimeout())
	defer cancel()
	escrow, err := i.config.Ledger.GetKeyEscrow(ctx, protocol.SponsorID(sponsor.GetId()))
	for _, ciphertext := range escrow.GetReplacedSecrets() {
		replacedKey, sharedKeys, err := keyescrow.DecryptSecrets(ciphertext, i.config.ServiceKey)
		if err == nil {
			err = i.config.SecretStore.AddSecrets(replacedKey, sharedKeys)
		}
		if err != nil {
			i.config.Logger.Warn("cannot store the payload secrets of a replaced service key", "error", err)
		}
	}
	return err
}
