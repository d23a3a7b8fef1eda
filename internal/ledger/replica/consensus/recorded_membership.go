package consensus

import (
	"fmt"
	"maps"
	"slices"

	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
)

// Founders on old disks that no newer member reaches have the same logs as a ledger that never grew. Only state that was
// not rolled back with a log distinguishes them, so each replica records its newest committed membership elsewhere.

func (c *Core) flushRecordedMembership() {
	recorded, index := c.membership.recorded, c.membership.committed.Index
	if c.recovery.isAdmitted && (recorded == nil || recorded.Lineage.GetId() != c.lineage.GetId() || recorded.MembershipIndex < index) {
		c.membership.recorded = &replicapb.Introduction{Lineage: c.lineage, MembershipIndex: index}
		c.output.RecordedMembership = c.membership.recorded
	}
}

// describeForgottenMembership returns "" unless a reporter of the current round has recorded a membership that no
// reporter's log holds. It compares with the logs' last memberships, because the stored commit indexes may lag.
func (c *Core) describeForgottenMembership(floor Position) string {
	reports := c.recovery.reports
	for _, id := range slices.Sorted(maps.Keys(reports)) {
		recorded := reports[id].RecordedMembership
		// A lineage that has just been started replaces every other, whatever clock dated them.
		if recorded == nil || floor == startPosition && recorded.Lineage.GetId() != c.lineage.GetId() {
			continue
		}
		isHeld := func(report *replicapb.Report) bool { return !c.isNewerThan(recorded, report.LastMembership) }
		if !slices.ContainsFunc(slices.Collect(maps.Values(reports)), isHeld) {
			return fmt.Sprintf("the membership file of member %d names index %d of %s, which the voters' data directories predate: "+
				"connect the newer members, or run 'ledger salvage' and 'ledger restore'", id, recorded.MembershipIndex, describeLineage(recorded.Lineage))
		}
	}
	return ""
}
