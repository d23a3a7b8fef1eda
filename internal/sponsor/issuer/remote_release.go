package issuer

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/sponsor/withholding"
)

// countLatencyTicks covers another issuer's routine report of a count, and this one's next read of it.
const countLatencyTicks = 2 * (traffic.ReadTicks + 1)

// remoteRelease is a subscriber that has moved here from an issuer whose last known report still counts it.
type remoteRelease struct {
	slot      protocol.Slot
	weight    float64
	expiresAt protocol.Timestamp
}

// findHolderLocked returns a nil lease unless the holder of shown is counted.
func (t *audienceTable) findHolderLocked(shown *apiv1.Ticket) (*audience, *lease) {
	subscriber, err := identity.NewPublicKey(shown.GetSubscriberKey())
	a := t.audiences[protocol.StreamID(shown.GetStreamId())]
	if err != nil || a == nil || a.leases[subscriber] == nil || a.leases[subscriber].isReleased {
		return nil, nil
	}
	return a, a.leases[subscriber]
}

// releaseReplacedLeases releases each lease whose latest ticket is one of tickets. A holder that has returned has a later one.
func (t *audienceTable) releaseReplacedLeases(tickets []*apiv1.Ticket) (released []*apiv1.Ticket) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, replaced := range tickets {
		if a, held := t.findHolderLocked(replaced); held != nil && int64(held.ticketExpiresAt) == replaced.GetExpiresAtMs() {
			a.releaseLease(held)
			released = append(released, replaced)
		}
	}
	return released
}

// recordRemoteReleases takes the result of another issuer's releaseReplacedLeases.
func (t *audienceTable) recordRemoteReleases(released []*apiv1.Ticket, expiresAt protocol.Timestamp) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, replaced := range released {
		if a, held := t.findHolderLocked(replaced); held != nil {
			a.remoteReleases = append(a.remoteReleases, remoteRelease{held.slot, a.getLoadWeight(held), expiresAt})
		}
	}
}

// removeReportedReleases removes the oldest remote releases, as far as the other issuers' counts have fallen.
func (a *audience) removeReportedReleases(previousCounts, currentCounts []uint32) {
	removed := make([]float64, len(a.Positions))
	a.remoteReleases = slices.DeleteFunc(a.remoteReleases, func(release remoteRelease) bool {
		position := protocol.GetPrimaryPosition(release.slot, len(a.Positions))
		isReported := float64(getCount(currentCounts, position))+removed[position] < float64(getCount(previousCounts, position))
		removed[position] += release.weight
		return isReported
	})
}

// recordAnnouncement takes the tickets that another issuer has received.
func (t *audienceTable) recordAnnouncement(tickets []*apiv1.Ticket, isHome func(protocol.StreamID) bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, replaced := range tickets {
		if _, held := t.findHolderLocked(replaced); held != nil && isHome(protocol.StreamID(replaced.GetStreamId())) {
			held.homeTicketExpiresAt = 0
		}
	}
}

// getLoadWeight returns how much a lease adds to the load against which receipts are weighed.
func (a *audience) getLoadWeight(held *lease) float64 {
	if held.isReleased {
		return 0
	}
	return max(held.billedWeight, a.getWeight(held))
}

// subtractMoved removes from the other issuers' counts the remote releases, and the moves that are yet to be announced.
// The report of a home issuer that does not answer includes all moves since.
func (a *audience) subtractMoved(positions []withholding.PositionLoad, reported reportedTraffic) {
	movedCounts, unannouncedCounts := make([]float64, len(positions)), make([]float64, len(positions))
	for _, release := range a.remoteReleases {
		movedCounts[protocol.GetPrimaryPosition(release.slot, len(positions))] += release.weight
	}
	for _, held := range a.leases {
		position := protocol.GetPrimaryPosition(held.slot, len(positions))
		if held.movedAt > a.previousTickAt {
			movedCounts[position] += a.getLoadWeight(held)
		}
		if held.homeTicketExpiresAt > a.lastTickAt {
			unannouncedCounts[position] += a.getLoadWeight(held)
		}
	}
	for index := range positions {
		maxCount := float64(getCount(reported.nonHomeCounts, index)) + max(0, float64(getCount(reported.homeCounts, index))-unannouncedCounts[index])
		if positions[index].OtherCount = max(0, positions[index].OtherCount-movedCounts[index]); unannouncedCounts[index] > 0 {
			positions[index].OtherCount = min(positions[index].OtherCount, maxCount)
		}
	}
}
