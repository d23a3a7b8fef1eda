package cli_test

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/cli"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/ledger/node"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// startRelays bonds relays that do nothing but send keepalives, so that they are paid.
func (f *fixture) startRelays(count int) []identity.PrivateKey {
	return f.startRelaysUntil(f.t.Context(), count)
}

func (f *fixture) startRelaysUntil(ctx context.Context, count int) []identity.PrivateKey {
	nodeKeys := make([]identity.PrivateKey, count)
	var joins errgroup.Group
	joins.SetLimit(256)
	for range count {
		joins.Go(func() error {
			key := identity.GenerateKey()
			acknowledgement, err := f.Client.Submit(f.t.Context(), f.AdminKey, f.Client.NewJoinRelay(f.AdminKey.Public(), key, "127.0.0.1:1", 10_000))
			if err != nil {
				return err
			}
			nodeKeys[acknowledgement.Result.Ids[0]-1] = key
			ledger, err := client.New(client.Config{Genesis: f.Genesis, Key: key})
			go func() {
				defer ledger.Close()
				for ; ctx.Err() == nil; _ = retry.Sleep(ctx, retry.AddJitter(genesis.GetPresenceInterval(f.Genesis.Parameters)*4/5)) {
					_ = ledger.KeepAlive(ctx)
				}
			}()
			return err
		})
	}
	require.NoError(f.t, joins.Wait())
	return nodeKeys
}

var benchmarkEpochs = flag.Int("epochs", 144, "settled epochs of BenchmarkCommands; a day has 144")

// lineCounter counts and discards a command's output.
type lineCounter int

func (c *lineCounter) Write(output []byte) (int, error) {
	*c += lineCounter(bytes.Count(output, []byte("\n")))
	return len(output), nil
}

// BenchmarkCommands times each query, from parsing to the last byte of output, on a ledger node with a day of settled
// epochs. Run it with -benchtime 3x.
func BenchmarkCommands(b *testing.B) {
	for _, scale := range []struct{ relayCount, streamCount int }{{20, 50}, {6000, 40_000}} {
		b.Run(fmt.Sprint("relays=", scale.relayCount), func(b *testing.B) { benchmarkCommands(b, scale.relayCount, scale.streamCount) })
	}
}

// fileSponsorReports reports the quality of every relay, and withholds pay from every tenth.
func (f *fixture) fileSponsorReports(relayCount int) {
	var submissions errgroup.Group
	epoch := f.GetStatus().SettledEpoch
	for firstID := 1; firstID <= relayCount; firstID += rules.MaxReportedRelays {
		report := &apiv1.ReportDeliveryQuality{Epoch: epoch}
		batch := &apiv1.WithholdPay{Epoch: epoch, BatchId: uint64(firstID), Cause: apiv1.WithholdingCause_WITHHOLDING_CAUSE_RECEIPTS}
		for id := firstID; id <= min(relayCount, firstID+rules.MaxReportedRelays-1); id++ {
			report.Relays = append(report.Relays, &apiv1.DeliveryQuality{RelayId: uint32(id), SampleCount: 40})
			if id%10 == 3 {
				batch.Claims = append(batch.Claims, &apiv1.WithholdingClaim{RelayId: uint32(id), LossMs: 300_000, DeliveryLossMs: 60_000, ReceiptCount: 9})
			}
		}
		for _, action := range []transaction.Action{report, batch} {
			submissions.Go(func() error {
				_, err := f.Client.Submit(f.NewContext(), f.service, transaction.NewBody(action))
				if client.GetRejectionCode(err) == transaction.WrongState { // On a loaded machine the epoch can be too old.
					return nil
				}
				return err
			})
		}
	}
	require.NoError(f.t, submissions.Wait())
}

func benchmarkCommands(b *testing.B, relayCount, streamCount int) {
	// Short epochs build the history. The clock then stops, so that it does not grow while the commands are timed.
	var stoppedAt atomic.Pointer[time.Time]
	f := newFixture(b, ledgertest.Config{EpochLength: 3 * time.Second, AdjustNode: func(_ protocol.ReplicaID, config *node.Config) {
		config.Now = func() time.Time { return *cmp.Or(stoppedAt.Load(), new(time.Now())) }
	}})
	relayContext, stopRelays := context.WithCancel(b.Context())
	defer stopRelays()
	nodeKeys := f.startRelaysUntil(relayContext, relayCount)
	rows := []string{"name,pay_per_epoch,funding,relay_count"}
	for index := range streamCount {
		rows = append(rows, fmt.Sprintf("stream-%d,%d,20000000,%d", index, 300+100_000/(index+1), 5+index%6))
	}
	listPath, startedAt := f.writeFile("streams.csv", strings.Join(rows, "\n")), time.Now()
	f.mustRun("stream", "import", listPath)
	b.Logf("first import of %d streams: %v", streamCount, time.Since(startedAt))
	f.Launch()
	f.WaitForEpoch(2)
	caseID := f.convictRelay(2, nodeKeys)
	for epoch := f.GetStatus().Epoch; epoch <= uint64(*benchmarkEpochs); epoch = f.GetStatus().Epoch {
		f.WaitForEpoch(protocol.Epoch(epoch + 1))
		f.fileSponsorReports(relayCount)
	}
	stoppedAt.Store(new(time.Now()))
	stopRelays() // At these epochs their keepalives take most of this process's time.

	arguments := strings.NewReplacer("REPEATED", listPath, "SPONSOR", f.sponsor.Public().String(), "OWNER", f.AdminKey.Public().String(), "CASE", caseID)
	for _, command := range []string{
		"status", "ledger status", "account balance SPONSOR", "sponsor list",
		"account statement SPONSOR", "account statement OWNER", "account movements SPONSOR --from-epoch 1",
		"account movements SPONSOR --withheld", "account movements OWNER --from-epoch 7 --to-epoch 7",
		"stream show stream-7", "stream url stream-7", "stream list", "stream list --json", "stream list --csv", "stream list --runway-below 5",
		"stream list --unhealthy", "stream import REPEATED", "stream top-up stream-7 1",
		"sponsor statement --stream stream-7", "sponsor statement --from-epoch 3 --to-epoch 3 --csv",
		"relay list", "relay show --relay-id 2", "relay earnings --relay-id 2", "relay earnings --relay-id 3 --by-stream",
		"relay earnings --owner OWNER", "relay earnings --owner OWNER --from-epoch 3 --to-epoch 3", "relay quality --relay-id 3", "relay quality --all", "epoch list", "epoch show 3", "case list --closed", "case explain CASE",
		"sponsor statement", "sponsor statement --csv", "sponsor statement --json", "sponsor statement --by-stream",
	} {
		b.Run(command, func(b *testing.B) {
			var worst time.Duration
			var lineCount lineCounter
			for b.Loop() {
				var errorOutput strings.Builder
				startedAt := time.Now()
				exitCode := cli.Run(b.Context(), append(strings.Fields(arguments.Replace(command)), "--config", f.getPath("config.toml")),
					cli.Streams{Output: &lineCount, Error: &errorOutput})
				worst = max(worst, time.Since(startedAt))
				require.Zero(b, exitCode, errorOutput.String())
			}
			b.ReportMetric(worst.Seconds()*1000, "worst-ms")
			b.ReportMetric(float64(lineCount)/float64(b.N), "lines")
		})
	}
}
