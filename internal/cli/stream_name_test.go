package cli_test

import (
	"encoding/base64"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/cli/streamlist"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
)

func TestPaddedOrDecomposedNameIsNotFundedTwice(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	for _, name := range []string{"scores ", "Zu\u0308rich"} {
		f.submitOrder(name)
		balance := f.getBalance(f.sponsor.Public())
		outcome := f.run("stream", "import", f.writeFile("streams.csv", "name,pay_per_epoch,funding\n\""+streamlist.NormalizeName(name)+"\",5,1000\n"))
		require.Equal(t, 2, outcome.exitCode, name)
		require.Contains(t, outcome.error, "may mean the open stream")
		f.mustRun("stream", "create", name, "--pay-per-epoch", "5", "--funding", "1000")
		require.Equal(t, balance, f.getBalance(f.sponsor.Public()), name)
		f.mustRun("stream", "top-up", name, "5")
	}
	f.mustRun("stream", "close", "scores ", "Zu\u0308rich")
}

func TestImportRefusesNewRowsThatDifferOnlyInTheKindOfSpace(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	path := f.writeFile("streams.csv", "name,pay_per_epoch,funding\nmy feed,5,1000\nmy\u00a0feed,5,1000\n")
	require.Equal(t, 2, f.run("stream", "import", path).exitCode)
	for _, name := range []string{"my feed", "my\u00a0feed"} {
		f.mustRun("stream", "create", name, "--pay-per-epoch", "5", "--funding", "1000")
	}
	f.mustRun("stream", "import", path)
}

func TestImportFundsNoSecondStreamForAnotherKindOfSpace(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	runImport := func(name string) result {
		return f.run("stream", "import", f.writeFile("streams.csv", "name,pay_per_epoch,funding\n"+name+",5,1000\n"))
	}
	for name, similarName := range map[string]string{"live scores": "live\u00a0scores", "late\u202fnews": "late news"} {
		require.Zero(t, runImport(name).exitCode)
		outcome := runImport(similarName)
		require.Equal(t, 2, outcome.exitCode, similarName)
		require.Contains(t, outcome.error, "may mean the open stream")
		require.Zero(t, runImport(name).exitCode)
	}
}

func TestNameSelectsTheSameStreamAfterItsClosure(t *testing.T) {
	t.Parallel()
	const decomposed, composed = "cafe\u0301", "caf\u00e9"
	f := newFixture(t, ledgertest.Config{})
	runCreate := func(name string) int {
		return f.run("stream", "create", name, "--pay-per-epoch", "5", "--funding", "1000").exitCode
	}
	f.submitOrder(decomposed)
	assert.Equal(t, 2, runCreate(composed), "beside an open stream of the other form")
	f.submitOrder(composed)
	f.submitOrder("other")
	f.mustRun("stream", "top-up", decomposed, "5", "--request-key", "invoice")
	assert.NotZero(t, f.run("stream", "top-up", composed, "5", "--request-key", "invoice").exitCode, "request key of the other form")
	f.mustRun("stream", "close", decomposed)
	assert.Contains(t, f.run("stream", "close", decomposed).error, "stream 1 is closed")
	f.mustRun("stream", "close", decomposed, "other")
	f.mustRun("stream", "top-up", composed, "5")
	f.mustRun("stream", "close", composed)
	assert.Equal(t, 2, runCreate(decomposed), "name that would not select the new stream")
	assert.Zero(t, runCreate(composed))
}

func TestImportResolvesANameAsOtherCommandsDo(t *testing.T) {
	t.Parallel()
	const decomposed, composed = "cafe\u0301", "caf\u00e9"
	f := newFixture(t, ledgertest.Config{})
	runImport := func(name, funding string) result {
		return f.run("stream", "import", f.writeFile("streams.csv", "name,pay_per_epoch,funding\n"+name+",5,"+funding))
	}
	f.submitOrder(decomposed)
	assert.Zero(t, runImport(decomposed, "1200").exitCode)
	assert.EqualValues(t, 1200, f.queryObject("stream", "show", "--id", "1")["total_funded"])
	assert.Equal(t, 2, runImport(composed, "1000").exitCode, "beside an open stream of the other form")
	f.submitOrder(composed)
	assert.Equal(t, 2, runImport(decomposed, "1300").exitCode, "an earlier import may have created either stream")
	f.mustRun("stream", "close", "--all")
	assert.Contains(t, runImport(decomposed, "1000").error, "selects the closed stream 1")
	assert.Zero(t, runImport(composed, "1000").exitCode)

	for range 2 {
		require.Zero(t, runImport("Zu\u0308rich", "1000").exitCode)
		assert.EqualValues(t, 4, f.queryObject("stream", "show", "Z\u00fcrich")["id"])
	}
}

func TestTokenCoversEveryStreamThatItsNameMaySelect(t *testing.T) {
	t.Parallel()
	secretPath := filepath.Join(t.TempDir(), "token.secret")
	require.Zero(t, runCommand(t, "", "sponsor", "generate-secret", secretPath).exitCode)
	token := runCommand(t, "", "sponsor", "token", "alice", "cafe\u0301", "news", "--token-secret", secretPath).output
	claims, err := base64.RawURLEncoding.DecodeString(strings.Split(token, ".")[1])
	require.NoError(t, err)
	require.Contains(t, string(claims), "[\"cafe\u0301\",\"caf\u00e9\",\"news\"]")
}

// Without input, publish succeeds if its name selects an open stream.
func TestPublishResolvesANameAsOtherCommandsDo(t *testing.T) {
	t.Parallel()
	const exact, normalized, closed = "cafe\u0301", "Zu\u0308rich", "Ko\u0308ln"
	f := newFixture(t, ledgertest.Config{})
	for _, name := range []string{exact, "Z\u00fcrich", closed, "K\u00f6ln"} {
		f.submitOrder(name)
	}
	f.mustRun("stream", "close", closed)
	assert.Contains(t, f.run("publish", closed).error, "publishes no open stream")
	for _, phase := range []string{"with the ledger", "from cached routes"} {
		for _, name := range []string{exact, normalized} {
			outcome := f.run("publish", name, "--data-directory", f.getPath("publisher"))
			require.Zero(t, outcome.exitCode, "%+q %s: %s", name, phase, outcome.error)
		}
		for _, id := range f.GetRunningIDs() {
			f.StopNode(id)
		}
	}
}

// submitOrder creates a stream through the API, which does not normalize name.
func (f *fixture) submitOrder(name string) {
	f.submit(f.sponsor, &apiv1.CreateStreams{Streams: []*apiv1.StreamOrder{{TotalFunding: 1000, Settings: &apiv1.StreamSettings{
		Name: name, PayPerEpoch: 5, RelayCount: 5, DeadlineMs: 5000, PublisherKey: f.sponsor.Public().Bytes(),
	}}}})
}

func TestTokenWarnsOfAWildcardOfNATS(t *testing.T) {
	t.Parallel()
	secretPath := filepath.Join(t.TempDir(), "token.secret")
	require.Zero(t, runCommand(t, "", "sponsor", "generate-secret", secretPath).exitCode)
	for name, expectsWarning := range map[string]bool{"eq/>": true, "eq/*/bid": true, "eq/*": false, "a>b": false} {
		outcome := runCommand(t, "", "sponsor", "token", "dave", name, "--token-secret", secretPath)
		require.Zero(t, outcome.exitCode)
		require.Equal(t, expectsWarning, strings.Contains(outcome.error, "the only wildcard is a * at the end"), name)
	}
}
