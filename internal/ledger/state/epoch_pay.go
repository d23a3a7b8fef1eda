package state

import (
	"runtime"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// Service during a ledger outage is paid by a later settlement than that of its own epoch. The epochs from the start of
// the outage to that settlement are therefore joined: a relay has one EpochPay for them, and deductions wait for its end.

// getJoinedEpochs returns the range of epochs that share an EpochPay with epoch.
func (s *State) getJoinedEpochs(epoch uint64) (firstEpoch, lastEpoch uint64) {
	for _, joined := range s.header.JoinedEpochs {
		if joined.FirstEpoch <= epoch && epoch <= joined.LastEpoch {
			return joined.FirstEpoch, joined.LastEpoch
		}
	}
	return epoch, epoch
}

// isDeductible reports whether a verdict can reach lastEpoch's pay after the current epoch: as far back as a claim, and one epoch more.
func (s *State) isDeductible(lastEpoch uint64) bool {
	return lastEpoch >= s.getEarlierEpoch(rules.WindowEpochs-1)
}

// getEarlierEpoch returns the epoch that lies stepCount epochs before the current one, or 0.
func (s *State) getEarlierEpoch(stepCount int) uint64 {
	epoch := s.header.Epoch
	for range stepCount {
		if s.rules.countsJoinedEpochsOnce {
			epoch, _ = s.getJoinedEpochs(epoch)
		}
		epoch -= min(epoch, 1)
	}
	return epoch
}

// updateJoinedEpochs runs after each settlement, before the epoch's number changes.
func (s *State) updateJoinedEpochs() {
	header := s.header
	header.JoinedEpochs = slices.DeleteFunc(header.JoinedEpochs, func(joined *statepb.JoinedEpochs) bool { return !s.isDeductible(joined.LastEpoch) })
	if !s.awaitsServiceReports() {
		return
	}
	if firstEpoch, _ := s.getJoinedEpochs(header.Epoch); firstEpoch == header.Epoch {
		header.JoinedEpochs = append(header.JoinedEpochs, &statepb.JoinedEpochs{FirstEpoch: firstEpoch})
	}
	header.JoinedEpochs[len(header.JoinedEpochs)-1].LastEpoch = header.Epoch + 1
}

// settleEpochPay runs once the relay has its payment for the current epoch.
func (s *State) settleEpochPay(r *relay) {
	stored := r.EnsureCourtState()
	stored.Epochs = slices.DeleteFunc(stored.Epochs, func(earned *apiv1.EpochPay) bool { return !s.isDeductible(earned.Epoch) })
	// A running relay sends its subscribers to their new route at once. The rest of its maintenance must not offset their claims.
	unroutedMs := max(0, stored.MaintenanceMs-s.getGraceMs())
	stored.MaintenanceMs = 0
	joinsNextEpoch := s.awaitsServiceReports()
	if r.FindEpochPay(s.header.Epoch) == nil && (!joinsNextEpoch || !r.IsTracked()) {
		return
	}
	earned := s.ensureEpochPay(r)
	earned.PaidMs += r.PaidMs
	earned.UnpaidMs += r.UnpaidMs - unroutedMs + s.countUnobservedMs(s.header.TimeMs-s.parameters.EpochMs, s.header.TimeMs)
	if joinsNextEpoch {
		for _, pay := range earned.Sponsors {
			if count := len(pay.Subtotals); count == 0 || pay.Subtotals[count-1].Amount < pay.Amount {
				pay.Subtotals = append(pay.Subtotals, &apiv1.PaySubtotal{Epoch: earned.Epoch, Amount: pay.Amount})
			}
		}
		earned.Epoch++
		return
	}
	s.settleClaims(r, earned)
	s.settleDowntime(r, earned)
}

// ensureEpochPay returns the relay's record of the current epoch.
func (s *State) ensureEpochPay(r *relay) *apiv1.EpochPay {
	stored := r.EnsureCourtState()
	if len(stored.Epochs) == 0 || stored.Epochs[len(stored.Epochs)-1].Epoch != s.header.Epoch {
		stored.Epochs = append(stored.Epochs, &apiv1.EpochPay{Epoch: s.header.Epoch})
	}
	return stored.Epochs[len(stored.Epochs)-1]
}

// recordSponsorPay takes a settlement's charges before any relay is paid, and the row of each of their relays in turn.
func (s *State) recordSponsorPay(charges []*apiv1.StreamCharge, relayRows []int32) {
	// A relay's streams mostly have one sponsor, so its shares add up here until the sponsor changes.
	type pendingPay struct {
		sponsorID uint32
		amount    uint64
	}
	// Each core reads all charges, and records the shares of its own range of rows.
	rowCount := len(s.relays.elements)
	rangeCount := min(runtime.GOMAXPROCS(0), rowCount/groupSize+1)
	runInParallel(rangeCount, func(rangeIndex int) {
		firstIndex := rangeIndex * rowCount / rangeCount
		relays := s.relays.elements[firstIndex : (rangeIndex+1)*rowCount/rangeCount]
		pending, rows := make([]pendingPay, len(relays)), relayRows
		flushPay := func(index int) {
			if pending[index].sponsorID != 0 {
				s.ensureSponsorPay(relays[index], pending[index].sponsorID).Amount += pending[index].amount
			}
		}
		for _, charge := range charges {
			for position, row := range rows[:len(charge.RelayAmounts)] {
				if index := int(row) - 1 - firstIndex; uint(index) < uint(len(pending)) {
					if pending[index].sponsorID != charge.SponsorId {
						flushPay(index)
						pending[index] = pendingPay{sponsorID: charge.SponsorId}
					}
					pending[index].amount += charge.RelayAmounts[position]
				}
			}
			rows = rows[len(charge.RelayAmounts):]
		}
		for index := range pending {
			flushPay(index)
		}
	})
}

func (s *State) ensureSponsorPay(r *relay, sponsorID uint32) *apiv1.SponsorPay {
	pay := r.FindSponsorPay(s.header.Epoch, sponsorID)
	if pay == nil {
		pay = &apiv1.SponsorPay{SponsorId: sponsorID}
		earned := s.ensureEpochPay(r)
		earned.Sponsors = append(earned.Sponsors, pay)
	}
	return pay
}

// isPayFinal reports whether no claim or verdict can reach the pay for epoch after the current epoch.
func (s *State) isPayFinal(epoch uint64) bool {
	_, lastEpoch := s.getJoinedEpochs(epoch)
	return !s.isDeductible(lastEpoch)
}
