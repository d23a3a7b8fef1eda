package evidence

import (
	"cmp"
	"iter"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/pay"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/ledger/timeset"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// measurement holds the working values of one settlement.
type measurement struct {
	*Rules
	startMs, endMs int64
	outages        set
	// usualMs has, by row, the unsettled time of a relay if it all lies in this epoch and none is still open, and otherwise -1.
	usualMs []int64
	// The time that only reports pay, now and at the last settlement, over the streams that have been measured so far.
	reportedNow, reportedBefore map[sponsorPayKey]set
}

type sponsorPayKey struct{ relayID, sponsorID uint32 }

func (*Rules) EndEpoch() {}

func (s *Rules) MeasureEpoch() pay.MeasureService {
	m := &measurement{
		Rules: s, startMs: s.getEpochStartMs(s.header.Epoch), endMs: s.header.TimeMs, usualMs: make([]int64, s.ledger.CountRelays()+1),
		reportedNow: map[sponsorPayKey]set{}, reportedBefore: map[sponsorPayKey]set{},
	}
	m.outages = s.getOutages()
	s.ledger.VisitRelays(m.measureRelay)
	return m.measureStream
}

// getUnsettledTime returns the relay's covered time that no settlement has paid yet.
func (m *measurement) getUnsettledTime(r *relay) set {
	return set(r.CoveredTime).Subtract(r.SettledTime).Clip(m.header.LaunchTimeMs, m.endMs)
}

// hasOpenTime reports whether later evidence can add to the relay's time in this epoch.
func (m *measurement) hasOpenTime(r *relay) bool {
	startMs := max(m.startMs, m.header.HorizonMs)
	return set(r.CoveredTime).CountWithin(startMs, m.endMs) < m.endMs-startMs
}

// measureRelay leaves a ledger outage out of the relay's unpaid time. It labels the time after a present relay's last sighting
// as undecided, because its reports may only be late.
func (m *measurement) measureRelay(index int, r *relay) {
	unsettled := m.getUnsettledTime(r)
	usualMs := unsettled.Count()
	if unsettled.CountWithin(0, m.startMs) > 0 || m.hasOpenTime(r) {
		usualMs = -1
	}
	m.usualMs[index+1] = usualMs
	paid := unsettled.Intersect(r.ServingTime)
	r.PaidMs = paid.CountWithin(m.startMs, m.endMs)
	unpaid := set(r.TrackedTime).Clip(m.startMs, m.endMs).Subtract(paid).Subtract(m.outages)
	if !r.Record.Absent {
		r.UndecidedMs = m.countUndecidedMs(r, unpaid)
	}
	r.UnpaidMs = unpaid.Count() - r.UndecidedMs
	if maintenanceMs := set(r.MaintenanceTime).Intersect(unsettled).CountWithin(m.startMs, m.endMs); maintenanceMs > 0 {
		r.EnsureCourtState().MaintenanceMs = maintenanceMs
	}
	// All time without pay offsets claims. The state counts unpaid_ms and the whole outage.
	if correctionMs := r.UndecidedMs - paid.Intersect(m.outages).CountWithin(m.startMs, m.endMs); correctionMs != 0 {
		m.ledger.EnsureEpochPay(r).UnpaidMs += correctionMs
	}
	late := paid.Clip(0, m.startMs)
	r.CarriedUnpaidMs -= late.Subtract(m.outages).Subtract(r.CreditedTime).Count()
	for lastEpoch, lateMs := range m.countByEpochPay(late) {
		if earned := r.FindEpochPay(lastEpoch); earned != nil {
			earned.PaidMs, earned.UnpaidMs = earned.PaidMs+lateMs, earned.UnpaidMs-lateMs
		}
	}
	if m.header.RulesVersion >= 5 && len(m.outages) > 0 { // A gap can stay listed for longer than its outage.
		r.CreditedTime = m.outages.Clip(0, m.endMs).Union(r.CreditedTime)
	}
}

// countUndecidedMs takes a part of a present relay's uncovered time in this epoch.
func (m *measurement) countUndecidedMs(r *relay, uncovered set) int64 {
	return uncovered.Intersect(r.ServingTime).CountWithin(max(set(r.CoveredTime).GetEnd(), m.header.HorizonMs), m.endMs)
}

// creditReportedTime takes time that a report pays out of the unpaid time of the relay's payment, once for all streams. The
// EpochPay keeps it, because each sponsor's deductions subtract that sponsor's reports.
func (m *measurement) creditReportedTime(r *relay, reported set) {
	added := reported.Subtract(r.CoveredTime).Subtract(r.CreditedTime)
	if m.header.RulesVersion < 5 || len(added) == 0 {
		return
	}
	r.CreditedTime = added.Union(r.CreditedTime)
	r.CarriedUnpaidMs -= added.CountWithin(0, m.startMs)
	current, undecidedMs := added.Clip(m.startMs, m.endMs), int64(0)
	if !r.Record.Absent {
		undecidedMs = m.countUndecidedMs(r, current)
	}
	r.UndecidedMs -= undecidedMs
	if unpaidMs := current.Count() - undecidedMs; unpaidMs > 0 {
		r.UnpaidMs -= unpaidMs
		m.ledger.EnsureEpochPay(r).UnpaidMs += unpaidMs
	}
}

// countByEpochPay divides times, which end by the epoch's end, among the epochs that name an EpochPay.
func (m *measurement) countByEpochPay(times set) iter.Seq2[uint64, int64] {
	return func(yield func(lastEpoch uint64, durationMs int64) bool) {
		for len(times) > 0 {
			_, lastEpoch := m.ledger.GetJoinedEpochs(uint64((times[0]-m.header.LaunchTimeMs)/m.parameters.EpochMs) + 1)
			endMs := m.getEpochStartMs(lastEpoch + 1)
			if !yield(lastEpoch, times.CountWithin(0, endMs)) {
				return
			}
			times = times.Clip(endMs, timeset.Forever)
		}
	}
}

func (m *measurement) measureStream(charged *stream, holderRows []int32, holderMs []int64) (updateRelays func()) {
	var openRelays []*relay
	measureTenure := func(relayID uint32, held set, price *statepb.Price) {
		r := m.ledger.GetRelay(relayID)
		if m.measureTenure(charged, r, held, price); m.hasOpenTime(r) && held.CountWithin(m.startMs, m.endMs) > 0 {
			openRelays = append(openRelays, r)
		}
	}
	for position, relayID := range charged.Record.RelayIds {
		usualMs := m.usualMs[holderRows[position]]
		if holderMs[position] = 0; usualMs >= 0 && charged.PeriodStarts[position] <= m.startMs && len(charged.ReportedService) == 0 {
			holderMs[position] = usualMs
		} else if relayID != 0 {
			measureTenure(relayID, timeset.New(charged.PeriodStarts[position], m.endMs), nil)
		}
	}
	for _, ended := range charged.Tenures {
		measureTenure(ended.RelayId, ended.Times, ended.Price)
	}
	if len(openRelays)+len(charged.ReportedService) == 0 {
		return nil
	}
	return m.newRelayUpdate(charged, openRelays)
}

// newRelayUpdate gives each of openRelays a record, which keeps the claims for this epoch until its late pay arrives.
func (m *measurement) newRelayUpdate(charged *stream, openRelays []*relay) func() {
	return func() {
		for _, r := range openRelays {
			m.ledger.EnsureSponsorPay(r, charged.Record.SponsorId)
		}
		for _, report := range charged.ReportedService {
			r, key := m.ledger.GetRelay(report.RelayId), sponsorPayKey{report.RelayId, charged.Record.SponsorId}
			m.addReportedMs(m.reportedNow, key, set(report.Times).Subtract(r.CoveredTime), 1)
			m.addReportedMs(m.reportedBefore, key, set(report.SettledTimes).Subtract(r.SettledTime), -1)
			m.creditReportedTime(r, report.Times)
		}
	}
}

// measureTenure adds to the stream's ended periods what the evidence since the last settlement pays of held. A nil price is the current one.
func (m *measurement) measureTenure(charged *stream, r *relay, held set, price *statepb.Price) {
	relayID := r.Record.Id
	report := findReport(charged, relayID)
	paid := m.getUnsettledTime(r).Union(set(report.GetTimes()).Subtract(r.SettledTime)).Subtract(report.GetSettledTimes()).Intersect(held)
	reportedMs := paid.Subtract(r.CoveredTime).Count()
	charged.ReportedServiceMs += reportedMs
	charged.CarriedServiceMs += paid.Intersect(r.CoveredTime).CountWithin(0, m.startMs)
	for lastEpoch, paidMs := range m.countByEpochPay(paid) {
		if lastEpoch >= m.header.Epoch {
			charged.AddEndedPeriod(relayID, paidMs, price)
			continue
		}
		latePrice := cmp.Or(price, charged.GetPrice()).CloneVT()
		latePrice.ServiceEpoch = lastEpoch
		charged.AddEndedPeriod(relayID, paidMs, latePrice)
	}
}

// addReportedMs counts times once for each sponsor, however many of its streams the relay served.
func (m *measurement) addReportedMs(counted map[sponsorPayKey]set, key sponsorPayKey, times set, sign int64) {
	added, r := times.Subtract(counted[key]), m.ledger.GetRelay(key.relayID)
	if len(added) > 0 {
		counted[key] = added.Union(counted[key])
	}
	for lastEpoch, addedMs := range m.countByEpochPay(added) {
		var sponsorPay *apiv1.SponsorPay
		if lastEpoch >= m.header.Epoch {
			sponsorPay = m.ledger.EnsureSponsorPay(r, key.sponsorID)
		} else if sponsorPay = r.FindSponsorPay(lastEpoch, key.sponsorID); sponsorPay == nil {
			continue
		}
		sponsorPay.ReportedMs += sign * addedMs
	}
}

func (s *Rules) ListReserves(closed []*stream) []uint64 {
	reserves := make([]uint64, len(closed))
	for index, current := range closed {
		for _, ended := range current.Tenures {
			r := s.ledger.GetRelay(ended.RelayId)
			unpaid := set(ended.Times).Subtract(r.CoveredTime).Subtract(findReport(current, ended.RelayId).GetTimes())
			if openMs := unpaid.CountWithin(s.header.HorizonMs, timeset.Forever); openMs > 0 {
				reserves[index] = protocol.AddSaturating(reserves[index], s.ledger.ComputeMaxPay(ended.Price, openMs))
			}
		}
	}
	return reserves
}

// StartEpoch keeps the times that a verdict can still name: it may start a window before the oldest pay that it reaches.
func (s *Rules) StartEpoch() {
	keepFromMs := min(s.header.HorizonMs, s.getEpochStartMs(s.ledger.GetOldestDeductibleEpoch())-rules.WindowEpochs*s.parameters.EpochMs)
	s.ledger.VisitRelays(func(_ int, r *relay) {
		r.CarriedUnpaidMs, r.UndecidedMs = r.UndecidedMs, 0          // The next settlement subtracts the part that it pays.
		if periods := r.Court.GetUnpaidPeriods(); len(periods) > 1 { // The covered time replaces the earlier ones.
			r.Court.UnpaidPeriods = slices.Delete(periods, 0, len(periods)-1)
		}
		r.SettledTime = set(r.CoveredTime).Clip(0, s.header.TimeMs).Union(r.SettledTime)
		for _, times := range []*[]int64{&r.CoveredTime, &r.SettledTime, &r.TrackedTime, &r.ServingTime, &r.MaintenanceTime, &r.CreditedTime} {
			*times = set(*times).DropBefore(keepFromMs)
		}
	})
}

func (s *Rules) StartStreamEpoch(served *stream) {
	horizonMs := s.header.HorizonMs
	for position, startMs := range served.PeriodStarts {
		if startMs != 0 && startMs <= horizonMs { // A snapshot stores 0 in one byte.
			served.PeriodStarts[position] = 0
		}
	}
	if served.Record.Status == apiv1.StreamStatus_STREAM_STATUS_CLOSED {
		served.Tenures, served.ReportedService = nil, nil
	}
	served.Tenures = slices.DeleteFunc(served.Tenures, func(ended *statepb.Tenure) bool {
		ended.Times = set(ended.Times).DropBefore(horizonMs)
		return len(ended.Times) == 0
	})
	served.ReportedService = slices.DeleteFunc(served.ReportedService, func(report *statepb.ReportedService) bool {
		report.Times = set(report.Times).Clip(horizonMs, timeset.Forever)
		report.SettledTimes = slices.Clone(report.Times)
		return len(report.Times) == 0
	})
}
