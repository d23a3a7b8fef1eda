package state

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// A report may arrive after the epochs of its service were settled. The current epoch pays it, but under rules 3 that pay
// joins the EpochPay of the service, so that the claims and verdicts for that time reach it.

// latePay is one relay's share of one stream's pay for such a report.
type latePay struct {
	relayID, sponsorID   uint32
	serviceEpoch, amount uint64
}

// moveLatePay runs after recordSponsorPay, and before the current epoch's deductions.
func (s *State) moveLatePay(late latePay) {
	r := lookUp(s.relays, late.relayID)
	pay := r.FindSponsorPay(late.serviceEpoch, late.sponsorID)
	if pay == nil {
		return
	}
	r.FindSponsorPay(s.header.Epoch, late.sponsorID).Amount -= late.amount
	if count := len(pay.Subtotals); count == 0 || pay.Subtotals[count-1].Amount < pay.Amount {
		pay.Subtotals = append(pay.Subtotals, &apiv1.PaySubtotal{Epoch: late.serviceEpoch, Amount: pay.Amount})
	}
	if pay.Amount += late.amount; pay.Subtotals[len(pay.Subtotals)-1].Epoch != s.header.Epoch {
		pay.Subtotals = append(pay.Subtotals, &apiv1.PaySubtotal{Epoch: s.header.Epoch})
	}
	pay.Subtotals[len(pay.Subtotals)-1].Amount = pay.Amount
}

// deductFromLatePay applies the claims and verdicts that preceded the pay, once the relay holds it.
func (s *State) deductFromLatePay(latePays []latePay) {
	isDeducted := map[*apiv1.EpochPay]bool{}
	for _, late := range latePays {
		r := lookUp(s.relays, late.relayID)
		if earned := r.FindEpochPay(late.serviceEpoch); earned != nil && !isDeducted[earned] {
			isDeducted[earned] = true
			s.settleClaims(r, earned)
			s.settleDowntime(r, earned)
		}
	}
}
