package legacy

import (
	"cmp"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/protocol"
)

// Evidence of service during and just after a ledger outage may arrive after the position, or its price, has ended.
// Rules 3 pay such time to the relay that held the position, at the price of its own epoch.

// maxUnreportedPeriods bounds the periods into which reports can split one relay's unreported service on one stream.
const maxUnreportedPeriods = 16

// keepUnreportedService precedes each change of the position's holder or price.
func (s *Rules) keepUnreportedService(served *stream, position int) {
	relayID, startMs := served.Record.RelayIds[position], getCreditedUntil(served, position)
	if s.version < 3 || relayID == 0 || s.ledger.CountUnobservedMs(startMs, s.header.TimeMs) == 0 {
		return
	}
	served.UnreportedService = append(served.UnreportedService,
		&statepb.UnreportedService{RelayId: relayID, Period: &apiv1.Period{StartMs: startMs, EndMs: s.header.TimeMs}, Price: served.GetPrice()})
	setCreditedUntil(served, position, s.header.TimeMs)
}

// keepSkippedService leaves the time from startMs up to endMs, which precedes a report, to the report of another publisher.
func (s *Rules) keepSkippedService(served *stream, relayID uint32, startMs, endMs int64, price *statepb.Price) {
	if s.version < 3 || s.ledger.CountUnobservedMs(startMs, endMs) == 0 {
		return
	}
	periodCount := 0
	for _, unreported := range served.UnreportedService {
		if unreported.RelayId == relayID {
			periodCount++
		}
	}
	if periodCount < maxUnreportedPeriods {
		served.UnreportedService = append(served.UnreportedService,
			&statepb.UnreportedService{RelayId: relayID, Period: &apiv1.Period{StartMs: startMs, EndMs: endMs}, Price: price.CloneVT()})
	}
}

// EndPrice precedes a change of the stream's price at the end of an epoch.
func (s *Rules) EndPrice(changed *stream) {
	if s.version < 3 || len(s.header.UnobservedPeriods) == 0 {
		return
	}
	for position := range changed.Record.RelayIds {
		s.keepUnreportedService(changed, position)
	}
}

// creditEndedService pays the part of record that precedes the relay's present position or price.
func (s *Rules) creditEndedService(served *stream, record *apiv1.ServiceRecord) {
	for _, unreported := range served.UnreportedService {
		if unreported.RelayId != record.RelayId {
			continue
		}
		startMs := max(record.Period.GetStartMs(), unreported.Period.StartMs)
		endMs := min(record.Period.GetEndMs(), unreported.Period.EndMs, s.ledger.GetUnobservedEndMs())
		if s.creditUnobservedTime(served, record.RelayId, startMs, endMs, unreported.Price) {
			s.keepSkippedService(served, record.RelayId, unreported.Period.StartMs, startMs, unreported.Price)
			unreported.Period.StartMs = endMs
		}
	}
}

// expireUnreportedService forgets the periods that no report can add to.
func (s *Rules) expireUnreportedService(served *stream) {
	served.UnreportedService = slices.DeleteFunc(served.UnreportedService, func(unreported *statepb.UnreportedService) bool {
		return s.ledger.CountUnobservedMs(unreported.Period.StartMs, unreported.Period.EndMs) == 0
	})
}

// sumUnreportedPay returns the most that reports can still charge a closed stream.
func (s *Rules) sumUnreportedPay(closed *stream) (amount uint64) {
	for _, unreported := range closed.UnreportedService {
		amount = protocol.AddSaturating(amount, s.ledger.ComputeMaxPay(unreported.Price, s.ledger.CountUnobservedMs(unreported.Period.StartMs, unreported.Period.EndMs)))
	}
	return amount
}

// awaitsReportOf reports whether a closed stream keeps the pay for unreported service for one more settlement.
func (s *Rules) awaitsReportOf(closed *stream) bool {
	s.expireUnreportedService(closed)
	return len(closed.UnreportedService) > 0 && s.ledger.AwaitsServiceReports()
}

// creditSettledEpochs credits the unobserved time from startMs up to endMs that lies in settled epochs, and returns the start of the rest.
func (s *Rules) creditSettledEpochs(served *stream, r *relay, startMs, endMs int64, price *statepb.Price) int64 {
	price = cmp.Or(price, served.GetPrice())
	for _, earned := range r.Court.GetEpochs() {
		pay := r.FindSponsorPay(earned.Epoch, served.Record.SponsorId)
		if earned.Epoch >= s.header.Epoch || pay == nil {
			continue
		}
		firstEpoch, _ := s.ledger.GetJoinedEpochs(earned.Epoch)
		epochStartMs := s.header.LaunchTimeMs + (int64(firstEpoch)-1)*s.parameters.EpochMs
		partStartMs, partEndMs := max(startMs, epochStartMs), min(endMs, s.header.LaunchTimeMs+int64(earned.Epoch)*s.parameters.EpochMs)
		servedMs := s.ledger.CountUnobservedMs(partStartMs, partEndMs)
		if servedMs == 0 {
			continue
		}
		s.creditCurrentEpoch(served, r, startMs, partStartMs, price)
		served.AddEndedPeriod(r.Record.Id, servedMs, &statepb.Price{PayPerEpoch: price.PayPerEpoch, RelayCount: price.RelayCount, ServiceEpoch: earned.Epoch})
		served.ReportedServiceMs += servedMs
		s.recordReportedService(pay, partStartMs, partEndMs)
		startMs = partEndMs
	}
	return startMs
}

// recordReportedService counts the time once for each sponsor, however many of its streams the relay served.
func (s *Rules) recordReportedService(pay *apiv1.SponsorPay, startMs, endMs int64) {
	if s.version >= 3 && (pay.ReportedUntilMs == 0 || startMs < pay.ReportedFromMs) {
		pay.ReportedMs += s.ledger.CountUnobservedMs(startMs, min(endMs, pay.ReportedFromMs))
		pay.ReportedFromMs = startMs
	}
	pay.ReportedMs += s.ledger.CountUnobservedMs(max(startMs, pay.ReportedUntilMs), endMs)
	pay.ReportedUntilMs = max(pay.ReportedUntilMs, endMs)
}
