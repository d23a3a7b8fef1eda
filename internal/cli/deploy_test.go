package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/streamjury/streamjury/internal/cli/config"
	"github.com/streamjury/streamjury/internal/daemon/gateway"
	"github.com/streamjury/streamjury/internal/daemon/relaynode"
	"github.com/streamjury/streamjury/internal/daemon/sponsornode"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/ledger/node"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
	"github.com/streamjury/streamjury/internal/stream/relay"
)

const deployDirectory = "../../deploy/"

// checkContainer passes each variable as its flag, so that a setting which the command does not read is an error.
func checkContainer(arguments []string, environment map[string]string) error {
	for name, value := range environment {
		arguments = append(arguments, fmt.Sprintf("--%s=%s", strings.ReplaceAll(strings.ToLower(strings.TrimPrefix(name, "STREAMJURY_")), "_", "-"), value))
	}
	parsed, err := newParser(new(rootCommand), Streams{}).Parse(arguments)
	if err != nil {
		return err
	}
	return config.CheckAddresses(parsed)
}

func TestContainersUseTheSettingsOfTheirCommands(t *testing.T) {
	require.Error(t, checkContainer([]string{"ledger", "run"}, map[string]string{"STREAMJURY_LISTEN_ADDRESS": ":1"}))
	var containerCount int
	paths, err := filepath.Glob(deployDirectory + "kubernetes/*.yaml")
	require.NoError(t, err)
	for _, path := range append(paths, deployDirectory+"compose/compose.yaml") {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for documents := yaml.NewDecoder(bytes.NewReader(content)); ; {
			var document struct {
				Services map[string]struct {
					Command     []string
					Environment map[string]string
				}
				Spec struct {
					Template struct {
						Spec struct {
							Containers []struct {
								Args []string
								Env  []struct{ Name, Value string }
							}
						}
					}
				}
			}
			err := documents.Decode(&document)
			if errors.Is(err, io.EOF) {
				break
			}
			require.NoError(t, err, path)
			for _, container := range document.Spec.Template.Spec.Containers {
				environment := map[string]string{}
				for _, variable := range container.Env {
					environment[variable.Name] = variable.Value
				}
				require.NoError(t, checkContainer(container.Args, environment), path)
				containerCount++
			}
			for _, service := range document.Services {
				if service.Command != nil {
					require.NoError(t, checkContainer(service.Command, service.Environment), path)
					containerCount++
				}
			}
		}
	}
	require.GreaterOrEqual(t, containerCount, 7)
}

// listMetricNames includes a vector that has no series yet.
func listMetricNames(registry *prometheus.Registry) (names []string) {
	descriptions := make(chan *prometheus.Desc)
	go func() {
		registry.Describe(descriptions)
		close(descriptions)
	}()
	for description := range descriptions {
		names = append(names, metricName.FindString(description.String()))
	}
	families, _ := registry.Gather() // A collector need not describe its metrics.
	for _, family := range families {
		names = append(names, family.GetName())
	}
	return names
}

var metricName = regexp.MustCompile(`streamjury_\w+`)

func findUnknownMetrics(text string, knownNames []string) []string {
	return slices.DeleteFunc(metricName.FindAllString(text, -1), func(name string) bool {
		return slices.Contains(knownNames, strings.TrimSuffix(name, "_bucket"))
	})
}

func TestAlertsAndDashboardUseMetricsThatExist(t *testing.T) {
	t.Parallel()
	ledgerMetrics, relayMetrics, sponsorMetrics, publishMetrics := prometheus.NewRegistry(), prometheus.NewRegistry(), prometheus.NewRegistry(), prometheus.NewRegistry()
	cluster := ledgertest.Start(t, ledgertest.Config{AdjustNode: func(_ protocol.ReplicaID, config *node.Config) { config.Metrics = ledgerMetrics }})
	new(publishProgress).registerMetrics(publishMetrics, "quotes")
	gatewayMetrics := prometheus.NewRegistry()
	gateway.NewMetrics(gatewayMetrics)
	logger, relayKey, isReady := slog.New(slog.DiscardHandler), identity.GenerateKey(), make(chan struct{}, 2)
	relayListener, err := relay.Listen(relay.ListenerConfig{Key: relayKey, Address: "127.0.0.1:0", Logger: logger, Metrics: relayMetrics})
	require.NoError(t, err)
	sponsorConfig := sponsornode.Config{
		Genesis: cluster.Genesis, DataDirectory: t.TempDir(), IssuerListener: listenOnLoopback(t), SentinelListener: listenOnLoopback(t),
		Access: issuer.Access{IsPublic: true}, Logger: logger, Metrics: sponsorMetrics, OnReady: func() { isReady <- struct{}{} },
	}
	sponsorConfig.ServiceKey = cluster.AddSponsor("acme", sponsorConfig.IssuerListener.Addr().String()).ServiceKey
	ctx, cancel := context.WithCancel(t.Context())
	var daemons sync.WaitGroup
	defer daemons.Wait()
	defer cancel()
	daemons.Go(func() { assert.NoError(t, sponsornode.Run(ctx, sponsorConfig)) })
	daemons.Go(func() {
		assert.NoError(t, relaynode.Run(ctx, relaynode.Config{
			Genesis: cluster.Genesis, Key: relayKey, Listener: relayListener, Logger: logger, Metrics: relayMetrics, OnReady: func(*relaynode.Node) { isReady <- struct{}{} },
		}))
	})
	cluster.WaitUntil("both daemons are ready", func() bool { return len(isReady) == cap(isReady) })

	knownNames := slices.Concat(listMetricNames(ledgerMetrics), listMetricNames(relayMetrics), listMetricNames(sponsorMetrics), listMetricNames(publishMetrics), listMetricNames(gatewayMetrics))
	require.Equal(t, []string{"streamjury_relay_missing"}, findUnknownMetrics("streamjury_relay_missing + streamjury_relay_stake", knownNames))
	for _, path := range []string{"prometheus/alerts.yml", "grafana/streamjury.json"} {
		content, err := os.ReadFile(deployDirectory + path)
		require.NoError(t, err)
		require.Empty(t, findUnknownMetrics(string(content), knownNames), "deploy/%s", path)
	}
}

func TestEveryAlertHasInstructions(t *testing.T) {
	listNames := func(path, pattern string) (names []string) {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(string(content), -1) {
			names = append(names, match[1])
		}
		require.NotEmpty(t, names)
		return names
	}
	require.ElementsMatch(t, listNames(deployDirectory+"prometheus/alerts.yml", `- alert: (\w+)`), listNames("../../docs/alerts.md", "`([A-Z][a-z]+[A-Z][a-z]\\w*)`"),
		"docs/alerts.md needs a row for each alert")
}

func TestAlertsFireUnderPromtool(t *testing.T) {
	t.Parallel()
	promtool, err := exec.LookPath("promtool")
	if err != nil {
		t.Skip("promtool is not installed")
	}
	output, err := exec.CommandContext(t.Context(), promtool, "test", "rules", deployDirectory+"prometheus/alerts_test.yml").CombinedOutput()
	require.NoError(t, err, "%s", output)
}
