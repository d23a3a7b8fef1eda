package state

import (
	"maps"
	"math"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// maxRecentDeductions bounds RelayPenalties.deductions.
const maxRecentDeductions = 8

// checkReport validates what WithholdPay and ReportDeliveryQuality share.
func checkReport[Element interface{ GetRelayId() uint32 }](s *State, epoch uint64, field string, elements []Element) error {
	oldestEpoch, _ := s.getJoinedEpochs(s.getEarlierEpoch(rules.ReportEpochs))
	switch {
	case epoch == 0 || epoch >= s.header.Epoch:
		return transaction.Reject(transaction.WrongState, "epoch %d is not settled, current epoch is %d", epoch, s.header.Epoch)
	case epoch < oldestEpoch:
		return transaction.Reject(transaction.WrongState, "epoch is %d, expected %d to %d", epoch, oldestEpoch, s.header.Epoch-1)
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
	for _, claim := range batch.Claims {
		if partCount := len(claim.OutageParts); partCount > rules.MaxOutageParts {
			return transaction.Reject(transaction.LimitExceeded, "outage_parts of relay %d has %d elements, limit is %d", claim.RelayId, partCount, rules.MaxOutageParts)
		} else if partCount > 0 && batch.Cause != apiv1.WithholdingCause_WITHHOLDING_CAUSE_RECEIPTS {
			return transaction.Reject(transaction.Malformed, "cause is %v, expected WITHHOLDING_CAUSE_RECEIPTS with outage_parts", batch.Cause)
		}
	}
	_, lastEpoch := s.getJoinedEpochs(batch.Epoch)
	remembersBatch := func(r *relay) bool {
		return slices.Contains(r.FindSponsorPay(lastEpoch, owner.Id).GetBatchIds(), batch.BatchId)
	}
	if slices.ContainsFunc(batch.Claims, func(claim *apiv1.WithholdingClaim) bool { return remembersBatch(lookUp(s.relays, claim.RelayId)) }) ||
		s.rules.ignoresReusedBatchIDs && slices.ContainsFunc(s.relays.elements, remembersBatch) {
		return nil
	}
	var deductions []*apiv1.PayDeduction
	isSettled, isRemembered := lastEpoch < s.header.Epoch, false
	for _, claim := range batch.Claims {
		r := lookUp(s.relays, claim.RelayId)
		pay := r.FindSponsorPay(lastEpoch, owner.Id)
		if pay == nil && !isSettled && (courtLedger{s}).ServesSponsor(r.getID(), protocol.SponsorID(owner.Id)) {
			pay = s.ensureSponsorPay(r, owner.Id)
		}
		if pay == nil {
			continue
		}
		if !isRemembered {
			pay.BatchIds, isRemembered = append(pay.BatchIds, batch.BatchId), true
		}
		if addClaim(pay, batch, claim); isSettled {
			deductions = append(deductions, s.deductClaims(r, r.FindEpochPay(lastEpoch), pay, batch.Cause)...)
		}
	}
	s.emitDeductions(deductions...)
	return nil
}

// settleClaims applies the claims that preceded the settlement. It leaves out the downtime, which is a deduction of its own.
func (s *State) settleClaims(r *relay, earned *apiv1.EpochPay) {
	for _, pay := range earned.Sponsors {
		if pay.Receipts == nil && pay.PathFaults == nil {
			continue
		}
		served := &apiv1.EpochPay{Epoch: earned.Epoch, PaidMs: earned.PaidMs, UnpaidMs: earned.UnpaidMs}
		cause := apiv1.WithholdingCause_WITHHOLDING_CAUSE_RECEIPTS
		if pay.Receipts == nil || computeDeduction(served, pay, pay.PathFaults) > computeDeduction(served, pay, pay.Receipts) {
			cause = apiv1.WithholdingCause_WITHHOLDING_CAUSE_PATH_FAULTS
		}
		s.emitDeductions(s.deductClaims(r, served, pay, cause)...)
	}
}

func (s *State) deductClaims(r *relay, earned *apiv1.EpochPay, pay *apiv1.SponsorPay, cause apiv1.WithholdingCause) []*apiv1.PayDeduction {
	return s.raiseDeductions(r, earned, &apiv1.PayDeduction{SponsorId: pay.SponsorId, Cause: cause, Claim: *selectClaimSum(pay, cause)}, pay)
}

func selectClaimSum(pay *apiv1.SponsorPay, cause apiv1.WithholdingCause) **apiv1.WithholdingClaim {
	if cause == apiv1.WithholdingCause_WITHHOLDING_CAUSE_PATH_FAULTS {
		return &pay.PathFaults
	}
	return &pay.Receipts
}

// addOutageParts records claim.OutageParts, and returns what their limits and those of epoch's earlier batches leave of claim.OutageMs.
func addOutageParts(pay *apiv1.SponsorPay, epoch uint64, claim *apiv1.WithholdingClaim) (outageMs uint64) {
	if len(claim.OutageParts) == 0 {
		return claim.OutageMs
	}
	index := slices.IndexFunc(pay.ReceiptOutages, func(outage *apiv1.EpochOutage) bool { return outage.Epoch == epoch })
	if index < 0 {
		index, pay.ReceiptOutages = len(pay.ReceiptOutages), append(pay.ReceiptOutages, &apiv1.EpochOutage{Epoch: epoch})
	}
	outage := pay.ReceiptOutages[index]
	parts := slices.Concat(outage.Parts, claim.OutageParts)
	var unlimitedMs, limitedMs uint64
	for _, part := range parts {
		unlimitedMs = addSaturating(unlimitedMs, part.GetOutageMs())
	}
	outage.Parts, limitedMs = rules.MergeOutageParts(parts)
	return subtractSaturating(claim.OutageMs, unlimitedMs-limitedMs)
}

func addClaim(pay *apiv1.SponsorPay, batch *apiv1.WithholdPay, claim *apiv1.WithholdingClaim) {
	total := selectClaimSum(pay, batch.Cause)
	*total = &apiv1.WithholdingClaim{
		RelayId:        claim.RelayId,
		LossMs:         addSaturating((*total).GetLossMs(), claim.LossMs),
		OutageMs:       addSaturating((*total).GetOutageMs(), addOutageParts(pay, batch.Epoch, claim)),
		DeliveryLossMs: addSaturating((*total).GetDeliveryLossMs(), claim.DeliveryLossMs),
		ReceiptCount:   uint32(min(uint64((*total).GetReceiptCount())+uint64(claim.ReceiptCount), math.MaxUint32)),
	}
}

// raiseDeductions brings each of sponsorPays' DeductedAmount up to what the downtime and claims justify. It returns a copy of
// cause for each epoch whose pay it takes, oldest first. The total does not depend on the order of verdicts and claims.
func (s *State) raiseDeductions(r *relay, earned *apiv1.EpochPay, cause *apiv1.PayDeduction, sponsorPays ...*apiv1.SponsorPay) (deductions []*apiv1.PayDeduction) {
	amountsByEpoch := map[uint64]uint64{earned.Epoch: 0}
	for _, pay := range sponsorPays {
		total := max(computeDeduction(earned, pay, pay.Receipts), computeDeduction(earned, pay, pay.PathFaults))
		for _, subtotal := range append(slices.Clip(pay.Subtotals), &apiv1.PaySubtotal{Epoch: earned.Epoch, Amount: pay.Amount}) {
			if raised := min(total, subtotal.Amount); raised > pay.DeductedAmount {
				amountsByEpoch[subtotal.Epoch] += raised - pay.DeductedAmount
				pay.DeductedAmount = raised
			}
		}
	}
	for _, epoch := range slices.Sorted(maps.Keys(amountsByEpoch)) {
		deduction := cause.CloneVT()
		deduction.Epoch, deduction.Amount = epoch, amountsByEpoch[epoch]
		deductions = append(deductions, s.burnHeldPay(r, deduction))
	}
	return deductions
}

// computeDeduction returns what the downtime and claim, which may be nil, take from pay together. It takes the pay of an outage once.
func computeDeduction(earned *apiv1.EpochPay, pay *apiv1.SponsorPay, claim *apiv1.WithholdingClaim) uint64 {
	paidMs, unpaidMs := uint64(max(earned.PaidMs+pay.ReportedMs, 1)), uint64(max(earned.UnpaidMs-pay.ReportedMs, 0))
	downMs := min(uint64(earned.DownMs), paidMs)
	// The deductible applies to the unpaid time too, and absorbs the difference between two measurements of an outage.
	outageMs := subtractSaturating(claim.GetOutageMs(), unpaidMs+downMs+unpaidMs*rules.WithholdingDeductiblePercent/100)
	// The allowed loss covers the multiplied loss first. What remains of it covers an outage, which counts once.
	deductibleMs := paidMs * rules.WithholdingDeductiblePercent / 100
	outageMs = subtractSaturating(outageMs, subtractSaturating(deductibleMs, claim.GetLossMs())/rules.WithholdingMultiplier)
	withheldMs := addSaturating(subtractSaturating(claim.GetLossMs(), deductibleMs), outageMs)
	// A relay may spend its allowed loss on any of its subscriptions (P2).
	excessLossMs := subtractSaturating(claim.GetDeliveryLossMs(), paidMs*rules.AllowedLossPercent/100)
	if claim == pay.Receipts { // A full relay still admits every sample.
		excessLossMs = subtractSaturating(excessLossMs, pay.OverloadMs)
	}
	withheldMs = min(withheldMs, scaleSaturating(excessLossMs, 100, rules.WithholdingRangePercent), paidMs-downMs)
	return scaleSaturating(pay.Amount, downMs+withheldMs, paidMs)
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
