package state

import (
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// courtLedger implements court.Ledger, which documents each method, and keeps those methods out of State's API.
type courtLedger struct{ state *State }

func (l courtLedger) getRelay(relayID protocol.RelayID) *relay {
	return lookUp(l.state.relays, relayID)
}

func (l courtLedger) GetRelayStanding(relayID protocol.RelayID) (court.RelayStanding, bool) {
	r := l.getRelay(relayID)
	if r == nil {
		return court.RelayStanding{}, false
	}
	return court.RelayStanding{
		Status:            r.Record.Status,
		Stake:             protocol.Amount(r.Record.Stake),
		LockedDeposits:    protocol.Amount(r.Record.LockedDeposits),
		Bond:              protocol.Amount(r.Record.Bond),
		DepositLimit:      protocol.Amount(r.getDepositLimit()),
		Service:           r.getService(),
		MayBeStopped:      len(r.assignments) > 0 && l.state.isAbsentFor(r, rules.GetExcusedRestart(protocol.GetEpochLength(l.state.parameters)).Milliseconds()),
		IsDormant:         l.state.isDormant(r),
		ExemptibleSinceMs: l.state.getExemptibleSinceMs(r),
		ResumeRound:       protocol.Round(r.ResumeRound),
	}, true
}

func (l courtLedger) SharesStream(firstID, secondID protocol.RelayID) bool {
	return l.state.getCourtRules().isStreamPeer(l.getRelay(firstID), l.getRelay(secondID))
}

func (l courtLedger) ServesSponsor(relayID protocol.RelayID, sponsorID protocol.SponsorID) bool {
	isSponsored := func(streamID uint32) bool {
		return lookUp(l.state.streams, streamID).Record.SponsorId == uint32(sponsorID)
	}
	r := l.getRelay(relayID)
	return slices.ContainsFunc(r.assignments, func(assigned assignment) bool { return isSponsored(uint32(assigned.streamID)) }) ||
		slices.ContainsFunc(r.FormerPositions, func(former *statepb.StreamPosition) bool { return isSponsored(former.StreamId) })
}

func (l courtLedger) GetDeliveriesPerEpoch() uint64 { return l.state.totals.deliveriesPerEpoch }

func (l courtLedger) GetSentinelDeliveriesPerEpoch() uint64 { return l.state.totals.sentinelDeliveries }

func (l courtLedger) GetSponsorDeliveriesPerEpoch(sponsorID protocol.SponsorID) uint64 {
	if owner := lookUp(l.state.sponsors, sponsorID); owner != nil {
		return owner.deliveriesPerEpoch
	}
	return 0
}

func (l courtLedger) SumUnconfirmedDeliveries() (deliveries uint64) {
	sumGroup := func(group []*stream) []uint64 {
		var sum uint64
		for _, reported := range group {
			if reported.Record.MessagesPerEpoch == 0 {
				continue
			}
			if rateMs, audienceMs := l.state.getConfirmationTimesMs(reported.Record); !l.state.isReportCurrent(min(rateMs, audienceMs)) {
				sum += reported.getDeliveries()
			}
		}
		return []uint64{sum}
	}
	for _, sum := range collectInParallel(l.state.streams.elements, sumGroup) {
		deliveries += sum
	}
	// An issuer counts a subscriber that is cut off until its lease ends. The absent relays show sooner how many hosts are.
	if totals := &l.state.totals; l.state.isSharedOutage() {
		deliveries += uint64(protocol.Amount(totals.deliveriesPerEpoch-deliveries).Scale(uint64(min(totals.absentRelayCount, totals.activeRelayCount)), uint64(max(1, totals.activeRelayCount))))
	}
	return deliveries
}

func (l courtLedger) GetFastestRate(relayID protocol.RelayID) (messagesPerEpoch uint64) {
	for _, assigned := range l.getRelay(relayID).assignments {
		if served := lookUp(l.state.streams, assigned.streamID); served.getSubscriberCount(int(assigned.position)) > 0 {
			messagesPerEpoch = max(messagesPerEpoch, served.Record.MessagesPerEpoch)
		}
	}
	return messagesPerEpoch
}

func (l courtLedger) GetLongestDeadline(relayID protocol.RelayID) (deadline time.Duration) {
	for _, assigned := range l.getRelay(relayID).assignments {
		if served := lookUp(l.state.streams, assigned.streamID); served.getSubscriberCount(int(assigned.position)) > 0 {
			deadline = max(deadline, time.Duration(served.Record.Settings.DeadlineMs)*time.Millisecond)
		}
	}
	return deadline
}

func (l courtLedger) GetRulesVersion() uint32 { return l.state.GetRulesVersion() }

func (l courtLedger) GetLastSharedOutageTime(relayID protocol.RelayID) protocol.Timestamp {
	return protocol.Timestamp(max(l.state.header.LastOutageAtMs, l.getRelay(relayID).SharedOutageAtMs))
}

func (l courtLedger) ListExemptPeriods(relayID protocol.RelayID) []*apiv1.DowntimePeriod {
	return l.state.listExemptPeriods(l.getRelay(relayID))
}
