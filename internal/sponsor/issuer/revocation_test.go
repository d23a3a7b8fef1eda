package issuer

import (
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/revocation"
	"github.com/streamjury/streamjury/internal/sponsor/audience"
	"github.com/streamjury/streamjury/internal/sponsor/granting"
)

const testRevocationEnd = protocol.Timestamp(time.Hour / time.Millisecond)

// newRevokingSponsor returns the record of a sponsor that has revoked the account "mallory".
func newRevokingSponsor(t *testing.T, sponsorKey, serviceKey identity.PrivateKey) *apiv1.Sponsor {
	encrypted, err := revocation.NewEncryptedAccountSecret(sponsorKey, serviceKey.Public())
	require.NoError(t, err)
	return &apiv1.Sponsor{
		Key: sponsorKey.Public().Bytes(), Services: &apiv1.SponsorServices{ServiceKey: serviceKey.Public().Bytes(), AccountSecret: encrypted},
		Revocations: []*apiv1.Revocation{revocation.NewRevocation("mallory", revocation.NewAccountSecret(sponsorKey), nil, 0, testRevocationEnd)},
	}
}

func TestViewOlderThanTheServiceKeyAdmitsNoRevokedAccount(t *testing.T) {
	formerKey, serviceKey := identity.GenerateKey(), identity.GenerateKey()
	cached := newRevokingSponsor(t, identity.GenerateKey(), formerKey)
	started := revocationState{file: accountSecretFile{filepath.Join(t.TempDir(), "account-secret"), slog.New(slog.DiscardHandler)}}

	state := started.update(cached, serviceKey)
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(state.checkAccount("mallory", 1)), "no secret is stored")
	require.NoError(t, state.checkAccount("", 1))
	require.NoError(t, state.checkAccount("mallory", testRevocationEnd))

	started.update(cached, formerKey)
	state = started.update(cached, serviceKey)
	require.ErrorIs(t, state.checkAccount("mallory", 1), errRevoked)
	require.NoError(t, state.checkAccount("alice", 1))

	state = started.update(newRevokingSponsor(t, identity.GenerateKey(), formerKey), serviceKey)
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(state.checkAccount("mallory", 1)), "the stored secret is another sponsor's")
}

func TestAccountIDOutlastsTheServiceKey(t *testing.T) {
	getAccountID := func(sponsorKey identity.PrivateKey, subject string) audience.AccountID {
		serviceKey := identity.GenerateKey()
		state := revocationState{}.update(newRevokingSponsor(t, sponsorKey, serviceKey), serviceKey)
		return granting.NewHasher(serviceKey).GetAccountID(state.accountSecret, subject, identity.GenerateKey().Public())
	}
	sponsorKey := identity.GenerateKey()
	expected := getAccountID(sponsorKey, "alice")
	require.Equal(t, expected, getAccountID(sponsorKey, "alice"))
	require.NotEqual(t, expected, getAccountID(sponsorKey, "bob"))
	require.NotEqual(t, expected, getAccountID(identity.GenerateKey(), "alice"))
}
