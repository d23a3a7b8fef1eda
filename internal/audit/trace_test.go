package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/wire"
)

func addMessages(trace *Trace, delay time.Duration, sequences ...protocol.Sequence) *Trace {
	for _, sequence := range sequences {
		message := wire.Message{Sequence: sequence, Previous: sequence - 1, PublishedAtMicros: testStart.Time().UnixMicro()}
		trace.AddMessage(message, testStart.Time().Add(delay))
	}
	return trace
}

func TestTraceHasAGapOnlyWhenACurrentRelaySkipsAMessage(t *testing.T) {
	require.False(t, addMessages(NewTrace(10, false), 0, 9, 10, 11, 11, 12).HasGap(), "backlog and replays")
	require.True(t, addMessages(NewTrace(10, false), 0, 11, 13).HasGap(), "later message")
	require.False(t, addMessages(NewTrace(10, true), 0, 13).HasGap(), "stalled relay")
	require.False(t, addMessages(NewTrace(0, false), 0, 13).HasGap(), "relay without a head")

	trace := NewTrace(10, false)
	trace.AddMessage(wire.Message{Sequence: 1 << 50, Previous: 10}, testStart.Time())
	require.False(t, trace.HasGap(), "publisher restart")
	trace.StateHead(1 << 62)
	require.True(t, trace.HasGap(), "pong")
	require.Len(t, trace.isMissing, 2)
	trace.RestartWindow()
	require.False(t, trace.HasGap())
}

func TestLongerObservationKeepsTheRequestedExposure(t *testing.T) {
	trace, random := addMessages(NewTrace(10, false), 0, 11, 12, 13, 15, 16, 17, 18), newRandom(1)
	const trialCount = 20_000
	missCount := 0
	for range trialCount {
		if _, count := trace.CountWindow(time.Second, 5*time.Second, random); count > 0 {
			missCount++
		}
	}
	require.InDelta(t, 0.2, float64(missCount)/trialCount, 0.01)
	deliveredCount, missingCount := trace.CountWindow(time.Second, time.Second, random)
	require.Equal(t, 1, missingCount)
	require.Equal(t, 7, deliveredCount)
}

func TestWitnessProvesAStaleHeadOrALateMessage(t *testing.T) {
	const deadline = 2 * time.Second
	witness, start := addMessages(NewTrace(9, false), 0, 10, 11), testStart.Time()
	isBehind := func(accused *Trace, openedAt time.Time) bool {
		return accused.CountBehind(accused.ListOwedArrivals(witness, openedAt, openedAt.Add(time.Second)), deadline) > 0
	}
	require.False(t, isBehind(addMessages(NewTrace(10, false), deadline, 11), start), "in time")
	require.False(t, isBehind(NewTrace(11, false), start), "already at the head")
	require.True(t, isBehind(addMessages(NewTrace(10, false), deadline+time.Millisecond, 11), start), "late")
	require.True(t, isBehind(NewTrace(10, false), start), "stale head")
	require.False(t, isBehind(NewTrace(10, false), start.Add(time.Minute)), "the witness replays old messages")
}
