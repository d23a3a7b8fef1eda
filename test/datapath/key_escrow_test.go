package datapath_test

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/cli"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// runRegisterCommand registers the sponsor's service key with `streamjury sponsor register`.
func (n *testNetwork) runRegisterCommand() {
	genesisPath, keyPath := filepath.Join(n.t.TempDir(), "genesis.json"), filepath.Join(n.t.TempDir(), "sponsor.key")
	encoded, err := genesis.Encode(n.ledger.Genesis)
	require.NoError(n.t, err)
	require.NoError(n.t, os.WriteFile(genesisPath, encoded, 0o600))
	require.NoError(n.t, os.WriteFile(keyPath, fmt.Appendf(nil, `{"format_version":1,"public_key":"%s","seed":"%x"}`, n.sponsor.Key.Public(), n.sponsor.Key.Seed()), 0o600))
	arguments := []string{"sponsor", "register", "--genesis", genesisPath, "--sponsor-key", keyPath, "--service", n.sponsor.ServiceKey.Public().String()}
	for _, registered := range n.issuers {
		arguments = append(arguments, "--issuer", registered.address)
	}
	var errorOutput bytes.Buffer
	require.Zero(n.t, cli.Run(n.ctx, arguments, cli.Streams{Output: io.Discard, Error: &errorOutput}), "%s", &errorOutput)
}

func TestRetainedMessagesOutlastEveryHolderOfTheReplacedSecret(t *testing.T) {
	for name, replaceKey := range map[string]func(*testNetwork){
		"one replacement": func(n *testNetwork) {
			n.runRegisterCommand()
			n.startIssuers(2)
		},
		"unused key between": func(n *testNetwork) {
			n.runRegisterCommand()
			n.sponsor.ServiceKey = identity.GenerateKey()
			n.runRegisterCommand()
			n.startIssuers(2)
		},
		"command repeated after the issuers start": func(n *testNetwork) {
			n.startIssuers(2)
			n.waitForSavedSecrets()
			n.runRegisterCommand()
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, networkOptions{epochLength: 10 * time.Minute})
			n.publishToAllRelays(1, 8)
			request := n.newRequest()
			request.AfterSequence, request.Source.ServiceKey = n.lastSequence, n.sponsor.Key.Public()
			payloads := n.publishBatches(1)
			require.NoError(t, n.publisher.Close())
			n.ledger.WaitUntil("the service key is escrowed", func() bool {
				sponsor, err := n.ledger.Client.GetSponsor(n.ctx, n.sponsor.ID)
				return err == nil && sponsor.GetServiceKeyEscrowed()
			})
			n.stopIssuers()
			n.discardIssuerDirectories()
			n.sponsor.ServiceKey = identity.GenerateKey()
			replaceKey(n)
			n.setRoutes(n.getRoute())
			n.requireMessages(n.subscribeWith(request), payloads)
		})
	}
}
