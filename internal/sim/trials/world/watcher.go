package world

import (
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/transaction"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	sponsorID = protocol.SponsorID(1)
	// A probe and its receipt each travel two hops. A relay sends at most maxProbesPerEpoch probes.
	probeHopCount     = 2
	maxProbesPerEpoch = 10
)

// watcher drives one audit.Selector, as package watcher does.
type watcher struct {
	selector audit.Selector
	// owner is nil for a sentinel.
	owner *relay
	// wakeAt is the time of the pending selection, or 0.
	wakeAt    protocol.Timestamp
	isStopped bool
}

func (w *world) startAuditors() {
	if w.scenario.Sponsors.Sentinel {
		for range max(1, w.config.SentinelShardCount) {
			w.startSentinel()
		}
	}
	w.scheduleAt(0, w.sendProbe)
	if w.config.MeasuresJurorError {
		w.startErrorJuries()
	}
}

func (w *world) startSentinel() {
	shard, sentinel := len(w.sentinels), audit.NewSentinel(w.epochLength, sponsorID, w.newRandom())
	driven := &watcher{selector: sentinel}
	w.sentinels = append(w.sentinels, driven)
	w.scheduleEvery(0, w.epochLength/4, func() {
		var relays []protocol.RelayID
		for _, member := range w.relaysByID[1:] {
			if len(member.positions) > 0 && int(member.id)%len(w.sentinels) == shard {
				relays = append(relays, member.id)
			}
		}
		sentinel.WatchRelays(w.getTimestamp(), relays)
		w.scheduleSelection(driven)
	})
}

func (w *world) getTraffic(driven *watcher) audit.Traffic {
	status := w.ledger.GetStatus()
	if driven != nil && driven.owner == nil {
		return audit.Traffic{DeliveriesPerEpoch: float64(status.DeliveriesPerEpoch) / float64(len(w.sentinels))}
	}
	return audit.NewPeerTraffic(status, len(w.sentinels) > 0)
}

// receiveReport gives a report to a peer of the accused, and returns whether it counted. A colluder discards it.
func (w *world) receiveReport(peer *relay, report audit.Report) bool {
	if peer == nil || !peer.isHonest() || w.now < 0 {
		return false
	}
	if peer.watcher == nil {
		peer.watcher = &watcher{selector: audit.NewPeerMonitor(w.epochLength, w.newRandom()), owner: peer}
		peer.watcher.selector.SetTraffic(w.getTimestamp(), w.getTraffic(peer.watcher))
		peer.filter = audit.NewForwardingFilter(w.epochLength)
	}
	isCounted := w.addReport(peer.watcher, report)
	if isCounted && len(w.sentinels) > 0 {
		peer.filter.SetTraffic(w.getTimestamp(), w.getTraffic(peer.watcher))
		if peer.filter.AdmitReport(w.getTimestamp(), report) {
			w.countAudit(SpenderForwarding, 1, receiptSize)
			w.addReport(w.sentinels[int(report.Accused)%len(w.sentinels)], report)
		}
	}
	return isCounted
}

func (w *world) addReport(driven *watcher, report audit.Report) bool {
	isCounted := driven.selector.AddReport(w.getTimestamp(), report)
	w.scheduleSelection(driven)
	return isCounted
}

// scheduleSelection sets a timer for the selector's next selection, unless an earlier one is pending.
func (w *world) scheduleSelection(driven *watcher) {
	nextTime := driven.selector.GetNextTime(w.getTimestamp())
	if driven.isStopped || nextTime == audit.Never || (driven.wakeAt != 0 && driven.wakeAt <= nextTime) {
		return
	}
	driven.wakeAt = nextTime
	w.scheduleAt(nextTime.Sub(launchTime), func() {
		if driven.wakeAt != nextTime {
			return
		}
		driven.selector.SetTraffic(w.getTimestamp(), w.getTraffic(driven))
		for !driven.isStopped {
			suspectID, isSelected := driven.selector.SelectSuspect(w.getTimestamp())
			if !isSelected {
				break
			}
			w.scheduleAfter(2*w.roundTrip, func() { w.examineSuspect(driven, w.relaysByID[suspectID]) })
		}
		driven.wakeAt = 0
		w.scheduleSelection(driven)
	})
}

func (w *world) isAccusable(driven *watcher, suspect *relay, excusesAbsence bool) bool {
	isOnStreams := suspect.status == apiv1.RelayStatus_RELAY_STATUS_ACTIVE || suspect.status == apiv1.RelayStatus_RELAY_STATUS_UNBONDING
	if driven.isStopped || !isOnStreams || (excusesAbsence && suspect.isDown && w.ledger.GetRelay(suspect.id).Absent) {
		return false
	}
	openCase := w.ledger.GetCourt().GetCase(suspect.openCaseID)
	if openCase == nil || driven.owner == nil {
		return len(openCase.GetSentinelEvidence()) == 0
	}
	return court.NeedsFlag(openCase, driven.owner.id)
}

func (w *world) examineSuspect(driven *watcher, suspect *relay) {
	if !w.isAccusable(driven, suspect, true) {
		driven.selector.SkipSuspect(w.getTimestamp(), suspect.id)
		return
	}
	examination := driven.selector.StartAudit(w.getTimestamp(), suspect.id, w.ledger.GetAuditTarget(suspect.id))
	if examination == nil {
		return
	}
	spender := SpenderPeer
	if driven.owner == nil {
		spender = SpenderSentinel
	}
	w.recordAuditStart(suspect, spender)
	run := w.startAudit(examination, suspect, spender, func() {
		w.recordAuditEnd(suspect, spender, examination)
		if !examination.IsDone() {
			driven.selector.SkipSuspect(w.getTimestamp(), suspect.id)
		} else if accusation, isPositive := driven.selector.FinishAudit(w.getTimestamp(), examination); isPositive {
			w.fileAccusation(driven, accusation)
		}
		w.scheduleSelection(driven)
	})
	var checkSuspect func()
	checkSuspect = func() {
		if !run.isStopped && (!examination.NeedsTarget() || w.isAccusable(driven, suspect, examination.IsExcusedByAbsence())) {
			w.scheduleAfter(max(w.epochLength/30, time.Second), checkSuspect)
		} else {
			w.stopAudit(run)
		}
	}
	checkSuspect()
}

func (w *world) fileAccusation(driven *watcher, accusation audit.Accusation) {
	w.recordAccusation(w.relaysByID[accusation.Accused], driven.owner == nil)
	if driven.owner == nil {
		w.countAudit(SpenderSentinel, 1, transactionSize)
		w.submitTransaction(w.sponsorKey, transaction.NewBody(&apiv1.SentinelRecord{AccusedId: uint32(accusation.Accused), Charge: accusation.Charge, Samples: accusation.Samples}))
		return
	}
	w.submitFlag(driven.owner, &apiv1.FlagRelay{AccusedId: uint32(accusation.Accused), Charge: accusation.Charge, Samples: accusation.Samples})
}

func (w *world) submitFlag(flagger *relay, flag *apiv1.FlagRelay) {
	w.countAudit(SpenderFlag, 1, transactionSize)
	w.submitTransaction(flagger.nodeKey, transaction.NewBody(flag))
}

// sendProbe sends the network's next receipt probe. A receipt that shows loss counts as a report.
func (w *world) sendProbe() {
	probesPerEpoch := min(maxProbesPerEpoch, audit.ProbeShare*w.getTraffic(nil).DeliveriesPerEpoch/(2*probeHopCount))
	w.scheduleAfter(w.drawInterval(time.Duration(float64(w.epochLength)/max(1, probesPerEpoch*float64(len(w.relaysByID)-1)))), w.sendProbe)
	prober := w.relaysByID[1+w.random.IntN(len(w.relaysByID)-1)]
	if len(prober.positions) == 0 || prober.isDown {
		return
	}
	probed := w.drawPosition(prober.positions[w.random.IntN(len(prober.positions))].stream)
	if probed.relay == nil || probed.relay == prober {
		return
	}
	w.countAudit(SpenderProbe, 2*probeHopCount, probeSize+probeHopCount*receiptSize)
	if probed.relay.policy == nil || probed.subscriberCount == 0 || (probed.relay.dropper != nil && probed.relay.dropper.ShouldPadReceipts(w.now)) {
		return
	}
	current := w.getSubscriber(probed, w.random.IntN(probed.subscriberCount))
	if !current.isAway && !current.hasGap && w.signsReceipts(current) && float64(current.missedCount) > audit.HonestLossFraction*float64(current.receivedCount) {
		w.receiveReport(prober, w.newReport(probed, current, false))
	}
}
