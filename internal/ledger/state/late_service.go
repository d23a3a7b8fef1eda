package state

import (
	"bytes"

	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// awaitReportOfPreviousKey follows the replacement of a stream's publisher key, which alone has the evidence of a recent outage.
func (s *State) awaitReportOfPreviousKey(changed *stream) {
	if !s.rules.pricesServiceByEpoch || !s.awaitsServiceReports() {
		return
	}
	key := identity.PublicKey(changed.Record.PreviousPublisherKey)
	s.publishers[key] = &statepb.PublisherRecord{
		Key: key.Bytes(), SponsorId: changed.Record.SponsorId, HeartbeatMs: s.publishers[key].GetHeartbeatMs(), ReleaseEpoch: s.publishers[key].GetReleaseEpoch(),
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
	}
}

// isEpochMostlyUnobserved judges the epoch that ends at the ledger time.
func (s *State) isEpochMostlyUnobserved() bool {
	return 2*s.countUnobservedMs(s.header.TimeMs-s.parameters.EpochMs, s.header.TimeMs) > s.parameters.EpochMs
}
