package role

import (
	"io"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/record"
	"github.com/streamjury/streamjury/internal/sim/workload"
	"github.com/streamjury/streamjury/subscriber"
)

// The publisher is in site 0.
const testScenario = `name = "session"
seed = 1
run = { duration_s = 300, epoch_s = 30 }
network = { site_shares = [1.0, 0.0] }
relays = { count = 5 }
subscribers = { count = 1 }
stream_tier = [{ count = 1, messages_per_s = 20 }]
event = [
  { kind = "partition", at_s = 100, duration_s = 20, minority_sites = [1] },
  { kind = "publisher_restart", at_s = 200, duration_s = 10 },
]
phase = [{ name = "overload", at_s = 280, best_effort = true }]
`

func newTestEnvironment(t *testing.T, untilLaunch time.Duration) *environment {
	env, err := newEnvironment(Assignment{
		Input: plan.Input{ScenarioText: testScenario, Hosts: []plan.Host{{Name: "127.0.0.1"}}, BasePort: plan.DefaultBasePort},
		Role:  plan.RoleSubscriber, LogLevel: slog.LevelError + 1, Launch: &Launch{Time: protocol.NewTimestamp(time.Now().Add(untilLaunch))},
	}, io.Discard)
	require.NoError(t, err)
	return env
}

func TestObligationFollowsThePlan(t *testing.T) {
	host := newSubscriberHost(newTestEnvironment(t, time.Hour))
	listGaps := func(site int, start, establishedAt time.Duration) (gaps []workload.Interval) {
		owed := host.obligations.getObligation(&host.plan.Streams[0], site, workload.Interval{Start: start, End: 300 * time.Second}, establishedAt)
		for second := range 300 {
			if !owed.coversSecond(second) {
				gaps = append(gaps, workload.Interval{Start: time.Duration(second), End: time.Duration(second + 1)})
			}
		}
		return workload.MergeIntervals(gaps)
	}
	restart, overloadLead := workload.Interval{Start: 198, End: 215}, workload.Interval{Start: 270, End: 280}
	require.Equal(t, []workload.Interval{restart, overloadLead}, listGaps(0, -workload.Never, workload.Never),
		"a subscription from set-up is owed everything, even if it never connects")
	require.Equal(t, []workload.Interval{{Start: 96, End: 120}, restart, overloadLead}, listGaps(1, -workload.Never, -workload.Never))
	require.Equal(t, workload.Interval{End: 12}, listGaps(0, 10*time.Second, 11*time.Second)[0])
	require.Equal(t, workload.Interval{End: 40}, listGaps(0, 10*time.Second, workload.Never)[0])
	require.Equal(t, workload.Interval{End: 150}, listGaps(0, 105*time.Second, workload.Never)[0])
	require.Equal(t, workload.Interval{End: 155}, listGaps(1, 105*time.Second, workload.Never)[0], "site 1 reaches no issuer for 20 s")
}

func TestSessionCountsMissingAndBadMessages(t *testing.T) {
	for name, test := range map[string]struct {
		change                                                    func([][]byte) [][]byte
		missingCount, listedCount, skipped, silentCount, badCount int64
		// gapIndex is that of the message that follows a reported gap.
		gapIndex int
	}{
		"complete":     {change: func(all [][]byte) [][]byte { return all }},
		"last lost":    {change: func(all [][]byte) [][]byte { return all[:len(all)-1] }, missingCount: 1, listedCount: 1},
		"hole":         {change: func(all [][]byte) [][]byte { return slices.Delete(all, 5, 50) }, missingCount: 45, skipped: 45, silentCount: 45, gapIndex: 4},
		"gap":          {change: func(all [][]byte) [][]byte { return slices.Delete(all, 5, 50) }, missingCount: 45, listedCount: 45, skipped: 45, gapIndex: 5},
		"first lost":   {change: func(all [][]byte) [][]byte { return all[30:] }, missingCount: 30, gapIndex: 1},
		"gap at start": {change: func(all [][]byte) [][]byte { return all[30:] }, missingCount: 30, listedCount: 30},
		"repeated":     {change: func(all [][]byte) [][]byte { return slices.Insert(all, 5, all[4]) }, badCount: 1},
		"altered":      {change: func(all [][]byte) [][]byte { all[5][20]++; return all }, missingCount: 1, skipped: 1, silentCount: 1, badCount: 1},
		"reordered":    {change: func(all [][]byte) [][]byte { all[5], all[6] = all[6], all[5]; return all }, missingCount: 1, skipped: 1, silentCount: 1, badCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			host := newSubscriberHost(newTestEnvironment(t, time.Hour))
			stream := &host.plan.Streams[0]
			tested := &session{host: host, stream: stream, period: workload.Interval{Start: -workload.Never, End: 10 * time.Second}, lastID: workload.MessageID{Second: -1}}
			tested.recordObligation()
			var payloads [][]byte
			for second := range 10 {
				for ordinal := range stream.CountMessages(second) {
					payloads = append(payloads, stream.NewPayload(workload.MessageID{Second: second, Ordinal: ordinal, Number: uint32(len(payloads) + 1)}, time.Duration(second)*time.Second))
				}
			}
			for index, payload := range test.change(payloads) {
				if index == test.gapIndex {
					tested.recordGap(time.Second)
					tested.recordGap(2 * time.Second)
				}
				tested.recordMessage(subscriber.Message{Payload: payload, Relay: 1})
			}
			tested.recordMissingMessages(workload.MessageID{Second: 10})
			measured, listedCount := host.recorder.TakeMeasurements(), int64(0)
			for second, count := range measured.MissingCounts[0] {
				listedCount += count
				expectedPeriod := workload.Interval{Start: time.Second, End: 2 * time.Second}
				if name == "last lost" {
					expectedPeriod = workload.Interval{End: workload.Never}
				}
				require.Equal(t, expectedPeriod, measured.GapPeriods[0][second])
			}
			require.Equal(t, test.listedCount, listedCount)
			require.Equal(t, test.silentCount, measured.Counters[record.CounterSilentSkips])
			require.Equal(t, test.missingCount, measured.SumSeries(record.SeriesOwed)-measured.SumSeries(record.SeriesReceived))
			require.Equal(t, test.skipped, measured.SumSeries(record.SeriesSkipped))
			require.Equal(t, test.badCount, measured.Counters[record.CounterBadMessages])
		})
	}
}

func TestMessagesThatWereNeverPublishedAreNoSilentSkips(t *testing.T) {
	host := newSubscriberHost(newTestEnvironment(t, time.Hour))
	tested := &session{host: host, stream: &host.plan.Streams[0], period: workload.Interval{Start: 280 * time.Second, End: 300 * time.Second}}
	tested.recordObligation()
	for index, second := range []int{281, 290} {
		tested.recordMessage(subscriber.Message{Payload: tested.stream.NewPayload(workload.MessageID{Second: second, Number: uint32(index + 1)}, time.Duration(second)*time.Second), Relay: 1})
	}
	measured := host.recorder.TakeMeasurements()
	require.Positive(t, measured.SumSeries(record.SeriesSkipped))
	require.Zero(t, measured.Counters[record.CounterSilentSkips])
}
