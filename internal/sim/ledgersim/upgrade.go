package ledgersim

import (
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// A node of an old release is the current code with a lower declared rules version. test/upgrade runs the real one.

// scheduleUpgrade restarts one node after another on the newest release. Meanwhile the admin keeps asking any node to
// activate the newest rules.
func (f *faultInjector) scheduleUpgrade() {
	w := f.world
	w.scheduleRepeatedly(1500*time.Millisecond, func() bool {
		if !f.mayInject() {
			return !f.isStopped
		}
		nodes := f.listNodes()
		if index := slices.IndexFunc(nodes, func(n *node) bool { return n.maxRulesVersion < state.MaxRulesVersion }); index >= 0 {
			w.record("node upgraded", "node", nodes[index].id)
			nodes[index].maxRulesVersion, nodes[index].wasUpgraded = state.MaxRulesVersion, true
			f.crash(nodes[index])
		}
		f.requestActivation()
		m := w.model
		m.isUpgradeStored = m.isUpgradeStored || m.upgradeIndex > 0 && f.isLedgerSettled() &&
			!slices.ContainsFunc(w.listMembers(), func(n *node) bool { return min(n.process.synced.commit, n.process.appliedIndex) < m.upgradeIndex })
		return true
	})
}

func (f *faultInjector) requestActivation() {
	w, p := f.world, f.drawTargetNode().process
	if p == nil || w.model.upgradeIndex > 0 || !p.driver.GetStatus().IsConfirmed || p.driver.GetStatus().CheckRulesSupport(state.MaxRulesVersion) != nil {
		return
	}
	for _, n := range w.listMembers() {
		if n.maxRulesVersion < state.MaxRulesVersion && !n.wasUpgraded {
			w.fail("rules", "node %d accepts an activation, but member %d has never run a release with those rules", p.node.id, n.id)
		}
	}
	w.record("rules activation")
	w.workload.submit(w.workload.admin, transaction.NewBody(&apiv1.ActivateRules{Version: state.MaxRulesVersion}), nil)
}

// downgradeNode restarts a node on the old release, before or after the activation.
func (f *faultInjector) downgradeNode() {
	if n := f.drawTargetNode(); n.maxRulesVersion == state.MaxRulesVersion && f.world.genesis.FormatVersion < state.MaxRulesVersion && f.mayLoseData(n) {
		f.world.record("node downgraded", "node", n.id)
		n.maxRulesVersion, n.wasUpgraded, n.hasLostData = f.world.genesis.FormatVersion, true, true
		f.crash(n)
	}
}
