package state

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
)

func TestInvariantsDetectInconsistentDrawInputs(t *testing.T) {
	encodedGenesis, err := os.ReadFile("testdata/genesis-v2.json")
	require.NoError(t, err)
	initial, err := genesis.Decode(encodedGenesis)
	require.NoError(t, err)
	snapshot, err := os.ReadFile("testdata/snapshot-v2.bin")
	require.NoError(t, err)

	for expectedError, corruptState := range map[string]func(*State){
		"positionLoad is": func(s *State) {
			record := s.streams.elements[slices.IndexFunc(s.streams.elements, (*stream).isOpen)].Record
			record.SubscriberCounts = slices.Repeat([]uint32{123_456}, len(record.RelayIds))
		},
		"assignedLoad is": func(s *State) { s.relays.elements[0].assignedLoad.pay++ },
		"positionPay is":  func(s *State) { s.totals.positionPay++ },
		"unknown relay": func(s *State) {
			s.header.PendingDraw = &statepb.PendingDraw{Candidates: []*statepb.DrawCandidate{{RelayId: 0}}}
		},
	} {
		t.Run(expectedError, func(t *testing.T) {
			restored, err := ReadSnapshot(initial, bytes.NewReader(snapshot))
			require.NoError(t, err)
			corruptState(restored)
			require.ErrorContains(t, restored.CheckInvariants(), expectedError)
		})
	}
}
