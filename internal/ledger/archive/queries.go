package archive

import (
	"cmp"
	"math"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/figures"
	"github.com/streamjury/streamjury/internal/protocol"
)

// maxEventBatchBytes ends a batch of events; the value that crosses it is still included.
const maxEventBatchBytes = 256 << 10

// Page selects at most Size elements, starting at Cursor; 0 is the start of a list. Each List method returns the
// cursor of the next page, or 0 after the last.
type Page struct {
	Cursor uint64
	Size   int
}

// ReadEvents returns a bounded batch of the events from firstSequence on.
func (a *Archive) ReadEvents(firstSequence uint64, includeCharges bool) (events []*apiv1.Event, err error) {
	// The retention may pass during the scan.
	defer func() { err = cmp.Or(a.checkRetainedSequence(firstSequence), err) }()
	batchBytes := 0
	err = a.scan(encodeKey(eventTable, firstSequence), encodeKey(eventTable, math.MaxUint64), ascending, func(key, value []byte) (bool, error) {
		if endIndex := decodeNumber(key, 2); endIndex > 0 {
			count := min(endIndex-decodeNumber(key, 1), decodeNumber(key, 0)+1-firstSequence)
			read, err := a.readSmallRecords(endIndex-count, endIndex)
			for _, event := range read {
				events, batchBytes = append(events, event), batchBytes+event.SizeVT()
			}
			return batchBytes < maxEventBatchBytes, err
		}
		event := &apiv1.Event{}
		if err := event.UnmarshalVT(value); err != nil {
			return false, err
		}
		events, batchBytes = append(events, event), batchBytes+len(value)
		if settled, isSettlement := event.Kind.(*apiv1.Event_EpochSettled); isSettlement && includeCharges {
			var err error
			settled.EpochSettled, err = a.GetSettlement(protocol.Epoch(settled.EpochSettled.Epoch), true)
			return false, err
		}
		return batchBytes < maxEventBatchBytes, nil
	})
	return events, err
}

// GetSettlement returns nil for an epoch that is not settled.
func (a *Archive) GetSettlement(epoch protocol.Epoch, includeCharges bool) (*apiv1.Settlement, error) {
	location, err := a.getValue(encodeKey(settlementTable, uint64(epoch)))
	if location == nil {
		return nil, err
	}
	matches := func(event *apiv1.Event) bool { return event.GetEpochSettled().GetEpoch() == uint64(epoch) }
	if includeCharges {
		event, err := a.readRecordedEvent(decodeNumber(location, 1), matches)
		return event.GetEpochSettled(), err
	}
	event, err := a.getEvent(location, matches)
	if settlement := event.GetEpochSettled(); settlement != nil {
		settlement.Charges, settlement.StreamChanges = nil, nil
	}
	return event.GetEpochSettled(), err
}

// GetMembership returns nil for an epoch that has not begun.
func (a *Archive) GetMembership(epoch protocol.Epoch) (*apiv1.Membership, error) {
	event, err := a.getEventAt(encodeKey(membershipTable, uint64(epoch)), func(event *apiv1.Event) bool {
		return event.GetMembershipFrozen() != nil && event.GetMembershipFrozen().Epoch == uint64(epoch)
	})
	return event.GetMembershipFrozen(), err
}

func matchClosedCase(id uint64) func(*apiv1.Event) bool {
	return func(event *apiv1.Event) bool { return event.GetCaseClosed().GetId() == id }
}

// GetClosedCase returns nil for a case that is open or unknown.
func (a *Archive) GetClosedCase(id protocol.CaseID) (*apiv1.Case, error) {
	event, err := a.getEventAt(encodeKey(caseTable, uint64(id)), matchClosedCase(uint64(id)))
	return event.GetCaseClosed(), err
}

// ListClosedCases lists by descending ID. An accusedID or verdict of 0 matches every case.
func (a *Archive) ListClosedCases(accusedID protocol.RelayID, verdict apiv1.Verdict, page Page) (cases []*apiv1.Case, nextCursor uint64, err error) {
	prefix := encodeKey(caseTable)
	if accusedID != 0 {
		prefix = encodeKey(caseByAccusedTable, uint64(accusedID))
	} else if verdict != apiv1.Verdict_VERDICT_UNSPECIFIED {
		prefix = encodeKey(caseByVerdictTable, uint64(verdict))
	}
	last := append(prefix[:len(prefix):len(prefix)], encodeNumbers(cmp.Or(page.Cursor, math.MaxUint64))...)
	err = a.scan(prefix, last, descending, func(key, value []byte) (bool, error) {
		if !figures.MatchesVerdict(verdict, apiv1.Verdict(decodeNumber(value, 2))) {
			return true, nil
		}
		id := decodeNumber(key, len(key)/8-1)
		if len(cases) == page.Size {
			nextCursor = id
			return false, nil
		}
		event, err := a.getEvent(value, matchClosedCase(id))
		cases = append(cases, event.GetCaseClosed())
		return true, err
	})
	return cases, nextCursor, err
}

// resolveEpochs returns the inclusive bounds of epochs, from cursorEpoch on.
func resolveEpochs(epochs *apiv1.EpochRange, cursorEpoch uint64) (first, last uint64) {
	return max(epochs.GetFirstEpoch(), cursorEpoch), cmp.Or(epochs.GetLastEpoch(), math.MaxUint64)
}

// ListEpochSummaries lists by ascending epoch.
func (a *Archive) ListEpochSummaries(epochs *apiv1.EpochRange, page Page) (summaries []*apiv1.EpochSummary, nextCursor uint64, err error) {
	first, last := resolveEpochs(epochs, page.Cursor)
	err = a.scan(encodeKey(summaryTable, first), encodeKey(summaryTable, last), ascending, func(key, value []byte) (bool, error) {
		if len(summaries) == page.Size {
			nextCursor = decodeNumber(key, 0)
			return false, nil
		}
		summary := &apiv1.EpochSummary{}
		summaries = append(summaries, summary)
		return true, summary.UnmarshalVT(value)
	})
	return summaries, nextCursor, err
}
