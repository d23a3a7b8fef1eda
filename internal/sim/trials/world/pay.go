package world

import (
	"math"
	"time"

	"github.com/streamjury/streamjury/internal/protocol/ticket"
)

// epochPay is one relay's money and service in one epoch.
type epochPay struct {
	// assigned is the run's own record of the pay for the time that the relay ran. settled and deducted are the ledger's.
	assigned, settled, deducted float64
	deliveries                  lossCount
}

// getWithholdingDelay returns when the issuer has submitted an epoch's claims, after its end.
func (w *world) getWithholdingDelay() time.Duration { return w.epochLength * 3 / 4 }

// accruePay brings the run's own record of the relay's pay up to now. It is due before the rate changes, and at the end
// of each epoch.
func (w *world) accruePay(member *relay) {
	if start := max(0, member.accruedAt); !member.isDown && w.now > start {
		member.epochs[start/w.epochLength].assigned += (member.payPerEpoch + member.suspendedPayPerEpoch) * float64(w.now-start) / float64(w.epochLength)
	}
	member.accruedAt = w.now
}

// startReceipts sends the receipts at the end of each epoch.
func (w *world) startReceipts() {
	w.scheduleEvery(0, w.epochLength, func() {
		epochIndex := w.getEpochIndex() - 1
		for _, member := range w.relaysByID[1:] {
			w.accruePay(member)
			for _, held := range member.positions {
				w.claimEpochLoss(held, epochIndex)
			}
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
	for index := 0; index < len(held.billedLiars) && epochIndex >= 0 && held.relay.isHonest(); index++ {
		w.sendWithholdingReceipt(held, held.billedLiars[index], ticket.EpochLoss{TotalCount: 1, LossCount: 1, LostMessageCount: math.MaxUint32}, held.relay.id, epochIndex, w.epochLength)
	}
}

func (w *world) claimLoss(held *position, claimant *subscriber) {
	if w.flushDeliveries(claimant); claimant.hasOutage {
		claimant.policy.ExtendOutage(w.getTime())
	}
	loss, start := claimant.policy.EndEpoch(), claimant.claimedUntil
	if claimant.claimedUntil = w.now; claimant.grant.isBilled && claimant.signsReceipts && start >= 0 {
		w.sendWithholdingReceipt(held, claimant.grant, loss, held.relay.id, int(start/w.epochLength), w.now-start)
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
