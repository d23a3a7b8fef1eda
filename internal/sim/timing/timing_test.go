package timing

import (
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/sim/plan"
)

var origin = time.Unix(1_800_000_000, 0)

// newRecord is a machine of 4 cores that runs for 100 s, and connects its subscribers at connectedS unless that is 0.
func newRecord(duty string, busyCores float64, connectedS int) *Record {
	record := &Record{Duty: duty, StageEnds: map[Stage]time.Time{StageAssignStreams: origin.Add(5 * time.Second), StageTraffic: {}}}
	if duty == "worker" {
		if record.StageEnds[StageConnect] = (time.Time{}); connectedS > 0 {
			record.StageEnds[StageConnect] = origin.Add(time.Duration(connectedS) * time.Second)
		}
	}
	for _, elapsedS := range []float64{0, 100} {
		record.Samples = append(record.Samples, Sample{Time: origin.Add(time.Duration(elapsedS) * time.Second), Totals: map[Counter]float64{
			CounterUser: 1000 + busyCores*elapsedS, CounterIdle: (4 - busyCores) * elapsedS, GetRoleCounter(plan.RoleSponsor): busyCores * elapsedS / 2,
		}})
	}
	return record
}

func TestSummaryNamesTheTailAndTheOverloadedRole(t *testing.T) {
	records := map[int]*Record{0: newRecord("sponsor", 3.9, 0), 10: newRecord("worker", 2, 0), 11: nil}
	for machine := 1; machine < 10; machine++ {
		records[machine] = newRecord("worker", 1, 10+machine)
	}
	summaries := SummarizeStages(records)
	require.Len(t, summaries, 3)
	connect := summaries[1]
	require.Equal(t, []float64{5, 15, 19, 100}, []float64{connect.StartS, connect.HalfS, connect.NinetyS, connect.LastS})
	require.InDelta(t, 11, connect.UsageByDuty["worker"][CounterUser], 1e-6)

	var output strings.Builder
	WriteStages(&output, summaries[1:2])
	require.Contains(t, output.String(), "last, machine 10 (worker, 0 µs a signature): 50% user, 0% kernel, 0% disk_wait, 0% stolen, 50% idle; cores: sponsor 1.0, other 1.0")
	require.Contains(t, output.String(), "overloaded: sponsor machines [0]\n  unfinished: machines [10]\n")
}

func TestSummaryEndsAtTheStageThatFailed(t *testing.T) {
	summaries := SummarizeStages(map[int]*Record{0: newRecord("worker", 1, 0)})
	require.Equal(t, StageConnect, summaries[len(summaries)-1].Stage)
}

func TestRoleKeepsTheTimeOfAnEndedProcess(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs /proc")
	}
	recorder := NewRecorder("worker", []Stage{StageTraffic})
	getRelayTime := func(roles map[int]plan.Role) float64 {
		require.NoError(t, recorder.TakeSample(roles))
		samples := recorder.GetRecord().Samples
		return samples[len(samples)-1].Totals[GetRoleCounter(plan.RoleRelay)]
	}
	running := 0.0
	for running == 0 {
		running = getRelayTime(map[int]plan.Role{os.Getpid(): plan.RoleRelay})
	}
	require.Equal(t, running, getRelayTime(nil))

	recorder.EndStage(StageConnect)
	require.Equal(t, map[Stage]time.Time{StageTraffic: {}}, recorder.GetRecord().StageEnds)
}
