package member_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/machine/machinetest"
	"github.com/streamjury/streamjury/internal/protocol"
)

func TestStartingNodeLimitsItsClockToThatOfARunningMajority(t *testing.T) {
	const step = 2 * time.Hour
	for name, test := range map[string]struct {
		// peerOffsets and expectedOffset are relative to the ledger's time, which the node's wall clock leads by step.
		peerOffsets    []time.Duration
		reportDelay    time.Duration
		expectedOffset time.Duration
	}{
		"a rolling restart":                    {[]time.Duration{0, time.Second}, 0, time.Second},
		"a long outage":                        {[]time.Duration{step, step}, 0, step},
		"a long outage with one slow clock":    {[]time.Duration{0, step}, 0, step},
		"only a minority reports":              {[]time.Duration{0}, 0, step},
		"the peers precede the last round":     {[]time.Duration{-step, -step}, 0, step},
		"a small difference":                   {[]time.Duration{step - time.Minute, step - time.Minute}, 0, step},
		"reports that were queued for a pause": {[]time.Duration{0, 0}, 10 * time.Minute, step},
	} {
		f := newLeader(t)
		f.input.WallClock = machinetest.StartTime.Add(step)
		f.advanceTime(0)
		f.advanceTime(test.reportDelay)
		for index, offset := range test.peerOffsets {
			report := &apiv1.MemberReport{ClockMs: int64(machinetest.StartTime.Add(offset)), Head: f.input.Head, AppliedIndex: f.input.AppliedIndex}
			require.NoError(t, f.deliverReport(protocol.ReplicaID(index+2), report))
		}
		report := new(apiv1.MemberReport)
		require.NoError(t, report.UnmarshalVT(f.advanceTime(2*time.Second).Broadcast))
		actualOffset := protocol.Timestamp(report.ClockMs).Sub(machinetest.StartTime.Add(f.input.Uptime))
		require.InDelta(t, test.expectedOffset, actualOffset, float64(time.Second), name)
	}
}
