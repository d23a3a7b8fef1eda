package member_test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/ledger/beacon/beacontest"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/machine/machinetest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

// newLeader returns member 1 of a ledger that has a beacon key, and whose time is machinetest.StartTime.
func newLeader(t *testing.T) *fixture {
	ledger, err := machine.New(machinetest.NewGenesis(3, 20*time.Second), beacontest.InsecureCurve{})
	require.NoError(t, err)
	for id := 1; ledger.GetBeaconState().Active == nil; id = id%3 + 1 {
		dealer := beacon.NewMember(ledger.GetScheme(), protocol.ReplicaID(id), machinetest.DeriveKey("member", id), rand.Reader)
		message, err := dealer.CreateKeygenMessage(ledger.GetBeaconState())
		require.NoError(t, err)
		entry, _ := (&apiv1.Entry{Kind: &apiv1.Entry_Keygen{Keygen: message}}).MarshalVT()
		ledger.Apply(entry)
	}
	f := newFixture(t)
	f.input.View, f.input.IsLeader = ledger.GetView(), true
	return f
}

// measureSealDelay starts a leader and its peers with clocks that are ahead of the ledger by offsets, the leader's first.
func measureSealDelay(t *testing.T, offsets ...time.Duration) time.Duration {
	f := newLeader(t)
	f.input.WallClock = machinetest.StartTime.Add(offsets[0])
	for ; f.input.Uptime < time.Hour; f.input.Uptime, f.input.WallClock = f.input.Uptime+time.Second, f.input.WallClock.Add(time.Second) {
		for index, offset := range offsets[1:] {
			clock := machinetest.StartTime.Add(offset + f.input.Uptime)
			payload, _ := (&apiv1.MemberReport{ClockMs: int64(clock), Head: f.input.Head, AppliedIndex: f.input.AppliedIndex}).MarshalVT()
			_, err := f.Receive(f.input.Uptime, protocol.ReplicaID(index+2), payload)
			require.NoError(t, err)
		}
		if slices.ContainsFunc(f.advanceTime(0).Proposals, isSeal) {
			break
		}
	}
	return f.input.Uptime
}

func isSeal(proposal []byte) bool {
	entry, err := machine.DecodeEntry(proposal)
	return err == nil && entry.Message.GetSealRound() != nil
}

func TestLargeStepWaitsWhileAMemberContradictsIt(t *testing.T) {
	const step = 2 * time.Hour
	for name, test := range map[string]struct {
		offsets       []time.Duration
		expectedDelay time.Duration
	}{
		"a majority is ahead":             {[]time.Duration{step, step, 0}, 10 * time.Minute},
		"both followers are ahead":        {[]time.Duration{0, step, step}, 10 * time.Minute},
		"a long outage":                   {[]time.Duration{step, step, step}, 0},
		"a long outage without a member":  {[]time.Duration{step, step}, 3 * time.Second},
		"a clock precedes the last round": {[]time.Duration{step, step, -step}, 0},
		"one of two clocks is ahead":      {[]time.Duration{0, step}, 0},
		"a short outage":                  {[]time.Duration{time.Minute, time.Minute}, 0},
	} {
		require.Equal(t, test.expectedDelay, measureSealDelay(t, test.offsets...), name)
	}
}

func TestClocksThatAllStartAheadMoveNoLedgerTime(t *testing.T) {
	var violation error
	if delay := measureSealDelay(t, time.Hour, time.Hour, time.Hour); delay < time.Hour {
		violation = fmt.Errorf("after %v the leader sealed a time that is an hour ahead", delay)
	}
	expectedfailure.Require(t, "all-clocks-start-ahead", violation, "sealed a time that is an hour ahead")
}
