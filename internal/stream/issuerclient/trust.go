package issuerclient

import (
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"net/url"

	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
)

// ErrUntrusted reports an issuer whose key is neither pinned nor endorsed.
var ErrUntrusted = errors.New("untrusted issuer")

// Trust accepts an issuer that holds ServiceKey, or a key that SponsorKey endorsed with a serial of at least MinSerial.
type Trust struct {
	ServiceKey, SponsorKey identity.PublicKey
	MinSerial              uint64
}

// NewEndorsementURI returns the subject alternative name by which an issuer's certificate carries its endorsement.
func NewEndorsementURI(endorsement []byte) *url.URL {
	return &url.URL{Scheme: "streamjury", Opaque: base64.RawURLEncoding.EncodeToString(endorsement)}
}

// NewPendingEndorsementURI replaces NewEndorsementURI while an issuer does not know whether its key has an endorsement.
func NewPendingEndorsementURI() *url.URL { return &url.URL{Scheme: "streamjury", Opaque: "pending"} }

func (t Trust) verifyConnection(state tls.ConnectionState) error {
	issuerKey, err := transport.GetPeerKey(state)
	if err != nil {
		return err
	}
	var endorsement []byte
	if uris := state.PeerCertificates[0].URIs; len(uris) == 1 && issuerKey != t.ServiceKey {
		if uris[0].String() == NewPendingEndorsementURI().String() {
			return fmt.Errorf("the issuer has yet to learn the endorsement of its key %s", issuerKey)
		}
		endorsement, _ = base64.RawURLEncoding.DecodeString(uris[0].Opaque) // A damaged endorsement does not verify.
	}
	return t.verifyKey(issuerKey, endorsement)
}

func (t Trust) verifyKey(issuerKey identity.PublicKey, endorsement []byte) error {
	if issuerKey == t.ServiceKey {
		return nil
	}
	if serial, err := ticket.VerifyEndorsement(endorsement, t.SponsorKey, issuerKey); err == nil && serial >= t.MinSerial {
		return nil
	}
	return fmt.Errorf("%w: it holds key %s, which is not service key %s and has no current endorsement by key %s",
		ErrUntrusted, issuerKey, t.ServiceKey, t.SponsorKey)
}
