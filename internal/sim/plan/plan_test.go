package plan

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func newTestPlan(t testing.TB, scenarioName string, workerCount int) *Plan {
	text, err := os.ReadFile(filepath.Join("../../../scenarios", scenarioName))
	require.NoError(t, err)
	hostList := "control.example coordinator\nledger.example ledger\nsponsor.example sponsor\n"
	for index := range workerCount {
		hostList += fmt.Sprintf("worker-%d.example\n", index)
	}
	hosts, err := ParseHosts(hostList)
	require.NoError(t, err)
	plan, err := New(Input{ScenarioText: string(text), Hosts: hosts, BasePort: DefaultBasePort})
	require.NoError(t, err)
	return plan
}

func TestEveryCommittedScenarioHasAPlan(t *testing.T) {
	for _, pattern := range []string{"*.toml", "*/*.toml"} {
		paths, err := fs.Glob(os.DirFS("../../../scenarios"), pattern)
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			newTestPlan(t, path, 20)
		}
	}
}

func TestProcessesFollowDutiesAndHaveDistinctAddresses(t *testing.T) {
	plan := newTestPlan(t, "reference.toml", 7)
	require.Equal(t, plan.ID, newTestPlan(t, "reference.toml", 7).ID)
	require.NotEqual(t, plan.ID, newTestPlan(t, "reference.toml", 8).ID)
	isUsed := map[string]bool{}
	for _, role := range ListRoles() {
		require.Empty(t, plan.ListLocalProcesses(plan.CoordinatorMachine, role))
		for _, process := range plan.Processes[role] {
			require.Equal(t, role == RoleLedger, process.Machine == 1)
			require.Equal(t, role == RoleSponsor, process.Machine == 2)
			for _, address := range []string{process.Address, process.SecondAddress} {
				require.False(t, address != "" && isUsed[address], address)
				isUsed[address] = true
			}
		}
	}
	relay := plan.Processes[RoleRelay][0]
	require.Equal(t, ":10000", plan.GetListenAddress(relay, relay.Address))
	for index := range plan.Streams {
		require.Equal(t, plan.GetIssuer(index).Site, plan.GetPublisher(index).Site)
	}
}

func TestSubscriberProcessesPartitionTheSubscribers(t *testing.T) {
	plan := newTestPlan(t, "reference.toml", 7)
	isHosted := map[int]bool{}
	for _, process := range plan.Processes[RoleSubscriber] {
		for subscriber := range plan.ListSubscribers(process.Index) {
			require.False(t, isHosted[subscriber.Index])
			isHosted[subscriber.Index] = true
		}
	}
	require.Len(t, isHosted, plan.Audience.CountSubscribers())
}

func TestFullScenarioHasTheStatedScale(t *testing.T) {
	plan := newTestPlan(t, "full.toml", 997)
	require.Len(t, plan.Streams, 40_000)
	require.InEpsilon(t, 2_000_000, plan.Audience.CountRegularSubscriptions(), 0.001)
	loads := plan.ListPhaseLoads()
	require.InEpsilon(t, 300_000, loads[0].DeliveriesPerS, 0.1)
	for name, expectedRate := range map[string]float64{"full-published.toml": 300_000, "full-tenth-published.toml": 30_000} {
		publishedLoads := newTestPlan(t, name, 997).ListPhaseLoads()
		require.InEpsilon(t, expectedRate, publishedLoads[len(publishedLoads)-1].MessagesPerS, 0.1, name)
	}
	countsByRecognition := map[bool]int{}
	for _, table := range plan.Scenario.Droppers {
		countsByRecognition[table.RecognizesAuditors] += table.Count
	}
	require.Equal(t, map[bool]int{false: 150, true: 150}, countsByRecognition)

	tenth := newTestPlan(t, "full-tenth.toml", 10)
	require.Equal(t, plan.Scenario.Run, tenth.Scenario.Run)
	require.Equal(t, plan.Scenario.Events, tenth.Scenario.Events)
	require.Equal(t, plan.CountTrackedRelays(), 10*tenth.CountTrackedRelays())
	require.InEpsilon(t, loads[0].DeliveriesPerS, 10*tenth.ListPhaseLoads()[0].DeliveriesPerS, 0.2)
}

func TestHostListErrorsNameTheLine(t *testing.T) {
	hosts, err := ParseHosts("\ufeff# machines\r\nA.example, Ledger,worker\r\n\r\n192.0.2.1 # second\r\n")
	require.NoError(t, err)
	require.Equal(t, []Host{{Name: "a.example", Duties: []Duty{DutyLedger, DutyWorker}}, {Name: "192.0.2.1"}}, hosts)
	for text, expected := range map[string]string{
		"a\nb:9000":                       `line 2: "b:9000" is not a host name`,
		"a\na":                            "line 2: host a is already on line 1",
		"a relay":                         `line 1: duty is "relay"`,
		"a ledger":                        "none of the 1 hosts is a worker",
		"a coordinator\nb coordinator\nc": "line 2: host b is a second coordinator",
	} {
		_, err := ParseHosts(text)
		require.ErrorContains(t, err, expected)
	}
}

func TestTooManyPortsIsAnError(t *testing.T) {
	input := newTestPlan(t, "reference.toml", 1).Input
	input.BasePort = MaxPort - 100
	_, err := New(input)
	require.ErrorContains(t, err, "the last usable port is 16383")
	input.BasePort, input.ScenarioText = DefaultBasePort, strings.Replace(input.ScenarioText, "jury_size = 21", "jury_size = 5", 1)
	_, err = New(input)
	require.ErrorContains(t, err, "jury_size is 5")
}

func FuzzParseHosts(f *testing.F) {
	f.Add("a ledger\nb # worker\n")
	f.Fuzz(func(t *testing.T, text string) {
		if hosts, err := ParseHosts(text); err == nil {
			require.NotEmpty(t, hosts)
		}
	})
}

// BenchmarkFullPlan is the start-up cost of every process of a full-scale run.
func BenchmarkFullPlan(b *testing.B) {
	input := newTestPlan(b, "full.toml", 997).Input
	b.ReportAllocs()
	for b.Loop() {
		_, err := New(input)
		require.NoError(b, err)
	}
}

func TestTrackedRelaySurvivesItsCounter(t *testing.T) {
	for _, tableIndex := range []int{NoTable, 0, 300} {
		tracked := TrackedRelay{ID: 199_999}
		tracked.RelayIndex, tracked.TableIndex = 199_998, tableIndex
		require.Equal(t, tracked, DecodeTrackedRelay(tracked.EncodeAmount()))
	}
}
