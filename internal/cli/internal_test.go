package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/sortition"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/publisher"
)

func TestPublishLinesNamesTheLineThatIsTooLong(t *testing.T) {
	longest := strings.Repeat("x", publisher.MaxPayloadSize)
	var published []string
	_, err := publishLines(t.Context(), strings.NewReader("a\r\n\n"+longest+"\r\n"+longest+longest+"\nb"), func(line []byte) error {
		published = append(published, string(line))
		return nil
	})
	require.ErrorContains(t, err, "line 4 is longer than the limit")
	require.Equal(t, []string{"a", "", longest}, published)
}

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
