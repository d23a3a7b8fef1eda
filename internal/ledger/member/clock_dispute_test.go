package member_test

import (
	"crypto/rand"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/ledger/beacon/beacontest"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/machine/machinetest"
	"github.com/streamjury/streamjury/internal/ledger/member"
	"github.com/streamjury/streamjury/internal/protocol"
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
	return measureSealDelayWithRelays(t, nil, offsets...)
}

// testRelay sends a keepalive each second from startsAt on.
type testRelay struct {
	stake            protocol.Amount
	offset, startsAt time.Duration
}

func measureSealDelayWithRelays(t *testing.T, relays []testRelay, offsets ...time.Duration) time.Duration {
	f := newLeader(t)
	f.input.WallClock = machinetest.StartTime.Add(offsets[0])
	for _, relay := range relays {
		f.input.TotalStake += relay.stake
	}
	var windows []*apiv1.Attestation
	for id := 2; id <= len(offsets); id++ {
		windows = append(windows, machine.AttestSealWindow(machinetest.DeriveKey("member", id), protocol.ReplicaID(id), f.input.View, 0, math.MaxInt64))
	}
	for ; f.input.Uptime < time.Hour; f.input.Uptime, f.input.WallClock = f.input.Uptime+time.Second, f.input.WallClock.Add(time.Second) {
		for index, relay := range relays {
			if f.input.Uptime >= relay.startsAt {
				f.ObserveRelayClock(f.input.Uptime, member.RelayClock{RelayID: protocol.RelayID(index + 1), Stake: relay.stake, Clock: machinetest.StartTime.Add(relay.offset + f.input.Uptime)})
			}
		}
		for index, offset := range offsets[1:] {
			clock := machinetest.StartTime.Add(offset + f.input.Uptime)
			payload, _ := (&apiv1.MemberReport{ClockMs: int64(clock), Head: f.input.Head, AppliedIndex: f.input.AppliedIndex, SealWindow: windows[index]}).MarshalVT()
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
	const step, never = time.Hour, time.Hour
	for name, test := range map[string]struct {
		relays        []testRelay
		expectedDelay time.Duration
	}{
		"the relays' clocks are right":          {[]testRelay{{stake: 100}}, never},
		"a cartel confirms the step first":      {[]testRelay{{15, step, 0}, {85, 0, 2 * time.Second}}, never},
		"most of the responding stake dissents": {[]testRelay{{10, step, 0}, {20, 0, 0}, {70, 0, never}}, never},
		"only a cartel responds, and dissents":  {[]testRelay{{15, 0, 0}, {85, step, never}}, 10 * time.Minute},
		"a long outage":                         {[]testRelay{{100, step, 0}}, time.Second},
		"a cartel denies a long outage":         {[]testRelay{{15, 0, 0}, {85, step, 0}}, time.Second},
		"a long outage that no relay outlasted": {[]testRelay{{100, step, never}}, 2 * time.Second},
	} {
		require.Equal(t, test.expectedDelay, measureSealDelayWithRelays(t, test.relays, step, step, step), name)
	}
}
