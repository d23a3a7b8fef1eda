package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

func TestOnlyANewServiceKeyRaisesTheSerial(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	registerKey := func(serviceKey identity.PublicKey) (serial uint64) {
		previousTimeMs := f.GetStatus().GetTimeMs()
		f.WaitUntil("the ledger's time advances", func() bool { return f.GetStatus().GetTimeMs() > previousTimeMs })
		f.mustRun("sponsor", "register", "--service", serviceKey.String(), "--issuer", "127.0.0.1:2")
		registered, err := f.Client.GetSponsorByKey(f.NewContext(), f.sponsor.Public())
		require.NoError(t, err)
		serial, err = ticket.VerifyEndorsement(registered.GetServices().GetEndorsement(), f.sponsor.Public(), serviceKey)
		require.NoError(t, err)
		return serial
	}
	firstSerial := registerKey(f.service.Public())
	require.Equal(t, firstSerial, registerKey(f.service.Public()))
	secondSerial := registerKey(identity.GenerateKey().Public())
	require.Greater(t, secondSerial, firstSerial)
	require.Greater(t, registerKey(f.service.Public()), secondSerial)
}

func TestNewServiceKeyExceedsASerialThatTheLedgerTimeHasNotPassed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	const previousSerial = 1 << 60
	f.Submit(f.sponsor, transaction.NewBody(&apiv1.SponsorServices{
		ServiceKey: f.service.Public().Bytes(), IssuerAddresses: []string{"127.0.0.1:2"},
		Endorsement: ticket.EndorseServiceKey(f.sponsor, f.Client.NetworkID(), f.service.Public(), previousSerial),
	}))
	serviceKey := identity.GenerateKey().Public()
	f.mustRun("sponsor", "register", "--service", serviceKey.String(), "--issuer", "127.0.0.1:2")
	registered, err := f.Client.GetSponsorByKey(f.NewContext(), f.sponsor.Public())
	require.NoError(t, err)
	serial, err := ticket.VerifyEndorsement(registered.GetServices().GetEndorsement(), f.sponsor.Public(), serviceKey)
	require.NoError(t, err)
	require.Greater(t, serial, uint64(previousSerial))
}
