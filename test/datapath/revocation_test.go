package datapath_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/cli"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/platform/keyfile"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
	"github.com/streamjury/streamjury/subscriber"
)

// runSponsorCommand runs `streamjury sponsor` with arguments, and gives the relays what it has changed.
func (n *testNetwork) runSponsorCommand(arguments ...string) {
	genesisPath, keyPath := filepath.Join(n.t.TempDir(), "genesis.json"), filepath.Join(n.t.TempDir(), "sponsor.key")
	encoded, err := genesis.Encode(n.ledger.Genesis)
	require.NoError(n.t, err)
	require.NoError(n.t, os.WriteFile(genesisPath, encoded, 0o600))
	keyFile := fmt.Appendf(nil, `{"format_version": %d, "public_key": "%s", "seed": "%x"}`, keyfile.FormatVersion, n.sponsor.Key.Public(), n.sponsor.Key.Seed())
	require.NoError(n.t, os.WriteFile(keyPath, keyFile, 0o600))
	var output bytes.Buffer
	arguments = append(append([]string{"sponsor"}, arguments...), "--genesis", genesisPath, "--sponsor-key", keyPath)
	require.Zero(n.t, cli.Run(n.ctx, arguments, cli.Streams{Output: &output, Error: &output}), &output)

	sponsor, err := n.ledger.Client.GetSponsorByKey(n.ctx, n.sponsor.Key.Public())
	require.NoError(n.t, err)
	for _, running := range n.relays {
		running.server.SetRevocations(map[protocol.SponsorID]*apiv1.Sponsor{protocol.SponsorID(sponsor.GetId()): sponsor})
	}
	n.setRoutes(n.getRoute())
}

// replaceSecrets restarts the issuers with the files of `sponsor replace-secrets`.
func (n *testNetwork) replaceSecrets() {
	keyPath, secretPath := filepath.Join(n.t.TempDir(), "service.key"), filepath.Join(n.t.TempDir(), "token.secret")
	n.runSponsorCommand("replace-secrets", keyPath, secretPath)
	n.stopIssuers()
	var err error
	n.sponsor.ServiceKey, err = keyfile.Load(keyPath)
	require.NoError(n.t, err)
	n.nextTokenSecret, err = keyfile.LoadSecret(secretPath)
	require.NoError(n.t, err)
	n.startIssuers(0)
}

func (n *testNetwork) newAccountRequest(account string) subscriber.Request {
	request, secret := n.newRequest(), tokenSecret
	if n.nextTokenSecret != nil {
		secret = n.nextTokenSecret
	}
	var err error
	request.Token, err = issuer.NewToken(secret, issuer.Claims{Subject: account, Streams: []string{"*"}, Expiry: time.Now().Add(time.Hour)})
	require.NoError(n.t, err)
	request.Source.ServiceKey = n.sponsor.Key.Public()
	return request
}

func TestRelaysCloseARevokedAccountWhileNoIssuerRuns(t *testing.T) {
	n := startNetwork(t, networkOptions{epochLength: 10 * time.Minute})
	n.publishToAllRelays(1, 8)
	revoked, other := n.subscribeWith(n.newAccountRequest("alice")), n.subscribeWith(n.newAccountRequest("bob"))
	n.requireMessages(revoked, n.publishBatches(1))
	_, err := other.Next(n.ctx)
	require.NoError(t, err)
	n.stopIssuers()

	n.runSponsorCommand("revoke", "alice")
	n.waitForState(revoked, subscriber.StateUnreachable)
	n.exchangeMessages(other, 3)
	n.startIssuers(0)
	_, err = revoked.Next(n.ledger.NewContext())
	require.ErrorIs(t, err, subscriber.ErrDenied)
}

func TestRevocationOutlastsTheServiceKey(t *testing.T) {
	n := startNetwork(t, networkOptions{epochLength: 10 * time.Minute})
	n.runSponsorCommand("revoke", "alice")
	n.replaceSecrets()
	n.publishToAllRelays(1, 8)
	n.subscribeWith(n.newAccountRequest("bob"))
	_, err := n.trySubscribe(n.ctx, subscriber.Config{}, n.newAccountRequest("alice"))
	require.ErrorIs(t, err, subscriber.ErrDenied)
	require.ErrorContains(t, err, "revoked")
}

func TestTicketEndsWithItsTokenSecret(t *testing.T) {
	n := startNetwork(t, networkOptions{epochLength: 10 * time.Minute})
	admitted, _ := n.subscribe()
	n.replaceSecrets()
	n.restartPublisher() // A running one changes its payload keys only once it has the route.
	customer := n.subscribeWith(n.newAccountRequest("bob"))
	n.exchangeMessages(customer, 1)
	ctx, cancel := context.WithTimeout(n.ctx, 3*time.Second)
	defer cancel()
	_, err := admitted.Next(ctx)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	n.waitForState(admitted, subscriber.StateAwaitingKey)
}
