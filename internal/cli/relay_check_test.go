package cli_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/cli"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
)

// runningRelay is a `relay run` that has not joined.
type runningRelay struct {
	configPath, address, websocketURL string
	stop                              func()
}

// findFreeAddresses uses a loopback address of its own, so that no other test takes the ports.
func findFreeAddresses(t testing.TB, count int) (addresses []string) {
	host := fmt.Sprintf("127.%d.%d.1", 1+rand.IntN(250), rand.IntN(250))
	if runtime.GOOS != "linux" {
		host = "127.0.0.1"
	}
	for range count {
		listener, err := net.Listen("tcp", host+":0")
		require.NoError(t, err)
		defer listener.Close()
		addresses = append(addresses, listener.Addr().String())
	}
	return addresses
}

// startCommand returns the function that interrupts the command and waits for it.
func (f *fixture) startCommand(streams cli.Streams, arguments ...string) (stop func()) {
	ctx, interrupt := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { cli.Run(ctx, arguments, streams) })
	stop = func() { interrupt(); running.Wait() }
	f.t.Cleanup(stop)
	return stop
}

// readURL returns "" unless the status is 200.
func readURL(url string) string {
	response, err := http.Get(url)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return ""
	}
	return string(body)
}

func (f *fixture) startRelay() runningRelay {
	f.generateKey("relay.key")
	addresses := findFreeAddresses(f.t, 3)
	started := runningRelay{address: addresses[0], websocketURL: "ws://" + addresses[1], configPath: f.writeFile("relay.toml", fmt.Sprintf(
		"genesis = 'genesis.json'\nnode_key = 'relay.key'\ndata_directory = 'relay'\nlisten_address = %q\nbrowser_listen_address = %q\nmonitor_address = %q\n",
		addresses[0], addresses[1], addresses[2]))}
	started.stop = f.startCommand(cli.Streams{Error: io.Discard}, "relay", "run", "--config", started.configPath)
	f.WaitUntil("the relay is ready", func() bool { return readURL("http://"+addresses[2]+"/readyz") != "" })
	return started
}

func (f *fixture) joinRelay(joined runningRelay, flags ...string) result {
	proof := runCommand(f.t, "", "relay", "proof", "--config", joined.configPath, "--owner", f.sponsor.Public().String()).output
	return f.run(append([]string{"relay", "join", "--owner-key", f.getPath("sponsor.key"), "--stake", "100000", "--proof", proof}, flags...)...)
}

func TestJoinBondsNoStakeForAMistypedAddress(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	running, balance := f.startRelay(), f.getBalance(f.sponsor.Public())
	var attempts sync.WaitGroup
	for _, flags := range [][]string{
		{"--address", "127.0.0.1:1"}, {"--address", f.GetMember(1).ApiAddress}, {"--address", running.address, "--websocket-url", "ws://" + running.address},
	} {
		attempts.Go(func() {
			refused := f.joinRelay(running, flags...)
			assert.Equal(t, 2, refused.exitCode, flags)
			assert.Contains(t, refused.error, "No stake was bonded. The relay listens on port "+strings.Split(running.address, ":")[1])
		})
	}
	attempts.Wait()
	require.Equal(t, balance, f.getBalance(f.sponsor.Public()))

	joined := f.joinRelay(running, "--address", running.address, "--websocket-url", running.websocketURL)
	require.Zero(t, joined.exitCode, joined.error)
	require.Empty(t, joined.error)
}

func TestJoinBeforeTheRelayRunsNeedsAFlagOrTheProofOfABareKey(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	f.generateKey("first.key")
	f.generateKey("second.key")
	configured := runningRelay{configPath: f.writeFile("first.toml", "genesis = 'genesis.json'\nnode_key = 'first.key'\nlisten_address = ':1'")}
	require.Zero(t, f.joinRelay(configured, "--address", "127.0.0.1:1", "--skip-check").exitCode)
	bare := runningRelay{configPath: f.writeFile("second.toml", "genesis = 'genesis.json'\nnode_key = 'second.key'")}
	joined := f.joinRelay(bare, "--address", "127.0.0.1:2")
	require.Zero(t, joined.exitCode)
	require.Contains(t, joined.error, "warning: no relay with this node key answers at 127.0.0.1:2")
}

func TestCheckNamesEachFailure(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	running := f.startRelay()
	runCheck := func(flags ...string) (passedNames, failedNames []string) {
		outcome := runCommand(t, "", append([]string{"relay", "check", "--json", "--config", running.configPath}, flags...)...)
		var checks []struct{ Check, Result string }
		require.NoError(t, json.Unmarshal([]byte(outcome.output), &checks), outcome.error)
		for _, check := range checks {
			if check.Result == "ok" {
				passedNames = append(passedNames, check.Check)
			} else {
				failedNames = append(failedNames, check.Check)
			}
		}
		require.Equal(t, min(len(failedNames), 1), outcome.exitCode)
		// The ledger's time lags on a starved machine. TestClockCheck covers that check.
		isClock := func(name string) bool { return name == "clock" }
		return slices.DeleteFunc(passedNames, isClock), slices.DeleteFunc(failedNames, isClock)
	}
	passedNames, _ := runCheck("--address", running.address, "--websocket-url", running.websocketURL, "--capacity", "1")
	require.Equal(t, []string{"address", "handshakes", "websocket_url", "descriptors"}, passedNames)
	_, failedNames := runCheck("--address", running.address, "--capacity", "2000000000")
	require.Equal(t, []string{"handshakes", "descriptors"}, failedNames)
	_, failedNames = runCheck("--address", "127.0.0.1:1", "--capacity", "1")
	require.Equal(t, []string{"address"}, failedNames)
}

func TestPublishMonitorCountsConfirmationsAndShowsTheirAbsence(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	running, address := f.startRelay(), findFreeAddresses(t, 1)[0]
	require.Zero(t, f.joinRelay(running, "--address", running.address).exitCode)
	f.mustRun("stream", "create", "quotes", "--pay-per-epoch", "5", "--funding", "5000", "--relay-count", "1")
	input, lines := io.Pipe()
	defer lines.Close()
	f.startCommand(cli.Streams{Input: input, Error: io.Discard},
		"publish", "quotes", "--config", f.getPath("config.toml"), "--data-directory", f.getPath("publisher"), "--monitor-address", address, "--timeout", "20s")
	hasMetric := func(line string) bool {
		return strings.Contains(readURL("http://"+address+"/metrics"), "streamjury_publish_"+line+"\n")
	}
	_, err := io.WriteString(lines, "a\nb\n")
	require.NoError(t, err)
	f.WaitUntil("both lines are confirmed", func() bool { return hasMetric(`confirmed_messages_total{stream="quotes"} 2`) })
	require.NotEmpty(t, readURL("http://"+address+"/readyz"))

	running.stop()
	_, err = io.WriteString(lines, "c\n")
	require.NoError(t, err)
	f.WaitUntil("the line waits", func() bool {
		return hasMetric(`messages_total{stream="quotes"} 3`) && !hasMetric(`confirmation_delay_seconds{stream="quotes"} 0`)
	})
	require.True(t, hasMetric(`confirmed_messages_total{stream="quotes"} 2`))
	f.startCommand(cli.Streams{Error: io.Discard}, "relay", "run", "--config", running.configPath)
	f.WaitUntil("the line is confirmed", func() bool {
		return hasMetric(`confirmed_messages_total{stream="quotes"} 3`) && hasMetric(`confirmation_delay_seconds{stream="quotes"} 0`)
	})
}
