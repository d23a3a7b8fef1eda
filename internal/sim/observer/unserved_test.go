package observer

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

func TestStreamIsUnservedOnlyWithADishonestRelayAndNoReachableHonestOne(t *testing.T) {
	text := strings.Replace(testScenario, "relays = { count = 2,", "dropper = [{ strategy = \"random\", count = 2, start_min_s = 10, start_max_s = 10 }]\nrelays = { count = 5,", 1)
	runPlan, err := plan.New(plan.Input{ScenarioText: text, Hosts: []plan.Host{{Name: "127.0.0.1"}}, BasePort: plan.DefaultBasePort})
	require.NoError(t, err)
	runPlan.Pool.Relays[3].Restarts = []workload.Interval{{Start: 20 * time.Second, End: 25 * time.Second}}
	runPlan.Processes[plan.RoleRelay][4].Site = 0
	const firstDropper, secondDropper, honest, restarting, partitioned = 1, 2, 3, 4, 5
	for name, test := range map[string]struct {
		// The second route starts at 90 s.
		routes   [2][2]uint32
		expected []workload.Interval
	}{
		"one honest relay":        {routes: [2][2]uint32{{firstDropper, honest}, {firstDropper, honest}}},
		"honest relays only":      {routes: [2][2]uint32{{restarting, 0}, {restarting, 0}}},
		"droppers until replaced": {[2][2]uint32{{firstDropper, secondDropper}, {firstDropper, honest}}, []workload.Interval{{Start: 10 * time.Second, End: 90 * time.Second}}},
		"honest relay restarts":   {[2][2]uint32{{firstDropper, restarting}, {honest, restarting}}, []workload.Interval{{Start: 17 * time.Second, End: 29 * time.Second}}},
		"honest relay is cut off": {[2][2]uint32{{firstDropper, partitioned}, {honest, partitioned}}, []workload.Interval{{Start: 37 * time.Second, End: 84 * time.Second}}},
	} {
		observer := New(runPlan)
		for index, process := range runPlan.Processes[plan.RoleRelay] {
			observer.registerRelay(&apiv1.Relay{Id: uint32(index + 1), Address: process.Address})
		}
		for version, changedAt := range []time.Duration{-workload.Never, 90 * time.Second} {
			relays := []*apiv1.RelayEndpoint{{RelayId: test.routes[version][0]}, {RelayId: test.routes[version][1]}}
			observer.RecordRoute(&apiv1.StreamRoute{StreamId: 1, RouteVersion: uint64(version), Relays: relays}, changedAt)
		}
		observer.MeasureUnservedPeriods([]workload.Dropper{{RelayIndex: firstDropper - 1}, {RelayIndex: secondDropper - 1}})
		require.Equal(t, test.expected, observer.GetRecord().UnservedPeriods[0], name)
	}
}

func TestCutOffPublisherKeepsItsRoute(t *testing.T) {
	text := strings.Replace(testScenario, "relays = { count = 2,", "dropper = [{ strategy = \"random\", count = 1, start_min_s = 10, start_max_s = 10 }]\nrelays = { count = 4,", 1)
	// Site 0 is cut off from 40 s to 80 s. It has the dropper and one honest relay.
	const dropper, minorityHonest, majorityHonest, substitute = 1, 2, 3, 4
	for name, test := range map[string]struct {
		publisherSite int
		// The second route starts at 60 s.
		routes   [2][2]uint32
		expected []workload.Interval
	}{
		"the dropper is replaced":      {0, [2][2]uint32{{dropper, majorityHonest}, {substitute, majorityHonest}}, []workload.Interval{{Start: 37 * time.Second, End: 80 * time.Second}}},
		"the honest relay is replaced": {0, [2][2]uint32{{dropper, minorityHonest}, {dropper, substitute}}, []workload.Interval{{Start: 80 * time.Second, End: 84 * time.Second}}},
		"the publisher is not cut off": {1, [2][2]uint32{{dropper, minorityHonest}, {dropper, substitute}}, []workload.Interval{{Start: 37 * time.Second, End: 60 * time.Second}}},
	} {
		runPlan, err := plan.New(plan.Input{ScenarioText: text, Hosts: []plan.Host{{Name: "127.0.0.1"}}, BasePort: plan.DefaultBasePort})
		require.NoError(t, err)
		runPlan.Processes[plan.RolePublisher][0].Site = test.publisherSite
		observer := New(runPlan)
		for index, site := range []int{0, 0, 1, 1} {
			runPlan.Processes[plan.RoleRelay][index].Site = site
			observer.registerRelay(&apiv1.Relay{Id: uint32(index + 1), Address: runPlan.Processes[plan.RoleRelay][index].Address})
		}
		for version, changedAt := range []time.Duration{-workload.Never, time.Minute} {
			relays := []*apiv1.RelayEndpoint{{RelayId: test.routes[version][0]}, {RelayId: test.routes[version][1]}}
			observer.RecordRoute(&apiv1.StreamRoute{StreamId: 1, RouteVersion: uint64(version), Relays: relays}, changedAt)
		}
		observer.MeasureUnservedPeriods([]workload.Dropper{{RelayIndex: dropper - 1}})
		require.Equal(t, test.expected, observer.GetRecord().UnservedPeriods[0], name)
	}
}
