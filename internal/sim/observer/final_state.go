package observer

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/record"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

// FinalState is the ledger's state after the run.
type FinalState struct {
	Status    *apiv1.NetworkStatus
	Relays    []*apiv1.Relay
	Streams   []*apiv1.Stream
	OpenCases []*apiv1.Case
	// OwnerBalances is indexed by relay index.
	OwnerBalances []protocol.Amount
	// OtherBalances is the sum over the admin's, the sponsor's and the counters' accounts.
	OtherBalances protocol.Amount
}

// GetImbalance returns the money in the state less the money at genesis.
func (s *FinalState) GetImbalance() int64 {
	total := uint64(s.OtherBalances) + s.Status.GetBurned() + s.Status.GetTreasury()
	for _, balance := range s.OwnerBalances {
		total += uint64(balance)
	}
	for _, relay := range s.Relays {
		total += relay.Stake + relay.Bond + relay.HeldPay
	}
	for _, stream := range s.Streams {
		total += stream.Deposit
	}
	return int64(total - uint64(2*plan.GenesisBalance))
}

// CheckFinalState completes the record, once. settlements holds each acknowledged one that was asked for,
// with its charges, or nil when the ledger no longer has it.
func (o *Observer) CheckFinalState(state *FinalState, settlements map[protocol.Epoch]*apiv1.Settlement) {
	o.isClosed = true
	o.checkPartitions()
	if imbalance := state.GetImbalance(); imbalance != 0 {
		o.AddProblem("P6: money is not conserved: the final state holds %+d against the genesis", imbalance)
	}
	for _, relay := range state.Relays {
		o.registerRelay(relay)
	}
	o.recordHistories(state)
	o.measureCartelPositions()
	model := o.newPayModel()
	for _, acknowledged := range o.record.Settlements {
		if settlement, wasRead := settlements[acknowledged.Epoch]; settlement != nil {
			model.addSettlement(acknowledged, settlement)
		} else if wasRead {
			o.AddProblem("P6: the acknowledged settlement of epoch %d cannot be read back", acknowledged.Epoch)
		}
	}
	if len(state.Streams) != len(o.plan.Streams) {
		o.AddProblem("P6: the ledger holds %d streams, but %d were acknowledged", len(state.Streams), len(o.plan.Streams))
	}
	for index, stream := range state.Streams[:min(len(state.Streams), len(o.plan.Streams))] {
		if funded := protocol.Amount(stream.TotalFunded); funded < o.confirmedFunds[index] || funded > o.attemptedFunds[index] {
			o.AddProblem("P6: stream %d was funded with %d, but %d was acknowledged and %d submitted",
				stream.Id, funded, o.confirmedFunds[index], o.attemptedFunds[index])
		}
		if paid := max(model.totalCharge[index], protocol.Amount(stream.TotalPaid)); paid > o.attemptedFunds[index] {
			o.AddProblem("P6: stream %d paid %d, above its deposits of %d", stream.Id, paid, o.attemptedFunds[index])
		}
	}
	for _, relay := range state.Relays {
		o.recordFinalRelay(relay, state)
		o.countUnexplainedSuspensions(relay.Id, model)
	}
}

// countUnexplainedSuspensions allows an epoch after a downtime for its case. Relays stop after the traffic time.
func (o *Observer) countUnexplainedSuspensions(id uint32, model *payModel) {
	index, isKnown := o.FindRelayIndex(id)
	if !isKnown {
		return
	}
	for _, suspendedAt := range o.suspensionTimes[id] {
		isExplained := slices.ContainsFunc(model.downtimes[index], func(downtime workload.Interval) bool {
			return downtime.Widen(0, o.plan.GetEpochLength()).Contains(suspendedAt)
		})
		if !isExplained && suspendedAt < min(o.plan.GetDuration(), o.plan.Pool.Relays[index].LeavesAt) {
			o.record.Relays[index].UnexplainedSuspensionCount++
		}
	}
}

func (o *Observer) recordFinalRelay(relay *apiv1.Relay, state *FinalState) {
	index, isKnown := o.FindRelayIndex(relay.Id)
	if !isKnown {
		o.AddProblem("P6: the ledger holds relay %d at %s, which no acknowledged transaction of the run created", relay.Id, relay.Address)
		return
	}
	outcome := o.record.Relays[index]
	if relay.Status == apiv1.RelayStatus_RELAY_STATUS_EJECTED && outcome.EjectedAt == nil {
		o.AddProblem("P1: relay %d is ejected without a recorded verdict", relay.Id)
	}
	// A deduction may precede its settlement among the events of one entry, so only the sum can be checked.
	if index := slices.IndexFunc(outcome.Epochs, func(pay record.EpochPay) bool { return pay.Kept < 0 }); index >= 0 {
		o.AddProblem("P6: the deductions from relay %d exceed its pay for epoch %d", relay.Id, index+1)
	}
	// An ejection forfeits the pay that is still held, which is that of the latest epochs.
	streamPay := o.settledTotals[relay.Id] - o.deductedTotals[relay.Id] - o.forfeitedTotals[relay.Id]
	for index := len(outcome.Epochs) - 1; index >= 0 && outcome.Pay > streamPay; index-- {
		forfeited := min(outcome.Epochs[index].Kept, outcome.Pay-streamPay)
		outcome.Epochs[index].Kept -= forfeited
		outcome.Pay -= forfeited
	}
	finalFunds := int64(state.OwnerBalances[index]) + int64(relay.Stake+relay.Bond+relay.HeldPay)
	outcome.NetGain = finalFunds - int64(o.plan.GetOwnerFunds(index))
	outcome.CaseGain = outcome.NetGain - streamPay
}
