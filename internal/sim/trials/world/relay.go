package world

import (
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/ledger/transaction"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sim/adversary"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

// dropperStepsPerEpoch is how often a dropper reconsiders its availability and its exit.
const dropperStepsPerEpoch = 600

type relay struct {
	*workload.Relay
	// id is 0 until the relay joins.
	id                protocol.RelayID
	ownerKey, nodeKey identity.PublicKey
	status            apiv1.RelayStatus
	openCaseID        protocol.CaseID
	positions         []*position

	// policy is nil for an honest relay with an ordinary link.
	policy       adversary.Policy
	dropper      *dropper
	member       *adversary.Member
	availability adversary.Availability
	// isDown is true while the process does not run.
	isDown bool

	// target is the ledger's AuditTarget at targetAt, or nil.
	target   *apiv1.AuditTarget
	targetAt time.Duration

	// watcher and filter are nil until the first report.
	watcher *watcher
	filter  *audit.ForwardingFilter

	payPerEpoch float64
	// suspendedPayPerEpoch is what a suspended relay would earn on the streams that it was taken off.
	suspendedPayPerEpoch float64
	accruedAt            time.Duration
	// owedPay is the pay of the time served in settled epochs, accruedPay that of the current one.
	owedPay, accruedPay, settledPay float64
}

type dropper struct {
	*adversary.Dropper
	start  time.Duration
	result *DropperResult
	// startFunds is the owner's money at the first drop.
	startFunds int64
	// plannedLoss is drop_fraction of the deliveries owed since the first drop.
	plannedLoss float64
	// windowCount and burstCount are the terms of result.BurstShare.
	windowCount, burstCount float64
}

func (r *relay) isHonest() bool { return !r.IsCartel && r.dropper == nil }

func (r *relay) isServing() bool { return !r.isDown && r.availability == adversary.Available }

func (r *relay) describePeer() adversary.Peer {
	return adversary.Peer{RelayID: r.id, IsCartel: r.IsCartel, IsDropper: r.dropper != nil, IsFlagTarget: r.IsFlagTarget, IsAccused: r.openCaseID != 0}
}

func (r *relay) listLoads() (loads []adversary.StreamLoad, deliveriesPerS float64) {
	for _, held := range r.positions {
		load := adversary.StreamLoad{Stream: held.stream.id, DeliveriesPerS: held.stream.MessagesPerS * float64(held.subscriberCount)}
		loads, deliveriesPerS = append(loads, load), deliveriesPerS+load.DeliveriesPerS
	}
	return loads, deliveriesPerS
}

func (r *relay) updatePolicyStreams() {
	if r.policy != nil && r.status != apiv1.RelayStatus_RELAY_STATUS_EJECTED {
		loads, _ := r.listLoads()
		r.policy.SetStreams(loads)
	}
}

func (r *relay) setPolicy(policy adversary.Policy) {
	r.policy = policy
	r.updatePolicyStreams()
	for _, held := range r.positions {
		held.stream.indexPolicyPositions()
	}
}

func (w *world) joinRelay(joiner *relay) {
	key := identity.NewKeyFromSeed(deriveKey("node", joiner.Index))
	joiner.id, joiner.nodeKey, joiner.accruedAt = protocol.RelayID(len(w.relaysByID)), key.Public(), w.now
	w.relaysByID = append(w.relaysByID, joiner)
	w.applyRequired(joiner.ownerKey, transaction.NewBody(&apiv1.JoinRelay{
		NodeKey: joiner.nodeKey.Bytes(), NodeSignature: transaction.SignJoinProof(key, w.ledger.GetNetworkID(), joiner.ownerKey),
		Address: placeholderAddress, Stake: uint64(joiner.Stake),
	}))
}

func (w *world) leaveRelay(leaver *relay) {
	w.submitTransaction(leaver.ownerKey, transaction.NewBody(&apiv1.LeaveRelay{RelayId: uint32(leaver.id)}))
}

// startRelays installs the policies and schedules the churn. A leaver runs until it is off its streams.
func (w *world) startRelays() {
	loads := make([]float64, w.scenario.Relays.Count)
	for index := range loads {
		_, loads[index] = w.relays[index].listLoads()
	}
	for _, planned := range w.pool.SelectDroppers(loads) {
		w.startDropper(planned, loads[planned.RelayIndex])
	}
	for _, member := range w.relays {
		if member.IsLossy && member.dropper == nil {
			member.setPolicy(adversary.NewLink(adversary.NewLinkConfig(w.scenario, true), w.seed.DeriveNamed("link").Derive(member.Index)))
		}
		if !member.IsInitial() {
			w.scheduleAt(member.JoinsAt, func() { w.joinRelay(member) })
		}
		if member.LeavesAt != workload.Never {
			w.scheduleAt(member.LeavesAt, func() { w.leaveRelay(member) })
		}
		for _, restart := range member.Restarts {
			w.scheduleAt(restart.Start, func() { w.setDown(member, true) })
			w.scheduleAt(restart.End, func() { w.setDown(member, false) })
		}
	}
}

func (w *world) startDropper(planned workload.Dropper, deliveriesPerS float64) {
	member, table, start := w.relays[planned.RelayIndex], w.scenario.Droppers[planned.TableIndex], w.pool.GetDropperStart(planned)
	member.dropper = &dropper{
		Dropper: adversary.NewDropper(table, start, w.epochLength, w.seed.DeriveNamed("dropper").Derive(member.Index)),
		start:   start,
		result:  &DropperResult{RelayID: member.id, Table: table, OwedPerS: deliveriesPerS},
	}
	w.result.Droppers = append(w.result.Droppers, member.dropper.result)
	member.setPolicy(member.dropper)
	hasLeft := false
	var step func()
	step = func() {
		if availability := member.dropper.GetAvailability(w.now); availability != member.availability {
			member.availability = availability
			if !member.isServing() {
				w.recordFirstDrop(member)
				w.disconnectSubscribers(member)
			}
		}
		if !hasLeft && member.dropper.ShouldLeave(w.now) {
			hasLeft = true
			w.leaveRelay(member)
		}
		if member.status != apiv1.RelayStatus_RELAY_STATUS_EJECTED {
			w.scheduleAfter(w.epochLength/dropperStepsPerEpoch, step)
		}
	}
	w.scheduleAt(start, step)
}

// setDown kills or restarts the relay's process. A restart forgets every audit and resumes every open panel.
func (w *world) setDown(member *relay, isDown bool) {
	w.accruePay(member)
	member.isDown = isDown
	if isDown {
		w.disconnectSubscribers(member)
		if member.watcher != nil {
			member.watcher.isStopped = true
		}
		member.watcher, member.filter = nil, nil
	}
	w.restartDuties(member)
}

func (w *world) setStatus(member *relay, status apiv1.RelayStatus) {
	w.accruePay(member)
	if member.status, member.suspendedPayPerEpoch = status, 0; status == apiv1.RelayStatus_RELAY_STATUS_SUSPENDED {
		member.suspendedPayPerEpoch = member.payPerEpoch
	}
}

// setAccused takes nil when the relay's case closes.
func (w *world) setAccused(accused *relay, opened *apiv1.Case) {
	accused.openCaseID = protocol.CaseID(opened.GetId())
	if accused.dropper != nil {
		accused.dropper.SetAccused(w.now, opened != nil)
	}
}

// accruePay brings the run's own record of the relay's pay up to now. Call it before the rate changes.
func (w *world) accruePay(member *relay) {
	if !member.isDown && w.now > 0 {
		member.accruedPay += (member.payPerEpoch + member.suspendedPayPerEpoch) * float64(w.now-max(0, member.accruedAt)) / float64(w.epochLength)
	}
	member.accruedAt = w.now
}
