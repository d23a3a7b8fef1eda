package ledgersim

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/ledger/historystore"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/machinestore"
	"github.com/streamjury/streamjury/internal/ledger/member"
	"github.com/streamjury/streamjury/internal/ledger/replica"
	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/ledger/replica/storage"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// node is one machine: what outlasts a restart.
type node struct {
	// hasForged is true once the node has proposed a forged entry.
	hasForged   bool
	world       *world
	id          protocol.ReplicaID
	key         identity.PrivateKey
	member      *apiv1.LedgerMember
	disk        *disk
	clockOffset time.Duration
	// process is nil while the node is down.
	process *process
	// clone is a second process with the node's key, on a copy of its disk. It receives what reachesClone selects.
	clone        *process
	reachesClone func(sender *node) bool
	// maxRulesVersion is that of the release that the next start runs.
	maxRulesVersion uint32
	wasUpgraded     bool
	// introductions is indexed by issuer. It stands for the file of the replica's driver.
	introductions map[protocol.ReplicaID]*replicapb.Introduction
	// recordedMembership stands for the membership file, which no disk fault affects.
	recordedMembership *replicapb.Introduction

	// oldDisks are copies to roll back to.
	oldDisks []*vfs.MemFS
	// hasLostData is true from damage to the disk until the node has recovered and scrubbed its history.
	hasLostData bool
	// isRetired is true once the node is removed and switched off for good.
	isRetired bool
}

func (w *world) addNode() *node {
	id := len(w.nodes) + 1
	key := deriveKey("member", id)
	n := &node{world: w, id: protocol.ReplicaID(id), key: key, disk: newDisk(w), maxRulesVersion: w.genesis.FormatVersion, member: &apiv1.LedgerMember{
		Id: uint64(id), NodeKey: key.Public().Bytes(), KeygenKey: beacon.DeriveKeygenKey(key),
		PeerAddress: fmt.Sprintf("ledger%d.invalid:7400", id), ApiAddress: fmt.Sprintf("ledger%d.invalid:7401", id),
	}}
	w.nodes = append(w.nodes, n)
	return n
}

func (n *node) String() string {
	if n.process == nil {
		return fmt.Sprintf("\n%d: down, retired %t", n.id, n.isRetired)
	}
	last, committed, applied := n.process.core.GetIndexes()
	return fmt.Sprintf("\n%d: %+v, last %d, committed %d, applied %d", n.id, n.process.status, last, committed, applied)
}

func (n *node) isFounder() bool { return int(n.id) <= len(n.world.genesis.Members) }

// start does nothing if the node is running or retired.
func (n *node) start() {
	if n.process != nil || n.isRetired {
		return
	}
	n.world.record("start", "node", n.id)
	n.process = n.newProcess(n.disk)
	n.process.start()
}

func (n *node) newProcess(files *disk) *process {
	w := n.world
	return &process{
		world: w, node: n, disk: files, progressAtStart: w.model.progress,
		lacksActiveRules: w.model.isUpgradeStored && n.maxRulesVersion < state.MaxRulesVersion,
	}
}

func (p *process) start() {
	if err := p.open(); err != nil {
		p.handleError(err)
		return
	}
	p.world.model.checkWholeState(p)
	if p.isAbandoned {
		p.replaceAbandonedDirectory()
	}
	p.scheduleTick()
	p.scheduleRedial()
	p.scheduleScrub()
	if p.world.hasRetention() {
		p.scheduleCompaction()
	}
	p.flush()
}

func (p *process) open() (err error) {
	w, n := p.world, p.node
	files, logger := p.disk.mount(), w.logger.With("node", n.id)
	if p.store, err = storage.Open(files, replicaDirectory, w.networkID); err != nil {
		return err
	}
	if p.machine, err = machinestore.Open(machinestore.Config{Genesis: w.genesis, Directory: historyDirectory, FS: files, Curve: w.curve, Retention: w.getRetention()}); err != nil {
		return err
	}
	var stored consensus.StoredState
	if p.applier, stored, err = replica.LoadState(checkedMachine{p.machine, p}, p.store, logger); err != nil {
		return err
	}
	p.applier.OnFault = p.checkAccusation
	p.isAbandoned = stored.Lineage != nil && stored.Lineage.Id != w.model.lineageID
	p.scrubber = historystore.NewScrubber(p.machine.GetHistory())
	p.setApplied(stored.Snapshot)
	p.synced.add(stored.HardState, stored.Snapshot.Position, stored.Entries)
	var driverSeed [32]byte
	binary.LittleEndian.PutUint64(driverSeed[:], w.random.Uint64())
	p.driver = member.New(member.Config{
		DriverConfig:    machine.DriverConfig{Genesis: w.genesis, ID: n.id, NodeKey: n.key, Curve: w.curve, Random: rand.NewChaCha8(driverSeed)},
		MaxRulesVersion: n.maxRulesVersion, GetRootHash: p.machine.GetHistory().GetRootHash,
	})
	config := consensus.Config{
		ID: n.id, Key: n.key, Network: w.networkID, GenesisMembers: machinestore.ConvertMembers(w.genesis.Members), Logger: logger, MachineVersion: n.maxRulesVersion,
		RecordedMembership:    n.recordedMembership,
		SnapshotIntervalBytes: drawOne(w.scheduler, 32<<10, 128<<10, 1<<20), Random: rand.New(rand.NewPCG(w.random.Uint64(), 0)),
	}
	if w.faults.foundersNeedMemberList || w.faults.membershipChangeCount > 1 && !n.isFounder() {
		// The genesis members may all be unreachable by now, so the operator lists the current ones.
		config.SeedMembers = machinestore.ConvertMembers(beacon.ListParticipants(w.model.reference.GetBeaconState()))
	}
	p.core, err = consensus.New(config, stored)
	return err
}

// kill ends the process. Its unsynced writes stay in the page cache, and its peers see its connections close.
func (n *node) kill() {
	p := n.process
	if p == nil {
		return
	}
	n.stopProcess()
	for _, other := range n.world.listProcesses() {
		if n.world.network.canSend(p, other.node) {
			other.schedule(n.world.network.drawDelay(), func() { other.core.ReportDisconnect(n.id) })
		}
	}
}

// cutPower ends the process silently, and drops unsynced writes.
func (n *node) cutPower() {
	n.stopProcess()
	n.disk.losePower()
}

func (n *node) stopProcess() {
	if p := n.process; p != nil && p.store != nil {
		_ = p.store.Close() // This only releases the lock, as the operating system would.
	}
	n.process = nil
}
