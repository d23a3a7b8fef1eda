package observer

import (
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/record"
	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

// restartSlack is the time that a process takes to start, or a client to reconnect, after a planned downtime.
const restartSlack = 4 * time.Second

// assignment is one relay's term in one position; the next assignment ends it.
type assignment struct {
	relayID uint32
	start   time.Duration
}

// RecordRoute takes a stream's relays as of changedAt. It ignores a version that it has already seen.
func (o *Observer) RecordRoute(route *apiv1.StreamRoute, changedAt time.Duration) {
	stream := o.plan.GetStream(protocol.StreamID(route.StreamId))
	if stream == nil || len(route.Relays) != stream.RelayCount {
		o.AddProblem("P6: the route of stream %d with %d positions matches no stream that was created", route.StreamId, len(route.Relays))
		return
	}
	if route.RouteVersion < o.nextRouteVersions[stream.Index] {
		return
	}
	o.nextRouteVersions[stream.Index] = route.RouteVersion + 1
	for position, endpoint := range route.Relays {
		terms := o.assignments[stream.Index][position]
		if len(terms) == 0 || terms[len(terms)-1].relayID != endpoint.RelayId {
			o.assignments[stream.Index][position] = append(terms, assignment{relayID: endpoint.RelayId, start: changedAt})
		}
	}
}

// RecordTopUpAttempt takes a top-up that is about to be submitted.
func (o *Observer) RecordTopUpAttempt(streamIndex int, amount protocol.Amount) {
	o.attemptedFunds[streamIndex] += amount
}

// RecordTopUp takes a top-up that was submitted from site and acknowledged within period.
func (o *Observer) RecordTopUp(streamIndex int, amount protocol.Amount, site int, period workload.Interval) {
	o.confirmedFunds[streamIndex] += amount
	for _, partition := range o.plan.ListPartitions() {
		if partition.Contains(period.Start) && partition.Contains(period.End) && !o.plan.ReachesLedgerMajority(partition, site) {
			o.AddProblem("P7: a top-up from site %d was acknowledged on the minority side of the partition at %s", site, partition.Start)
		}
	}
}

func (o *Observer) recordSettlement(settlement *apiv1.Settlement, reportedAt time.Duration) {
	if expected := uint64(len(o.record.Settlements) + 1); settlement.Epoch != expected {
		o.AddProblem("P6: epoch %d was settled when epoch %d was next", settlement.Epoch, expected)
	}
	o.record.Settlements = append(o.record.Settlements, record.SettlementRecord{
		Epoch: protocol.Epoch(settlement.Epoch), AcknowledgedAt: reportedAt, TotalPaid: protocol.Amount(settlement.TotalPaid),
	})
	isPaid := make(map[uint32]bool, len(settlement.Payments))
	var total uint64
	for _, payment := range settlement.Payments {
		if isPaid[payment.RelayId] {
			o.AddProblem("P6: relay %d was paid twice for epoch %d", payment.RelayId, settlement.Epoch)
		}
		isPaid[payment.RelayId] = true
		total += payment.Amount
		o.settledTotals[payment.RelayId] += int64(payment.Amount)
		o.addPay(payment.RelayId, settlement.Epoch, int64(payment.Amount))
	}
	if total != settlement.TotalPaid {
		o.AddProblem("P6: the payments of epoch %d sum to %d, but its total is %d", settlement.Epoch, total, settlement.TotalPaid)
	}
}

// addPay ignores an epoch outside the traffic time, and reports whether it took the amount.
func (o *Observer) addPay(relayID uint32, epoch uint64, amount int64) bool {
	if epoch < 1 || epoch > uint64(o.plan.Scenario.CountEpochs()) {
		return false
	}
	outcome := o.getOutcome(relayID)
	outcome.Pay += amount
	outcome.EnsureEpochPay(protocol.Epoch(epoch)).Kept += amount
	return true
}

func (o *Observer) recordDeductions(deductions []*apiv1.PayDeduction) {
	for _, deduction := range deductions {
		o.deductedTotals[deduction.RelayId] += int64(deduction.Amount)
		if o.addPay(deduction.RelayId, deduction.Epoch, -int64(deduction.Amount)) {
			o.getOutcome(deduction.RelayId).DeductedPay += int64(deduction.Amount)
		}
	}
}

// measureCartelPositions takes the assignment at traffic start.
func (o *Observer) measureCartelPositions() {
	var cartelCount, positionCount float64
	for _, terms := range slices.Concat(o.assignments...) {
		positionCount++
		for _, term := range slices.Backward(terms) {
			if term.start <= 0 {
				if o.isCartel(term.relayID) {
					cartelCount++
				}
				break
			}
		}
	}
	o.record.CartelPositionShare = cartelCount / positionCount
}

// payModel computes what each relay should have been paid from the observed routes and the plan's downtimes.
type payModel struct {
	*Observer
	// downtimes holds, by relay index, the periods for which an honest relay may go unpaid.
	downtimes [][]workload.Interval
	// disconnections adds every partition to them, in which the relay's publishers or subscribers may be out of reach.
	disconnections [][]workload.Interval
	totalCharge    []protocol.Amount
}

func (o *Observer) newPayModel() *payModel {
	model := &payModel{Observer: o, totalCharge: make([]protocol.Amount, len(o.plan.Streams))}
	presenceInterval := genesis.GetPresenceInterval(o.plan.Genesis.Parameters)
	downtimes, partitions := o.plan.GetDowntimes(plan.RoleRelay), o.plan.ListPartitions()
	overloads, isolations := o.plan.Buckets.ListBestEffortIntervals(), o.plan.ListRelayFaults(scenario.EventRelayIsolation)
	for _, process := range o.plan.Processes[plan.RoleRelay] {
		intervals := slices.Concat(downtimes.ListIntervals(process.Index), overloads)
		for _, isolation := range isolations {
			if isolation.RelayAddresses[process.Address] {
				intervals = append(intervals, isolation.Interval)
			}
		}
		var partitioned []workload.Interval
		for _, partition := range partitions {
			if partitioned = append(partitioned, partition.Interval); !o.plan.ReachesLedgerMajority(partition, process.Site) {
				intervals = append(intervals, partition.Interval)
			}
		}
		for _, list := range [][]workload.Interval{intervals, partitioned} {
			for index := range list {
				// Presence is sampled, so the ledger's record of an absence is off by up to an interval at each end.
				list[index] = list[index].Widen(2*presenceInterval, 2*presenceInterval+restartSlack)
			}
		}
		model.downtimes = append(model.downtimes, workload.MergeIntervals(intervals))
		model.disconnections = append(model.disconnections, workload.MergeIntervals(slices.Concat(intervals, partitioned)))
	}
	return model
}

// addSettlement takes the settlements in order, as the ledger reports them with their charges after the run.
func (m *payModel) addSettlement(acknowledged record.SettlementRecord, settlement *apiv1.Settlement) {
	var charged protocol.Amount
	coverage := make(map[int]float64) // The fraction of the earned pay that a stream's deposit covered, when below 1.
	for _, charge := range settlement.Charges {
		stream := m.plan.GetStream(protocol.StreamID(charge.StreamId))
		if stream == nil {
			m.AddProblem("P6: epoch %d charges stream %d, which was never created", settlement.Epoch, charge.StreamId)
			continue
		}
		amount := protocol.Amount(charge.Amount)
		charged += amount
		m.totalCharge[stream.Index] += amount
		// A settlement may include service during an earlier outage of the ledger, which was not paid then.
		if amount > stream.GetPay(1) && charge.ReportedServiceMs+charge.CarriedServiceMs == 0 || m.totalCharge[stream.Index] > stream.GetPay(float64(settlement.Epoch)) {
			m.AddProblem("P6: stream %d paid %d for epoch %d, above its pay_per_epoch of %d", charge.StreamId, amount, settlement.Epoch, stream.GetPay(1))
		}
		if charge.Shortfall > 0 {
			coverage[stream.Index] = float64(charge.Amount) / float64(charge.Amount+charge.Shortfall)
			if m.totalCharge[stream.Index]+protocol.Amount(stream.RelayCount)+m.getForfeitedShare(stream, acknowledged) < stream.Deposit {
				m.AddProblem("P6: stream %d has a shortfall in epoch %d after paying only %d of its deposit of %d",
					charge.StreamId, settlement.Epoch, m.totalCharge[stream.Index], stream.Deposit)
			}
		}
	}
	if charged != acknowledged.TotalPaid {
		m.AddProblem("P6: the charges of epoch %d sum to %d, but %d was acknowledged as paid", acknowledged.Epoch, charged, acknowledged.TotalPaid)
	}
	if int(acknowledged.Epoch) > m.plan.Scenario.CountEpochs() {
		return
	}
	epochEnd := time.Duration(acknowledged.Epoch) * m.plan.GetEpochLength()
	for index := range m.plan.Streams {
		fraction, isShort := coverage[index]
		if !isShort {
			fraction = 1
		}
		m.addExpectedPay(&m.plan.Streams[index], workload.Interval{Start: epochEnd - m.plan.GetEpochLength(), End: epochEnd}, fraction)
	}
}

// getForfeitedShare bounds the pay of the stream's relays that were ejected in a settlement's epoch. It stays in the
// deposit even when the others go short, so that they gain nothing from an ejection.
func (m *payModel) getForfeitedShare(stream *workload.Stream, settled record.SettlementRecord) protocol.Amount {
	epochLength := m.plan.GetEpochLength()
	epochEnd := time.Duration(settled.Epoch) * epochLength
	var forfeitedTime time.Duration
	for _, terms := range m.assignments[stream.Index] {
		for index, term := range terms {
			ejectedAt := m.getOutcome(term.relayID).EjectedAt
			if ejectedAt == nil || *ejectedAt > settled.AcknowledgedAt {
				continue
			}
			// A term's start is in ledger time and an ejection is in the coordinator's, so a recorded successor is preferred.
			period := workload.Interval{Start: term.start, End: *ejectedAt}
			if index+1 < len(terms) {
				period.End = terms[index+1].start
			}
			start, end := max(period.Start, epochEnd-epochLength), min(period.End, epochEnd)
			forfeitedTime += min(max(end-start+observationSlack, 0), epochLength)
		}
	}
	return stream.GetPay(1).Scale(min(uint64(forfeitedTime), uint64(stream.RelayCount)*uint64(epochLength)), uint64(stream.RelayCount)*uint64(epochLength))
}

func (m *payModel) addExpectedPay(stream *workload.Stream, epoch workload.Interval, coverage float64) {
	payPerSecond := float64(stream.GetPay(1)) / float64(stream.RelayCount) / m.plan.GetEpochLength().Seconds()
	for _, terms := range m.assignments[stream.Index] {
		for index, term := range terms {
			period := workload.Interval{Start: max(term.start, epoch.Start), End: epoch.End}
			if index+1 < len(terms) {
				period.End = min(period.End, terms[index+1].start)
			}
			relayIndex, isKnown := m.FindRelayIndex(term.relayID)
			if !isKnown || period.End < period.Start {
				continue
			}
			getPay := func(excluded []workload.Interval) float64 {
				return coverage * payPerSecond * period.GetLengthOutside(excluded).Seconds()
			}
			outcome := m.record.Relays[relayIndex]
			outcome.AssignedPay += getPay(nil)
			outcome.EnsureEpochPay(protocol.Epoch(epoch.End / m.plan.GetEpochLength())).Assigned += float32(getPay(nil))
			outcome.AvailablePay += getPay(m.downtimes[relayIndex])
			outcome.PartitionedPay += getPay(m.downtimes[relayIndex]) - getPay(m.disconnections[relayIndex])
			outcome.PayTolerance++ // Each share is rounded to a whole unit.
			if period != epoch || coverage < 1 {
				outcome.PayTolerance += payPerSecond * observationSlack.Seconds()
			}
		}
	}
}
