package world

import (
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/audit/auditnode"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

const sponsorID = 1

// auditor executes the actions of one audit core, as package auditnode does on a real network.
type auditor struct {
	core audit.Core
	// host is nil for a sentinel.
	host      *relay
	spender   Spender
	timer     wakeTimer
	tick      func()
	isStopped bool
	// handleBody replaces the ledger for a juror of Config.MeasuresJurorError.
	handleBody func(*apiv1.TransactionBody)
}

func (w *world) newAuditor(core audit.Core, host *relay, spender Spender) *auditor {
	created := &auditor{core: core, host: host, spender: spender}
	created.tick = func() { w.stepAuditor(created, audit.Tick{}) }
	return created
}

func (w *world) newAuditConfig(self protocol.RelayID) audit.Config {
	return audit.Config{EpochLength: w.epochLength, Self: self, Random: w.newRandom()}
}

func (w *world) newSentinel() *auditor {
	return w.newAuditor(audit.NewSentinel(w.newAuditConfig(0), sponsorID), nil, SpenderSentinel)
}

func (w *world) startAuditors() {
	// The sponsor lists enough sentinels for every shard.
	for w.scenario.Sponsors.Sentinel && len(w.sentinels) < auditnode.CountShards(w.scenario.Relays.Count, w.scenario.Relays.Count) {
		w.sentinels = append(w.sentinels, w.newSentinel())
	}
	for _, member := range w.relaysByID[1:] {
		w.startRelayAuditors(member)
	}
	if w.config.MeasuresJurorError {
		w.startErrorJuries()
	}
}

func (w *world) startRelayAuditors(member *relay) {
	if member.IsCartel || member.id == 0 {
		return
	}
	member.peer = w.newAuditor(audit.NewPeer(w.newAuditConfig(member.id)), member, SpenderPeer)
	member.juror = w.newAuditor(audit.NewJuror(w.newAuditConfig(member.id)), member, SpenderJury)
}

// restartRelayAuditors resumes every open panel.
func (w *world) restartRelayAuditors(member *relay) {
	if w.startRelayAuditors(member); member.juror == nil {
		return
	}
	w.announceRestart(member)
	for _, caseID := range w.ledger.GetCaseIDsOfRelay(member.id) {
		w.stepAuditor(member.juror, w.describeCase(w.ledger.GetCase(caseID).CloneVT()))
	}
}

func (w *world) announceRestart(member *relay) {
	ownCase := w.ledger.GetCase(protocol.CaseID(w.ledger.GetRelay(member.id).GetOpenCaseId()))
	if announcement := court.NewRestartAnnouncement(ownCase); announcement != nil {
		w.submitAuditTransaction(member.nodeKey, SpenderJury, transaction.NewBody(announcement))
	}
}

// updateAuditors gives the sentinels their budget on each report tick. Each peer gets its own four times an epoch,
// which saves time.
func (w *world) updateAuditors(tick int) {
	if charge := audit.NewReceiptCharge(w.unchargedReceiptCount); charge != nil {
		w.unchargedReceiptCount = 0
		w.submitAuditTransaction(w.sponsorKey, SpenderWithholding, transaction.NewBody(charge))
	}
	status := w.ledger.GetStatus()
	for _, member := range w.relaysByID[1:] {
		deliveries := uint64(member.getLoad().deliveriesPerEpoch)
		own := audit.NetworkUpdated{Status: status, UnwatchedDeliveries: deliveries}
		if len(w.sentinels) > 0 && len(member.positions) > 0 {
			own.WatchedDeliveries, own.UnwatchedDeliveries = deliveries, 0
		}
		if member.peer != nil && (tick == 1 || (tick+int(member.id))%(traffic.TicksPerEpoch/4) == 0) {
			// One random peer of each stream gives the core the same choice as all of them.
			for _, held := range member.positions {
				if peer := w.drawPosition(held.stream).relay; peer != nil && peer != member {
					own.Positions = append(own.Positions, audit.Position{Relay: peer.id, Stream: held.stream.id})
				}
			}
			w.stepAuditor(member.peer, own)
		}
	}
	for _, sentinel := range w.sentinels {
		w.updateSentinel(sentinel)
	}
}

func (w *world) updateSentinel(sentinel *auditor) {
	update := audit.NetworkUpdated{Status: w.ledger.GetStatus()}
	for _, member := range w.relaysByID[1:] {
		if len(member.positions) > 0 && w.getSentinel(member.id) == sentinel {
			update.Positions = append(update.Positions, audit.Position{Relay: member.id})
		}
	}
	w.stepAuditor(sentinel, update)
}

func (w *world) getSentinel(id protocol.RelayID) *auditor {
	return w.sentinels[int(id)%len(w.sentinels)]
}

func (w *world) describeCase(record *apiv1.Case) audit.CaseUpdated {
	update := audit.CaseUpdated{Case: record}
	if panels := record.GetPanels(); len(panels) > 0 {
		roundCount := int64(panels[len(panels)-1].DeadlineRound) - int64(w.ledger.GetSealedRound())
		update.Deadline = time.UnixMilli(int64(w.ledger.GetTime()) + roundCount*w.ledger.GetParameters().RoundMs)
	}
	return update
}

func (w *world) notifyJurors(record *apiv1.Case) {
	var holders []uint32
	for _, panel := range record.Panels {
		holders = append(holders, panel.Seats...)
	}
	slices.Sort(holders)
	update := w.describeCase(record)
	w.scheduleAfter(0, func() {
		for _, holder := range slices.Compact(holders) {
			if juror := w.relaysByID[holder].juror; juror != nil {
				w.stepAuditor(juror, update)
			}
		}
	})
}

func (w *world) stepAuditor(stepped *auditor, event audit.Event) {
	if stepped.isStopped {
		return
	}
	for _, action := range stepped.core.Step(w.getTime(), event) {
		w.executeAction(stepped, action)
	}
	w.resetWakeTimer(&stepped.timer, stepped.core.GetWakeTime(), stepped.tick)
}

// executeAction never steps the auditor before it returns.
func (w *world) executeAction(caller *auditor, action audit.Action) {
	answer := func(roundTripCount time.Duration, event audit.Event) {
		w.scheduleAfter(roundTripCount*w.roundTrip, func() { w.stepAuditor(caller, event) })
	}
	switch action := action.(type) {
	case audit.FetchTarget:
		answer(1, audit.TargetFetched{Relay: action.Relay, Target: w.getTarget(w.relaysByID[action.Relay])})
	case audit.FetchTickets:
		if caller.spender == SpenderSentinel {
			answer(0, w.issueTickets(caller, action))
		} else {
			w.countAudit(caller.spender, 2, handshakeSize+float64(len(action.Orders))*ticketSize)
			answer(handshakeRoundTrips+1, w.issueTickets(caller, action))
		}
	case audit.RunSample:
		w.startSample(caller, action.Sample)
	case audit.SendProbe:
		receipt, messageCount := w.answerProbe(w.relaysByID[action.Relay], &w.streams[action.Stream-1])
		w.countAudit(SpenderProbe, messageCount, handshakeSize+2*receiptSize)
		answer(handshakeRoundTrips+2, audit.ProbeEnded{Relay: action.Relay, Receipt: receipt})
	case audit.AttemptHandshake:
		answer(handshakeRoundTrips, audit.HandshakeEnded{Relay: action.Relay, IsUnreachable: !w.attemptHandshake(caller, w.relaysByID[action.Relay])})
	case audit.SurveyRelays:
		result := audit.SurveyEnded{Accused: action.Accused, AttemptCount: action.Count}
		for range action.Count { // Restarts do not depend on stake.
			if !w.attemptHandshake(caller, w.relaysByID[1+w.random.IntN(len(w.relaysByID)-1)]) {
				result.FailedCount++
			}
		}
		answer(handshakeRoundTrips, result)
	case audit.ForwardReport:
		w.countAudit(SpenderForwarding, 2, receiptSize)
		sentinel := w.getSentinel(protocol.RelayID(action.Receipt.RelayId))
		w.scheduleAfter(w.roundTrip/2, func() { w.stepAuditor(sentinel, audit.LossReported{Receipt: action.Receipt}) })
	case audit.SettleBudget:
		w.settleBudget(caller, action)
	case audit.Submit:
		switch w.recordAccusation(action.Body); {
		case caller.handleBody != nil:
			caller.handleBody(action.Body)
		case caller.host == nil:
			w.submitAuditTransaction(w.sponsorKey, caller.spender, action.Body)
		default:
			w.submitAuditTransaction(caller.host.nodeKey, caller.spender, action.Body)
		}
	}
}

func (w *world) getTarget(member *relay) *apiv1.AuditTarget {
	if member.target == nil {
		member.target = w.ledger.GetAuditTarget(member.id)
	}
	return member.target
}

func (w *world) settleBudget(caller *auditor, request audit.SettleBudget) {
	if request.Charge != nil {
		w.submitAuditTransaction(w.sponsorKey, caller.spender, transaction.NewBody(request.Charge))
	}
	w.scheduleAfter(w.getCommitDelay()+w.roundTrip, func() {
		w.stepAuditor(caller, audit.NewBudgetSettled(request, w.ledger.GetAuditAllowance(sponsorID), len(w.sentinels)))
	})
}

// attemptHandshake fails only for a relay whose process is down. A dropper refuses after the handshake.
func (w *world) attemptHandshake(caller *auditor, member *relay) bool {
	w.countAudit(caller.spender, 2, handshakeSize)
	return !member.isDown && (caller.host == nil || member.dropper == nil || !member.dropper.ShouldBlockRelayHandshakes(w.now))
}

func (w *world) submitAuditTransaction(signer identity.PublicKey, spender Spender, body *apiv1.TransactionBody) {
	w.countAudit(spender, 2, transactionOverhead+float64(body.SizeVT()))
	w.submitTransaction(signer, body)
}
