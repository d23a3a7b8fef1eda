//go:build linux

// Package gateway_test runs gateways as processes, on a network of real processes, with clients from other projects.
package gateway_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/test/robustness/cluster"
)

const (
	waitTimeout = time.Minute
	relayCount  = 5
)

var binaryPath string

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "gateway-test")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	binaryPath = filepath.Join(directory, "streamjury")
	if output, err := exec.Command("go", "build", "-o", binaryPath, "../../cmd/streamjury").CombinedOutput(); err != nil {
		panic(string(output))
	}
	m.Run()
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(20 * time.Millisecond) {
		require.False(t, time.Now().After(deadline), "timeout until %s", description)
	}
}

// daemon is a process with a monitor.
type daemon struct{ *cluster.Process }

func (d daemon) getMetric(name string) float64 {
	page, _ := d.FetchMonitorPage("/metrics")
	match := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(name) + ` (.*)$`).FindStringSubmatch(string(page))
	if match == nil {
		return 0
	}
	value, _ := strconv.ParseFloat(match[1], 64)
	return value
}

func (d daemon) waitUntilReady(t testing.TB) {
	t.Helper()
	waitUntil(t, d.Name+" is ready", func() bool {
		code, hasExited := d.GetExitCode()
		require.False(t, hasExited, "%s has exited with %d", d.Name, code)
		return d.IsReady()
	})
}

func (d daemon) waitForExit(t testing.TB) (code int) {
	t.Helper()
	waitUntil(t, d.Name+" exits", func() (hasExited bool) { code, hasExited = d.GetExitCode(); return hasExited })
	return code
}

// waitUntilUnready requires that the daemon keeps running, and gives reason.
func (d daemon) waitUntilUnready(t testing.TB, reason string) {
	t.Helper()
	waitUntil(t, d.Name+" is not ready, because of "+reason, func() bool {
		page, isReady := d.FetchMonitorPage("/readyz")
		return !isReady && strings.Contains(string(page), reason)
	})
}

// runSubtests runs the tests in parallel on one network.
func (n *network) runSubtests(t *testing.T, tests map[string]func(*testing.T, *network)) {
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, &network{Cluster: n.Cluster, t: t})
		})
	}
}

// network has three ledger nodes, relayCount relays and one issuer.
type network struct {
	*cluster.Cluster
	t      testing.TB
	relays []daemon
	issuer daemon
}

func (n *network) runCommand(arguments ...string) string {
	n.t.Helper()
	output, err := n.RunCommand(arguments...)
	require.NoError(n.t, err)
	return strings.TrimSpace(string(output))
}

func (n *network) writeFile(name, content string) {
	require.NoError(n.t, os.WriteFile(filepath.Join(n.Directory, name), []byte(content), 0o600))
}

func (n *network) generateKey(name string) string {
	key, err := n.GenerateKey(name)
	require.NoError(n.t, err)
	return key.Public().String()
}

func (n *network) newDaemon(name string, arguments ...string) daemon {
	return daemon{n.NewDaemon(name, arguments...)}
}

// checkLogs finds the reports of a binary that was built with GOFLAGS=-race, and prints the logs after a failure.
func (n *network) checkLogs() {
	for _, process := range n.ListProcesses() {
		content, _ := os.ReadFile(process.GetLogPath())
		if _, report, hasRace := strings.Cut(string(content), "DATA RACE"); hasRace {
			n.t.Errorf("data race in %s: %.4000s", process.Name, report)
		}
		if n.t.Failed() && !strings.HasPrefix(process.Name, "ledger") && !strings.HasPrefix(process.Name, "relay") {
			n.t.Logf("%s:\n%s", process.Name, content[max(0, len(content)-4000):])
		}
	}
}

func startNetwork(t testing.TB, streamNames ...string) *network {
	processes, err := cluster.New(binaryPath, filepath.Join(t.TempDir(), "network"))
	require.NoError(t, err)
	n := &network{Cluster: processes, t: t}
	t.Cleanup(func() {
		n.Close()
		n.checkLogs()
	})
	admin := n.generateKey("admin")
	arguments := []string{"genesis", "create", "--name", "gateway", "--admin", admin, "--account", admin + "=1000000000000", "--epoch", "20s"}
	var nodes []daemon
	for id := 1; id <= 3; id++ {
		name := fmt.Sprint("ledger-", id)
		n.generateKey(name)
		_, err := n.WriteMemberFile(name, uint64(id), n.AllocateAddress(), n.AllocateAddress())
		require.NoError(t, err)
		arguments = append(arguments, "--member", name+".json")
		nodes = append(nodes, n.newDaemon(name, "ledger", "run", "--node-key", name+".key"))
	}
	n.runCommand(arguments...)
	n.runCommand("ledger", "init", "--data-directory", nodes[0].DataDirectory)
	for _, node := range nodes {
		require.NoError(t, node.Start())
	}
	for id := 1; id <= relayCount; id++ {
		name, address := fmt.Sprint("relay-", id), n.AllocateAddress()
		n.generateKey(name)
		proof := n.runCommand("relay", "proof", "--node-key", name+".key", "--owner", admin)
		n.runCommand("relay", "join", "--owner-key", "admin.key", "--proof", proof, "--address", address, "--stake", "100000")
		n.relays = append(n.relays, n.newDaemon(name, "relay", "run", "--node-key", name+".key", "--listen-address", address))
		require.NoError(t, n.relays[id-1].Start())
	}
	n.startSponsor(admin)
	n.createStreams(streamNames...)
	for _, relay := range n.relays {
		relay.waitUntilReady(t)
	}
	return n
}

// startSponsor uses the admin's key as the sponsor key.
func (n *network) startSponsor(sponsorKey string) {
	address := n.AllocateAddress()
	n.generateKey("publisher")
	n.runCommand("admin", "admit", "acme", sponsorKey, "--admin-key", "admin.key")
	n.runCommand("sponsor", "generate-secret", "token.secret")
	n.runCommand("sponsor", "register", "--sponsor-key", "admin.key", "--service", n.generateKey("service"), "--issuer", address)
	n.writeFile("token", n.runCommand("sponsor", "token", "alice", "*", "--token-secret", "token.secret"))
	n.issuer = n.newDaemon("issuer", "sponsor", "run", "--service-key", "service.key", "--token-secret", "token.secret", "--issuer-listen-address", address)
	require.NoError(n.t, n.issuer.Start())
	n.issuer.waitUntilReady(n.t)
}

func (n *network) createStreams(names ...string) {
	n.writeFile("streams.csv", "name,pay_per_epoch,funding,relay_count\n"+strings.Join(names, ",500,500000,5\n")+",500,500000,5\n")
	n.runCommand("stream", "import", "streams.csv", "--sponsor-key", "admin.key", "--publisher-key", "publisher.key")
}

// getURL replaces the name in the URL of existingName with pattern.
func (n *network) getURL(existingName, pattern string) string {
	return strings.TrimSuffix(n.runCommand("stream", "url", existingName, "--sponsor-key", "admin.key"), existingName) + pattern
}

type gateway struct {
	daemon
	httpURL, natsAddress string
}

func (n *network) startGateway(name string, arguments ...string) gateway {
	started := n.launchGateway(name, arguments...)
	started.waitUntilReady(n.t)
	return started
}

func (n *network) launchGateway(name string, arguments ...string) gateway {
	httpAddress, natsAddress := n.AllocateAddress(), n.AllocateAddress()
	started := n.newDaemon(name, append([]string{
		"gateway", "--publisher-key", "publisher.key", "--token-file", "token", "--http-listen-address", httpAddress, "--nats-listen-address", natsAddress,
	}, arguments...)...)
	require.NoError(n.t, started.Start())
	return gateway{started, "http://" + httpAddress + "/streams/", natsAddress}
}

func (g gateway) waitForSubscriptions(t testing.TB, count int) {
	t.Helper()
	waitUntil(t, "the gateway has subscribed", func() bool { return g.getMetric("streamjury_gateway_nats_subscriptions_total") >= float64(count) })
}

func connectNATS(t testing.TB, address string, options ...nats.Option) *nats.Conn {
	t.Helper()
	connection, err := nats.Connect(address, append(options, nats.MaxReconnects(-1), nats.ReconnectWait(50*time.Millisecond))...)
	require.NoError(t, err)
	t.Cleanup(connection.Close)
	return connection
}
