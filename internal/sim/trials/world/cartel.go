package world

import (
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
	"github.com/streamjury/streamjury/internal/sim/adversary"
	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/workload"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

const flaggedStreamCount = 8

func (w *world) startCartel() {
	for _, colluder := range w.relays {
		if colluder.IsCartel {
			colluder.member = adversary.NewMember(w.scenario, w.seed.DeriveNamed("member").Derive(colluder.Index))
			w.scheduleFalseFlag(colluder)
			w.scheduleEvery(w.epochLength*19/20, w.epochLength, func() { w.topUpStake(colluder) })
		}
	}
	w.startFalseReports()
}

// startFalseReports makes each liar report an honest primary at every chance, through any relay that
// accepts it. A subscriber with a bad link blames its primary as often as its policy allows, which is the worst case.
func (w *world) startFalseReports() {
	var targetPositions []*position
	for _, member := range w.relays {
		if member.IsFlagTarget {
			targetPositions = append(targetPositions, member.positions...)
		}
	}
	startReports := func(framed *position, sender *holder, interval time.Duration, isLiar bool) {
		var report func()
		report = func() {
			if framed.relay != nil && (!isLiar || framed.relay.isHonest()) && w.renewIfDue(framed, sender).mayReport {
				w.sendReport(framed, sender, subscribercore.Service{IsUnavailable: isLiar && adversary.AllegesFalseOutage(w.random.Float64())}, isLiar)
				w.scheduleAfter(interval, report)
			} else {
				w.scheduleAfter(max(interval, w.epochLength), report)
			}
		}
		w.scheduleAfter(w.drawDelay(interval), report)
	}
	for index := w.scenario.Subscribers.Count; index < w.audience.CountSubscribers(); index++ {
		liar := w.audience.GetSubscriber(index)
		framed := w.drawPosition(&w.streams[liar.Subscriptions[0].Stream.Index])
		if w.scenario.Cartel.SubscriberPlacement == scenario.PlacementChase && len(targetPositions) > 0 {
			framed = targetPositions[index%len(targetPositions)]
		}
		sender := new(w.joinPosition(framed, liar.IsBilled))
		if liar.IsBilled {
			framed.billedLiars = append(framed.billedLiars, sender)
		}
		startReports(framed, sender, adversary.GetFalseReportInterval(w.epochLength), true)
	}
	for index := range w.streams {
		for range int(float64(w.streams[index].SubscriberCount)*w.scenario.Subscribers.BadLinkFraction + w.random.Float64()) {
			held, sender := w.drawHolder(&w.streams[index])
			startReports(held, sender, subscribercore.ReportIntervalEpochs*w.epochLength, false)
		}
	}
}

// castCartelVotes casts the votes of the cartel's seats at once.
func (w *world) castCartelVotes(drawn *apiv1.Case) {
	holders := slices.Sorted(slices.Values(drawn.Panels[len(drawn.Panels)-1].Seats))
	for _, holder := range slices.Compact(holders) {
		if colluder := w.relaysByID[holder]; colluder.member != nil {
			if ballot := colluder.member.DecideVote(drawn, w.relaysByID[drawn.AccusedId].describePeer(), w.getTimestamp()); ballot != nil {
				w.submitAuditTransaction(colluder.nodeKey, SpenderJury, transaction.NewBody(ballot))
			}
		}
	}
}

func (w *world) scheduleFalseFlag(colluder *relay) {
	flagAt := colluder.member.GetNextFlagTime(w.now)
	if flagAt == workload.Never {
		return
	}
	w.scheduleAt(flagAt, func() {
		w.scheduleFalseFlag(colluder)
		var peers []adversary.Peer
		// Unless it aims at a few targets, a member finds enough candidates in a few of its streams.
		positions := colluder.positions
		if extraCount := len(positions) - flaggedStreamCount; extraCount > 0 && w.scenario.Cartel.FlagTargetCount == 0 {
			positions = positions[w.random.IntN(extraCount+1):][:flaggedStreamCount]
		}
		for _, held := range positions {
			for slot := range held.stream.positions {
				if peer := held.stream.positions[slot].relay; peer != nil && peer != colluder {
					peers = append(peers, peer.describePeer())
				}
			}
		}
		if flag := colluder.member.SelectFlag(peers, w.getTimestamp()); flag != nil {
			w.result.FalseFlagCount++
			w.topUpStake(colluder)
			w.submitAuditTransaction(colluder.nodeKey, SpenderFlag, transaction.NewBody(flag))
		}
	})
}

func (w *world) topUpStake(colluder *relay) {
	if amount := colluder.member.GetStakeTopUp(w.ledger.GetRelay(colluder.id), colluder.Stake, w.epochLength-w.now%w.epochLength); amount > 0 {
		w.applyTransaction(colluder.ownerKey, transaction.NewBody(&apiv1.AddStake{RelayId: uint32(colluder.id), Amount: uint64(amount)}))
	}
}
