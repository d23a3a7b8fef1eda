package cli_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// startPaidNetworkOfRules4 returns once three relays have served the stream quotes for a whole epoch.
func startPaidNetworkOfRules4(t *testing.T) (f *fixture, stopRelays context.CancelFunc) {
	f = newFixture(t, ledgertest.Config{AdjustGenesis: func(genesis *apiv1.Genesis) { genesis.FormatVersion = 4 }})
	ctx, stopRelays := context.WithCancel(t.Context())
	var keepers errgroup.Group
	for _, nodeKey := range f.addOwnedRelays(3) {
		relayClient := f.NewClient(nodeKey)
		keepers.Go(func() error {
			for ticks := time.Tick(100 * time.Millisecond); ctx.Err() == nil; <-ticks {
				_ = relayClient.KeepAlive(ctx) // A lost keepalive only costs pay.
			}
			return nil
		})
	}
	t.Cleanup(func() { _ = keepers.Wait() })
	f.Launch()
	f.mustRun("stream", "create", "quotes", "--relay-count", "3", "--pay-per-epoch", "3000", "--funding", "100000")
	f.WaitForEpoch(protocol.Epoch(f.GetStatus().Epoch + 2))
	return f, stopRelays
}

// The inference takes a stream for closed if it pays less than its present price, and has no charge two epochs later.
func TestClosureUnderRules5ChangesNoInferredReason(t *testing.T) {
	t.Parallel()
	f, stopRelays := startPaidNetworkOfRules4(t)
	f.mustRun("stream", "update", "quotes", "--pay-per-epoch", "300")
	reducedEpoch := f.GetStatus().Epoch + 1
	f.WaitForEpoch(protocol.Epoch(reducedEpoch + 1))
	stopRelays()
	f.mustRun("stream", "update", "quotes", "--pay-per-epoch", "3000")
	f.submit(f.AdminKey, &apiv1.ActivateRules{Version: 5})
	f.WaitUntil("rules 5 are active", func() bool { return f.GetStatus().RulesVersion == 5 })
	f.WaitForEpoch(protocol.Epoch(f.GetStatus().Epoch + 2))
	readEarnings := func() string {
		outcome := f.run("relay", "earnings", "--relay-id", "1", "--csv", "--to-epoch", fmt.Sprint(reducedEpoch))
		require.Zero(t, outcome.exitCode, outcome.error)
		return outcome.output
	}
	expected := readEarnings()
	f.mustRun("stream", "close", "quotes")
	require.Equal(t, expected, readEarnings())
}

// The admin's relay joins after the period, and is never paid.
func TestAnswersAboutClosedPeriodsOutlastTheActivationOfRules5(t *testing.T) {
	t.Parallel()
	f, _ := startPaidNetworkOfRules4(t)
	f.mustRun("stream", "close", "quotes")
	lastEpoch := f.GetStatus().Epoch + 1
	f.WaitForEpoch(protocol.Epoch(lastEpoch + 3)) // An inferred cause reads the charge of two epochs later.
	f.Submit(f.AdminKey, f.Client.NewJoinRelay(f.AdminKey.Public(), identity.GenerateKey(), "127.0.0.1:1", 10_000))
	readAnswers := func() (answers []string) {
		for _, command := range []string{
			"relay earnings --relay-id 1", "account statement " + f.sponsor.Public().String(), "account statement " + f.AdminKey.Public().String(),
		} {
			outcome := f.run(strings.Fields(fmt.Sprint(command, " --csv --to-epoch ", lastEpoch))...)
			require.Zero(t, outcome.exitCode, outcome.error)
			answers = append(answers, outcome.output)
		}
		return answers
	}
	expected := readAnswers()
	require.Contains(t, expected[2], "held_pay,closing,0,")

	f.submit(f.AdminKey, &apiv1.ActivateRules{Version: 5})
	f.WaitUntil("rules 5 are active", func() bool { return f.GetStatus().RulesVersion == 5 })
	require.Equal(t, expected, readAnswers())
}
