package state

import (
	"bytes"
	"slices"

	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/ledger/timeset"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// awaitReportOfPreviousKey follows the replacement of a stream's publisher key, which alone has the evidence of a recent outage.
func (s *State) awaitReportOfPreviousKey(changed *stream) {
	untilMs := s.getUnobservedEndMs() + s.getServiceReportDelayMs()
	if s.rules.version >= 5 {
		untilMs = s.header.TimeMs
	} else if !s.rules.pricesServiceByEpoch || !s.awaitsServiceReports() {
		return
	}
	key := identity.PublicKey(changed.Record.PreviousPublisherKey)
	s.publishers[key] = &statepb.PublisherRecord{
		Key: key.Bytes(), SponsorId: changed.Record.SponsorId, HeartbeatMs: s.publishers[key].GetHeartbeatMs(), ReleaseEpoch: s.publishers[key].GetReleaseEpoch(),
		ReportsServiceUntilMs: untilMs,
	}
}

func (s *State) awaitsReportOfReplacedKey(key identity.PublicKey) bool {
	if s.rules.version >= 5 {
		return s.header.HorizonMs < s.publishers[key].GetReportsServiceUntilMs()
	}
	return s.header.TimeMs < s.publishers[key].GetReportsServiceUntilMs()
}

// findReportableEnd returns the time up to which key may report the stream's service, or 0. Under rules 5 a replaced key reports its
// own time. That includes the rest of an outage in which it was replaced, because the relays may not have learned of its successor.
func (s *State) findReportableEnd(served *stream, key identity.PublicKey) (endMs int64) {
	isKey := func(former []byte) bool { return bytes.Equal(former, key[:]) }
	switch {
	case served.getPublisherKey() == key, s.rules.version < 5 && isKey(served.Record.PreviousPublisherKey) && s.awaitsReportOfReplacedKey(key):
		return timeset.Forever
	case s.rules.version < 5 || !slices.ContainsFunc(served.FormerPublisherKeys, isKey) || !s.awaitsReportOfReplacedKey(key):
		return 0
	}
	endMs = s.publishers[key].ReportsServiceUntilMs
	for _, outage := range s.pay.ListReportablePeriods() {
		if outage.StartMs <= endMs && endMs < outage.EndMs {
			return outage.EndMs
		}
	}
	return endMs
}

// postponeUnobservedReductions runs at the end of an epoch. One that was mostly unobserved gave auditors no time, so it does not
// count toward the delay of a lower stake or capacity.
func (s *State) postponeUnobservedReductions() {
	if !s.isEpochMostlyUnobserved() {
		return
	}
	for _, r := range s.relays.elements {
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
		if r.Record.FormerCapacity != 0 {
			r.Record.FormerCapacityEpoch++
			s.markRelayChanged(r)
		}
	}
}

// isEpochMostlyUnobserved judges the epoch that ends at the ledger time.
func (s *State) isEpochMostlyUnobserved() bool {
	return 2*s.countUnobservedMs(s.header.TimeMs-s.parameters.EpochMs, s.header.TimeMs) > s.parameters.EpochMs
}
