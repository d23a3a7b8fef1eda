package evidence

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
)

// MaxReportsPerSlot bounds what one member adds to the history. A node reports a slot at its end, and earlier for
// relays that return.
const MaxReportsPerSlot = 16

// ErrFutureSlot refuses a report that can be repeated once the ledger's time has advanced.
var ErrFutureSlot = errors.New("slot is ahead of the ledger's time")

// Sighting is the effect of one report.
type Sighting struct {
	// Relays are those that the report has made seen in the slot.
	Relays []*relay
	// The sighting covers the time from CoveredFromMs on.
	CoveredFromMs, SlotEndMs int64
}

// NewSightings returns the report that a member heard from relays in the slot that contains timeMs.
func NewSightings(timeMs int64, relays []*relay) *apiv1.Sightings {
	report := &apiv1.Sightings{TimeMs: timeMs}
	for _, r := range relays {
		if bit := int(r.PresenceIndex) - 1; bit >= 0 {
			report.Bitmap = growBitmap(report.Bitmap, bit/8+1)
			report.Bitmap[bit/8] |= 1 << (bit % 8)
		}
	}
	return report
}

func growBitmap(bitmap []byte, size int) []byte {
	return append(bitmap, make([]byte, max(0, size-len(bitmap)))...)
}

// RecordSightings applies a report whose signature the caller has checked. After an error nothing has changed.
func (s *Rules) RecordSightings(memberID uint64, report *apiv1.Sightings) (Sighting, error) {
	// A withdrawal can shorten the index after the member has read it.
	bitmap := report.Bitmap[:min(len(report.Bitmap), (len(s.presenceIndex.relays)+7)/8)]
	switch maxTimeMs := s.header.TimeMs + s.parameters.RoundMs + s.intervalMs; {
	case !s.isReporter(memberID):
		return Sighting{}, fmt.Errorf("member_id %d holds no share of the beacon's key", memberID)
	case len(report.Bitmap) > 2*len(bitmap)+256:
		return Sighting{}, fmt.Errorf("bitmap has %d bytes for %d relays", len(report.Bitmap), len(s.presenceIndex.relays))
	case report.TimeMs > maxTimeMs:
		return Sighting{}, fmt.Errorf("%w: time_ms is %d, limit is %d", ErrFutureSlot, report.TimeMs, maxTimeMs)
	}
	startMs, endMs := s.getSlots().Find(max(0, report.TimeMs))
	if endMs <= s.header.HorizonMs {
		return Sighting{}, fmt.Errorf("slot ends at %d, evidence counts from %d", endMs, s.header.HorizonMs)
	}
	index, exists := slices.BinarySearchFunc(s.header.OpenSlots, startMs, func(slot *statepb.OpenSlot, startMs int64) int {
		return cmp.Compare(slot.StartMs, startMs)
	})
	slot := &statepb.OpenSlot{StartMs: startMs}
	if exists {
		slot = s.header.OpenSlots[index]
	}
	seen, err := s.tallyReport(slot, memberID, bitmap)
	if err != nil {
		return Sighting{}, err
	}
	if !exists {
		s.header.OpenSlots = slices.Insert(s.header.OpenSlots, index, slot)
	}
	return s.coverRelays(seen, startMs, endMs), nil
}

func (s *Rules) isReporter(id uint64) bool {
	return slices.ContainsFunc(s.ledger.ListReporters(), func(member *apiv1.LedgerMember) bool { return member.Id == id })
}

// tallyReport returns the bits of heard that a second member has now set. It changes nothing when it returns an error.
func (s *Rules) tallyReport(slot *statepb.OpenSlot, memberID uint64, heard []byte) (seen []byte, err error) {
	index := slices.IndexFunc(slot.Reports, func(report *statepb.MemberSightings) bool { return report.MemberId == memberID })
	own := &statepb.MemberSightings{MemberId: memberID}
	if index >= 0 {
		own = slot.Reports[index]
	}
	added := subtractBitmap(subtractBitmap(slices.Clone(heard), slot.SeenBitmap), own.UnconfirmedBitmap)
	if len(added) == 0 {
		return nil, errors.New("report adds no sighting")
	} else if own.ReportCount == MaxReportsPerSlot {
		return nil, fmt.Errorf("member %d has reported the slot %d times, the limit", memberID, own.ReportCount)
	}
	if own.ReportCount++; index < 0 {
		slot.Reports = append(slot.Reports, own)
	}
	unconfirmed := slices.Clone(added)
	for _, other := range slot.Reports {
		if s.isReporter(other.MemberId) { // A member and its replacement are not two.
			unconfirmed = subtractBitmap(unconfirmed, other.UnconfirmedBitmap)
		}
	}
	if len(s.ledger.ListReporters()) == 1 {
		unconfirmed = nil
	}
	seen = subtractBitmap(added, unconfirmed)
	slot.SeenBitmap, own.UnconfirmedBitmap = addBitmap(slot.SeenBitmap, seen), addBitmap(own.UnconfirmedBitmap, unconfirmed)
	for _, other := range slot.Reports {
		other.UnconfirmedBitmap = subtractBitmap(other.UnconfirmedBitmap, seen)
	}
	return seen, nil
}

// subtractBitmap modifies bitmap, and returns it without its trailing zeros.
func subtractBitmap(bitmap, removed []byte) []byte {
	for index := range min(len(bitmap), len(removed)) {
		bitmap[index] &^= removed[index]
	}
	return bytes.TrimRight(bitmap, "\x00")
}

// addBitmap may modify bitmap.
func addBitmap(bitmap, added []byte) []byte {
	bitmap = growBitmap(bitmap, len(added))
	for index, octet := range added {
		bitmap[index] |= octet
	}
	return bitmap
}

// coverRelays covers the slot from startMs up to endMs and both of its neighbours.
func (s *Rules) coverRelays(seen []byte, startMs, endMs int64) Sighting {
	coveredFromMs, coveredUntilMs := s.getSlots().Widen(startMs-1, endMs+1)
	sighting := Sighting{CoveredFromMs: max(coveredFromMs, s.header.HorizonMs), SlotEndMs: endMs}
	for index, octet := range seen {
		for ; octet != 0; octet &= octet - 1 {
			if r := s.presenceIndex.find(uint32(8*index + bits.TrailingZeros8(octet) + 1)); r != nil {
				sighting.Relays = append(sighting.Relays, r)
			}
		}
	}
	for _, r := range sighting.Relays {
		r.CoveredTime = s.dropBeforeLaunch(r.CoveredTime).Add(sighting.CoveredFromMs, coveredUntilMs)
	}
	return sighting
}
