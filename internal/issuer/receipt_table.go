package issuer

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/rules"
	"github.com/streamjury/streamjury/internal/ticket"
)

// streamEpoch is what prices the receipts of one stream in one epoch.
type streamEpoch struct {
	// routes holds each version of the route that the epoch had.
	routes []*apiv1.StreamRoute
	// billedSum adds up the billed subscribers of tickCount ticks.
	billedSum, tickCount float64
	// minDeposit bounds what the stream pays for the epoch.
	minDeposit uint64
	receipts   []acceptedReceipt
}

// streamKeys is a stream's latest route, and the first epoch for which its keys are settled.
type streamKeys struct {
	route      *apiv1.StreamRoute
	firstEpoch protocol.Epoch
}

// acceptedReceipt has amounts in units of its subscription's part for a whole epoch.
type acceptedReceipt struct {
	claim         *apiv1.AccountClaim
	partReduction float64
}

// receiptTable turns receipts into withheld pay in two stages. A stream's home issuer prices an epoch's receipts once
// it knows the epoch's audience. An account's home issuer then applies the account's limit to its claims on all
// streams. The table is safe for concurrent use, and reads no clock.
type receiptTable struct {
	maxClaims int

	mutex   sync.Mutex
	streams map[protocol.Epoch]map[protocol.StreamID]*streamEpoch
	claims  map[protocol.Epoch][]*apiv1.AccountClaim
	keys    map[protocol.StreamID]streamKeys
	// Each stage has closed the epochs up to these.
	pricedEpoch, limitedEpoch protocol.Epoch
	claimCount                int
}

func newReceiptTable(maxClaims int) *receiptTable {
	return &receiptTable{
		maxClaims: maxClaims, streams: map[protocol.Epoch]map[protocol.StreamID]*streamEpoch{},
		claims: map[protocol.Epoch][]*apiv1.AccountClaim{}, keys: map[protocol.StreamID]streamKeys{},
	}
}

// recordKeysLocked reports whether the stream's keys are settled in epoch. Relays, publishers and subscribers learn of a
// replaced key at different times, and the loss from that is the sponsor's, so the epoch of a replacement and the next
// take no receipts. An issuer that has just started cannot date a replacement, and takes it as new.
func (t *receiptTable) recordKeysLocked(epoch protocol.Epoch, route *apiv1.StreamRoute) bool {
	stream := protocol.StreamID(route.GetStreamId())
	known := t.keys[stream]
	if !bytes.Equal(known.route.GetPreviousServiceKey(), route.GetPreviousServiceKey()) ||
		!bytes.Equal(known.route.GetPreviousPublisherKey(), route.GetPreviousPublisherKey()) {
		known = streamKeys{route: route, firstEpoch: epoch + 2}
		t.keys[stream] = known
		delete(t.streams[epoch], stream)
	}
	return epoch >= known.firstEpoch
}

// recordAudience takes one tick's count of a stream's billed subscribers, and its deposit.
func (t *receiptTable) recordAudience(epoch protocol.Epoch, route *apiv1.StreamRoute, billedCount float64, deposit uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.recordKeysLocked(epoch, route) || epoch <= t.pricedEpoch {
		return
	}
	if t.streams[epoch] == nil {
		t.streams[epoch] = map[protocol.StreamID]*streamEpoch{}
	}
	stream := protocol.StreamID(route.GetStreamId())
	record := cmp.Or(t.streams[epoch][stream], &streamEpoch{minDeposit: deposit})
	record.minDeposit = min(record.minDeposit, deposit)
	if !slices.Contains(record.routes, route) {
		record.routes = append(record.routes, route)
	}
	record.billedSum, record.tickCount, t.streams[epoch][stream] = record.billedSum+billedCount, record.tickCount+1, record
}

func (t *receiptTable) hasRoute(epoch protocol.Epoch, route *apiv1.StreamRoute) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	record := t.streams[epoch][protocol.StreamID(route.GetStreamId())]
	return record != nil && slices.Contains(record.routes, route)
}

// addReceipt takes a verified receipt of holder that covers epochShare of its epoch.
func (t *receiptTable) addReceipt(receipt *apiv1.WithholdingReceipt, holder lease, epochShare float64) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	record := t.streams[protocol.Epoch(receipt.GetEpoch())][protocol.StreamID(receipt.GetTicket().GetStreamId())]
	switch {
	case record == nil:
		return fmt.Errorf("this issuer takes no receipts of stream %d for epoch %d", receipt.GetTicket().GetStreamId(), receipt.GetEpoch())
	case t.claimCount >= t.maxClaims:
		return fmt.Errorf("the issuer holds its limit of %d receipts", t.maxClaims)
	case !slices.ContainsFunc(record.routes, func(route *apiv1.StreamRoute) bool {
		return receipt.GetRelayId() != 0 && ticket.GetPrimaryRelay(route, holder.slot).GetRelayId() == receipt.GetRelayId()
	}):
		return fmt.Errorf("relay %d was not the subscription's primary in epoch %d", receipt.GetRelayId(), receipt.GetEpoch())
	}
	t.claimCount++
	record.receipts = append(record.receipts, acceptedReceipt{partReduction: holder.partReduction, claim: &apiv1.AccountClaim{
		Account: uint64(holder.account), AccountLimit: holder.withholdingLimit, RelayId: receipt.GetRelayId(),
		LossAmount:   epochShare * float64(receipt.GetLossMillionths()) / ticket.Million,
		OutageAmount: epochShare * float64(receipt.GetOutageMillionths()) / ticket.Million,
	}})
	return nil
}

// priceReceipts closes the epochs up to last to receipts, and returns their claims.
func (t *receiptTable) priceReceipts(last protocol.Epoch) map[protocol.Epoch][]*apiv1.AccountClaim {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.pricedEpoch = max(t.pricedEpoch, last)
	priced := map[protocol.Epoch][]*apiv1.AccountClaim{}
	for epoch, streams := range t.streams {
		if epoch > last {
			continue
		}
		for _, record := range streams {
			priced[epoch] = append(priced[epoch], record.priceReceipts()...)
		}
		t.claimCount -= len(priced[epoch])
		delete(t.streams, epoch)
	}
	return priced
}

// priceReceipts divides the stream's funded pay equally among its billed subscriptions, except for their reductions. An
// outage costs a relay at most its own position's pay for that time, however many of the subscriptions it has (P8).
// A relay that served nothing in the epoch has no such bound: its crowded positions stand in for those without a receipt.
func (e *streamEpoch) priceReceipts() (claims []*apiv1.AccountClaim) {
	// The pay changes only between epochs, and the first tick's route can be older than that.
	route := e.routes[len(e.routes)-1]
	pay := float64(min(route.GetPayPerEpoch(), e.minDeposit))
	outageSums, outageShares := map[uint32]float64{}, map[uint32]float64{}
	for _, receipt := range e.receipts {
		claim := receipt.claim
		part := min(pay*getPayShare(receipt.partReduction, e.billedSum/e.tickCount), claim.AccountLimit)
		outageShares[claim.RelayId] = max(outageShares[claim.RelayId], claim.OutageAmount)
		claim.LossAmount, claim.OutageAmount = part*claim.LossAmount, part*claim.OutageAmount
		outageSums[claim.RelayId] += claim.OutageAmount
		claims = append(claims, claim)
	}
	for _, claim := range claims {
		sum, share := outageSums[claim.RelayId], outageShares[claim.RelayId]
		if limit := share * pay / float64(len(route.GetRelays())); sum > limit && share < 1-rules.AllowedLoss {
			claim.OutageAmount = claim.OutageAmount * limit / sum
		}
	}
	return claims
}

func (t *receiptTable) addClaims(epoch protocol.Epoch, claims []*apiv1.AccountClaim) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if epoch <= t.limitedEpoch {
		return fmt.Errorf("the claims of epoch %d are already submitted", epoch)
	}
	if t.claimCount+len(claims) > t.maxClaims {
		return fmt.Errorf("the issuer holds its limit of %d claims", t.maxClaims)
	}
	t.claims[epoch], t.claimCount = append(t.claims[epoch], claims...), t.claimCount+len(claims)
	return nil
}

// limitClaims closes the epochs up to last to claims, and returns each relay's sum by ascending relay ID.
func (t *receiptTable) limitClaims(last protocol.Epoch) map[protocol.Epoch][]*apiv1.WithholdingClaim {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.limitedEpoch = max(t.limitedEpoch, last)
	sums := map[protocol.Epoch][]*apiv1.WithholdingClaim{}
	for epoch, claims := range t.claims {
		if epoch <= last {
			sums[epoch], t.claimCount = sumClaims(claims), t.claimCount-len(claims)
			delete(t.claims, epoch)
		}
	}
	return sums
}

func sumClaims(claims []*apiv1.AccountClaim) (sums []*apiv1.WithholdingClaim) {
	accountTotals := map[uint64]float64{}
	for _, claim := range claims {
		accountTotals[claim.Account] += claim.LossAmount + claim.OutageAmount
	}
	type relayTotal struct {
		loss, outage float64
		receiptCount uint32
	}
	relayTotals := map[uint32]relayTotal{}
	for _, claim := range claims {
		scale, total := min(1, claim.AccountLimit/accountTotals[claim.Account]), relayTotals[claim.RelayId]
		relayTotals[claim.RelayId] = relayTotal{total.loss + scale*claim.LossAmount, total.outage + scale*claim.OutageAmount, total.receiptCount + 1}
	}
	for _, relay := range slices.Sorted(maps.Keys(relayTotals)) {
		total := relayTotals[relay]
		sums = append(sums, &apiv1.WithholdingClaim{RelayId: relay, LossAmount: uint64(total.loss), OutageAmount: uint64(total.outage), ReceiptCount: total.receiptCount})
	}
	return sums
}
