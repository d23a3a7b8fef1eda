package state

import (
	"bytes"
	"cmp"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// maxServiceAddresses allows one issuer and one sentinel on each machine of the largest supported network.
const maxServiceAddresses = 1000

const maxEndorsementSize = 256

type sponsor struct {
	*apiv1.Sponsor
	streamIDs          []protocol.StreamID
	streamsByName      map[string]*stream
	liveStreamCount    int
	deliveriesPerEpoch uint64
	// keyEscrow is nil until the first EscrowServiceKey.
	keyEscrow     *apiv1.KeyEscrow
	changeNumbers *statepb.SponsorChangeNumbers
}

func (s *State) addSponsor(record *apiv1.Sponsor) *sponsor {
	added := &sponsor{Sponsor: record, streamsByName: make(map[string]*stream), changeNumbers: new(statepb.SponsorChangeNumbers)}
	s.sponsors.add(added.Id, added)
	s.indexSponsorKeys(added)
	return added
}

func (s *State) indexSponsorKeys(indexed *sponsor) {
	s.sponsorsByKey[identity.PublicKey(indexed.Key)] = indexed
	if indexed.Services != nil {
		s.sponsorsByKey[identity.PublicKey(indexed.Services.ServiceKey)] = indexed
	}
}

func (s *State) markSponsorChanged(changed *sponsor) {
	s.pending.Changes.Sponsors = append(s.pending.Changes.Sponsors, protocol.SponsorID(changed.Id))
}

func (s *State) authorizeSponsor(signer identity.PublicKey) (*sponsor, error) {
	if found := s.sponsorsByKey[signer]; found != nil && bytes.Equal(found.Key, signer[:]) {
		return found, nil
	}
	return nil, transaction.Reject(transaction.Unauthorized, "signer %s is not an admitted sponsor's key", signer)
}

func (s *State) authorizeService(signer identity.PublicKey) (*sponsor, error) {
	if found := s.sponsorsByKey[signer]; found != nil && bytes.Equal(found.Services.GetServiceKey(), signer[:]) {
		return found, nil
	}
	return nil, transaction.Reject(transaction.Unauthorized, "signer %s is not a sponsor's service key", signer)
}

func (s *State) setSponsorServices(signer identity.PublicKey, services *apiv1.SponsorServices) error {
	owner, err := s.authorizeSponsor(signer)
	if err != nil {
		return err
	}
	serviceKey, err := parseKey("service_key", services.GetServiceKey())
	if err != nil {
		return err
	}
	if other := s.sponsorsByKey[serviceKey]; other != nil && other != owner {
		return transaction.Reject(transaction.Conflict, "service_key %s belongs to sponsor %d", serviceKey, other.Id)
	}
	if err := cmp.Or(validateServiceAddresses(services), s.checkAccountSecret(owner, services)); err != nil {
		return err
	}
	if owner.Services.EqualVT(services) {
		return nil
	}

	if owner.Services != nil {
		delete(s.sponsorsByKey, identity.PublicKey(owner.Services.ServiceKey))
	}
	replacesKey := owner.Services != nil && !bytes.Equal(owner.Services.ServiceKey, services.ServiceKey) && s.rules.keepsPreviousKeys
	if replacesKey {
		owner.PreviousServiceKey = owner.Services.ServiceKey
		s.replaceEscrowedKey(owner, services.ServiceKey)
		if s.rules.datesServiceKeys {
			owner.ServiceKeyChange = s.newKeyChange()
		}
	}
	deliveries := owner.deliveriesPerEpoch
	s.addDeliveries(owner, -deliveries)
	s.reassignAudiences(owner, uint32(len(services.GetIssuerAddresses())))
	owner.Services = services.CloneVT()
	s.addDeliveries(owner, deliveries)
	s.indexSponsorKeys(owner)
	s.markSponsorChanged(owner)
	for _, streamID := range owner.streamIDs {
		if owned := lookUp(s.streams, streamID); owned.isOpen() {
			if s.markRouteChanged(owned); replacesKey {
				owned.KeyChange = s.newKeyChange()
			}
		}
	}
	return nil
}

func validateServiceAddresses(services *apiv1.SponsorServices) error {
	issuerCount, sentinelCount := len(services.IssuerAddresses), len(services.SentinelAddresses)
	if issuerCount == 0 {
		return transaction.Reject(transaction.Malformed, "issuer_addresses is empty")
	}
	if max(issuerCount, sentinelCount) > maxServiceAddresses {
		return transaction.Reject(transaction.LimitExceeded,
			"services list %d issuers and %d sentinels, limit is %d each", issuerCount, sentinelCount, maxServiceAddresses)
	}
	for _, address := range slices.Concat(services.IssuerAddresses, services.SentinelAddresses) {
		if err := protocol.ValidateAddress(address); err != nil {
			return err
		}
	}
	if size := len(services.Endorsement); size > maxEndorsementSize {
		return transaction.Reject(transaction.LimitExceeded, "endorsement has %d bytes, limit is %d", size, maxEndorsementSize)
	}
	return checkNoUnknownFields(services)
}

func (p *sponsor) getIssuerAddress(streamID uint32) string {
	addresses := p.Services.GetIssuerAddresses()
	if len(addresses) == 0 {
		return ""
	}
	return addresses[int(streamID)%len(addresses)]
}
