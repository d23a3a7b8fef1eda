package ledgersim

import (
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
)

const minMemberCount = 3

// changeMembers adds, removes or replaces a member with the admin's transaction. It does not wait for the
// key rotation or the Raft changes of an earlier one.
func (f *faultInjector) changeMembers() {
	w := f.world
	if f.isChangingMembers || w.model.reference.GetBeaconState().Active == nil {
		return
	}
	members := w.model.reference.GetState().GetLedgerMembers()
	isAdding, isRemoving := w.drawChance(0.7), w.drawChance(0.7)
	remainingCount := len(members) - 1
	if !isAdding && (remainingCount < minMemberCount || f.countNodesWithLostData() > (remainingCount-1)/2) {
		isAdding = true
	}
	change := new(apiv1.ChangeLedgerMembers)
	if isRemoving || !isAdding || len(members) >= genesis.MaxInitialMembers {
		change.RemoveId = drawOne(w.scheduler, members...).Id
	}
	if isAdding {
		added := w.addNode()
		change.Add = added.member
		w.schedule(w.drawDuration(0, 3*time.Second), added.start)
	} else {
		f.smallestVoterSet = min(f.smallestVoterSet, remainingCount)
	}
	f.isChangingMembers = true
	f.membershipChangeCount++
	w.record("membership change", "add", change.Add.GetId(), "remove", change.RemoveId)
	body := &apiv1.TransactionBody{Action: &apiv1.TransactionBody_ChangeLedgerMembers{ChangeLedgerMembers: change}}
	w.workload.submit(w.workload.admin, body, func() { f.isChangingMembers = false })
}

// retireRemovedNodes switches off a removed node once every member has applied a membership without it.
func (f *faultInjector) retireRemovedNodes() {
	members := f.world.listMembers()
	for _, candidate := range f.listNodes() {
		isStillKnown := slices.ContainsFunc(members, func(n *node) bool {
			return n == candidate || n.process == nil || !n.process.hasFinalMembership() || len(n.process.writes) > 0 || n.process.isWriting
		})
		if !isStillKnown && !f.isChangingMembers {
			f.world.record("member retired", "node", candidate.id)
			candidate.kill()
			candidate.isRetired = true
		}
	}
}
