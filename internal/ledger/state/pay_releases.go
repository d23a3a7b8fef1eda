package state

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// ListPayReleases returns what releaseHeldPay will release of the relay's present held pay, if every further epoch counts.
func (s *State) ListPayReleases(id protocol.RelayID) (releases []*apiv1.PayRelease) {
	r := lookUp(s.relays, id)
	if r == nil || !r.IsBonded() || s.getCourtRules().holdsAllPay(r) {
		return nil
	}
	heldPay, recentIncome := r.Record.HeldPay, r.CourtIncome
	for _, amount := range r.RecentPay {
		recentIncome += amount
	}
	for age := range uint64(collateralEpochs + 1) {
		if age == collateralEpochs {
			recentIncome = 0
		} else {
			recentIncome -= r.RecentPay[(s.header.Epoch+age-r.GetCourt().GetUnservedEpochCount())%collateralEpochs]
		}
		if heldPay > recentIncome {
			releases, heldPay = append(releases, &apiv1.PayRelease{Epoch: s.header.Epoch + age, Amount: heldPay - recentIncome}), recentIncome
		}
	}
	return releases
}
