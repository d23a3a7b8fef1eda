package consensus

import (
	"cmp"
	"fmt"

	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
)

// startPosition is where each lineage's log begins. No replica is admitted to a log that ends before it, so replicas
// without state never elect a leader among themselves.
var startPosition = Position{Term: 1, Index: 1}

// NewLineageStart describes the snapshot from which one replica starts lineage, with members as its voters.
func NewLineageStart(lineage *replicapb.Lineage, members []Member) SnapshotMetadata {
	membership := newMembership(members)
	membership.Index = startPosition.Index
	return SnapshotMetadata{Position: startPosition, Membership: membership, Lineage: lineage}
}

// IsLineageStart reports whether m describes the first snapshot of a lineage.
func (m SnapshotMetadata) IsLineageStart() bool {
	return m.Lineage != nil && m.Position == startPosition
}

// isEmpty is true until a replica without stored state is admitted. Its lineage is provisional until then.
func (c *Core) isEmpty() bool { return c.hardState.Term == 0 }

func (c *Core) isOfOtherLineage(envelope *replicapb.Envelope) bool {
	return !c.isEmpty() && !envelope.IsEmpty && envelope.LineageId != c.lineage.GetId()
}

// followLineage makes an empty replica follow the newest lineage that it hears from. It returns false for a report of
// any other lineage.
func (c *Core) followLineage(report *replicapb.Report) bool {
	if report.Term == 0 {
		return true
	}
	order := compareLineages(report.Lineage, c.lineage)
	if order != 0 {
		if isSilent := c.tickCount-c.lineageHeardTick > electionTicks; !c.isEmpty() || order < 0 && !isSilent {
			return false
		}
		c.lineage = report.Lineage
		c.membership.reported, c.membership.pending, c.membership.isPeerSetStale = nil, nil, true
		clear(c.recovery.witnesses)
		c.startRound()
	}
	c.lineageHeardTick = c.tickCount
	return true
}

// compareLineages orders them by age. nil is the oldest.
func compareLineages(a, b *replicapb.Lineage) int {
	return cmp.Or(cmp.Compare(a.GetStartedAtMs(), b.GetStartedAtMs()), cmp.Compare(a.GetId(), b.GetId()))
}

func describeLineage(lineage *replicapb.Lineage) string {
	if lineage.GetId() == 0 {
		return "the unnamed first lineage"
	}
	return fmt.Sprintf("lineage %s (%016x)", lineage.Name, lineage.Id)
}
