package state

import (
	"bytes"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// Evidence of service during and just after a ledger outage may arrive after the position, or its price, has ended.
// Rules 3 pay such time to the relay that held the position, at the price of its own epoch.

// maxUnreportedPeriods bounds the periods into which reports can split one relay's unreported service on one stream.
const maxUnreportedPeriods = 16

func (t *stream) getPrice() *statepb.Price {
	return &statepb.Price{PayPerEpoch: t.Record.Settings.PayPerEpoch, RelayCount: t.Record.Settings.RelayCount}
}

// keepUnreportedService precedes each change of the position's holder or price.
func (s *State) keepUnreportedService(served *stream, position int) {
	relayID, startMs := served.Record.RelayIds[position], served.getCreditedUntil(position)
	if !s.rules.pricesServiceByEpoch || relayID == 0 || s.countUnobservedMs(startMs, s.header.TimeMs) == 0 {
		return
	}
	served.UnreportedService = append(served.UnreportedService,
		&statepb.UnreportedService{RelayId: relayID, Period: &apiv1.Period{StartMs: startMs, EndMs: s.header.TimeMs}, Price: served.getPrice()})
	served.setCreditedUntil(position, s.header.TimeMs)
}

// keepSkippedService leaves the time from startMs up to endMs, which precedes a report, to the report of another publisher.
func (s *State) keepSkippedService(served *stream, relayID uint32, startMs, endMs int64, price *statepb.Price) {
	if !s.rules.pricesServiceByEpoch || s.countUnobservedMs(startMs, endMs) == 0 {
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

// keepPrice precedes a change of the stream's price at the end of an epoch.
func (s *State) keepPrice(changed *stream) {
	if !s.rules.pricesServiceByEpoch || len(s.header.UnobservedPeriods) == 0 {
		return
	}
	for position := range changed.Record.RelayIds {
		s.keepUnreportedService(changed, position)
	}
}

// creditEndedService pays the part of record that precedes the relay's present position or price.
func (s *State) creditEndedService(served *stream, record *apiv1.ServiceRecord) {
	for _, unreported := range served.UnreportedService {
		if unreported.RelayId != record.RelayId {
			continue
		}
		startMs := max(record.Period.GetStartMs(), unreported.Period.StartMs)
		endMs := min(record.Period.GetEndMs(), unreported.Period.EndMs, s.getUnobservedEndMs())
		if s.creditUnobservedTime(served, record.RelayId, startMs, endMs, unreported.Price) {
			s.keepSkippedService(served, record.RelayId, unreported.Period.StartMs, startMs, unreported.Price)
			unreported.Period.StartMs = endMs
		}
	}
}

// expireUnreportedService forgets the periods that no report can add to.
func (s *State) expireUnreportedService(served *stream) {
	served.UnreportedService = slices.DeleteFunc(served.UnreportedService, func(unreported *statepb.UnreportedService) bool {
		return s.countUnobservedMs(unreported.Period.StartMs, unreported.Period.EndMs) == 0
	})
}

// sumUnreportedPay returns the most that reports can still charge a closed stream.
func (s *State) sumUnreportedPay(closed *stream) (amount uint64) {
	for _, unreported := range closed.UnreportedService {
		amount = addSaturating(amount, s.computeMaxPay(unreported.Price, s.countUnobservedMs(unreported.Period.StartMs, unreported.Period.EndMs)))
	}
	return amount
}

// awaitsReportOf reports whether a closed stream keeps the pay for unreported service for one more settlement.
func (s *State) awaitsReportOf(closed *stream) bool {
	s.expireUnreportedService(closed)
	return len(closed.UnreportedService) > 0 && s.awaitsServiceReports()
}

// awaitReportOfPreviousKey follows the replacement of a stream's publisher key, which alone has the evidence of a recent outage.
func (s *State) awaitReportOfPreviousKey(changed *stream) {
	if !s.rules.pricesServiceByEpoch || !s.awaitsServiceReports() {
		return
	}
	key := identity.PublicKey(changed.Record.PreviousPublisherKey)
	s.publishers[key] = &statepb.PublisherRecord{
		Key: key.Bytes(), SponsorId: changed.Record.SponsorId, HeartbeatMs: s.publishers[key].GetHeartbeatMs(),
		ReportsServiceUntilMs: s.getUnobservedEndMs() + s.getServiceReportDelayMs(),
	}
}

func (s *State) awaitsReportOfReplacedKey(key identity.PublicKey) bool {
	return s.header.TimeMs < s.publishers[key].GetReportsServiceUntilMs()
}

// isServiceWitness reports whether key may report the stream's service.
func (s *State) isServiceWitness(served *stream, key identity.PublicKey) bool {
	return served.getPublisherKey() == key || bytes.Equal(served.Record.PreviousPublisherKey, key[:]) && s.awaitsReportOfReplacedKey(key)
}

// postponeUnobservedReductions runs at the end of an epoch. One that was mostly unobserved gave auditors no time, so it does not
// count toward the delay of a lower stake or capacity.
func (s *State) postponeUnobservedReductions() {
	if !s.isEpochMostlyUnobserved() {
		return
	}
	for _, r := range s.relays {
		if record := r.Record; record.UnbondingStake > 0 && record.UnbondingStakeEpoch >= s.header.Epoch {
			record.UnbondingStakeEpoch++
			s.markRelayChanged(r)
		}
		for _, earlier := range r.EarlierReductions {
			if earlier.Epoch >= s.header.Epoch {
				earlier.Epoch++
			}
		}
		if r.Record.NextCapacity != 0 {
			r.Record.NextCapacityEpoch++
			s.markRelayChanged(r)
		}
	}
}

// isEpochMostlyUnobserved judges the epoch that ends at the ledger time.
func (s *State) isEpochMostlyUnobserved() bool {
	return 2*s.countUnobservedMs(s.header.TimeMs-s.parameters.EpochMs, s.header.TimeMs) > s.parameters.EpochMs
}
