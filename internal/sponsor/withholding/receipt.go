package withholding

import (
	"cmp"
	"maps"
	"math"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
)

// Subscription is what an issuer knows of a receipt's sender.
type Subscription struct {
	Stream       protocol.StreamID
	Account      uint64
	AccountLimit float64
	// BilledCount is what the subscription adds to PositionLoad.BilledCount: at most 1.
	BilledCount float64
	// RightProbability is that of its ReceiptTerms.
	RightProbability float64
	// AssignedUntil is the latest time at which the subscription's grant can have named the relay as its primary.
	AssignedUntil protocol.Timestamp
	// AssignedPeriods are the recent periods in which it can have done so.
	AssignedPeriods []Period
	// ReceiptHash is that of the AccountClaim.
	ReceiptHash uint64
}

// Period is an interval of network time.
type Period struct {
	Start protocol.Timestamp `json:"start_ms"`
	End   protocol.Timestamp `json:"end_ms"`
}

type storedReceipt struct {
	Subscription
	relay       protocol.RelayID
	probability float64
	loss        lostTime
}

// AddReceipt takes a verified receipt of an epoch that is neither sealed nor closed.
func (t *Table) AddReceipt(sender Subscription, receipt *apiv1.WithholdingReceipt) {
	record := t.openEpoch(protocol.Epoch(receipt.GetEpoch()))
	probability := sender.RightProbability * ticket.GetReceiptProbability(receipt)
	record.receipts = append(record.receipts, storedReceipt{sender, protocol.RelayID(receipt.GetRelayId()), probability, newLostTime(receipt)})
}

// CountReceipts returns the number of receipts in the epochs that are not closed.
func (t *Table) CountReceipts() (count int) {
	for _, record := range t.epochs {
		count += len(record.receipts)
	}
	return count
}

// SealEpochs ends the receipts and loads of the epochs up to last, and frees the loads that no receipt needs. An epoch
// can then wait for the route changes that CloseEpochs needs.
func (t *Table) SealEpochs(last protocol.Epoch) {
	for epoch, record := range t.epochs {
		if epoch > last || record.peaks != nil {
			continue
		}
		streams := map[protocol.StreamID]*streamRecord{}
		for _, receipt := range record.receipts {
			if stream := record.streams[receipt.Stream]; stream != nil {
				streams[receipt.Stream] = stream
			}
		}
		record.peaks = record.measurePeaks()
		record.revisePeaks()
		record.streams = streams
		clear(record.changes[:])
	}
}

// CloseEpochs forgets the epochs up to last, and returns the claims of their receipts. A receipt claims nothing when no
// tick of its epoch showed the relay on its stream. The last tick must show the ledger's routes after those epochs.
func (t *Table) CloseEpochs(last protocol.Epoch) map[protocol.Epoch][]*apiv1.AccountClaim {
	t.SealEpochs(last)
	claims := map[protocol.Epoch][]*apiv1.AccountClaim{}
	for _, epoch := range slices.Sorted(maps.Keys(t.epochs)) {
		if epoch > last {
			break
		}
		record := t.epochs[epoch]
		peaks, outages := record.peaks, []claimedOutage(nil)
		epochMs := float64(t.epochLength.Milliseconds())
		briefPeaks := record.measureBriefPeaks(t.getSchedule().GetEnd(epoch), epochMs)
		for _, receipt := range record.receipts {
			relay, stream, history := receipt.relay, record.streams[receipt.Stream], t.histories[receipt.Stream]
			if stream == nil || peaks[relay] == nil || history == nil || stream.findPosition(relay) < 0 || history.findHolder(relay) == nil {
				continue
			}
			holder, loss := history.findHolder(relay), receipt.loss
			holderChangeMs := t.sumPropagationMs(epoch, holder.assignment) + t.measureRemovalMs(epoch, holder.removal, receipt)
			loss.excuseAbsences(t.listAbsencesMs(epoch, holder.absences, receipt))
			loss.excuseTime(t.sumPropagationMs(epoch, history.keyChanges...), holderChangeMs)
			if loss.outageMs+loss.otherMs == 0 {
				continue
			}
			count := receipt.BilledCount / receipt.probability
			// The reported rate can be too high or too low, and must not enlarge the loss in either case.
			deliveryLossMs := min(loss.batchLossMs, loss.messageCount*epochMs/max(minMessages, float64(stream.messagesPerEpoch)))
			load := peaks[relay].billed
			if receipt.isBrief(epochMs) {
				load = getMaxLoad(load, briefPeaks[relay])
			}
			sampleShare, deliveryShare := load.getShares(stream.messagesPerEpoch)
			// With both shares, loss that is confined to some subscriptions weighs at least its deliveries.
			weight := count * (sampleShare + deliveryShare)
			position := &stream.positions[stream.findPosition(relay)]
			_, ownShare := peaks[relay].total.getShares(stream.messagesPerEpoch)
			// A relay may spend its allowed loss on any streams, so a position without a billed subscription counts as served.
			boundShare := min(deliveryShare, ownShare*position.countRepresented(receipt.BilledCount))
			claim := &apiv1.AccountClaim{
				Account: receipt.Account, AccountLimit: receipt.AccountLimit, RelayId: uint32(relay), ReceiptHash: receipt.ReceiptHash,
				PayPerMs: record.peakPay[relay] / epochMs,
				LossMs:   max(count*sampleShare*min(rules.WithholdingMultiplier*loss.otherMs, loss.durationMs-loss.outageMs), weight*loss.otherMs),
				OutageMs: count * sampleShare * loss.outageMs, DeliveryLossMs: count * boundShare * deliveryLossMs,
				MaxRelayOutageMs: loss.outageMs * max(1, epochMs/loss.durationMs),
				// The receipt is drawn, and the count of lost messages is Poisson.
				RelativeVariance: min(1, 1-receipt.probability+1/max(1, loss.messageCount)),
			}
			claims[epoch] = append(claims[epoch], claim)
			outages = append(outages, claimedOutage{claim: claim, statedMs: loss.outageMs, maxMs: weight * loss.outageMs, isBrief: receipt.isBrief(epochMs)})
		}
		limitRelayOutages(outages)
		removeCommonOutages(outages)
		raiseOutages(outages)
		delete(t.epochs, epoch)
	}
	return claims
}

// claimedOutage lets claim.OutageMs rise to maxMs, while the sum of the relay's claims is below statedMs, the receipt's outage.
type claimedOutage struct {
	claim           *apiv1.AccountClaim
	statedMs, maxMs float64
	isBrief         bool
}

// limitRelayOutages lets no claim raise a relay's sum above the outage that the receipts show: their mean, or the longest (P8).
func limitRelayOutages(outages []claimedOutage) {
	type senderGroup struct {
		relay   uint32
		isBrief bool
	}
	meansMs, limitsMs := map[senderGroup]float64{}, map[uint32]float64{}
	for _, outage := range outages {
		group := senderGroup{outage.claim.RelayId, outage.isBrief}
		meansMs[group] += outage.claim.OutageMs
		limitsMs[group.relay] = max(limitsMs[group.relay], meansMs[group], outage.statedMs)
	}
	for _, outage := range outages { // A MaxRelayOutageMs of 0 means no limit.
		outage.claim.MaxRelayOutageMs = min(outage.claim.MaxRelayOutageMs, max(1, math.Round(limitsMs[outage.claim.RelayId])))
	}
}

// raiseOutages makes up for quiet streams and for subscribers that sign nothing, which leave the mean outage far below the
// downtime. It raises no relay's sum above the length of an outage that a receipt states (P8).
func raiseOutages(outages []claimedOutage) {
	relayMs := map[uint32]float64{}
	for _, outage := range outages {
		relayMs[outage.claim.RelayId] += outage.claim.OutageMs
	}
	slices.SortFunc(outages, func(left, right claimedOutage) int { return cmp.Compare(left.statedMs, right.statedMs) })
	for _, outage := range outages {
		addedMs := max(0, min(outage.maxMs-outage.claim.OutageMs, outage.statedMs-relayMs[outage.claim.RelayId]))
		outage.claim.OutageMs += addedMs
		relayMs[outage.claim.RelayId] += addedMs
	}
}

// lostTime is one subscription's loss as parts of the durationMs that its receipt covers.
type lostTime struct {
	durationMs, outageMs, otherMs float64
	// batchLossMs and messageCount describe all lost batches, whatever their cause.
	batchLossMs, messageCount float64
}

func newLostTime(receipt *apiv1.WithholdingReceipt) lostTime {
	durationMs := float64(receipt.GetDurationMs())
	outageMs, otherMs := durationMs*float64(receipt.GetOutageMillionths())/ticket.Million, durationMs*float64(receipt.GetLossMillionths())/ticket.Million
	return lostTime{
		// An outage during a burst has a greater share of the batches than of the time.
		durationMs: durationMs, outageMs: min(outageMs, float64(receipt.GetOutageMs())), otherMs: otherMs,
		batchLossMs: outageMs + otherMs, messageCount: float64(receipt.GetLostMessageCount()),
	}
}

// excuseAbsences must precede excuseTime. Each absence explains one outage, which is part of otherMs if two others lost
// more batches.
func (l *lostTime) excuseAbsences(absencesMs []float64) {
	maxThirdOutageMs := (l.batchLossMs - l.otherMs) / 2
	for _, absenceMs := range absencesMs {
		excusedOtherMs := min(absenceMs, maxThirdOutageMs, l.otherMs)
		l.outageMs, l.otherMs = max(0, l.outageMs-(absenceMs-excusedOtherMs)), l.otherMs-excusedOtherMs
	}
}

// excuseTime removes the propagation times of changed keys, under which valid frames can look invalid, and of a changed
// holder, which explains only an outage.
func (l *lostTime) excuseTime(keyChangeMs, holderChangeMs float64) {
	l.outageMs = max(0, l.outageMs-holderChangeMs)
	l.outageMs, l.otherMs = max(0, l.outageMs-keyChangeMs), max(0, l.otherMs-max(0, keyChangeMs-l.outageMs))
}
