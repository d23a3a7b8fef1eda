package legacy

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/pay"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/ledger/timeset"
)

// FindExcusedDelay returns the time from the first keepalive that a delay of the ledger has lost, and that no later one has
// replaced, to the end of that delay. Only the next keepalive would decide that time under these rules.
func (s *Rules) FindExcusedDelay() (startMs, endMs int64, isFound bool) {
	startMs = timeset.Forever
	for r := range s.ledger.IterateRelays() {
		if delayEndMs := r.ExcusedUntilMs - s.getKeepaliveDeadlineMs(0); isPresent(r) && delayEndMs > s.getMissedKeepaliveMs(r) {
			startMs, endMs = min(startMs, r.HeardAtMs+s.intervalMs), max(endMs, delayEndMs)
		}
	}
	return startMs, endMs, startMs < endMs
}

// ListUndecidedTime returns the time of each relay that only its next keepalive would decide, whether or not it held a position.
func (s *Rules) ListUndecidedTime() (tenures []pay.OpenTenure) {
	for r := range s.ledger.IterateRelays() {
		for _, undecided := range slices.Concat(r.ExcusedTime, r.Undecided) {
			tenures = append(tenures, pay.OpenTenure{RelayID: r.Record.Id, Times: timeset.New(undecided.Period.StartMs, undecided.Period.EndMs)})
		}
	}
	return tenures
}

// TakeOpenTenures ends these rules between two epochs. It returns the time that they could still have paid, and clears their fields.
func (s *Rules) TakeOpenTenures() (tenures []pay.OpenTenure) {
	var outages timeset.Set
	for _, outage := range s.header.UnobservedPeriods {
		outages = outages.Add(outage.Period.StartMs, outage.Period.EndMs)
	}
	addTenure := func(streamID, relayID uint32, times timeset.Set, price *statepb.Price) {
		price = &statepb.Price{PayPerEpoch: price.PayPerEpoch, RelayCount: price.RelayCount}
		tenures = append(tenures, pay.OpenTenure{StreamID: streamID, RelayID: relayID, Times: times, Price: price})
	}
	for served := range s.ledger.IterateStreams() {
		s.EndPrice(served)
		for _, unreported := range served.UnreportedService {
			price := unreported.Price
			if price == nil {
				price = served.GetPrice()
			}
			addTenure(served.Record.Id, unreported.RelayId, outages.Clip(unreported.Period.StartMs, unreported.Period.EndMs), price)
		}
		served.UnreportedService, served.CreditedUntilMs = nil, nil
	}
	for r := range s.ledger.IterateRelays() {
		for _, open := range slices.Concat(r.ExcusedTime, r.Undecided, r.ReclaimableTime) {
			for _, held := range open.Streams {
				if s.ledger.GetStream(held.StreamId).Record.Status != apiv1.StreamStatus_STREAM_STATUS_CLOSED {
					addTenure(held.StreamId, r.Record.Id, timeset.New(open.Period.StartMs, open.Period.EndMs), held.Price)
				}
			}
		}
		// No payment has listed this time as unpaid yet. The next one does, less the part that it pays.
		for _, undecided := range slices.Concat(r.ExcusedTime, r.Undecided) {
			r.CarriedUnpaidMs += undecided.Period.EndMs - undecided.Period.StartMs
		}
		r.ExcusedTime, r.Undecided, r.ReclaimableTime = nil, nil, nil
		r.ClockAtMs, r.ExcusedUntilMs, r.AwaitsContact = 0, 0, false
	}
	s.header.PendingReturns, s.header.RecentInterruptions, s.header.InterruptedPeriods = nil, nil, nil
	s.header.LastContactAtMs, s.header.LastContactRound = 0, 0
	return tenures
}
