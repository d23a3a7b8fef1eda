package archive

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/figures"
)

// ListRelayQuality answers request. A page of one relay covers at most page.Size epochs, so it may be short and still have a successor.
func (a *Archive) ListRelayQuality(request *apiv1.ListRelayQualityRequest, page Page) (qualities []*apiv1.RelayQuality, nextCursor uint64, err error) {
	isExcluded := func(quality *apiv1.RelayQuality) bool {
		return len(request.Assessments) > 0 && !slices.Contains(request.Assessments, quality.Assessment)
	}
	if request.RelayId != 0 {
		first, last, nextCursor := a.cutEpochPage(request.Epochs, page)
		qualities, err := a.readQuality(uint64(request.RelayId/relaysPerValue), first, last, func(relayID uint32) bool { return relayID == request.RelayId })
		return slices.DeleteFunc(qualities, isExcluded), nextCursor, err
	}
	// The cursor is epoch << 32 | relay ID, so that a settlement between two pages does not change the epoch.
	current := a.getProgress()
	first, last := resolveEpochs(request.Epochs, 1)
	epoch, firstID := cmp.Or(page.Cursor>>32, min(last, current.SettledEpoch)), uint32(page.Cursor)
	if epoch < first {
		return nil, 0, nil
	}
	err = a.scan(encodeKey(epochGroupTable, epoch, uint64(firstID/relaysPerValue)), encodeKey(epochGroupTable, epoch, math.MaxUint64), ascending, func(key, _ []byte) (bool, error) {
		group, err := a.readQuality(decodeNumber(key, 1), epoch, epoch, func(relayID uint32) bool { return relayID >= firstID })
		if qualities = append(qualities, slices.DeleteFunc(group, isExcluded)...); len(qualities) > page.Size {
			qualities, nextCursor = qualities[:page.Size], epoch<<32|uint64(qualities[page.Size].RelayId)
		}
		return nextCursor == 0, err
	})
	return qualities, nextCursor, cmp.Or(a.checkRetainedEpoch(epoch), err)
}

// readQuality returns the selected relays of one group that have pay or a report, by ascending epoch and relay ID.
func (a *Archive) readQuality(groupIndex, first, last uint64, isSelected func(relayID uint32) bool) ([]*apiv1.RelayQuality, error) {
	if err := a.checkRetainedEpoch(first); err != nil {
		return nil, err
	}
	// A deduction repeats its sponsor's total of receipts so far. All other counts add up.
	type partKey struct {
		epoch              uint64
		relayID, sponsorID uint32
	}
	parts, discarded := map[partKey]*apiv1.RelayQuality{}, new(apiv1.RelayQuality)
	getPart := func(key partKey) *apiv1.RelayQuality {
		if !isSelected(key.relayID) {
			return discarded
		}
		return getOrCreate(parts, key)
	}
	paymentErr := scanEpochs(a, encodeKey(earningTable, groupIndex), first, last, func(epoch uint64, group *apiv1.ListEarningsResponse) {
		for _, earning := range group.Earnings {
			getPart(partKey{epoch, earning.Payment.GetRelayId(), 0}).Pay = earning.Payment.GetAmount()
		}
	})
	reportErr := scanEpochs(a, encodeKey(courtEventTable, groupIndex), first, last, func(epoch uint64, event *apiv1.CourtEvent) {
		for _, report := range event.DeliveryQuality.GetRelays() {
			part := getPart(partKey{epoch, report.RelayId, event.SponsorId})
			part.SampleCount += uint64(report.SampleCount)
			part.FailedSampleCount += uint64(report.FailedSampleCount)
			part.ComplaintCount += uint64(report.ComplaintCount)
		}
		for _, deduction := range event.Deductions {
			if deduction.Cause == apiv1.WithholdingCause_WITHHOLDING_CAUSE_RECEIPTS {
				part := getPart(partKey{epoch, deduction.RelayId, deduction.SponsorId})
				part.ReceiptCount, part.WithheldAmount = uint64(deduction.Claim.GetReceiptCount()), part.WithheldAmount+deduction.Amount
			}
		}
	})
	sums := map[partKey]*apiv1.RelayQuality{}
	for key, part := range parts {
		sum := getOrCreate(sums, partKey{key.epoch, key.relayID, 0})
		sum.Epoch, sum.RelayId = key.epoch, key.relayID
		sum.Pay += part.Pay
		sum.SampleCount += part.SampleCount
		sum.FailedSampleCount += part.FailedSampleCount
		sum.ComplaintCount += part.ComplaintCount
		sum.ReceiptCount += part.ReceiptCount
		sum.WithheldAmount += part.WithheldAmount
		sum.Assessment = figures.AssessQuality(sum)
	}
	return slices.SortedFunc(maps.Values(sums), func(left, right *apiv1.RelayQuality) int {
		return cmp.Or(cmp.Compare(left.Epoch, right.Epoch), cmp.Compare(left.RelayId, right.RelayId))
	}), errors.Join(paymentErr, reportErr)
}
