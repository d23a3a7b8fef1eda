package revocation_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/revocation"
)

const day = revocation.KeyPeriod

var (
	sponsorKey, subscriber = identity.GenerateKey(), identity.GenerateKey().Public()
	now                    = protocol.Timestamp(0).Add(100*day + time.Hour)
	// The tests share one Tagger, so each change of its secret, account or day must replace its key.
	tagger revocation.Tagger
)

// newSecrets returns both sides of a new service key's secret.
func newSecrets(t testing.TB) (sponsorSide, issuerSide revocation.Secret) {
	serviceKey := identity.GenerateKey()
	sponsorSide, err := revocation.NewSponsorSecret(sponsorKey, serviceKey.Public())
	require.NoError(t, err)
	issuerSide, err = revocation.NewIssuerSecret(serviceKey, sponsorKey.Public())
	require.NoError(t, err)
	return sponsorSide, issuerSide
}

func revokeAccount(account string, secret revocation.Secret) *apiv1.Revocation {
	return revocation.NewRevocation(account, revocation.NewAccountSecret(sponsorKey), []revocation.Secret{secret}, now, now.Add(30*day))
}

func TestRevocationMatchesOnlyItsAccountsUnexpiredTickets(t *testing.T) {
	sponsorSide, issuerSide := newSecrets(t)
	list := new(revocation.List).Update([]*apiv1.Revocation{revokeAccount("alice", sponsorSide)})
	for age, isRevoked := range map[time.Duration]bool{2 * day: false, day: true, 0: true, -day: true, -2 * day: false} {
		require.Equal(t, isRevoked, list.IsTicketRevoked(subscriber, tagger.ComputeTag(issuerSide, "alice", subscriber, now.Add(-age)), 0, now), "age %s", age)
	}
	require.False(t, list.IsTicketRevoked(subscriber, tagger.ComputeTag(issuerSide, "bob", subscriber, now), 0, now))
	require.NotEqual(t, tagger.ComputeTag(issuerSide, "alice", subscriber, now), tagger.ComputeTag(issuerSide, "alice", sponsorKey.Public(), now), "a relay can link an account's tickets")
}

func TestConnectionIsTestedAgainstEachKeyOnce(t *testing.T) {
	sponsorSide, issuerSide := newSecrets(t)
	tag, alice, bob := tagger.ComputeTag(issuerSide, "alice", subscriber, now), revokeAccount("alice", sponsorSide), revokeAccount("bob", sponsorSide)
	first := new(revocation.List).Update([]*apiv1.Revocation{bob})
	both := []*apiv1.Revocation{alice, bob}
	second := first.Update(both)
	require.Same(t, second, second.Update(both))
	require.True(t, second.IsTicketRevoked(subscriber, tag, first.GetVersion(), now))
	require.False(t, second.Update([]*apiv1.Revocation{alice}).IsTicketRevoked(subscriber, tag, second.GetVersion(), now))
	lifted := second.Update([]*apiv1.Revocation{bob})
	require.False(t, lifted.IsTicketRevoked(subscriber, tag, 0, now))
	require.True(t, lifted.Update(both).IsTicketRevoked(subscriber, tag, lifted.GetVersion(), now))
}

func TestDenialOutlastsTheServiceKey(t *testing.T) {
	replaced, _ := newSecrets(t)
	list := new(revocation.List).Update([]*apiv1.Revocation{revokeAccount("alice", replaced)})
	sponsorSide, issuerSide := newSecrets(t)
	accountSecret, err := issuerSide.DecryptAccountSecret(sponsorSide.EncryptAccountSecret(revocation.NewAccountSecret(sponsorKey)))
	require.NoError(t, err)
	require.True(t, list.IsDenied(accountSecret.HashAccount("alice"), now.Add(29*day)))
	require.False(t, list.IsDenied(accountSecret.HashAccount("alice"), now.Add(30*day)))
	require.False(t, list.IsDenied(accountSecret.HashAccount("bob"), now))
}

func BenchmarkNewTicketAgainstTheLongestList(b *testing.B) {
	secret, _ := newSecrets(b)
	var revocations []*apiv1.Revocation
	for index := range revocation.MaxCount {
		revocations = append(revocations, revokeAccount(fmt.Sprint(index), secret))
	}
	for list := new(revocation.List).Update(revocations); b.Loop(); {
		require.False(b, list.IsTicketRevoked(subscriber, 1, 0, now))
	}
}
