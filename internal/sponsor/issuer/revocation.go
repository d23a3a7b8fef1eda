package issuer

import (
	"bytes"
	"errors"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/revocation"
)

var errRevoked = errors.New("the sponsor has revoked the account")

// revocationState is what one record of the sponsor says about revocations.
type revocationState struct {
	sponsorKey []byte
	secret     revocation.Secret
	list       *revocation.List
	// accountSecret is zero while the sponsor has stored none. Its list is then empty.
	accountSecret revocation.AccountSecret
}

// update takes the sponsor's record, or nil. A view that is older than serviceKey has the account secret for another key,
// so until the ledger answers, the issuer denies nobody.
func (s revocationState) update(sponsor *apiv1.Sponsor, serviceKey identity.PrivateKey) revocationState {
	if !bytes.Equal(sponsor.GetKey(), s.sponsorKey) {
		sponsorKey, _ := identity.NewPublicKey(sponsor.GetKey()) // The ledger has validated the key, and its holder has signed with it.
		s.sponsorKey = sponsor.GetKey()
		s.secret, _ = revocation.NewIssuerSecret(serviceKey, sponsorKey)
	}
	s.accountSecret, _ = s.secret.DecryptAccountSecret(sponsor.GetServices().GetAccountSecret())
	s.list = s.list.Update(sponsor.GetRevocations())
	return s
}

// checkAccount takes a token's subject, which is empty for public access.
func (s revocationState) checkAccount(subject string, now protocol.Timestamp) error {
	if subject != "" && s.list.GetVersion() > 0 && s.list.IsDenied(s.accountSecret.HashAccount(subject), now) {
		return connect.NewError(connect.CodePermissionDenied, errRevoked)
	}
	return nil
}
