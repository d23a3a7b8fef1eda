package sortition

import (
	"bytes"
	"fmt"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// CheckDraw recomputes a panel's seats from its randomness and the frozen membership.
func CheckDraw(membership *apiv1.Membership, caseID protocol.CaseID, panelIndex int, panel *apiv1.Panel) error {
	if len(panel.Seats) == 0 {
		return nil
	}
	pool, err := NewPool(membership)
	if err != nil {
		return err
	}
	if hash := pool.GetHash(); !bytes.Equal(hash[:], panel.MembershipHash) {
		return fmt.Errorf("membership_hash is %x, but the membership of epoch %d hashes to %s", panel.MembershipHash, panel.MembershipEpoch, hash)
	}
	randomness, err := protocol.NewHash(panel.Randomness)
	if err != nil {
		return err
	}
	if seats := pool.DrawSeats(randomness, caseID, panelIndex, len(panel.Seats)); !slices.Equal(seats, panel.Seats) {
		return fmt.Errorf("recorded seats are %v, but the draw gives %v", panel.Seats, seats)
	}
	return nil
}
