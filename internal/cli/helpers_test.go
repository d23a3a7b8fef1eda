package cli_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/cli"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/platform/keyfile"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

const sponsorBalance = 1 << 40

// fixture is a running ledger with one funded sponsor, and a configuration file that acts as that sponsor.
type fixture struct {
	*ledgertest.Cluster
	t                testing.TB
	directory        string
	sponsor, service identity.PrivateKey
}

type result struct {
	exitCode      int
	output, error string
}

func newFixture(t testing.TB, config ledgertest.Config) *fixture {
	f := startFixture(t, config)
	f.mustRun("sponsor", "register", "--service", f.service.Public().String(), "--issuer", "127.0.0.1:1")
	return f
}

// startFixture leaves the sponsor unregistered.
func startFixture(t testing.TB, config ledgertest.Config) *fixture {
	f := &fixture{Cluster: ledgertest.Start(t, config), t: t, directory: t.TempDir(), service: identity.GenerateKey()}
	encoded, err := genesis.Encode(f.Genesis)
	require.NoError(t, err)
	f.writeFile("genesis.json", string(encoded))
	f.writeFile("config.toml", "genesis = 'genesis.json'\nsponsor_key = 'sponsor.key'\npublisher_key = 'sponsor.key'\n")
	f.sponsor, err = keyfile.Generate(f.getPath("sponsor.key"))
	require.NoError(t, err)
	f.submit(f.AdminKey, &apiv1.AdmitSponsor{SponsorKey: f.sponsor.Public().Bytes(), Name: "acme"})
	f.Fund(f.sponsor.Public(), sponsorBalance)
	return f
}

func (f *fixture) getPath(name string) string { return filepath.Join(f.directory, name) }

func (f *fixture) writeFile(name, content string) string {
	require.NoError(f.t, os.WriteFile(f.getPath(name), []byte(content), 0o600))
	return f.getPath(name)
}

func (f *fixture) submit(signer identity.PrivateKey, action transaction.Action) []uint64 {
	return f.Submit(signer, transaction.NewBody(action))
}

func runCommand(t testing.TB, input string, arguments ...string) result {
	var output, errorOutput bytes.Buffer
	exitCode := cli.Run(t.Context(), arguments, cli.Streams{Input: strings.NewReader(input), Output: &output, Error: &errorOutput})
	return result{exitCode, output.String(), errorOutput.String()}
}

func (f *fixture) run(arguments ...string) result {
	return runCommand(f.t, "", append(arguments, "--config", f.getPath("config.toml"))...)
}

func (f *fixture) mustRun(arguments ...string) string {
	outcome := f.run(arguments...)
	require.Zero(f.t, outcome.exitCode, "%v: %s", arguments, outcome.error)
	return outcome.output
}

func (f *fixture) queryObject(arguments ...string) (object map[string]any) {
	require.NoError(f.t, json.Unmarshal([]byte(f.mustRun(append(arguments, "--json")...)), &object))
	return object
}

// convictRelay opens a case with sentinel evidence and has every seat vote guilty. nodeKeys[i] runs relay i+1.
func (f *fixture) convictRelay(accusedID uint32, nodeKeys []identity.PrivateKey) string {
	samples := &apiv1.SampleSummary{LogEvidenceMillis: 30_000, SampleCount: 200, MissCount: 25, Commitment: make([]byte, len(protocol.Hash{}))}
	caseID := f.submit(f.service, &apiv1.SentinelRecord{AccusedId: accusedID, Charge: apiv1.Charge_CHARGE_DROPPING, Samples: samples})[0]
	for ; ; time.Sleep(10 * time.Millisecond) {
		current, err := f.Client.GetCase(f.NewContext(), protocol.CaseID(caseID))
		require.NoError(f.t, err)
		if current.Status == apiv1.CaseStatus_CASE_STATUS_CLOSED {
			return fmt.Sprint(caseID)
		}
		for index, panel := range current.Panels {
			for _, seat := range panel.Seats {
				// The votes after the verdict are rejected.
				_, _ = f.Client.Submit(f.NewContext(), nodeKeys[seat-1], transaction.NewBody(&apiv1.CastVote{
					CaseId: caseID, PanelIndex: uint32(index), Finding: apiv1.Finding_FINDING_GUILTY, ObservedLoss: true, Samples: samples,
				}))
			}
		}
	}
}

// launchStreamWithRelay adds five relays and a stream, waits until relayID serves it, and returns the node keys.
func (f *fixture) launchStreamWithRelay(relayID string) (nodeKeys []identity.PrivateKey) {
	for range 5 {
		nodeKeys = append(nodeKeys, f.AddRelay("127.0.0.1:1", 10_000).NodeKey)
	}
	f.mustRun("stream", "create", "quotes", "--pay-per-epoch", "500", "--funding", "5000")
	f.Launch()
	f.WaitUntil("the stream has its relays", func() bool { return f.queryObject("relay", "show", "--relay-id", relayID)["stream_count"] == 1.0 })
	return nodeKeys
}
