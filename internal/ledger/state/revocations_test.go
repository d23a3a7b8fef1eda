package state_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/revocation"
)

func newRevokeAccounts(network *statetest.Network, duration time.Duration, accounts ...string) *apiv1.RevokeAccounts {
	now := protocol.Timestamp(network.GetStatus().GetTimeMs())
	request := &apiv1.RevokeAccounts{ServiceKey: service.Public().Bytes(), AccountSecret: make([]byte, revocation.SecretSize)}
	for _, account := range accounts {
		request.Revocations = append(request.Revocations, revocation.NewRevocation(account, revocation.AccountSecret{}, []revocation.Secret{{}}, now, now.Add(duration)))
	}
	return request
}

func TestRevocationLastsUntilItExpiresOrIsReplaced(t *testing.T) {
	network := launchNetwork(t, 3, largeStake, newOrder("quotes", 3, 100, 10_000))
	network.MustSubmit(sponsor, newRevokeAccounts(network, epochLength/2, "alice"))
	lasting := newRevokeAccounts(network, time.Hour, "bob", "carol")
	lasting.Revocations[0].KeysUntilMs = network.GetStatus().GetTimeMs() + 1
	network.MustSubmit(sponsor, lasting)
	require.Len(t, network.GetSponsor(1).Revocations, 3)

	network = forkNetwork(t, network)
	network.AdvanceEpochs(1)
	network.MustSubmit(sponsor, newRevokeAccounts(network, 0, "carol"))
	inForce := network.GetSponsor(1).Revocations
	require.Len(t, inForce, 1)
	require.Equal(t, lasting.Revocations[0].AccountHash, inForce[0].AccountHash)
	require.Empty(t, inForce[0].TicketKeys)
}

func TestInvalidRevocationChangesNothing(t *testing.T) {
	network := launchNetwork(t, 3, largeStake, newOrder("quotes", 3, 100, 10_000))
	for name, damage := range map[string]func(*apiv1.RevokeAccounts){
		"another service key": func(request *apiv1.RevokeAccounts) { request.ServiceKey = publisher.Public().Bytes() },
		"no account secret":   func(request *apiv1.RevokeAccounts) { request.AccountSecret = nil },
		"no revocation":       func(request *apiv1.RevokeAccounts) { request.Revocations = nil },
		"short hash":          func(request *apiv1.RevokeAccounts) { request.Revocations[0].AccountHash = []byte{1} },
		"short key":           func(request *apiv1.RevokeAccounts) { request.Revocations[0].TicketKeys[0] = []byte{1} },
	} {
		request := newRevokeAccounts(network, time.Hour, "alice")
		damage(request)
		require.NotEmpty(t, network.Submit(sponsor, request).GetRejectionCode(), name)
	}
	require.NotEmpty(t, network.Submit(service, newRevokeAccounts(network, time.Hour, "alice")).GetRejectionCode())
	require.Empty(t, network.GetSponsor(1).Revocations)
}

func TestSponsorHasALimitOfRevocations(t *testing.T) {
	network, accounts := launchNetwork(t, 3, largeStake, newOrder("quotes", 3, 100, 10_000)), make([]string, 512)
	for first := 0; first < revocation.MaxCount; first += len(accounts) {
		for index := range accounts {
			accounts[index] = fmt.Sprint(first + index)
		}
		network.MustSubmit(sponsor, newRevokeAccounts(network, time.Hour, accounts...))
	}
	require.NotEmpty(t, network.Submit(sponsor, newRevokeAccounts(network, time.Hour, "alice")).GetRejectionCode())
	network.MustSubmit(sponsor, newRevokeAccounts(network, 2*time.Hour, "0"))
}

func TestNewServiceKeyCannotLiftRevocations(t *testing.T) {
	network := launchNetwork(t, 3, largeStake, newOrder("quotes", 3, 100, 10_000))
	request := newRevokeAccounts(network, time.Hour, "alice")
	network.MustSubmit(sponsor, request)
	services := &apiv1.SponsorServices{ServiceKey: statetest.DeriveKey("next service").Public().Bytes(), IssuerAddresses: []string{"127.0.0.1:7003"}}
	for _, services.AccountSecret = range [][]byte{nil, request.AccountSecret} {
		require.NotEmpty(t, network.Submit(sponsor, services).GetRejectionCode())
	}
	services.AccountSecret = revocation.Secret{1}.EncryptAccountSecret(revocation.AccountSecret{})
	network.MustSubmit(sponsor, services)
	require.Len(t, network.GetSponsor(1).Revocations, 1)
}

func TestRules3HaveNoRevocations(t *testing.T) {
	network := launchNetworkWithRules(t, 3, 3, largeStake, newOrder("quotes", 3, 100, 10_000))
	require.NotEmpty(t, network.Submit(sponsor, newRevokeAccounts(network, time.Hour, "alice")).GetRejectionCode())
	services := &apiv1.SponsorServices{ServiceKey: service.Public().Bytes(), IssuerAddresses: []string{"127.0.0.1:7003"}, AccountSecret: make([]byte, revocation.SecretSize)}
	require.NotEmpty(t, network.Submit(sponsor, services).GetRejectionCode())
}
