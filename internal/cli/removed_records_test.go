package cli_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/cli/dashboard"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/ledger/node"
	"github.com/streamjury/streamjury/internal/platform/keyfile"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

var mainElementPattern = regexp.MustCompile(`(?s)<main.*</main>`)

// startDashboard returns a function that fetches the main element of a page.
func (f *fixture) startDashboard() (fetchPage func(path string) string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	var running errgroup.Group
	running.Go(func() error {
		return dashboard.Run(f.t.Context(), dashboard.Config{Client: f.Client, Listener: listener})
	})
	f.t.Cleanup(func() { require.NoError(f.t, running.Wait()) })
	return func(path string) string {
		request, err := http.NewRequestWithContext(f.t.Context(), http.MethodGet, "http://"+listener.Addr().String()+path, nil)
		require.NoError(f.t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(f.t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(f.t, err)
		require.Equal(f.t, http.StatusOK, response.StatusCode, "%s: %s", path, body)
		return string(mainElementPattern.Find(body))
	}
}

// listClosedStreamIDs reads a sorted list in pages of one stream.
func (f *fixture) listClosedStreamIDs() (ids []uint32) {
	request := &apiv1.ListStreamsRequest{Status: apiv1.StreamStatus_STREAM_STATUS_CLOSED, Order: apiv1.StreamSort_STREAM_SORT_PAY, Page: &apiv1.Page{Size: 1}}
	for page, err := range client.IteratePages(f.NewContext(), f.Client.ListStreams, request) {
		require.NoError(f.t, err)
		for _, stream := range page.Streams {
			ids = append(ids, stream.Id)
		}
	}
	return ids
}

// The sponsor owns relays 1 and 2, and another owner has only relay 3. Relays 1 and 3 withdraw. Streams 1 and 3 have one name,
// and an unfinished run keeps stream 1 in the live state for longer than streams 2 and 3.
func TestAnswersAboutClosedPeriodsOutlastRemovals(t *testing.T) {
	t.Parallel()
	var clockOffset atomic.Int64
	f := newFixture(t, ledgertest.Config{EpochLength: 2 * time.Second, AdjustNode: func(_ protocol.ReplicaID, config *node.Config) {
		config.Now, config.TrustsClock = func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }, true
	}})
	owner, err := keyfile.Generate(f.getPath("owner.key"))
	require.NoError(t, err)
	f.Fund(owner.Public(), 100_000)
	nodeKeys := append(f.addOwnedRelays(2), identity.GenerateKey())
	f.Submit(owner, f.Client.NewJoinRelay(owner.Public(), nodeKeys[2], "127.0.0.1:1", 10_000))
	var keepers errgroup.Group
	keepAliveContext, stopKeepAlives := context.WithCancel(t.Context())
	for _, nodeKey := range nodeKeys {
		relayClient := f.NewClient(nodeKey)
		keepers.Go(func() error {
			for ticks := time.Tick(100 * time.Millisecond); keepAliveContext.Err() == nil; <-ticks {
				_ = relayClient.KeepAlive(keepAliveContext) // A lost keepalive only costs pay.
			}
			return nil
		})
	}
	t.Cleanup(func() { _ = keepers.Wait() })
	f.Launch()
	runPaidStream := func(name string, pay int, action func()) {
		f.mustRun("stream", "create", name, "--relay-count", "3", "--pay-per-epoch", fmt.Sprint(pay), "--funding", "100000")
		action()
		f.WaitUntil("the stream has paid each relay", func() bool {
			stream, err := f.Client.GetStreamByName(f.NewContext(), 1, name)
			require.NoError(t, err)
			statement, err := f.Client.ListStatementLines(f.NewContext(), &apiv1.ListStatementLinesRequest{StreamId: stream.Id})
			require.NoError(t, err)
			return len(statement.Lines) > 0 && len(statement.Lines[len(statement.Lines)-1].Charge.RelayIds) == len(nodeKeys)
		})
		f.mustRun("stream", "close", name)
	}
	runPaidStream("match", 600, func() {
		f.submit(f.sponsor, &apiv1.UpdateRuns{Updates: []*apiv1.RunUpdate{{StreamId: 1, Start: &apiv1.RunStart{Id: 1, Generation: 1}}}})
	})
	runPaidStream("other", 900, func() {})
	runPaidStream("match", 300, func() {})
	f.WaitUntil("the streams are refunded", func() bool { return len(f.listClosedStreamIDs()) == 3 })
	lastEpoch := f.GetStatus().SettledEpoch
	f.WaitForEpoch(protocol.Epoch(lastEpoch + 3)) // The pages link to the next epoch.

	fetchPage, replacer := f.startDashboard(), strings.NewReplacer(
		"SPONSOR", f.sponsor.Public().String(), "OWNER_KEY", f.getPath("owner.key"), "OWNER", owner.Public().String(), "ADMIN", f.AdminKey.Public().String())
	readAnswers := func() map[string]string {
		answers := map[string]string{"sorted list": fmt.Sprint(f.listClosedStreamIDs()), "name": fmt.Sprint(f.queryObject("stream", "show", "match")["id"])}
		for _, command := range []string{
			"account statement SPONSOR", "account statement OWNER", "account statement ADMIN", "account movements SPONSOR", "account movements OWNER",
			"sponsor statement", "sponsor statement --by-stream", "sponsor statement --stream match", "sponsor statement --stream other",
			"relay earnings --owner SPONSOR", "relay earnings --owner SPONSOR --by-stream", "relay earnings --owner OWNER", "relay earnings --owner-key OWNER_KEY",
			"relay earnings --relay-id 1", "relay quality --owner SPONSOR", "relay quality --owner OWNER",
		} {
			outcome := f.run(strings.Fields(replacer.Replace(fmt.Sprint(command, " --csv --from-epoch 1 --to-epoch ", lastEpoch)))...)
			assert.Greater(t, strings.Count(outcome.output, "\n"), 1, "%s: %s", command, outcome.error)
			answers[command] = outcome.output
		}
		for _, path := range []string{"/streams?status=closed", "/settlements/3", "/settlements/3/streams?sponsor=1", "/settlements/3/relays/1", "/streams/2/epochs"} {
			answers[path] = fetchPage(path)
		}
		return answers
	}
	expected := readAnswers()
	require.Equal(t, []string{"[3 1 2]", "3"}, []string{expected["sorted list"], expected["name"]})

	f.Submit(f.AdminKey, f.Client.NewJoinRelay(f.AdminKey.Public(), identity.GenerateKey(), "127.0.0.1:1", 10_000)) // The admin gains holdings.
	leavingOwners := map[uint32]identity.PrivateKey{1: f.sponsor, 3: owner}
	for relayID, key := range leavingOwners {
		f.submit(key, &apiv1.LeaveRelay{RelayId: relayID})
	}
	for relayID, key := range leavingOwners {
		f.WaitUntil("the stake is withdrawn", func() bool {
			_, err := f.Client.Submit(f.NewContext(), key, transaction.NewBody(&apiv1.WithdrawStake{RelayId: relayID}))
			return err == nil
		})
	}
	stopKeepAlives()
	f.StopNode(1)
	clockOffset.Store(int64(30 * time.Minute)) // A closed stream stays that long.
	f.StartNode(1)
	// The node seals many rounds to reach that time, so the timeout bounds each step and not their sum.
	for epoch := protocol.Epoch(100); epoch <= 900; epoch += 100 {
		f.WaitForEpoch(epoch)
	}
	f.WaitUntil("the live state has only relays 2 and 4, and stream 1", func() bool {
		relays, relaysErr := f.Client.ListRelays(f.NewContext(), &apiv1.ListRelaysRequest{})
		streams, streamsErr := f.Client.ListStreams(f.NewContext(), &apiv1.ListStreamsRequest{})
		return relaysErr == nil && streamsErr == nil && relays.TotalCount == 2 && streams.TotalCount == 1
	})
	for query, answer := range readAnswers() {
		assert.Equal(t, expected[query], answer, query)
	}
	assert.Equal(t, 3.0, f.queryObject("relay", "show", "--owner-key", f.getPath("owner.key"))["id"])
	assert.Regexp(t, `(?s)2 matching.*/relays/3".*/relays/1"`, fetchPage("/relays?status=withdrawn&sort=id&order=descending"))
}
