package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/sortition"
	"github.com/streamjury/streamjury/internal/protocol"
)

func TestExplainCaseRefusesAlteredDraw(t *testing.T) {
	membership := &apiv1.Membership{Epoch: 1, RelayIds: []uint32{1, 2, 3}, Stakes: []uint64{5, 5, 5}}
	pool, err := sortition.NewPool(membership)
	require.NoError(t, err)
	randomness, membershipHash := protocol.Hash{7}, pool.GetHash()
	panel := &apiv1.Panel{MembershipEpoch: 1, MembershipHash: membershipHash[:], Randomness: randomness[:], Seats: pool.DrawSeats(randomness, 4, 0, 21)}
	file := &caseFile{accused: new(apiv1.Relay), record: &apiv1.Case{Id: 4, Panels: []*apiv1.Panel{panel}}, memberships: map[uint64]*apiv1.Membership{1: membership}}
	_, err = file.explainCase()
	require.NoError(t, err)

	panel.Seats[20] = panel.Seats[20]%3 + 1
	_, err = file.explainCase()
	require.ErrorContains(t, err, "but the draw gives")
	membership.Stakes[0]++
	_, err = file.explainCase()
	require.ErrorContains(t, err, "membership_hash")
}
