//go:build browser

package datapath_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/sponsor/issuer"
)

func (n *testNetwork) encodeWatchOptions(overrides browserOptions) string {
	options := browserOptions{"issuerUrl": []string{n.issuers[0].browserURL, n.issuers[1].browserURL}, "token": n.newToken(issuer.Claims{}), "pinnedKey": n.sponsor.Key.Public().String()}
	maps.Copy(options, overrides)
	encoded, err := json.Marshal(options)
	require.NoError(n.t, err)
	return string(encoded)
}

// takeEvents returns the next events of the page's watchlist other than "subscribed", as testNetwork.readEvents does.
func (p *browserPage) takeEvents(count int) []string {
	p.t.Helper()
	return evaluateScript[[]string](p, fmt.Sprintf("takeEvents(%d)", count))
}

func TestBrowserWatchlistFollowsNewStreamsAndResumes(t *testing.T) {
	n := newWatchedNetwork(t, "scores/1", "scores/2")
	p, options := openBrowserPage(n.testNetwork), n.encodeWatchOptions(browserOptions{"streamNames": []string{"scores/*"}})
	require.Contains(t, evaluateScript[string](p, "openWatchlist("+n.encodeWatchOptions(browserOptions{"streamNames": []string{"scores/*", "mistyped"}})+")"), "unknown-stream")
	require.Contains(t, evaluateScript[string](p, "openWatchlist("+n.encodeWatchOptions(browserOptions{"streamNames": []string{"*"}, "token": "x"})+")"), "denied")
	require.Empty(t, evaluateScript[string](p, "openWatchlist("+options+")"))
	n.publishMessages(1, 8)
	n.addStream("scores/3")
	n.publishScore("scores/3", "first")
	n.publishScore("scores/3", "second")
	require.Equal(t, []string{"scores/3 first"}, p.takeEvents(1))

	p.runScript("window.cursors = watchlist.cursors, watchlist.close()")
	n.publishScore("scores/1", "while closed")
	n.closeScore("scores/2")
	require.Empty(t, evaluateScript[string](p, "openWatchlist({...("+options+"), cursors})"))
	require.ElementsMatch(t, []string{"scores/3 second", "scores/1 while closed", "scores/2 closed"}, p.takeEvents(3))
	n.addStream("scores/2")
	n.publishScore("scores/2", "reopened")
	n.ledger.WaitUntil("the new stream of the name is followed", func() bool { return p.takeEvents(1)[0] == "scores/2 reopened" })
}

func TestBrowserResumeReportsAClosedOrReplacedStreamThatHadNoMessage(t *testing.T) {
	n := newWatchedNetwork(t, "scores/closed", "scores/replaced", "scores/kept")
	p, options := openBrowserPage(n.testNetwork), "...("+n.encodeWatchOptions(browserOptions{"streamNames": []string{"scores/*"}})+"), since: new Date(1000)"
	require.Empty(t, evaluateScript[string](p, "openWatchlist({"+options+"})"))
	p.runScript("window.cursors = watchlist.cursors, watchlist.close()")
	n.replaceScores()
	require.Empty(t, evaluateScript[string](p, "openWatchlist({"+options+", cursors})"))
	require.ElementsMatch(t, replacedScoreEvents, p.takeEvents(len(replacedScoreEvents)))
}

func TestBrowserStartsWithOldLastValues(t *testing.T) {
	n := newIdleNetwork(t, networkOptions{})
	n.publishInThePast(time.Now().Add(-100 * time.Hour))
	p := openBrowserPage(n)
	require.Empty(t, evaluateScript[string](p, "openWatchlist("+n.encodeWatchOptions(browserOptions{"streamNames": []string{streamName}, "startAtLatest": true})+")"))
	require.Equal(t, []string{"quotes 0-0", "quotes 0-0", "quotes live"}, p.takeEvents(3))
}

func TestBrowserHidesRepeatsAndStartsSince(t *testing.T) {
	n := newNetwork(t, networkOptions{})
	n.retainValues("eq.AAPL", "1", "eq.IBM", "2", "eq.GONE", "3", "eq.AAPL", "4", "eq.GONE", "", "fx.EUR", "5")
	n.restartPublisher()
	n.publishMessages(1, 1)
	p := openBrowserPage(n)
	p.startReading(browserOptions{"startAtLatest": true, "subjects": []string{"eq.*"}})
	p.requirePayloads([][]byte{[]byte("2"), []byte("4")})
	n.restartPublisher()
	n.retainValues("eq.IBM", "6")
	require.Equal(t, n.lastSequence, p.requirePayloads([][]byte{[]byte("6")}).Sequence)
	require.Equal(t, fmt.Sprint(n.lastSequence), evaluateScript[string](p, "String(subscription.cursor)"))
	p.closeSubscription()

	since := evaluateScript[int64](p, "lastPublishedAt.getTime() + 1")
	time.Sleep(2 * time.Millisecond) // The next batch must be of a later millisecond.
	later := n.publishBatches(2)
	p.startReading(browserOptions{"since": since})
	p.requirePayloads(later)
	p.closeSubscription()

	require.NoError(t, n.publisher.Close())
	n.restartRelays(slices.Collect(maps.Values(n.relays))...)
	n.openPublisher()
	later = n.publishBatches(1)
	p.startReading(browserOptions{"since": since})
	require.Equal(t, "gap", p.takeDeliveries(1)[0].Kind)
	p.requirePayloads(later)
}

// It has the prefix of the tests that `make test-browser` runs, which has npm.
func TestBrowserPackageInstallsAndRunsInNode(t *testing.T) {
	n, directory := newWatchedNetwork(t, "scores/1", "scores/2"), t.TempDir()
	n.publishScore("scores/1", "0-0")
	n.publishScore("scores/2", "1-0")
	runProgram := func(arguments ...string) string {
		command := exec.CommandContext(n.ctx, arguments[0], arguments[1:]...)
		command.Dir, command.Stderr = directory, os.Stderr
		output, err := command.Output()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	source, err := filepath.Abs("../../web/subscriber")
	require.NoError(t, err)
	runProgram("npm", "pack", "--silent", source)
	archives, _ := filepath.Glob(filepath.Join(directory, "*.tgz"))
	runProgram("npm", "install", "--silent", "--prefix", ".", archives[0])
	options := n.encodeWatchOptions(browserOptions{"streamNames": []string{"scores/*"}, "startAtLatest": true})
	require.Equal(t, "scores/1 0-0,scores/2 1-0\n", runProgram("node", "--input-type=module", "-e", `
		import { Watchlist } from "@streamjury/subscriber";
		const lines = [];
		for await (const event of await Watchlist.open(`+options+`)) {
			if (event.kind === "message" && lines.push(event.streamName + " " + new TextDecoder().decode(event.payload)) === 2) break;
		}
		console.log(lines.sort().join());`), "the process must also exit by itself")
}
