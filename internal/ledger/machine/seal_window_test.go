package machine_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon/beacontest"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/machine/machinetest"
	"github.com/streamjury/streamjury/internal/protocol"
)

// startWithoutLeader returns a cluster in which only a test's own seals advance the time.
func startWithoutLeader(t *testing.T) *cluster {
	c := newCluster(t, 3, beacontest.InsecureCurve{})
	c.advanceTime(time.Second)
	c.leaderID = 0
	return c
}

// attestAnyTime returns the window of member 1 as a liar.
func (c *cluster) attestAnyTime() *apiv1.Attestation {
	return machine.AttestSealWindow(machinetest.DeriveKey("member", 1), 1, c.machine.GetView(), 0, math.MaxInt64)
}

func (c *cluster) applySeal(sealTime protocol.Timestamp, windows ...*apiv1.Attestation) machine.Applied {
	seal := &apiv1.SealRound{Round: uint64(c.machine.GetView().SealedRound) + 1, TimeMs: int64(sealTime), Windows: windows}
	encoded, err := (&apiv1.Entry{Kind: &apiv1.Entry_SealRound{SealRound: seal}}).MarshalVT()
	require.NoError(c.t, err)
	return c.applyEntry(encoded)
}

func TestSealNeedsTheWindowsOfAMajority(t *testing.T) {
	c := startWithoutLeader(t)
	c.advanceTime(time.Minute)
	own, honest := c.attestAnyTime(), c.windows[2]
	inOthersName := own.CloneVT()
	inOthersName.MemberId = 3
	for name, applied := range map[string]machine.Applied{
		"no window":        c.applySeal(c.now),
		"one window":       c.applySeal(c.now, own),
		"one member twice": c.applySeal(c.now, own, own),
		"another's name":   c.applySeal(c.now, own, inOthersName),
		"an empty window":  c.applySeal(c.now, own, &apiv1.Attestation{MemberId: 2, Body: own.Body}),
		"the future":       c.applySeal(c.now.Add(10*time.Second), own, honest),
		"the past":         c.applySeal(c.now.Add(-10*time.Second), own, honest),
	} {
		require.ErrorIs(t, applied.GetFault(), machine.ErrForged, name)
	}
	require.NoError(t, c.applySeal(c.now, own, honest).Ignored)
	require.ErrorIs(t, c.applySeal(c.now.Add(time.Second), c.attestAnyTime(), honest).Ignored, machine.ErrForged, "a window serves one round")
}

func TestLiarLeadsTheClocksByAtMostTheWindow(t *testing.T) {
	const maxLead = 3*250*time.Millisecond + 2*time.Second
	c := startWithoutLeader(t)
	var sealCount int
	for range 200 {
		c.advanceTime(50 * time.Millisecond)
		window := new(apiv1.SealWindow)
		require.NoError(t, window.UnmarshalVT(c.windows[2].Body))
		if c.applySeal(protocol.Timestamp(window.MaxTimeMs), c.attestAnyTime(), c.windows[2]).Ignored == nil {
			sealCount++
		}
		require.LessOrEqual(t, c.machine.GetView().Time.Sub(c.now), maxLead)
	}
	require.Greater(t, sealCount, 20)
}

// Seals that are each a round apart would hide an outage, in which deadlines would then have passed.
func TestLiarCannotFillAnOutageWithRounds(t *testing.T) {
	c := startWithoutLeader(t)
	c.advanceTime(tickLength)
	heldWindow := c.windows[2]
	c.advanceTime(time.Minute)
	getNextTime := func() protocol.Timestamp { return c.machine.GetView().Time.Add(250 * time.Millisecond) }
	require.NoError(t, c.applySeal(getNextTime(), c.attestAnyTime(), heldWindow).Ignored)
	c.advanceTime(tickLength)
	for _, window := range []*apiv1.Attestation{heldWindow, c.windows[2], c.windows[3]} {
		require.ErrorIs(t, c.applySeal(getNextTime(), c.attestAnyTime(), window).Ignored, machine.ErrForged)
	}
}
