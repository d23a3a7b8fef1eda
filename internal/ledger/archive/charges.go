package archive

import (
	"errors"
	"fmt"
	"math"

	"google.golang.org/protobuf/encoding/protowire"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// ErrChargesOmitted reports a range of epochs for which a list of charges would be incomplete.
var ErrChargesOmitted = errors.New("its settlement was too large to list the charge of each stream; select other epochs, and see the account statement for its total")

func (w *recordWriter) addCharges(settlement *apiv1.Settlement) {
	if settlement.Abridged && len(settlement.Charges) == 0 {
		w.set(encodeKey(omittedChargesTable, settlement.Epoch), nil)
	}
	type groupKey struct{ sponsorID, groupIndex uint32 }
	groups := map[groupKey]*apiv1.Settlement{}
	for _, charge := range settlement.Charges {
		group := getOrCreate(groups, groupKey{charge.SponsorId, charge.StreamId / streamsPerValue})
		group.Charges = append(group.Charges, charge)
	}
	for key, group := range groups {
		w.setMessage(encodeKey(chargeTable, uint64(key.sponsorID), settlement.Epoch, uint64(key.groupIndex)), group)
	}
}

// decodeNextCharge overwrites charge with the first one of an encoded group, and reuses its lists.
func decodeNextCharge(group []byte, charge *apiv1.StreamCharge) (rest []byte, err error) {
	_, _, tagSize := protowire.ConsumeTag(group)
	encoded, size := protowire.ConsumeBytes(group[max(tagSize, 0):])
	if err := protowire.ParseError(min(tagSize, size)); err != nil {
		return nil, fmt.Errorf("decode charges: %w", err)
	}
	*charge = apiv1.StreamCharge{RelayIds: charge.RelayIds[:0], RelayAmounts: charge.RelayAmounts[:0]}
	return group[tagSize+size:], charge.UnmarshalVT(encoded)
}

// VisitCharges visits one page of a sponsor's charges by ascending epoch and stream ID. visit may not retain the
// charge. A streamID of 0 matches every stream. The cursor is epoch << 32 | stream ID.
func (a *Archive) VisitCharges(
	sponsorID protocol.SponsorID, streamID protocol.StreamID, epochs *apiv1.EpochRange, page Page, visit func(epoch uint64, charge *apiv1.StreamCharge),
) (nextCursor uint64, err error) {
	first, last := resolveEpochs(epochs, page.Cursor>>32)
	if err := a.checkRetainedEpoch(first); err != nil {
		return 0, err
	}
	err = a.scan(encodeKey(omittedChargesTable, first), encodeKey(omittedChargesTable, last), ascending, func(key, _ []byte) (bool, error) {
		return false, fmt.Errorf("epoch %d: %w", decodeNumber(key, 0), ErrChargesOmitted)
	})
	if err != nil {
		return 0, err
	}
	charge, visitedCount := new(apiv1.StreamCharge), 0
	visitGroup := func(epoch uint64, group []byte) (continues bool, err error) {
		for len(group) > 0 {
			if group, err = decodeNextCharge(group, charge); err != nil {
				return false, err
			}
			switch cursor := epoch<<32 | uint64(charge.StreamId); {
			case cursor < page.Cursor || streamID != 0 && charge.StreamId != uint32(streamID):
			case visitedCount == page.Size:
				nextCursor = cursor
				return false, nil
			default:
				visitedCount++
				visit(epoch, charge)
			}
		}
		return true, nil
	}
	if streamID != 0 {
		err = a.scan(encodeKey(settlementTable, first), encodeKey(settlementTable, last), ascending, func(key, _ []byte) (bool, error) {
			epoch := decodeNumber(key, 0)
			group, err := a.getValue(encodeKey(chargeTable, uint64(sponsorID), epoch, uint64(streamID/streamsPerValue)))
			if err != nil {
				return false, err
			}
			return visitGroup(epoch, group)
		})
		return nextCursor, err
	}
	var firstGroup uint64
	if first == page.Cursor>>32 {
		firstGroup = page.Cursor & math.MaxUint32 / streamsPerValue
	}
	firstKey, lastKey := encodeKey(chargeTable, uint64(sponsorID), first, firstGroup), encodeKey(chargeTable, uint64(sponsorID), last, math.MaxUint64)
	err = a.scan(firstKey, lastKey, ascending, func(key, value []byte) (bool, error) { return visitGroup(decodeNumber(key, 1), value) })
	return nextCursor, err
}
