package issuer

import (
	"bytes"
	"errors"
	"slices"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/revocation"
)

var (
	errRevoked         = errors.New("the sponsor has revoked the account")
	errNoAccountSecret = errors.New("this issuer cannot read the sponsor's revocations until the ledger answers: its view is older than its service key")
)

// revocationState is what one record of the sponsor says about revocations.
type revocationState struct {
	file        accountSecretFile
	sponsorKey  []byte
	secret      revocation.Secret
	list        *revocation.List
	revocations []*apiv1.Revocation
	// accountSecret is nil while neither a record for the issuer's service key nor file has supplied it.
	accountSecret *revocation.AccountSecret
}

// update takes the sponsor's record, or nil.
func (s revocationState) update(sponsor *apiv1.Sponsor, serviceKey identity.PrivateKey) revocationState {
	if !bytes.Equal(sponsor.GetKey(), s.sponsorKey) {
		sponsorKey, _ := identity.NewPublicKey(sponsor.GetKey()) // The ledger has validated the key, and its holder has signed with it.
		s.sponsorKey, s.accountSecret = sponsor.GetKey(), s.file.loadSecret(sponsor.GetKey())
		s.secret, _ = revocation.NewIssuerSecret(serviceKey, sponsorKey)
	}
	// The ciphertext for another service key would decrypt to a wrong secret, without an error.
	if services := sponsor.GetServices(); bytes.Equal(services.GetServiceKey(), serviceKey.Public().Bytes()) {
		if secret, err := s.secret.DecryptAccountSecret(services.GetAccountSecret()); err == nil && (s.accountSecret == nil || secret != *s.accountSecret) {
			s.accountSecret = &secret
			s.file.saveSecret(s.sponsorKey, secret)
		}
	}
	s.revocations, s.list = sponsor.GetRevocations(), s.list.Update(sponsor.GetRevocations())
	return s
}

// checkAccount takes a token's subject, which is empty for public access.
func (s revocationState) checkAccount(subject string, now protocol.Timestamp) error {
	isInForce := func(revoked *apiv1.Revocation) bool { return now < protocol.Timestamp(revoked.GetDeniedUntilMs()) }
	switch {
	case subject == "" || len(s.revocations) == 0:
	case s.accountSecret == nil && slices.ContainsFunc(s.revocations, isInForce):
		return connect.NewError(connect.CodeUnavailable, errNoAccountSecret)
	case s.accountSecret != nil && s.list.IsDenied(s.accountSecret.HashAccount(subject), now):
		return connect.NewError(connect.CodePermissionDenied, errRevoked)
	}
	return nil
}
