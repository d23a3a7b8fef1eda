package state

import (
	"cmp"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
)

// A report may arrive after the epochs of its service were settled. The current epoch pays it, but under rules 3 that pay
// joins the EpochPay of the service, so that the claims and verdicts for that time reach it.

// latePay is one relay's share of one stream's pay for such a report.
type latePay struct {
	relayID, sponsorID   uint32
	serviceEpoch, amount uint64
}

// creditSettledEpochs credits the unobserved time from startMs up to endMs that lies in settled epochs, and returns the start of the rest.
func (s *State) creditSettledEpochs(served *stream, r *relay, startMs, endMs int64, price *statepb.Price) int64 {
	price = cmp.Or(price, served.getPrice())
	for _, earned := range r.Court.GetEpochs() {
		pay := r.findSponsorPay(earned.Epoch, served.Record.SponsorId)
		if earned.Epoch >= s.header.Epoch || pay == nil {
			continue
		}
		firstEpoch, _ := s.getJoinedEpochs(earned.Epoch)
		epochStartMs := s.header.LaunchTimeMs + (int64(firstEpoch)-1)*s.parameters.EpochMs
		partStartMs, partEndMs := max(startMs, epochStartMs), min(endMs, s.header.LaunchTimeMs+int64(earned.Epoch)*s.parameters.EpochMs)
		servedMs := s.countUnobservedMs(partStartMs, partEndMs)
		if servedMs == 0 {
			continue
		}
		s.creditCurrentEpoch(served, r, startMs, partStartMs, price)
		served.addEndedPeriod(r.Record.Id, servedMs, &statepb.Price{PayPerEpoch: price.PayPerEpoch, RelayCount: price.RelayCount, ServiceEpoch: earned.Epoch})
		served.ReportedServiceMs += servedMs
		s.recordReportedService(pay, partStartMs, partEndMs)
		startMs = partEndMs
	}
	return startMs
}

// moveLatePay runs after recordSponsorPay, and before the current epoch's deductions.
func (s *State) moveLatePay(late latePay) {
	r := lookUp(s.relays, late.relayID)
	pay := r.findSponsorPay(late.serviceEpoch, late.sponsorID)
	if pay == nil {
		return
	}
	r.findSponsorPay(s.header.Epoch, late.sponsorID).Amount -= late.amount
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
		if earned := r.findEpochPay(late.serviceEpoch); earned != nil && !isDeducted[earned] {
			isDeducted[earned] = true
			s.settleClaims(r, earned)
			s.settleDowntime(r, earned)
		}
	}
}
