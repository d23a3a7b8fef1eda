// Package observer checks what the ledger acknowledges against a model that shares no code with the ledger.
// It imports no network, disk or clock: the runner feeds it events, routes and the final state.
package observer

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/record"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

const (
	maxProblemCount = 30
	// observationSlack covers a watch's reconnection and the clock skew between the leader and the observer.
	observationSlack = 3 * time.Second
)

// decision is a settlement or an ejection, with the time at which each ledger node first reported it.
type decision struct {
	description string
	reportedAt  map[int]time.Duration
}

// Observer is not safe for concurrent use.
type Observer struct {
	plan           *plan.Plan
	indexByAddress map[string]int
	indexByID      map[protocol.RelayID]int
	record         record.LedgerRecord
	// isClosed ignores the events that follow the final state.
	isClosed bool

	// eventHashes[n-1] is the hash of event n as it was first reported.
	eventHashes []protocol.Hash
	decisions   map[uint64]*decision
	// flagCounts holds the flags of each case that are included in record.FlagCount.
	flagCounts  map[uint64]int
	closedCases []*apiv1.Case
	// suspensionTimes is keyed by relay ID.
	suspensionTimes map[uint32][]time.Duration
	// The totals of pay are keyed by relay ID, and include the epochs after the traffic time.
	settledTotals, deductedTotals, forfeitedTotals map[uint32]int64
	// assignments[s][p] lists the holders of position p of stream s in time order.
	assignments       [][][]assignment
	nextRouteVersions []uint64
	// changedRelayIDs holds the relays whose money may have moved since TakeChangedRelayIDs.
	changedRelayIDs map[uint32]bool
	// confirmedFunds and attemptedFunds bound each stream's total funding.
	confirmedFunds []protocol.Amount
	attemptedFunds []protocol.Amount
}

// New returns an observer that has seen nothing.
func New(runPlan *plan.Plan) *Observer {
	observer := &Observer{
		plan:              runPlan,
		indexByAddress:    runPlan.IndexRelaysByAddress(),
		indexByID:         map[protocol.RelayID]int{},
		record:            record.LedgerRecord{Relays: map[int]*record.RelayOutcome{}, VerdictCounts: map[string]int{}},
		changedRelayIDs:   map[uint32]bool{},
		decisions:         map[uint64]*decision{},
		flagCounts:        map[uint64]int{},
		suspensionTimes:   map[uint32][]time.Duration{},
		settledTotals:     map[uint32]int64{},
		deductedTotals:    map[uint32]int64{},
		forfeitedTotals:   map[uint32]int64{},
		assignments:       make([][][]assignment, len(runPlan.Streams)),
		nextRouteVersions: make([]uint64, len(runPlan.Streams)),
	}
	for _, stream := range runPlan.Streams {
		observer.assignments[stream.Index] = make([][]assignment, stream.RelayCount)
		observer.confirmedFunds = append(observer.confirmedFunds, stream.Deposit)
	}
	observer.attemptedFunds = slices.Clone(observer.confirmedFunds)
	return observer
}

// AddProblem records a broken promise.
func (o *Observer) AddProblem(format string, arguments ...any) {
	problem := fmt.Sprintf(format, arguments...)
	if len(o.record.Problems) < maxProblemCount && !slices.Contains(o.record.Problems, problem) {
		o.record.Problems = append(o.record.Problems, problem)
	}
}

// GetRecord returns a copy of what has been observed.
func (o *Observer) GetRecord() record.LedgerRecord {
	copied := o.record
	copied.Relays = make(map[int]*record.RelayOutcome, len(o.record.Relays))
	for index, outcome := range o.record.Relays {
		copied.Relays[index] = new(*outcome)
		copied.Relays[index].Epochs = slices.Clone(outcome.Epochs)
	}
	copied.VerdictCounts, copied.RecordWaits = maps.Clone(o.record.VerdictCounts), slices.Clone(o.record.RecordWaits)
	copied.Settlements, copied.Problems = slices.Clone(o.record.Settlements), slices.Clone(o.record.Problems)
	return copied
}

// CountEvents returns the sequence number of the last event.
func (o *Observer) CountEvents() uint64 { return uint64(len(o.eventHashes)) }

// TakeChangedRelayIDs returns the relays whose money has moved since the previous call.
func (o *Observer) TakeChangedRelayIDs() []uint32 {
	defer clear(o.changedRelayIDs)
	return slices.Collect(maps.Keys(o.changedRelayIDs))
}

// FindRelayIndex returns the plan's index of the relay with the given ledger ID.
func (o *Observer) FindRelayIndex(id uint32) (index int, isKnown bool) {
	index, isKnown = o.indexByID[protocol.RelayID(id)]
	return index, isKnown
}

func (o *Observer) isCartel(id uint32) bool {
	index, isKnown := o.FindRelayIndex(id)
	return isKnown && o.plan.Pool.Relays[index].IsCartel
}

// getOutcome returns a throwaway value for a relay outside the plan.
func (o *Observer) getOutcome(id uint32) *record.RelayOutcome {
	if index, isKnown := o.FindRelayIndex(id); isKnown {
		return o.record.Relays[index]
	}
	return new(record.RelayOutcome)
}

// RecordEvent takes event number sequence as the ledger node with ledgerIndex reported it at reportedAt. Each node
// reports its events in order from 1, and may do so again. isNew is true for the first report of an event.
func (o *Observer) RecordEvent(ledgerIndex int, sequence uint64, event *apiv1.Event, reportedAt time.Duration) (isNew bool) {
	if o.isClosed && sequence > o.CountEvents() {
		return false
	}
	encoded, _ := event.MarshalVT() // A decoded message always encodes.
	hash := protocol.Hash(sha256.Sum256(encoded))
	if isNew = sequence > o.CountEvents(); isNew {
		o.eventHashes = append(o.eventHashes, hash)
		if description := o.applyEvent(event, reportedAt); description != "" {
			o.decisions[sequence] = &decision{description: description, reportedAt: map[int]time.Duration{}}
		}
	} else if o.eventHashes[sequence-1] != hash {
		o.AddProblem("P6: ledger node %d reports an event %d that differs from the acknowledged one", plan.GetReplicaID(ledgerIndex), sequence)
		return false
	}
	if decided := o.decisions[sequence]; decided != nil {
		if _, isRepeat := decided.reportedAt[ledgerIndex]; !isRepeat {
			decided.reportedAt[ledgerIndex] = reportedAt
		}
	}
	return isNew
}

// applyEvent returns a description when the event is a decision.
func (o *Observer) applyEvent(event *apiv1.Event, reportedAt time.Duration) string {
	switch kind := event.Kind.(type) {
	case *apiv1.Event_RelayChanged:
		o.registerRelay(kind.RelayChanged)
		if outcome := o.getOutcome(kind.RelayChanged.Id); kind.RelayChanged.Status == apiv1.RelayStatus_RELAY_STATUS_MAINTENANCE {
			outcome.MaintenanceTimes = append(outcome.MaintenanceTimes, reportedAt)
		}
	case *apiv1.Event_MembershipFrozen:
		o.recordMembership(kind.MembershipFrozen)
	case *apiv1.Event_CaseOpened:
		o.countFlags(kind.CaseOpened)
	case *apiv1.Event_PanelDrawn:
		o.recordPanel(kind.PanelDrawn)
	case *apiv1.Event_CaseClosed:
		if o.recordVerdict(kind.CaseClosed, reportedAt) {
			return fmt.Sprintf("the ejection of relay %d", kind.CaseClosed.AccusedId)
		}
	case *apiv1.Event_Court:
		o.recordDeductions(kind.Court.GetDeductions())
	case *apiv1.Event_MoneyMoved:
		for _, movement := range kind.MoneyMoved.GetMovements() {
			o.changedRelayIDs[movement.GetSource().GetRelayId()], o.changedRelayIDs[movement.GetDestination().GetRelayId()] = true, true
			if movement.Kind == apiv1.MovementKind_MOVEMENT_KIND_PAY_FORFEIT {
				o.forfeitedTotals[movement.GetSource().GetRelayId()] += int64(movement.Amount)
			}
		}
	case *apiv1.Event_EpochSettled:
		o.recordSettlement(kind.EpochSettled, reportedAt)
		return fmt.Sprintf("the settlement of epoch %d", kind.EpochSettled.Epoch)
	}
	return ""
}

func (o *Observer) registerRelay(relay *apiv1.Relay) {
	if index, isPlanned := o.indexByAddress[relay.Address]; isPlanned && o.record.Relays[index] == nil {
		o.indexByID[protocol.RelayID(relay.Id)] = index
		o.record.Relays[index] = &record.RelayOutcome{ID: protocol.RelayID(relay.Id)}
	}
}

func (o *Observer) recordMembership(membership *apiv1.Membership) {
	var total, cartel float64
	for index, id := range membership.RelayIds {
		total += float64(membership.Stakes[index])
		if o.isCartel(id) {
			cartel += float64(membership.Stakes[index])
		}
	}
	// Later epochs start after the relays have stopped.
	if total > 0 && membership.Epoch > 0 && time.Duration(membership.Epoch-1)*o.plan.GetEpochLength() < o.plan.GetDuration() {
		o.record.MaxCartelStakeShare = max(o.record.MaxCartelStakeShare, cartel/total)
	}
}

// checkPartitions reports each decision that a side without a ledger majority acknowledged during a partition,
// and that no node of a majority side reported before the partition healed.
func (o *Observer) checkPartitions() {
	for _, partition := range o.plan.ListPartitions() {
		settled := workload.Interval{Start: partition.Start + observationSlack, End: partition.End - observationSlack}
		for _, sequence := range slices.Sorted(maps.Keys(o.decisions)) {
			isOnMinority, isExplained := false, false
			for ledgerIndex, reportedAt := range o.decisions[sequence].reportedAt {
				hasMajority := o.plan.ReachesLedgerMajority(partition, o.plan.Scenario.Network.LedgerSites[ledgerIndex])
				isOnMinority = isOnMinority || !hasMajority && settled.Contains(reportedAt)
				isExplained = isExplained || reportedAt < settled.Start || hasMajority && reportedAt < partition.End
			}
			if isOnMinority && !isExplained {
				o.AddProblem("P7: the minority side of the partition at %s decided %s", partition.Start, o.decisions[sequence].description)
			}
		}
	}
}
