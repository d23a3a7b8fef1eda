package world

import (
	"math"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
	"github.com/streamjury/streamjury/internal/sponsor/withholding"
)

// epochPay is one relay's money and service in one epoch.
type epochPay struct {
	// assigned is the run's own record of the pay for the time that the relay ran. settled and deducted are the ledger's.
	assigned, settled, deducted float64
	deliveries                  lossCount
}

// getWithholdingDelay returns when the issuer submits an epoch's claims, after its end.
func (w *world) getWithholdingDelay() time.Duration { return w.epochLength * 3 / 4 }

// accruePay brings the run's own record of the relay's pay up to now. It is due before the rate changes, and at the end
// of each epoch.
func (w *world) accruePay(member *relay) {
	if start := max(0, member.accruedAt); !member.isDown && w.now > start {
		member.epochs[start/w.epochLength].assigned += (member.payPerEpoch + member.suspendedPayPerEpoch) * float64(w.now-start) / float64(w.epochLength)
	}
	member.accruedAt = w.now
}

// startWithholding collects the receipts at the end of each epoch, and submits their sums as the issuer does.
func (w *world) startWithholding() {
	w.receipts = withholding.NewTable(w.ledger.GetParameters())
	tickInterval := traffic.GetTickInterval(w.epochLength)
	// The issuer knows the rates only as it last read them.
	readRates, readInterval := make([]uint64, len(w.streams)), traffic.ReadTicks*tickInterval
	w.scheduleEvery(w.now+time.Duration(w.random.Int64N(int64(readInterval))), readInterval, func() {
		for index := range w.streams {
			readRates[index] = w.streams[index].reportedRate
		}
	})
	w.scheduleEvery(w.now+tickInterval/2, tickInterval, func() {
		w.receipts.RecordTick(withholding.Tick{Now: protocol.NewTimestamp(w.getTime()), Status: w.ledger.GetStatus()}, func(yield func(withholding.StreamLoad) bool) {
			w.visitStreamLoads(readRates, yield)
		})
	})
	w.scheduleEvery(0, w.epochLength, func() {
		epochIndex := w.getEpochIndex() - 1
		for _, member := range w.relaysByID[1:] {
			w.accruePay(member)
			for _, held := range member.positions {
				w.claimEpochLoss(held, epochIndex)
			}
		}
		if epochIndex >= 0 {
			w.scheduleAfter(w.getWithholdingDelay(), func() { w.submitClaims(epochIndex) })
		}
	})
}

func (w *world) visitStreamLoads(rates []uint64, yield func(withholding.StreamLoad) bool) {
	var positions []withholding.PositionLoad
	var deliveries float64
	for index := range w.streams {
		loaded := &w.streams[index]
		positions = positions[:0]
		for slot := range loaded.positions {
			held := &loaded.positions[slot]
			load := withholding.PositionLoad{SubscriberCount: float64(held.reportedCount), BilledCount: w.countBilled(held)}
			if held.relay != nil {
				load.Relay = held.relay.id
			}
			positions = append(positions, load)
			deliveries += load.SubscriberCount * float64(rates[index])
		}
		if !yield(withholding.StreamLoad{
			Stream: loaded.id, MessagesPerEpoch: rates[index], PayPerEpoch: uint64(loaded.Tier.PayPerEpoch), Positions: positions,
		}) {
			return
		}
	}
	w.meanRelayDeliveries = deliveries / float64(w.scenario.Relays.Count)
}

// countBilled returns the expected count for a position whose subscribers are not simulated.
func (w *world) countBilled(held *position) float64 {
	count := float64(held.billedLiarCount)
	if held.subscribers == nil {
		return count + float64(held.subscriberCount)*w.scenario.Subscribers.BilledFraction
	}
	for index := range held.subscribers {
		if held.subscribers[index].isBilled {
			count++
		}
	}
	return count
}

func (w *world) claimEpochLoss(held *position, epochIndex int) {
	for index := range held.subscribers {
		w.claimLoss(held, &held.subscribers[index])
	}
	if held.subscribers != nil && held.relay.policy == nil && !held.relay.isDown {
		w.stopSubscribers(held)
	}
	for index := 0; index < held.billedLiarCount && epochIndex >= 0 && held.relay.isHonest(); index++ {
		w.sendWithholdingReceipt(held, ticket.EpochLoss{TotalCount: 1, LossCount: 1, LostMessageCount: math.MaxUint32}, epochIndex, w.epochLength)
	}
}

func (w *world) claimLoss(held *position, claimant *subscriber) {
	if w.flushDeliveries(claimant); claimant.hasOutage {
		claimant.policy.ExtendOutage(w.getTime())
	}
	loss, start := claimant.policy.EndEpoch(), claimant.claimedUntil
	if claimant.claimedUntil = w.now; claimant.isBilled && claimant.signsReceipts && start >= 0 {
		w.sendWithholdingReceipt(held, loss, int(start/w.epochLength), w.now-start)
	}
}

func (w *world) sendWithholdingReceipt(held *position, loss ticket.EpochLoss, epochIndex int, duration time.Duration) {
	if loss.LossCount+loss.OutageCount == 0 {
		return
	}
	load, billedFraction := held.relay.getLoad(), min(1, max(1, held.stream.billedCount)/max(1, held.stream.subscriberCount))
	terms := load.receiptLoad.GetReceiptTerms(held.stream.reportedRate, billedFraction, w.meanRelayDeliveries)
	receipt := loss.DrawReceipt(uint32(math.Ceil(terms.MinProbability*ticket.Million)), w.random.Float64())
	if receipt == nil || w.random.Float64() >= terms.RightProbability {
		return
	}
	w.countAudit(SpenderWithholding, 2, receiptSize)
	w.unchargedReceiptCount++
	receipt.RelayId, receipt.Epoch, receipt.DurationMs = uint32(held.relay.id), uint64(epochIndex+1), duration.Milliseconds()
	// Each account has one subscription.
	w.receipts.AddReceipt(withholding.Subscription{
		Stream: held.stream.id, Account: w.random.Uint64(), AccountLimit: w.withholdingLimit, BilledCount: 1, RightProbability: terms.RightProbability,
		AssignedUntil: protocol.NewTimestamp(w.getTime()),
	}, receipt)
}

func (w *world) submitClaims(epochIndex int) {
	epoch := protocol.Epoch(epochIndex + 1)
	claims := withholding.SumClaims(w.receipts.CloseEpochs(epoch)[epoch])
	for batch := range slices.Chunk(claims, rules.MaxReportedRelays) {
		body := transaction.NewBody(&apiv1.WithholdPay{
			Epoch: uint64(epoch), BatchId: w.random.Uint64() | 1, Cause: apiv1.WithholdingCause_WITHHOLDING_CAUSE_RECEIPTS, Claims: batch,
		})
		w.countAudit(SpenderWithholding, 2, float64(body.SizeVT()))
		w.applyRequired(w.sponsorKey, body)
	}
}

// paySum is a relay's pay over several epochs. earned is the assigned pay for the share of the deliveries that it served.
type paySum struct {
	assigned, earned, kept float64
	epochCount             int
}

// sumPay covers the epochs from firstIndex whose withholding was due before the run ended.
func (w *world) sumPay(member *relay, firstIndex int) (sum paySum) {
	for index := firstIndex; time.Duration(index+1)*w.epochLength+w.getWithholdingDelay() <= w.now; index++ {
		epoch := member.epochs[index]
		sum.assigned, sum.kept = sum.assigned+epoch.assigned, sum.kept+epoch.settled-epoch.deducted
		sum.epochCount++
		sum.earned += epoch.assigned * (1 - epoch.deliveries.getShare())
	}
	return sum
}

// getTotalFunds returns all money of the relay's owner.
func (w *world) getTotalFunds(member *relay) int64 {
	record := w.ledger.GetRelay(member.id)
	return int64(uint64(w.ledger.GetBalance(member.ownerKey)) + record.Stake + record.HeldPay + record.Bond)
}
