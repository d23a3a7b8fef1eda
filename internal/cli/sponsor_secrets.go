package cli

import (
	"bytes"
	"maps"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/keyescrow"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// storeReplacedSecrets gives serviceKey the payload secrets under which relays may still retain the sponsor's batches.
func (s *session) storeReplacedSecrets(sponsorKey identity.PrivateKey, id protocol.SponsorID, serviceKey identity.PublicKey) error {
	escrowedKeys, err := s.listRecentlyReplacedKeys(id, serviceKey)
	if err != nil || len(escrowedKeys) == 0 {
		return err
	}
	publisherKeys, err := s.listPublisherKeys(id)
	if err != nil {
		return err
	}
	var index uint32
	for _, escrowed := range escrowedKeys {
		replacedKey, _ := identity.NewPublicKey(escrowed.GetServiceKey()) // An invalid key matches no ciphertext.
		agreementKey, err := keyescrow.DecryptServiceKey(escrowed.GetCiphertext(), sponsorKey, replacedKey)
		if err != nil {
			s.newLogger().Warn("the payload secrets of a replaced service key cannot be recovered from the ledger", "error", err)
			continue
		}
		ciphertexts, err := keyescrow.EncryptSecrets(agreementKey, replacedKey, publisherKeys, serviceKey)
		if err != nil {
			return err
		}
		for _, ciphertext := range ciphertexts {
			if _, err := s.submit(sponsorKey, &apiv1.StoreReplacedSecrets{ServiceKey: serviceKey.Bytes(), Index: index, Ciphertext: ciphertext}); err != nil {
				return err
			}
			index++
		}
	}
	return nil
}

// listRecentlyReplacedKeys returns the escrowed keys, other than serviceKey, that were replaced within the retention time.
func (s *session) listRecentlyReplacedKeys(id protocol.SponsorID, serviceKey identity.PublicKey) ([]*apiv1.EscrowedKey, error) {
	network, err := s.getNetwork()
	if err != nil || network.GetStatus().GetRulesVersion() < keyescrow.MinRulesVersion {
		return nil, err
	}
	escrow, err := query(s, (*client.Client).GetKeyEscrow, id)
	if err != nil {
		return nil, err
	}
	oldestMs := network.GetStatus().GetTimeMs() - wire.GetRetentionTime(protocol.GetEpochLength(s.ledger.Genesis().GetParameters())).Milliseconds()
	return slices.DeleteFunc(escrow.GetKeys(), func(escrowed *apiv1.EscrowedKey) bool {
		return escrowed.GetReplacedAtMs() < oldestMs || bytes.Equal(escrowed.GetServiceKey(), serviceKey[:])
	}), nil
}

// listPublisherKeys returns the current and previous keys of the sponsor's streams. Relays retain closed streams too.
func (s *session) listPublisherKeys(id protocol.SponsorID) ([]identity.PublicKey, error) {
	keys := map[identity.PublicKey]bool{}
	for stream, err := range listItems(s, (*client.Client).ListStreams, &apiv1.ListStreamsRequest{SponsorId: uint32(id)}, (*apiv1.ListStreamsResponse).GetStreams) {
		if err != nil {
			return nil, err
		}
		for _, encoded := range [][]byte{stream.GetSettings().GetPublisherKey(), stream.GetPreviousPublisherKey()} {
			if key, err := identity.NewPublicKey(encoded); err == nil {
				keys[key] = true
			}
		}
	}
	return slices.Collect(maps.Keys(keys)), nil
}
