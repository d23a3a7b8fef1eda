package ticket

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// FirstBatchLimit is that of a chain's first stage.
const FirstBatchLimit = 48

// batchLimits are those of every subscription's limited tickets. Half of the first holds six times the mean window of a
// fresh sample, and half of the last twice a jury seat's whole budget.
var batchLimits = [...]uint32{FirstBatchLimit, 192, 768, 3072}

// GetBatchLimitAt returns the batches that relayID sends for a ticket with batchLimit that names namedRelayID, or 0 for no
// limit. One batch lets any other relay of the stream be the control of an outage.
func GetBatchLimitAt(relayID, namedRelayID, batchLimit uint32) uint32 {
	if relayID != namedRelayID {
		return min(batchLimit, 1)
	}
	return batchLimit
}

// getCoveredBatches leaves half of batchLimit for the batches that pass a renewal, or that a broken connection loses.
func getCoveredBatches(batchLimit uint32) uint64 { return uint64(batchLimit / 2) }

// ListBatchLimits returns the limits of the tickets that a subscription shows while its stream advances by batchCount
// batches, and whether they suffice. The caller must not modify them.
func ListBatchLimits(batchCount uint32) (limits []uint32, isCovered bool) {
	for index, limit := range batchLimits {
		if getCoveredBatches(limit) >= uint64(batchCount) {
			return batchLimits[:index+1], true
		}
	}
	return batchLimits[:], false
}

// Series selects the ticket that a subscription shows its primary relay. Subscribers and auditors share it. Only the
// publisher's signed progress moves it, so a relay cannot find out early whether another ticket follows.
type Series struct {
	// Tickets are the remaining ones, with ascending limits. The last may be unlimited.
	Tickets    []*apiv1.Ticket
	latest     wire.Header
	batchCount uint64
}

// GetTicket returns nil once the last ticket is used up.
func (s *Series) GetTicket() *apiv1.Ticket {
	if len(s.Tickets) == 0 {
		return nil
	}
	return s.Tickets[0]
}

// ObserveHeader takes the header of a verified frame or head proof, or the zero Header, and reports whether the result
// of GetTicket has changed.
func (s *Series) ObserveHeader(header wire.Header) (hasChanged bool) {
	if s.GetTicket().GetBatchLimit() == 0 || !header.IsAfter(s.latest) {
		return false
	}
	if header.GetRun() == s.latest.GetRun() {
		s.batchCount += countRunBatches(header) - countRunBatches(s.latest)
	} else if s.latest.RunID != 0 {
		s.batchCount += countRunBatches(header)
	}
	for s.latest = header; s.GetTicket().GetBatchLimit() > 0 && s.batchCount >= getCoveredBatches(s.GetTicket().GetBatchLimit()); hasChanged = true {
		s.Tickets = s.Tickets[1:]
	}
	return hasChanged
}

func countRunBatches(header wire.Header) uint64 {
	return uint64(header.BatchNumber) - 1 + uint64(min(header.MessageCount, 1))
}
