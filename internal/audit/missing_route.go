package audit

import (
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// A sample without a route may show a fault of the auditor. It supports an accusation and a suspension.
// A claim or a vote to eject uses only the others, which this file calls routed.

// maxConfirmingDials fit into the second half of the deadline.
const maxConfirmingDials = 4

// NewMissingRouteAccusation returns a sponsor's accusation of a relay to which attemptCount handshakes had no route.
func NewMissingRouteAccusation(accused protocol.RelayID, attemptCount uint32) *apiv1.TransactionBody {
	return &apiv1.TransactionBody{Action: &apiv1.TransactionBody_SubmitSentinelRecord{SubmitSentinelRecord: &apiv1.SentinelRecord{
		AccusedId: uint32(accused), Charge: apiv1.Charge_CHARGE_UNAVAILABLE, HasPathFaults: true,
		Samples: &apiv1.SampleSummary{SampleCount: attemptCount, UnavailableCount: attemptCount, Hint: &apiv1.SamplingHint{IsTotal: true, IsMostlyDown: true}},
	}}}
}

// retryMissingRoute follows a failed dial that was to confirm an outage. If the outage began with a route and this dial had
// none, the sample dials again before confirmAt. It lacks a route unless a later dial has one and fails too.
func (s *Sample) retryMissingRoute(now time.Time) {
	if s.outage.beganWithoutRoute {
		return
	}
	if s.awaitsRoutedDial, s.LacksRoute = s.LacksRoute, false; s.awaitsRoutedDial {
		s.outage.redialAt = now.Add(s.timing.Deadline / 2 / maxConfirmingDials)
	}
}

// getRoutedPeriod returns the part of the proof's downtime that routed samples show, or nil. The ledger dates its suspicion from it.
func (p proof) getRoutedPeriod(epochLength time.Duration) *apiv1.DowntimePeriod {
	routed := p.sampler.history.excludeMissingRoutes().estimateDowntime(p.class, p.downtime.firstAt, p.downtime.lastAt, epochLength)
	if routed.failedCount == 0 {
		return nil
	}
	return routed.encodePeriod()
}

// excludeMissingRoutes returns a copy without the failures that lacked a route. Their time counts as no downtime, and
// they split no outage.
func (h availabilityHistory) excludeMissingRoutes() (routed availabilityHistory) {
	for _, observed := range h {
		if !observed.lacksRoute {
			routed = append(routed, observed)
		} else if len(routed) > 0 {
			routed[len(routed)-1].precedesMissingRoute = true
		}
	}
	return routed
}

// getRoutedView returns a copy of the sampler for estimates and replays.
func (s *sampler) getRoutedView() *sampler {
	routed := *s
	routed.history = s.history.excludeMissingRoutes()
	return &routed
}
