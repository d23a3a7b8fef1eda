package observer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/workload"
	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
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

func TestStreamStaysUnservedWhileItsPublisherCannotLearnTheNewRoute(t *testing.T) {
	text := strings.Replace(testScenario, "relays = { count = 2,", "dropper = [{ strategy = \"random\", count = 1, start_min_s = 10, start_max_s = 10 }]\nrelays = { count = 3,", 1)
	runPlan, err := plan.New(plan.Input{ScenarioText: text, Hosts: []plan.Host{{Name: "127.0.0.1"}}, BasePort: plan.DefaultBasePort})
	require.NoError(t, err)
	// The publisher and the dropper, relay 1, are cut off from 40 s to 80 s. The ledger replaces the dropper at 60 s.
	runPlan.Processes[plan.RolePublisher][0].Site, runPlan.Processes[plan.RoleRelay][0].Site = 0, 0
	observer := New(runPlan)
	for index, process := range runPlan.Processes[plan.RoleRelay] {
		observer.registerRelay(&apiv1.Relay{Id: uint32(index + 1), Address: process.Address})
	}
	observer.RecordRoute(&apiv1.StreamRoute{StreamId: 1, Relays: []*apiv1.RelayEndpoint{{RelayId: 1}, {RelayId: 2}}}, -workload.Never)
	observer.RecordRoute(&apiv1.StreamRoute{StreamId: 1, RouteVersion: 1, Relays: []*apiv1.RelayEndpoint{{RelayId: 3}, {RelayId: 2}}}, time.Minute)
	observer.MeasureUnservedPeriods([]workload.Dropper{{RelayIndex: 0}})
	periods := observer.GetRecord().UnservedPeriods[0]
	require.Len(t, periods, 1)
	var violation error
	if periods[0].End < 80*time.Second {
		violation = fmt.Errorf("the unserved period ends at %v, within the partition", periods[0].End)
	}
	expectedfailure.Require(t, "simulator-rejects-permitted-gaps", violation, "ends at 1m0s")
}
