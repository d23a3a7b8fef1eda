package ledgersim

import (
	"encoding/binary"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/streamjury/streamjury/internal/ledger/state"
)

// maxClockSkew bounds every node's clock error but that of the one node whose clock jumps freely.
const maxClockSkew = 2 * time.Second

// faultInjector injects any fault at any time, within two bounds: at most a minority of the members has lost data
// and not recovered yet, and only one node's clock is ever far off.
type faultInjector struct {
	world     *world
	isStopped bool
	// isExclusiveFaultActive, unless nil, holds back every other fault while it returns true.
	isExclusiveFaultActive func() bool
	// enabled is this run's share of the fault kinds. Leaving some out makes the rest more frequent.
	enabled           []func()
	maxDowntime       time.Duration
	maxDiskDelay      time.Duration
	stallProbability  float64
	freeClockNode     *node
	smallestVoterSet  int
	partitionCount    int
	isChangingMembers bool

	membershipChangeCount  int
	foundersNeedMemberList bool
	// onlyGrows restricts the changes of this run to additions.
	onlyGrows bool
	// damagedRecords holds the indexes that latent damage has hit. None is hit on two nodes.
	damagedRecords map[uint64]bool
	// sharedClockOffset is added to every clock. sharedStepTime is the total time for which it was not 0.
	sharedClockOffset, sharedStepTime time.Duration
	// separatedSide lists the nodes that the current partition cuts off from the rest in both directions.
	separatedSide []*node
}

func newFaultInjector(w *world) *faultInjector {
	f := &faultInjector{
		world:            w,
		maxDowntime:      drawOne(w.scheduler, 200*time.Millisecond, 2*time.Second, 6*time.Second),
		maxDiskDelay:     drawOne(w.scheduler, time.Millisecond, 10*time.Millisecond, 100*time.Millisecond),
		stallProbability: drawOne(w.scheduler, 0, 0.001),
		freeClockNode:    drawOne(w.scheduler, w.nodes...),
		smallestVoterSet: len(w.nodes),
		onlyGrows:        len(w.nodes) == minMemberCount && w.drawChance(0.4),
		damagedRecords:   map[uint64]bool{},
	}
	for _, fault := range []func(){
		f.crashOneNode, f.crashSeveralNodes, f.cutAllPower, f.pauseNode, f.failDisk, f.damageOneDisk, f.damageOneDisk,
		f.damageDisksAndCrashLeader, f.pairFormerLeaderWithDamagedNodes, f.partitionNetwork, f.partitionNetwork, f.jumpClock, f.changeMembers,
		f.restoreLedger, f.cloneNode, f.resumeSupersededOriginal, f.damageOldHistory, f.stepAllClocks, f.downgradeNode, f.forgeEntries,
	} {
		if w.drawChance(0.7) {
			f.enabled = append(f.enabled, fault)
		}
	}
	if w.hasRetention() {
		f.enabled = append(f.enabled, f.failReads, f.failReads, f.failReads)
	}
	f.scheduleUpgrade()
	if f.onlyGrows {
		f.scheduleGrowth()
	}
	w.scheduleRepeatedly(drawOne(w.scheduler, 500*time.Millisecond, 1500*time.Millisecond, 4*time.Second), func() bool {
		if f.mayInject() && len(f.enabled) > 0 {
			f.copyOneDisk()
			f.retireRemovedNodes()
			drawOne(w.scheduler, f.enabled...)()
		}
		return !f.isStopped
	})
	return f
}

func (f *faultInjector) mayInject() bool {
	if f.isExclusiveFaultActive != nil && !f.isExclusiveFaultActive() {
		f.isExclusiveFaultActive = nil
	}
	return !f.isStopped && f.isExclusiveFaultActive == nil
}

// isLedgerSettled reports whether every member runs, has lost nothing, and has stored the final membership.
func (f *faultInjector) isLedgerSettled() bool {
	return !f.isChangingMembers && !slices.ContainsFunc(f.world.listMembers(), func(n *node) bool {
		return n.hasLostData || n.process == nil || !n.process.hasFinalMembership() || n.process.synced.commit < n.process.membership.Index
	})
}

// startExclusiveFault ends the other faults, and injects no further one while isActive returns true.
func (f *faultInjector) startExclusiveFault(isActive func() bool) {
	f.isExclusiveFaultActive = isActive
	f.partitionCount++
	f.world.network.isBlocked, f.separatedSide = nil, nil
	for _, n := range f.world.nodes {
		n.disk.writesUntilFailure, n.disk.readFault = 0, nil
	}
}

// mayStartExclusiveFault is false while an earlier fault would outlast startExclusiveFault.
func (f *faultInjector) mayStartExclusiveFault() bool {
	return f.isLedgerSettled() && !slices.ContainsFunc(f.world.listMembers(), func(n *node) bool {
		return n.disk.hasFailed || n.process.pausedUntil > f.world.now || !n.process.driver.GetStatus().IsConfirmed
	})
}

// stop ends every fault. The nodes keep whatever state their disks are in.
func (f *faultInjector) stop() {
	f.world.record("faults end")
	f.isStopped, f.stallProbability, f.separatedSide = true, 0, nil
	f.partitionCount++
	f.world.network.heal()
	for _, n := range f.world.nodes {
		n.disk.writesUntilFailure, n.disk.readFault, n.clockOffset = 0, nil, 0
		n.endClone()
		if n.disk.hasFailed || n.maxRulesVersion < state.MaxRulesVersion {
			n.kill()
		}
		n.maxRulesVersion = state.MaxRulesVersion
		n.start()
	}
}

func (f *faultInjector) drawDiskDelay() time.Duration {
	if f.world.drawChance(f.stallProbability) {
		return f.world.drawDuration(time.Second, 4*time.Second)
	}
	return f.world.drawDuration(0, f.maxDiskDelay)
}

// drawTargetNode prefers the leader.
func (f *faultInjector) drawTargetNode() *node {
	if leader := f.world.findLeader(); leader != nil && f.world.drawChance(0.35) {
		return leader.node
	}
	return drawOne(f.world.scheduler, f.listNodes()...)
}

func (f *faultInjector) listNodes() []*node {
	return slices.DeleteFunc(slices.Clone(f.world.nodes), func(n *node) bool { return n.isRetired })
}

// crash kills a node or cuts its power, and starts it again later.
func (f *faultInjector) crash(n *node) {
	if f.world.drawChance(0.5) {
		f.world.record("kill", "node", n.id)
		n.kill()
	} else {
		f.world.record("power loss", "node", n.id)
		n.cutPower()
	}
	f.scheduleStart(n)
}

func (f *faultInjector) scheduleStart(n *node) {
	f.world.schedule(f.world.drawDuration(0, f.maxDowntime), n.start)
}

func (f *faultInjector) crashOneNode() { f.crash(f.drawTargetNode()) }

func (f *faultInjector) crashSeveralNodes() {
	for _, n := range f.listNodes() {
		if f.world.drawChance(0.4) {
			f.crash(n)
		}
	}
}

func (f *faultInjector) cutAllPower() {
	if !f.world.drawChance(0.5) {
		return
	}
	f.world.record("power loss on all nodes")
	var outage time.Duration
	if f.world.drawChance(0.1) {
		f.world.record("outage of three epochs")
		outage = 3 * epochLength
	}
	for _, n := range f.listNodes() {
		n.cutPower()
		f.world.schedule(outage, func() { f.scheduleStart(n) })
	}
	for f.world.drawChance(0.5) {
		f.damageOneDisk()
	}
}

func (f *faultInjector) pauseNode() {
	if p := f.drawTargetNode().process; p != nil {
		p.pausedUntil = max(p.pausedUntil, f.world.now+f.world.drawDuration(0, 5*time.Second))
		f.world.record("pause", "node", p.node.id, "until", p.pausedUntil)
	}
}

// failDisk makes one of the node's next write operations fail, which also stops it at that point of its protocol.
func (f *faultInjector) failDisk() {
	f.drawTargetNode().disk.writesUntilFailure = 1 + f.world.random.IntN(60)
}

func (f *faultInjector) copyOneDisk() {
	n := f.drawTargetNode()
	n.oldDisks = append(n.oldDisks, n.disk.copyFiles())
}

func (f *faultInjector) countNodesWithLostData() (count int) {
	for _, n := range f.listNodes() {
		if n.hasLostData {
			count++
		}
	}
	return count
}

func (f *faultInjector) getMinoritySize() int { return (f.smallestVoterSet - 1) / 2 }

func (f *faultInjector) mayLoseData(n *node) bool {
	return f.countNodesWithLostData() < f.getMinoritySize() || n.hasLostData && f.countNodesWithLostData() == f.getMinoritySize()
}

func (f *faultInjector) damageOneDisk() { f.damageDisk(f.drawTargetNode()) }

func (f *faultInjector) damageDisk(n *node) {
	w := f.world
	if !f.mayLoseData(n) {
		return
	}
	f.crash(n)
	n.hasLostData, n.introductions = true, nil
	switch kind := w.random.IntN(3); {
	case kind == 0 && len(n.oldDisks) > 0:
		w.record("disk rolled back", "node", n.id)
		n.disk.rollBack(drawOne(w.scheduler, n.oldDisks...))
	case kind == 1:
		w.record("disk corrupted", "node", n.id)
		n.disk.corruptFile()
	default:
		w.record("disk wiped", "node", n.id)
		n.disk = newDisk(w)
	}
}

func (f *faultInjector) partitionNetwork() {
	w := f.world
	duration := w.drawDuration(100*time.Millisecond, 6*time.Second)
	side := []*node{f.drawTargetNode()}
	for _, n := range f.listNodes() {
		if n != side[0] && w.drawChance(0.25) {
			side = append(side, n)
		}
	}
	switch w.random.IntN(4) {
	case 0:
		isOutbound := w.drawChance(0.5)
		f.startPartition("one-way partition", duration, func(from, to *node) bool {
			return slices.Contains(side, from) == isOutbound && slices.Contains(side, to) != isOutbound
		})
	case 1:
		cutLinks := w.random.Uint64() & w.random.Uint64()
		f.startPartition("partial partition", duration, func(from, to *node) bool { return cutLinks>>((from.id*8+to.id)%64)&1 == 1 })
	default:
		f.separateNodes(side, duration)
	}
}

func (f *faultInjector) separateNodes(side []*node, duration time.Duration) {
	f.startPartition("partition", duration, func(from, to *node) bool { return slices.Contains(side, from) != slices.Contains(side, to) })
	f.world.logger.Info("sim: partition side", "nodes", side)
	f.separatedSide = side
}

func (f *faultInjector) startPartition(name string, duration time.Duration, isBlocked func(from, to *node) bool) {
	f.world.record(name, "duration", duration)
	f.partitionCount++
	f.world.network.isBlocked, f.separatedSide = isBlocked, nil
	partitionNumber := f.partitionCount
	f.world.schedule(duration, func() {
		if f.partitionCount == partitionNumber {
			f.partitionCount++
			f.world.network.isBlocked, f.separatedSide = nil, nil
		}
	})
}

func (f *faultInjector) jumpClock() {
	n, limit := f.drawTargetNode(), maxClockSkew
	if n == f.freeClockNode {
		limit = time.Hour
	}
	n.clockOffset = f.world.drawDuration(-limit, limit)
	f.world.record("clock jump", "node", n.id, "offset", n.clockOffset)
}

// stepAllClocks is a wrong time server. A node that starts meanwhile has no earlier reading, so none does.
func (f *faultInjector) stepAllClocks() {
	if !f.mayStartExclusiveFault() {
		return
	}
	duration := f.world.drawDuration(time.Second, 3*time.Second)
	f.sharedClockOffset = drawOne(f.world.scheduler, 24*time.Hour, -24*time.Hour)
	f.sharedStepTime += duration
	f.world.record("step of all clocks", "offset", f.sharedClockOffset)
	f.startExclusiveFault(func() bool { return f.sharedClockOffset != 0 })
	f.world.schedule(duration, func() { f.sharedClockOffset = 0 })
}

// damageOldHistory alters a different record or hash on every member, which no node notices by itself.
func (f *faultInjector) damageOldHistory() {
	w := f.world
	if !f.mayStartExclusiveFault() {
		return
	}
	recordCount := w.model.reference.GetRecordCount()
	for _, n := range w.listMembers() {
		recordCount = min(recordCount, n.process.machine.GetHistory().GetRecordCount())
	}
	for _, n := range w.listMembers() {
		// The hash of a record with an odd index is never the one that a start depends on.
		index := w.random.Uint64N(recordCount) | 1
		if index >= recordCount || f.damagedRecords[index] || n.disk.hasSegments() || n.process.machine.GetHistory().Sync() != nil {
			continue
		}
		f.damagedRecords[index] = true
		w.record("latent damage", "node", n.id, "index", index)
		if w.drawChance(0.3) {
			n.disk.flipBit(historyDirectory+"/hashes", tlog.StoredHashIndex(0, int64(index))*tlog.HashSize)
			continue
		}
		offsets, err := readFile(n.disk.files, historyDirectory+"/offsets")
		w.requireNoError(err)
		n.disk.flipBit(historyDirectory+"/records", int64(binary.BigEndian.Uint64(offsets[8*index:]))-1-w.random.Int64N(6))
	}
}
