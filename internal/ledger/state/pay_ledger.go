package state

import (
	"iter"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/pay"
	"github.com/streamjury/streamjury/internal/ledger/state/pay/evidence"
	"github.com/streamjury/streamjury/internal/ledger/state/pay/legacy"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// newPayRules returns those of s.rules.
func (s *State) newPayRules() pay.Rules {
	if s.rules.version >= SightingsRulesVersion {
		return evidence.New(payLedger{s})
	}
	return legacy.New(payLedger{s}, s.rules.version)
}

// activateEvidence converts the pay records of rules 3.
func (s *State) activateEvidence() {
	ended, activated := legacy.New(payLedger{s}, 3), evidence.New(payLedger{s})
	if s.GetRequiredRulesVersion() < 5 { // The conversion that ends at rules 4 is released, and drops the time below.
		activated.Activate(ended.TakeOpenTenures())
		s.pay = activated
		return
	}
	startMs, endMs, wasDelayed := ended.FindExcusedDelay()
	undecided := ended.ListUndecidedTime()
	activated.Activate(append(ended.TakeOpenTenures(), undecided...))
	// Rules 4 excuse no keepalive, so the delay becomes an outage, which the publishers report. No time is paid before epoch 1.
	if wasDelayed && s.header.Epoch > 1 {
		activated.RecordOutage(startMs, endMs)
		s.listUnobservedTime(startMs, endMs)
	}
	s.pay = activated
}

// payLedger implements pay.Ledger and legacy.Ledger, which document each method, and keeps those methods out of State's API.
type payLedger struct{ state *State }

func (l payLedger) getRelay(stored *statepb.RelayState) *relay {
	return lookUp(l.state.relays, stored.Record.Id)
}

func (l payLedger) GetHeader() *statepb.StateHeader { return l.state.header }

func (l payLedger) GetParameters() *apiv1.Parameters { return l.state.parameters }

func (l payLedger) ListReporters() []*apiv1.LedgerMember { return l.state.listKeyHolders() }

func (l payLedger) GetRelay(id uint32) *statepb.RelayState {
	if found := lookUp(l.state.relays, id); found != nil {
		return found.RelayState
	}
	return nil
}

func (l payLedger) GetStream(id uint32) *statepb.StreamState {
	if found := lookUp(l.state.streams, id); found != nil {
		return found.StreamState
	}
	return nil
}

func (l payLedger) IterateRelays() iter.Seq[*statepb.RelayState] {
	return iterateRelayStates(l.state.relays.elements)
}

func iterateRelayStates(relays []*relay) iter.Seq[*statepb.RelayState] {
	return func(yield func(*statepb.RelayState) bool) {
		for r := range iteratePrefetched(relays, prefetchRelays) {
			if !yield(r.RelayState) {
				return
			}
		}
	}
}

func (l payLedger) VisitRelays(visit func(int, *statepb.RelayState)) {
	visitInParallel(l.state.relays.elements, func(index int, r *relay) { visit(index, r.RelayState) })
}

func (l payLedger) CountRelays() int { return len(l.state.relays.elements) }

func (l payLedger) IterateStreams() iter.Seq[*statepb.StreamState] {
	return func(yield func(*statepb.StreamState) bool) {
		for _, current := range l.state.streams.elements {
			if !yield(current.StreamState) {
				return
			}
		}
	}
}

func (l payLedger) IteratePositions(r *statepb.RelayState) iter.Seq2[*statepb.StreamState, int] {
	return func(yield func(*statepb.StreamState, int) bool) {
		for _, assigned := range l.getRelay(r).assignments {
			if !yield(lookUp(l.state.streams, assigned.streamID).StreamState, int(assigned.position)) {
				return
			}
		}
	}
}

func (l payLedger) CountRounds(durationMs int64) uint64 { return l.state.countRounds(durationMs) }

func (l payLedger) CountUnobservedMs(startMs, endMs int64) int64 {
	return l.state.countUnobservedMs(startMs, endMs)
}

func (l payLedger) GetUnobservedEndMs() int64 { return l.state.getUnobservedEndMs() }

func (l payLedger) FindSharedOutage() (maxRoundCount uint64, isOutage bool) {
	return l.state.findSightingOutage()
}

func (l payLedger) AwaitsServiceReports() bool { return l.state.awaitsServiceReports() }

func (l payLedger) GetJoinedEpochs(epoch uint64) (firstEpoch, lastEpoch uint64) {
	return l.state.getJoinedEpochs(epoch)
}

func (l payLedger) IsPayFinal(epoch uint64) bool { return l.state.isPayFinal(epoch) }

func (l payLedger) GetOldestDeductibleEpoch() uint64 {
	firstEpoch, _ := l.state.getJoinedEpochs(l.state.getEarlierEpoch(rules.WindowEpochs))
	return firstEpoch
}

func (l payLedger) EnsureEpochPay(r *statepb.RelayState) *apiv1.EpochPay {
	return l.state.ensureEpochPay(l.getRelay(r))
}

func (l payLedger) EnsureSponsorPay(r *statepb.RelayState, sponsorID uint32) *apiv1.SponsorPay {
	return l.state.ensureSponsorPay(l.getRelay(r), sponsorID)
}

func (l payLedger) ComputeMaxPay(price *statepb.Price, servedMs int64) uint64 {
	return l.state.computeMaxPay(price, servedMs)
}

func (l payLedger) BeginContact(r *statepb.RelayState) { l.state.closeExemptPeriod(l.getRelay(r)) }

func (l payLedger) EndContact(r *statepb.RelayState, round uint64) {
	l.state.endContact(l.getRelay(r), round, l.state.header.TimeMs)
}

func (l payLedger) RestartGrace(r *statepb.RelayState) { l.state.restartGrace(l.getRelay(r)) }

func (l payLedger) EndAbsence(r *statepb.RelayState, returnedAtMs int64) {
	l.state.markPresent(l.getRelay(r), returnedAtMs)
}

func (l payLedger) ReclaimPositions(r *statepb.RelayState) { l.state.reclaimPositions(l.getRelay(r)) }
