package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/machine/machinetest"
	"github.com/streamjury/streamjury/internal/protocol"
)

// reportPresence has two members report relayIDs.
func (c *cluster) reportPresence(relayIDs ...protocol.RelayID) {
	for memberID := 1; memberID <= 2; memberID++ {
		c.applyEntry(machinetest.EncodePresence(c.machine, memberID, relayIDs))
	}
}

func TestOneMemberCannotMakeARelayPresent(t *testing.T) {
	c := launchWithRelays(t, 4)
	c.advanceTime(8 * time.Second)
	isAbsent := func() bool { return c.machine.GetState().GetRelay(1).Absent }
	require.True(t, isAbsent())
	relayIDs, key, scope := []protocol.RelayID{1}, machinetest.DeriveKey("member", 1), c.machine.GetAttestationScope()
	report := c.machine.GetState().NewSightings(int64(c.machine.GetState().GetTime()), relayIDs)
	require.NoError(t, c.applyEntry(machine.EncodeSightings(key, 1, scope, report)).Ignored)

	require.ErrorContains(t, c.applyEntry(machine.EncodeSightings(key, 1, scope, report)).Ignored, "adds no sighting")
	require.ErrorIs(t, c.applyEntry(machine.EncodeSightings(key, 2, scope, report)).Ignored, machine.ErrForged)
	require.ErrorIs(t, c.applyEntry(machine.EncodePresence(2, relayIDs)).Ignored, machine.ErrUnsignedPresence)
	padded := new(apiv1.Sightings)
	encoded, err := report.MarshalVT()
	require.NoError(t, err)
	require.NoError(t, padded.UnmarshalVT(append(encoded, 0x78, 1)))
	require.ErrorContains(t, c.applyEntry(machine.EncodeSightings(machinetest.DeriveKey("member", 2), 2, scope, padded)).Ignored, "bytes, expected")
	require.True(t, isAbsent())

	require.NoError(t, c.applyEntry(machinetest.EncodePresence(c.machine, 2, relayIDs)).Ignored)
	require.False(t, isAbsent())
}
