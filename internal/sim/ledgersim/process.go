package ledgersim

import (
	"errors"
	"slices"
	"syscall"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/historystore"
	"github.com/streamjury/streamjury/internal/ledger/machinestore"
	"github.com/streamjury/streamjury/internal/ledger/member"
	"github.com/streamjury/streamjury/internal/ledger/replica"
	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/ledger/replica/storage"
	"github.com/streamjury/streamjury/internal/protocol"
)

// process is one incarnation of a node. It does with events what replica.Replica does with goroutines.
type process struct {
	world    *world
	node     *node
	disk     *disk
	store    *storage.Store
	machine  *machinestore.Machine
	applier  *replica.Applier
	core     *consensus.Core
	driver   *member.Core
	peers    []consensus.Member
	voterIDs []protocol.ReplicaID
	status   consensus.Status

	writes []consensus.Write
	tasks  []consensus.Task
	// unsavedCaptures each write one snapshot that was captured earlier.
	unsavedCaptures []func()

	isWriting, isApplying, isCatchingUp bool
	// isDriverStepDue is set when an input of the driver has changed.
	isDriverStepDue bool
	driverStepAt    time.Duration
	pausedUntil     time.Duration

	scrubber   *historystore.Scrubber
	isScrubbed bool

	// isAbandoned and lacksActiveRules each mean that the process must take no part in consensus.
	isAbandoned, lacksActiveRules bool
	// activeGeneration is that of the last Raft message sent, and cloneGeneration the same for a clone that has ended.
	activeGeneration, cloneGeneration uint64

	progressAtStart progress
	synced          syncedState
	// appliedIndex is the index of the last applied entry that holds commands.
	appliedIndex uint64
	membership   *replicapb.Membership
}

// schedule runs input after delay, unless the process has ended by then.
func (p *process) schedule(delay time.Duration, input func()) {
	p.world.schedule(delay, func() { p.runNow(input) })
}

// runNow runs input, or defers it while the process is paused. Flushing only most of the time lets several inputs
// reach the core in one turn, as they do under load.
func (p *process) runNow(input func()) {
	switch {
	case !p.isRunning():
	case p.world.now < p.pausedUntil:
		p.schedule(p.pausedUntil-p.world.now, input)
	default:
		if input(); p.isRunning() && p.world.drawChance(0.9) {
			p.flush()
		} else {
			p.schedule(p.world.drawDuration(0, 5*time.Millisecond), func() {})
		}
	}
}

func (p *process) isRunning() bool { return p.node.process == p || p.node.clone == p }

func (p *process) scheduleTick() {
	p.schedule(p.world.drawDuration(consensus.TickInterval*9/10, consensus.TickInterval*11/10), func() {
		p.core.Tick()
		p.scheduleTick()
	})
}

func (p *process) receive(envelope *replicapb.Envelope) {
	from, isOwnLineage := protocol.ReplicaID(envelope.From), envelope.LineageId == p.status.LineageID
	if direct := envelope.GetDirect(); direct != nil {
		if isOwnLineage {
			repair, err := p.driver.Receive(p.world.now, from, direct)
			p.world.requireNoError(err)
			p.isDriverStepDue = true
			p.handleRepair(from, repair)
		}
		return
	}
	if introduction := envelope.GetIntroduction(); introduction != nil && isOwnLineage {
		p.node.keepIntroduction(introduction)
	}
	p.world.requireNoError(p.core.Step(envelope))
}

func (p *process) flush() {
	p.stepDriver()
	output := p.core.Flush()
	if output.ForkReason != "" && !p.isAbandoned {
		p.world.fail("lineage", "node %d: %s", p.node.id, output.ForkReason)
	}
	if output.RecordedMembership != nil {
		p.node.recordedMembership = output.RecordedMembership
	}
	if output.Peers != nil {
		p.peers, p.voterIDs = output.Peers, output.VoterIDs
	}
	for _, envelope := range output.Envelopes {
		if encoded := envelope.GetRaft(); encoded != nil {
			p.world.model.checkMessage(p, encoded)
			p.activeGeneration = envelope.Generation
		}
		p.world.network.send(p, envelope)
	}
	p.writes, p.tasks = append(p.writes, output.Writes...), append(p.tasks, output.Tasks...)
	p.startWriting()
	p.startApplying()
	if status := p.core.GetStatus(); status != p.status {
		if p.status.IsRecovered && !status.IsRecovered {
			p.world.record("process superseded", "node", p.node.id)
		}
		p.status, p.isDriverStepDue = status, true
		p.world.model.checkStatus(p)
	}
	if p.status.Leader == p.node.id {
		clear(p.world.model.openVotes)
	}
	if p.status.IsRecovered && p.isScrubbed && p.node.clone == nil && p.activeGeneration > p.cloneGeneration {
		p.node.hasLostData = false
	}
	for _, offer := range output.SnapshotOffers {
		p.sendSnapshot(offer)
	}
}

func (p *process) stepDriver() {
	w := p.world
	if !p.status.IsRecovered || w.isQuiescing || !p.isDriverStepDue && w.now < p.driverStepAt {
		return
	}
	ledger := p.machine.GetMachine()
	rootHash := ledger.GetRootHash()
	actions, err := p.driver.Step(member.Input{
		WallClock: w.getTrueTime().Add(p.node.clockOffset + w.faults.sharedClockOffset), Uptime: w.now, View: ledger.GetView(),
		Head: &apiv1.HistoryHead{RecordCount: ledger.GetRecordCount(), RootHash: rootHash[:]}, AppliedIndex: p.appliedIndex,
		IsLeader: p.status.IsLeader, VoterIDs: p.voterIDs,
	})
	w.requireNoError(err)
	if equivocation := p.driver.GetStatus().Equivocation; equivocation != nil {
		w.fail("agreement", "node %d holds two signed checkpoints of round %d", p.node.id, equivocation.Round)
	}
	p.isDriverStepDue, p.driverStepAt = false, w.now+actions.Timeout
	for _, command := range actions.Proposals {
		p.propose(command, func(error) {})
	}
	if actions.Broadcast != nil {
		w.model.checkShares(p, actions.Broadcast)
		for _, peer := range p.peers {
			p.sendDirect(peer.ID, actions.Broadcast)
		}
	}
}

func (p *process) sendDirect(to protocol.ReplicaID, payload []byte) {
	p.world.network.send(p, &replicapb.Envelope{
		From: uint64(p.node.id), To: uint64(to), LineageId: p.status.LineageID, Body: &replicapb.Envelope_Direct{Direct: payload},
	})
}

// propose calls done unless the process ends first.
func (p *process) propose(command []byte, done func(error)) {
	checkOutcome := p.world.model.beginProposal(p, command)
	p.core.Propose(consensus.Proposal{Command: command, Done: func(result any, err error) {
		if err != nil && !errors.Is(err, replica.ErrUnavailable) && !errors.Is(err, replica.ErrStopped) {
			p.world.requireNoError(err)
		}
		checkOutcome(result, err)
		done(err)
	}})
}

func (p *process) startWriting() {
	if p.isWriting || len(p.writes) == 0 {
		return
	}
	writes := p.writes
	p.writes, p.isWriting = nil, true
	p.schedule(p.world.faults.drawDiskDelay(), func() {
		if err := p.store.Write(writes); err != nil {
			p.handleError(err)
			return
		}
		p.isWriting = false
		p.synced.addWrites(writes)
		p.core.ReportWritten(len(writes))
	})
}

func (p *process) startApplying() {
	if p.isApplying || len(p.tasks) == 0 {
		return
	}
	task := p.tasks[0]
	p.tasks, p.isApplying = p.tasks[1:], true
	p.schedule(p.world.faults.drawDiskDelay()/4, func() {
		for task.Restore && len(p.unsavedCaptures) > 0 && p.isRunning() {
			p.saveOldestCapture()
		}
		if !p.isRunning() {
			return
		}
		if err := p.applier.RunTask(task); err != nil {
			p.handleError(err)
			return
		}
		p.isApplying, p.isDriverStepDue = false, true
		p.setApplied(task.After)
		p.core.ReportApplied(p.machine.GetRequirements())
		if task.Restore {
			p.world.record("snapshot installed", "node", p.node.id, "index", task.After.Position.Index)
			p.world.model.checkWholeState(p)
		}
		if p.applier.StartLocalSnapshot() {
			p.saveLocalSnapshot()
		}
	})
}

func (p *process) setApplied(applied consensus.SnapshotMetadata) {
	p.appliedIndex, p.membership = p.world.model.findEntry(applied.Position.Index).index, applied.Membership
	if progress := &p.world.model.progress; !p.isAbandoned && progress.applied.IsBefore(applied.Position) {
		progress.applied = applied.Position
	}
}

// hasFinalMembership reports whether the process has recovered and its voters are exactly the ledger's members.
func (p *process) hasFinalMembership() bool {
	if p.membership == nil {
		return false
	}
	return p.status.IsRecovered && slices.EqualFunc(p.membership.Members, p.world.listMembers(),
		func(member *replicapb.Member, n *node) bool { return member.Id == uint64(n.id) && !member.IsLearner })
}

// handleError stops the process, as Replica does on any error of its storage.
func (p *process) handleError(err error) {
	if !p.disk.hasFailed && (!p.disk.hasReadFailed || !errors.Is(err, syscall.EIO)) {
		p.world.fail("no unexpected error", "node %d: %v", p.node.id, err)
	}
	p.world.record("stop after disk failure", "node", p.node.id, "error", err)
	p.world.faults.crash(p.node)
}

// checkedMachine shows every applied entry to the model.
type checkedMachine struct {
	*machinestore.Machine
	process *process
}

func (m checkedMachine) Apply(index uint64, commands [][]byte) ([]any, error) {
	if m.process.isAbandoned {
		return m.Machine.Apply(index, commands)
	}
	m.process.world.model.observeEntry(m.process, index, commands)
	results, err := m.Machine.Apply(index, commands)
	if err == nil {
		m.process.appliedIndex = index
		m.process.world.model.checkHistory(m.process)
	}
	return results, err
}
