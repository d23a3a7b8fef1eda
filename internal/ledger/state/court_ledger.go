package state

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/protocol"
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
		Status:         r.Record.Status,
		Stake:          protocol.Amount(r.Record.Stake),
		LockedDeposits: protocol.Amount(r.Record.LockedDeposits),
		Bond:           protocol.Amount(r.Record.Bond),
	}, true
}

func (l courtLedger) SharesStream(firstID, secondID protocol.RelayID) bool {
	return shareStream(l.getRelay(firstID), l.getRelay(secondID))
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

func (l courtLedger) GetLastSharedOutageTime() protocol.Timestamp {
	return protocol.Timestamp(l.state.header.LastOutageAtMs)
}

func (l courtLedger) LockDeposit(relayID protocol.RelayID, amount protocol.Amount) {
	r := l.getRelay(relayID)
	r.Record.LockedDeposits += uint64(amount)
	l.state.markRelayChanged(r)
}

func (l courtLedger) UnlockDeposit(relayID protocol.RelayID, amount protocol.Amount) {
	r := l.getRelay(relayID)
	r.Record.LockedDeposits -= uint64(amount)
	l.state.markRelayChanged(r)
}

func (l courtLedger) DebitStake(relayID protocol.RelayID, amount protocol.Amount) {
	r := l.getRelay(relayID)
	l.state.mutateRelay(r, func() { r.Record.Stake -= uint64(amount) })
}

func (l courtLedger) CreditOwner(relayID protocol.RelayID, amount protocol.Amount) {
	r := l.getRelay(relayID)
	r.CourtIncome += uint64(amount)
	l.state.holdIncome(r, uint64(amount))
}

func (l courtLedger) OpenCase(accusedID protocol.RelayID, caseID protocol.CaseID) {
	r := l.getRelay(accusedID)
	r.Record.OpenCaseId = uint64(caseID)
	l.state.markRelayChanged(r)
}

func (l courtLedger) CloseCase(accusedID protocol.RelayID, verdict apiv1.Verdict) {
	s, r := l.state, l.getRelay(accusedID)
	r.Record.OpenCaseId = 0
	s.markRelayChanged(r)
	if court.IsEjection(verdict) {
		s.ejectRelay(r, verdict == apiv1.Verdict_VERDICT_EJECTED_AND_SLASHED)
		return
	}
	s.releaseHeldPay(r)
	// Waiting for the next seal would let colluders keep a leaving relay with one flag after another.
	s.endNoticeIfDue(r)
	if verdict == apiv1.Verdict_VERDICT_SUSPENDED && r.Record.Status == statusActive {
		s.suspendRelay(r)
	}
}

// ejectRelay burns the held pay. The court has collected the bond.
func (s *State) ejectRelay(r *relay, isSlashed bool) {
	s.forfeitHeldPay(r)
	r.Record.Bond, r.Slashed = 0, isSlashed
	s.endService(r, statusEjected)
}

// suspendRelay lets an absent relay return with its next keepalive. A relay that reaches the ledger but not the
// jurors gives no such sign of recovery, so it waits a quarter epoch.
func (s *State) suspendRelay(r *relay) {
	s.pauseRelay(r, statusSuspended)
	r.ResumeRound = s.header.SealedRound + s.countRounds(s.parameters.EpochMs/4)
}
