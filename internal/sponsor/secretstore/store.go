// Package secretstore keeps an issuer's payload secrets across a replacement of the service key.
//
// The new key cannot derive the secrets of the old one, but relays still retain batches under them, and a publisher
// that is cut off from the ledger still uses them. The file also holds the service key's agreement key, for publisher
// keys that the ledger names while the issuer is down, so it is as confidential as the service key.
package secretstore

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/platform/durable"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
)

const formatVersion = 1

type secretFile struct {
	FormatVersion int            `json:"format_version"`
	Secrets       []storedSecret `json:"secrets"`
	// AgreementKeys is optional. It maps each service key to its payloadkey.NewAgreementKey.
	AgreementKeys map[identity.PublicKey][]byte `json:"agreement_keys,omitempty"`
}

type storedSecret struct {
	PublisherKey identity.PublicKey `json:"publisher_key"`
	ServiceKey   identity.PublicKey `json:"service_key"`
	SharedKey    []byte             `json:"shared_key"`
}

// Store is safe for concurrent use. A nil Store has no secrets.
type Store struct {
	path       string
	serviceKey identity.PrivateKey

	// updateMutex serializes the writers, and guards the next two fields.
	updateMutex   sync.Mutex
	isUnsaved     bool
	agreementKeys map[identity.PublicKey][]byte

	// A writer of secretsByPublisher holds both mutexes.
	mutex              sync.RWMutex
	secretsByPublisher map[identity.PublicKey][]storedSecret
}

// Open reads the file at path, if it exists.
func Open(path string, serviceKey identity.PrivateKey) (*Store, error) {
	file := secretFile{FormatVersion: formatVersion}
	encoded, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(encoded, &file)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read %s (copy it from another issuer, or delete it): %w", path, err)
	}
	if file.FormatVersion != formatVersion {
		return nil, fmt.Errorf("%s has format_version %d, expected %d", path, file.FormatVersion, formatVersion)
	}
	s := &Store{path: path, serviceKey: serviceKey, secretsByPublisher: map[identity.PublicKey][]storedSecret{}}
	agreementKey := payloadkey.NewAgreementKey(serviceKey)
	s.agreementKeys, s.isUnsaved = map[identity.PublicKey][]byte{serviceKey.Public(): agreementKey[:]}, file.AgreementKeys[serviceKey.Public()] == nil
	for replacedKey, encoded := range file.AgreementKeys {
		if len(encoded) != payloadkey.KeySize {
			return nil, fmt.Errorf("%s has an agreement key of %d bytes, expected %d", path, len(encoded), payloadkey.KeySize)
		}
		s.agreementKeys[replacedKey] = encoded
	}
	for _, secret := range file.Secrets {
		if len(secret.SharedKey) != payloadkey.KeySize {
			return nil, fmt.Errorf("%s has a shared_key of %d bytes, expected %d", path, len(secret.SharedKey), payloadkey.KeySize)
		}
		s.secretsByPublisher[secret.PublisherKey] = append(s.secretsByPublisher[secret.PublisherKey], secret)
	}
	return s, nil
}

// ListReplacedSecrets returns the secrets of publisherKey under earlier service keys.
func (s *Store) ListReplacedSecrets(publisherKey identity.PublicKey) (replaced []payloadkey.Secret) {
	if s == nil {
		return nil
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, secret := range s.secretsByPublisher[publisherKey] {
		if !s.isCurrent(secret) {
			replaced = append(replaced, payloadkey.RestoreSecret(payloadkey.Key(secret.SharedKey), publisherKey, secret.ServiceKey))
		}
	}
	return replaced
}

// FindSharedKey returns the shared key of the secret of publisherKey and serviceKey, or nil. Do not modify it.
func (s *Store) FindSharedKey(publisherKey, serviceKey identity.PublicKey) []byte {
	if s == nil {
		return nil
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, secret := range s.secretsByPublisher[publisherKey] {
		if secret.ServiceKey == serviceKey {
			return secret.SharedKey
		}
	}
	return nil
}

// AddSecrets saves the secret of serviceKey and each publisher key in sharedKeys, unless the store has one.
func (s *Store) AddSecrets(serviceKey identity.PublicKey, sharedKeys map[identity.PublicKey]payloadkey.Key) error {
	s.updateMutex.Lock()
	s.mutex.Lock()
	for publisherKey, sharedKey := range sharedKeys {
		if secrets := s.secretsByPublisher[publisherKey]; !hasSecret(secrets, serviceKey) {
			s.secretsByPublisher[publisherKey], s.isUnsaved = append(secrets, storedSecret{publisherKey, serviceKey, sharedKey[:]}), true
		}
	}
	s.mutex.Unlock()
	s.updateMutex.Unlock()
	return s.saveChanges()
}

func hasSecret(secrets []storedSecret, serviceKey identity.PublicKey) bool {
	return slices.ContainsFunc(secrets, func(secret storedSecret) bool { return secret.ServiceKey == serviceKey })
}

func (s *Store) isCurrent(secret storedSecret) bool {
	return secret.ServiceKey == s.serviceKey.Public()
}

// Run saves the secret of each publisher key as soon as a route names it, until ctx ends. From retentionTime after the
// start, it deletes the secrets of keys that the routes name neither as current nor as previous, and the agreement keys
// of replaced service keys.
func (s *Store) Run(ctx context.Context, routes *view.View, retentionTime time.Duration, logger *slog.Logger) {
	var previous *view.Snapshot
	startedAt, hadExpired := time.Now(), false
	for snapshot := range routes.Follow(ctx) {
		// Once the ledger has replaced this daemon's key, its view says nothing about the sponsor's streams.
		if !bytes.Equal(snapshot.GetOwnSponsor().GetServices().GetServiceKey(), s.serviceKey.Public().Bytes()) {
			continue
		}
		hasExpired := time.Since(startedAt) > retentionTime
		if changed, removed := snapshot.DiffRoutes(previous); len(changed)+len(removed) > 0 || hasExpired != hadExpired {
			s.updateSecrets(snapshot, hasExpired)
		}
		previous, hadExpired = snapshot, hasExpired
		if err := s.saveChanges(); err != nil {
			logger.Error("payload secrets are not saved; replacing the service key now would make retained messages unreadable", "error", err)
		}
	}
}

func (s *Store) updateSecrets(snapshot *view.Snapshot, deletesUnused bool) {
	s.updateMutex.Lock()
	defer s.updateMutex.Unlock()
	publisherKeys := map[identity.PublicKey]bool{}
	for _, route := range snapshot.Routes {
		for _, encoded := range [][]byte{route.GetPublisherKey(), route.GetPreviousPublisherKey()} {
			if key, err := identity.NewPublicKey(encoded); err == nil {
				publisherKeys[key] = true
			}
		}
	}
	updated := map[identity.PublicKey][]storedSecret{}
	for publisherKey, secrets := range s.secretsByPublisher {
		for _, secret := range secrets {
			isPrevious := bytes.Equal(secret.ServiceKey[:], snapshot.GetOwnSponsor().GetPreviousServiceKey())
			if !deletesUnused || publisherKeys[publisherKey] && (isPrevious || s.isCurrent(secret)) {
				updated[publisherKey] = append(updated[publisherKey], secret)
			} else {
				s.isUnsaved = true
			}
		}
	}
	for serviceKey, agreementKey := range s.agreementKeys {
		if deletesUnused && serviceKey != s.serviceKey.Public() {
			delete(s.agreementKeys, serviceKey)
			s.isUnsaved = true
			continue
		}
		for publisherKey := range publisherKeys {
			if hasSecret(updated[publisherKey], serviceKey) {
				continue
			}
			// A key without a secret cannot sign a batch either.
			if secret, err := payloadkey.RecomputeSecret(payloadkey.Key(agreementKey), publisherKey, serviceKey); err == nil {
				sharedKey := secret.GetSharedKey()
				updated[publisherKey] = append(updated[publisherKey], storedSecret{publisherKey, serviceKey, sharedKey[:]})
				s.isUnsaved = true
			}
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.secretsByPublisher = updated
}

func (s *Store) saveChanges() error {
	s.updateMutex.Lock()
	defer s.updateMutex.Unlock()
	if !s.isUnsaved {
		return nil
	}
	encoded, err := json.Marshal(secretFile{formatVersion, slices.Concat(slices.Collect(maps.Values(s.secretsByPublisher))...), s.agreementKeys})
	if err == nil {
		err = durable.WriteFile(s.path, encoded)
	}
	s.isUnsaved = err != nil
	return err
}
