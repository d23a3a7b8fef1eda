package cli_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// writeStreamList writes rowCount streams with a funding of 1 each, and then lastRows.
func (f *fixture) writeStreamList(rowCount int, lastRows string) string {
	var content strings.Builder
	content.WriteString("name,pay_per_epoch,funding,publisher_key\n")
	for index := range rowCount {
		fmt.Fprintf(&content, "s%d,1,1\n", index)
	}
	return f.writeFile("streams.csv", content.String()+lastRows)
}

func TestImportOfPrintedNamesAddsNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	names := []string{"@reuters", "'@reuters", "+EV/football", "-1.5 handicap", "a;=b", "'quoted", "'=alone"}
	for _, name := range names {
		outcome := runCommand(t, "", "stream", "create", "--config", f.getPath("config.toml"), "--pay-per-epoch", "5", "--funding", "100", "--", name)
		require.Zero(t, outcome.exitCode, outcome.error)
	}
	var content strings.Builder
	for line := range strings.Lines(strings.Replace(f.mustRun("stream", "list", "--csv"), "deposit", "funding", 1)) {
		cells := strings.Split(line, ",")
		fmt.Fprintf(&content, "%s,%s,%s\n", cells[1], cells[4], cells[5])
	}
	require.EqualValues(t, len(names), f.queryObject("stream", "import", f.writeFile("streams.csv", content.String()))["unchanged_count"])

	// An import of release a889453 kept the apostrophe, so its file must not create a second stream now.
	ambiguous := f.run("stream", "import", f.writeFile("streams.csv", "name,pay_per_epoch,funding\n'=alone,5,100\n"))
	require.Equal(t, 2, ambiguous.exitCode)
	require.Contains(t, ambiguous.error, `may mean the open stream "'=alone"`)
}

func TestSumRowIsImportedOnlyOnRequest(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	path := f.writeStreamList(2, "Summe,2,2\n")
	refused := f.run("stream", "import", path)
	require.Equal(t, 2, refused.exitCode)
	require.Contains(t, refused.error, `line 4 ("Summe")`)
	require.EqualValues(t, 3, f.queryObject("stream", "import", path, "--allow-sum-rows")["created_count"])
}

func TestImportChecksPublisherKeysBeforeItSpends(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	other, foreignKey := f.AddSponsor("other", "127.0.0.1:1"), identity.GenerateKey().Public()
	streamID := f.AddStream(other, &apiv1.StreamSettings{Name: "taken", PublisherKey: foreignKey.Bytes(), RelayCount: 5, PayPerEpoch: 1, DeadlineMs: 5000})
	// No record shows a replaced key, which still belongs to its sponsor.
	f.submit(other.Key, &apiv1.UpdateStreams{Updates: []*apiv1.StreamUpdate{{StreamId: uint32(streamID), PublisherKey: other.Key.Public().Bytes()}}})
	path, balance := f.writeStreamList(state.MaxBatchSize, fmt.Sprintf("last,1,1,%s\n", foreignKey)), f.getBalance(f.sponsor.Public())
	for _, dryRunFlag := range []string{"--dry-run=true", "--dry-run=false"} {
		refused := f.run("stream", "import", path, dryRunFlag)
		require.Equal(t, 3, refused.exitCode)
		require.Contains(t, refused.error, foreignKey.String())
	}
	require.Equal(t, balance, f.getBalance(f.sponsor.Public()))
}

func TestImportCostIncludesTheRegistrationFee(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	const freeIDCount, paidIDCount = 1 << 16, 10
	plan := f.queryObject("stream", "import", f.writeStreamList(freeIDCount+paidIDCount, ""), "--dry-run")
	require.EqualValues(t, paidIDCount, plan["registration_fee"])
	require.EqualValues(t, freeIDCount+2*paidIDCount, plan["cost"])
}

func TestPartialChangeExitsWith1(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	secondBatch := interruption{procedure: apiv1connect.LedgerServiceSubmitProcedure, skippedCount: 1}
	for _, command := range []string{"stream import " + f.writeStreamList(state.MaxBatchSize+1, ""), "stream close --all"} {
		partial := f.runInterrupted(secondBatch, strings.Fields(command)...)
		require.Equal(t, 1, partial.exitCode, partial.error)
		require.Contains(t, partial.error, "1000 of 1001 streams were")
		f.mustRun(strings.Fields(command)...)
	}
}

func TestImportDoesNotRecreateAStreamThatIsClosedWhileItRuns(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	path := f.writeStreamList(0, "a,5,0\n")
	for _, procedure := range []string{apiv1connect.LedgerServiceListRelaysProcedure, apiv1connect.LedgerServiceSubmitProcedure} {
		require.EqualValues(t, 1, f.queryObject("stream", "import", path)["created_count"])
		closeStream := sync.OnceFunc(func() { assert.Zero(t, f.run("stream", "close", "a").exitCode) })
		refused := f.runInterrupted(interruption{procedure: procedure, intervene: closeStream}, "stream", "import", path)
		require.Equal(t, 3, refused.exitCode, procedure)
		require.Contains(t, refused.error, "was closed during the import")
		require.NotEqual(t, "open", f.queryObject("stream", "show", "a")["status"])
	}
}

func TestChangesUnderOutdatedRulesNameTheUpgrade(t *testing.T) {
	t.Parallel()
	f := startFixture(t, ledgertest.Config{AdjustGenesis: func(initial *apiv1.Genesis) { initial.FormatVersion = 1 }})
	for _, command := range []string{"stream import --dry-run " + f.writeStreamList(1, ""), "stream create a --pay-per-epoch 1 --funding 1 --declared-messages-per-s 5"} {
		require.Contains(t, f.run(strings.Fields(command)...).error, "the network has rules 1, and this command needs at least 3", command)
	}
}

func TestTopUpRetryFindsItsFirstResultAfterTheNameIsReused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	path := f.writeStreamList(1, "")
	f.mustRun("stream", "import", path)
	f.mustRun("stream", "top-up", "s0", "7", "--request-key", "first")
	f.mustRun("stream", "close", "s0")
	f.mustRun("stream", "import", path)
	f.mustRun("stream", "top-up", "s0", "7", "--request-key", "first")
	require.Equal(t, 3, f.run("stream", "top-up", "s0", "8", "--request-key", "first").exitCode)
	closed, err := f.Client.GetStream(f.NewContext(), 1)
	require.NoError(t, err)
	reopened, err := f.Client.GetStream(f.NewContext(), 2)
	require.NoError(t, err)
	require.Equal(t, closed.TotalFunded-7, reopened.TotalFunded)
}

func TestDryRunSaysThatItSubmittedNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	f.mustRun("stream", "create", "quotes", "--pay-per-epoch", "5", "--funding", "100")
	outcome := f.run("stream", "import", f.writeFile("streams.csv", "name,pay_per_epoch,funding\nquotes,6,100\n"), "--dry-run")
	require.Equal(t, 3, outcome.exitCode)
	require.Regexp(t, "nothing was submitted.*only an update changes", outcome.error)
}
