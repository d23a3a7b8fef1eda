package cli_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
)

func TestPaddedOrDecomposedNameIsNotFundedTwice(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	for _, name := range []string{"scores ", "Zu\u0308rich"} {
		f.submit(f.sponsor, &apiv1.CreateStreams{Streams: []*apiv1.StreamOrder{{TotalFunding: 1000, Settings: &apiv1.StreamSettings{
			Name: name, PayPerEpoch: 5, RelayCount: 5, DeadlineMs: 5000, PublisherKey: f.sponsor.Public().Bytes(),
		}}}})
		balance := f.getBalance(f.sponsor.Public())
		outcome := f.run("stream", "import", f.writeFile("streams.csv", "name,pay_per_epoch,funding\n\""+name+"\",5,1000\n"))
		require.Equal(t, 2, outcome.exitCode, name)
		require.Contains(t, outcome.error, "may mean the open stream")
		f.mustRun("stream", "create", name, "--pay-per-epoch", "5", "--funding", "1000")
		require.Equal(t, balance, f.getBalance(f.sponsor.Public()), name)
		f.mustRun("stream", "top-up", name, "5")
	}
	f.mustRun("stream", "close", "scores ", "Zu\u0308rich")
}

func TestNameSelectsTheSameStreamAfterItsClosure(t *testing.T) {
	t.Parallel()
	const decomposed, composed = "cafe\u0301", "caf\u00e9"
	f := newFixture(t, ledgertest.Config{})
	submitOrder := func(name string) {
		f.submit(f.sponsor, &apiv1.CreateStreams{Streams: []*apiv1.StreamOrder{{TotalFunding: 1000, Settings: &apiv1.StreamSettings{
			Name: name, PayPerEpoch: 5, RelayCount: 5, DeadlineMs: 5000, PublisherKey: f.sponsor.Public().Bytes(),
		}}}})
	}
	runCreate := func(name string) int {
		return f.run("stream", "create", name, "--pay-per-epoch", "5", "--funding", "1000").exitCode
	}
	submitOrder(decomposed)
	assert.Equal(t, 2, runCreate(composed), "beside an open stream of the other form")
	submitOrder(composed)
	submitOrder("other")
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
