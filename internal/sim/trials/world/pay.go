package world

import (
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/transaction"
	"github.com/streamjury/streamjury/internal/rules"
	"github.com/streamjury/streamjury/internal/ticket"
)

// receiptsPerRelay is the issuer's least expected number of receipts for a relay all of whose subscribers lost something.
const receiptsPerRelay = 25

// epochPay is one relay's money and service in one epoch.
type epochPay struct {
	// assigned is the run's own record of the pay for the time that the relay ran. settled and deducted are the ledger's.
	assigned, settled, deducted float64
	// lossAmount, outageAmount and receiptCount sum the withholding receipts.
	lossAmount, outageAmount float64
	receiptCount             uint32
	deliveries               lossCount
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

func (w *world) claimEpochLoss(held *position, epochIndex int) {
	for index := range held.subscribers {
		w.claimLoss(held, &held.subscribers[index])
	}
	if held.subscribers != nil && held.relay.policy == nil && !held.relay.isDown {
		w.stopSubscribers(held)
	}
	for index := 0; index < held.billedLiarCount && epochIndex >= 0 && held.relay.isHonest(); index++ {
		w.sendWithholdingReceipt(held, ticket.EpochLoss{TotalCount: 1, LossCount: 1}, epochIndex, w.epochLength)
	}
}

func (w *world) claimLoss(held *position, claimant *subscriber) {
	w.flushDeliveries(claimant)
	loss, start := claimant.policy.EndEpoch(), claimant.claimedUntil
	if claimant.claimedUntil = w.now; claimant.isBilled && claimant.signsReceipts && start >= 0 {
		w.sendWithholdingReceipt(held, loss, int(start/w.epochLength), w.now-start)
	}
}

func (w *world) sendWithholdingReceipt(held *position, loss ticket.EpochLoss, epochIndex int, duration time.Duration) {
	part := min(w.withholdingLimit, float64(held.stream.Tier.PayPerEpoch)/max(1, held.stream.billedCount))
	receipt := loss.DrawReceipt(uint32(max(1, ticket.Million*min(1, receiptsPerRelay*part/max(1, held.relay.payPerEpoch)))), w.random.Float64())
	if receipt == nil {
		return
	}
	w.countAudit(SpenderWithholding, 2, receiptSize)
	epoch, unit := &held.relay.epochs[epochIndex], part*duration.Seconds()/w.epochLength.Seconds()/ticket.Million
	epoch.lossAmount += unit * float64(receipt.LossMillionths)
	epoch.outageAmount += unit * float64(receipt.OutageMillionths)
	epoch.receiptCount++
}

func (w *world) submitClaims(epochIndex int) {
	var claims []*apiv1.WithholdingClaim
	for _, member := range w.relaysByID[1:] {
		if epoch := member.epochs[epochIndex]; epoch.lossAmount >= 1 || epoch.outageAmount >= 1 {
			claims = append(claims, &apiv1.WithholdingClaim{
				RelayId: uint32(member.id), LossAmount: uint64(epoch.lossAmount), OutageAmount: uint64(epoch.outageAmount), ReceiptCount: epoch.receiptCount,
			})
		}
	}
	for batch := range slices.Chunk(claims, rules.MaxReportedRelays) {
		body := transaction.NewBody(&apiv1.WithholdPay{
			Epoch: uint64(epochIndex + 1), BatchId: w.random.Uint64() | 1, Cause: apiv1.WithholdingCause_WITHHOLDING_CAUSE_RECEIPTS, Claims: batch,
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
