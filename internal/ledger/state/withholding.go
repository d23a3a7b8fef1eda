package state

import (
	"math"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/ledger/transaction"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/rules"
)

// maxRecentDeductions bounds RelayPenalties.deductions.
const maxRecentDeductions = 8

// ensureEpochPay returns the relay's record of the current epoch.
func (s *State) ensureEpochPay(r *relay) *apiv1.EpochPay {
	stored := r.ensureCourtState()
	if len(stored.Epochs) == 0 || stored.Epochs[len(stored.Epochs)-1].Epoch != s.header.Epoch {
		stored.Epochs = append(stored.Epochs, &apiv1.EpochPay{Epoch: s.header.Epoch})
	}
	return stored.Epochs[len(stored.Epochs)-1]
}

// findSponsorPay returns nil values when the relay earned nothing from the sponsor in the epoch.
func (r *relay) findSponsorPay(epoch uint64, sponsorID uint32) (*apiv1.EpochPay, *apiv1.SponsorPay) {
	for _, earned := range r.Court.GetEpochs() {
		if earned.Epoch != epoch {
			continue
		}
		if index := slices.IndexFunc(earned.Sponsors, func(pay *apiv1.SponsorPay) bool { return pay.SponsorId == sponsorID }); index >= 0 {
			return earned, earned.Sponsors[index]
		}
	}
	return nil, nil
}

func (s courtRules2) recordSponsorPay(charges []apiv1.StreamCharge) {
	// A relay's streams mostly have one sponsor, so its last record is nearly always the one needed.
	lastPay := make([]*apiv1.SponsorPay, len(s.relays)+1)
	for index := range charges {
		charge := &charges[index]
		for position, relayID := range charge.RelayIds {
			if lastPay[relayID].GetSponsorId() != charge.SponsorId {
				lastPay[relayID] = s.ensureSponsorPay(lookUp(s.relays, relayID), charge.SponsorId)
			}
			lastPay[relayID].Amount += charge.RelayAmounts[position]
		}
	}
}

func (s *State) ensureSponsorPay(r *relay, sponsorID uint32) *apiv1.SponsorPay {
	_, pay := r.findSponsorPay(s.header.Epoch, sponsorID)
	if pay == nil {
		pay = &apiv1.SponsorPay{SponsorId: sponsorID}
		earned := s.ensureEpochPay(r)
		earned.Sponsors = append(earned.Sponsors, pay)
	}
	return pay
}

// checkReport validates what WithholdPay and ReportDeliveryQuality share.
func checkReport[Element interface{ GetRelayId() uint32 }](s *State, epoch uint64, field string, elements []Element) error {
	switch {
	case epoch == 0 || epoch >= s.header.Epoch:
		return transaction.Reject(transaction.WrongState, "epoch %d is not settled, current epoch is %d", epoch, s.header.Epoch)
	case epoch+rules.ReportEpochs < s.header.Epoch:
		return transaction.Reject(transaction.WrongState, "epoch is %d, expected %d to %d", epoch, s.header.Epoch-rules.ReportEpochs, s.header.Epoch-1)
	case len(elements) == 0:
		return transaction.Reject(transaction.Malformed, "%s is empty", field)
	case len(elements) > rules.MaxReportedRelays:
		return transaction.Reject(transaction.LimitExceeded, "%s has %d elements, limit is %d", field, len(elements), rules.MaxReportedRelays)
	}
	var previousID uint32
	for _, element := range elements {
		relayID := element.GetRelayId()
		if lookUp(s.relays, relayID) == nil {
			return transaction.Reject(transaction.NotFound, "relay %d does not exist", relayID)
		}
		if relayID <= previousID {
			return transaction.Reject(transaction.Malformed, "%s has relay_id %d after %d, expected ascending IDs", field, relayID, previousID)
		}
		previousID = relayID
	}
	return nil
}

func (s *State) reportDeliveryQuality(signer identity.PublicKey, report *apiv1.ReportDeliveryQuality) error {
	owner, err := s.authorizeAccuser(signer)
	if err != nil {
		return err
	}
	if err := checkReport(s, report.GetEpoch(), "relays", report.GetRelays()); err != nil {
		return err
	}
	for _, quality := range report.Relays {
		if quality.FailedSampleCount > quality.SampleCount {
			return transaction.Reject(transaction.Malformed, "relay %d has failed_sample_count %d and sample_count %d",
				quality.RelayId, quality.FailedSampleCount, quality.SampleCount)
		}
	}
	s.emitEvent(&apiv1.Event{Kind: &apiv1.Event_Court{Court: &apiv1.CourtEvent{DeliveryQuality: report.CloneVT(), SponsorId: owner.Id}}})
	return nil
}

// withholdPay remembers a batch with the first relay that it can affect, so the ID is forgotten with that epoch's pay.
func (s *State) withholdPay(signer identity.PublicKey, batch *apiv1.WithholdPay) error {
	owner, err := s.authorizeAccuser(signer)
	if err != nil {
		return err
	}
	if err := checkReport(s, batch.GetEpoch(), "claims", batch.GetClaims()); err != nil {
		return err
	}
	if batch.BatchId == 0 {
		return transaction.Reject(transaction.Malformed, "batch_id is 0")
	}
	if cause := batch.Cause; cause != apiv1.WithholdingCause_WITHHOLDING_CAUSE_RECEIPTS && cause != apiv1.WithholdingCause_WITHHOLDING_CAUSE_PATH_FAULTS {
		return transaction.Reject(transaction.Malformed, "cause is %v, expected WITHHOLDING_CAUSE_RECEIPTS or WITHHOLDING_CAUSE_PATH_FAULTS", cause)
	}
	var deductions []*apiv1.PayDeduction
	for _, claim := range batch.Claims {
		r := lookUp(s.relays, claim.RelayId)
		earned, pay := r.findSponsorPay(batch.Epoch, owner.Id)
		if pay == nil {
			continue
		}
		if len(deductions) == 0 {
			if slices.Contains(pay.BatchIds, batch.BatchId) {
				return nil
			}
			pay.BatchIds = append(pay.BatchIds, batch.BatchId)
		}
		total := addClaim(pay, batch.Cause, claim)
		deductions = append(deductions, s.burnHeldPay(r, &apiv1.PayDeduction{
			Epoch: batch.Epoch, Amount: raiseDeduction(earned, pay), SponsorId: owner.Id, Cause: batch.Cause, Claim: total,
		}))
	}
	s.emitDeductions(deductions...)
	return nil
}

// addClaim returns a copy of the new sum of the claims with this cause.
func addClaim(pay *apiv1.SponsorPay, cause apiv1.WithholdingCause, claim *apiv1.WithholdingClaim) *apiv1.WithholdingClaim {
	total := &pay.Receipts
	if cause == apiv1.WithholdingCause_WITHHOLDING_CAUSE_PATH_FAULTS {
		total = &pay.PathFaults
	}
	*total = &apiv1.WithholdingClaim{
		RelayId:      claim.RelayId,
		LossAmount:   addSaturating((*total).GetLossAmount(), claim.LossAmount),
		OutageAmount: addSaturating((*total).GetOutageAmount(), claim.OutageAmount),
		ReceiptCount: uint32(min(uint64((*total).GetReceiptCount())+uint64(claim.ReceiptCount), math.MaxUint32)),
	}
	return (*total).CloneVT()
}

// raiseDeduction brings pay.DeductedAmount up to what the epoch's downtime and claims justify, and returns the increase.
// The total does not depend on the order of verdicts and claims, and takes the pay of an outage once.
func raiseDeduction(earned *apiv1.EpochPay, pay *apiv1.SponsorPay) uint64 {
	amount, paidMs := protocol.Amount(pay.Amount), uint64(max(earned.PaidMs, 1))
	downtimeAmount := uint64(amount.Scale(min(uint64(earned.DownMs), paidMs), paidMs))
	unearnedAmount := scaleSaturating(pay.Amount, uint64(earned.UnpaidMs), paidMs)
	// The deductible applies to the unearned pay too, and absorbs the difference between two measurements of an outage.
	lostAmount := addSaturating(unearnedAmount, downtimeAmount)
	lostAmount = addSaturating(lostAmount, getDeductible(unearnedAmount))
	var withheld uint64
	for _, claim := range []*apiv1.WithholdingClaim{pay.Receipts, pay.PathFaults} {
		outageAmount := claim.GetOutageAmount() - min(claim.GetOutageAmount(), lostAmount)
		withheld = max(withheld, addSaturating(claim.GetLossAmount(), outageAmount))
	}
	withheld -= min(withheld, getDeductible(pay.Amount))
	previous := pay.DeductedAmount
	pay.DeductedAmount = max(previous, min(pay.Amount, addSaturating(downtimeAmount, withheld)))
	return pay.DeductedAmount - previous
}

func getDeductible(amount uint64) uint64 {
	return uint64(protocol.Amount(amount).Scale(rules.WithholdingDeductiblePercent, 100))
}

// burnHeldPay applies, completes and returns the deduction. An ejected relay has no held pay left to burn.
func (s *State) burnHeldPay(r *relay, deduction *apiv1.PayDeduction) *apiv1.PayDeduction {
	deduction.RelayId, deduction.TimeMs, deduction.Amount = r.Record.Id, s.header.TimeMs, min(deduction.Amount, r.Record.HeldPay)
	if deduction.Amount == 0 {
		return deduction
	}
	r.Record.HeldPay -= deduction.Amount
	s.header.Burned += deduction.Amount
	kind := apiv1.MovementKind_MOVEMENT_KIND_PAY_WITHHOLDING
	if deduction.SponsorId == 0 {
		kind = apiv1.MovementKind_MOVEMENT_KIND_DOWNTIME_DEDUCTION
	}
	movement := s.recordMovement(kind, deduction.Amount, newHeldPayHolding(r), newBurnedHolding())
	movement.CaseId, movement.SponsorId = deduction.CaseId, deduction.SponsorId

	penalties, listed := r.ensurePenalties(), deduction.CloneVT()
	if index := slices.IndexFunc(penalties.Deductions, func(other *apiv1.PayDeduction) bool {
		return other.Epoch == listed.Epoch && other.SponsorId == listed.SponsorId && other.Cause == listed.Cause
	}); index >= 0 {
		listed.Amount += penalties.Deductions[index].Amount
		penalties.Deductions = slices.Delete(penalties.Deductions, index, index+1)
	}
	penalties.Deductions = append(penalties.Deductions[max(0, len(penalties.Deductions)+1-maxRecentDeductions):], listed)
	penalties.DeductedPay += deduction.Amount
	s.markRelayChanged(r)
	return deduction
}

func (s *State) emitDeductions(deductions ...*apiv1.PayDeduction) {
	if len(deductions) > 0 {
		s.emitEvent(&apiv1.Event{Kind: &apiv1.Event_Court{Court: &apiv1.CourtEvent{Deductions: deductions}}})
	}
}
