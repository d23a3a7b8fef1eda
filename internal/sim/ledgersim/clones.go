package ledgersim

import (
	"time"
)

// findRecipient returns the process that sender reaches at the node's address, or nil.
func (n *node) findRecipient(sender *node) *process {
	if n.clone != nil && n.reachesClone(sender) {
		return n.clone
	}
	return n.process
}

// startClone reports whether it has started one. Each of the two disks then lacks what the other process does, so the
// node counts as one that has lost data.
func (f *faultInjector) startClone(n *node, reachesClone func(sender *node) bool) bool {
	if n.process == nil || n.process.isAbandoned || n.clone != nil || !f.mayLoseData(n) {
		return false
	}
	f.world.record("clone", "node", n.id)
	n.hasLostData, n.reachesClone = true, reachesClone
	n.clone = n.newProcess(&disk{world: f.world, files: n.disk.copyFiles()})
	n.clone.start()
	return true
}

func (n *node) endClone() {
	if n.clone != nil && n.process != nil {
		n.process.cloneGeneration = max(n.process.cloneGeneration, n.clone.activeGeneration)
	}
	n.clone = nil
}

// cloneNode runs two processes with one key at once. Each peer reaches one of them, and hears from both.
func (f *faultInjector) cloneNode() {
	n, reachingSenders := f.drawTargetNode(), f.world.random.Uint64()|f.world.random.Uint64()
	if f.startClone(n, func(sender *node) bool { return reachingSenders>>(sender.id%64)&1 == 1 }) {
		f.world.schedule(f.world.drawDuration(0, 5*time.Second), n.endClone)
	}
}

// resumeSupersededOriginal pauses the leader while its clone commits entries without a lagging minority. The original
// then resumes and reaches only that minority, with which it could form a quorum that lacks those entries.
func (f *faultInjector) resumeSupersededOriginal() {
	original, lagging, _ := f.splitFollowers()
	if original == nil || !f.startClone(original.node, func(*node) bool { return true }) {
		return
	}
	const recoveryTime, lagTime = 1500 * time.Millisecond, 1500 * time.Millisecond
	original.pausedUntil = max(original.pausedUntil, f.world.now+recoveryTime+lagTime)
	f.scheduleFault(recoveryTime, func() { f.separateNodes(lagging, lagTime) })
	f.world.schedule(recoveryTime+lagTime, original.node.endClone)
	f.scheduleFault(recoveryTime+lagTime, func() { f.separateNodes(append(lagging, original.node), 3*time.Second) })
}
