package consensus

import (
	"fmt"
	"log/slog"
	"math/rand/v2"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// Config configures a Core. Every field but SeedMembers, LostMemberIDs and RecordedMembership is required.
type Config struct {
	ID             protocol.ReplicaID
	Key            identity.PrivateKey
	Network        protocol.NetworkID
	GenesisMembers []Member
	// SeedMembers are contacted in addition to the known members, and override their addresses.
	SeedMembers []Member
	// LostMemberIDs are voters for which recovery does not wait. Each counts as a replica that has lost its data.
	LostMemberIDs []protocol.ReplicaID
	// RecordedMembership is the last Output.RecordedMembership of an earlier process, which StoredState may predate.
	RecordedMembership *replicapb.Introduction
	// MachineVersion is the highest state machine version that this replica implements.
	MachineVersion        uint32
	SnapshotIntervalBytes int
	// Random supplies the incarnation and election timeouts. It must differ on every start.
	Random *rand.Rand
	Logger *slog.Logger
}

// Core is one process of a replica. It is not safe for concurrent use. After any number of inputs the
// driver calls Flush and performs the Output.
type Core struct {
	config Config
	id     uint64
	claim
	claimSignature []byte

	node      *raft.RawNode
	log       *memoryLog
	peers     map[uint64]*peerState
	tickCount uint64
	output    Output

	// lineage is nil for a log that format version 1 started. lineageHeardTick dates its last report.
	lineage          *replicapb.Lineage
	lineageHeardTick uint64

	// hardState, leader and role are the Raft node's values as of the last drainRaft.
	hardState HardState
	leader    uint64
	role      raft.StateType

	election   electionState
	trust      trustState
	recovery   recoveryState
	membership membershipState
	writes     writeState
	tasks      taskState
	snapshots  snapshotState
	proposals  proposalState
	reads      readState
	fork       forkState
}

// peerState is what the core remembers about another replica.
type peerState struct {
	// incarnation is the sender of the peer's most recently received message; 0 before the first.
	incarnation    uint64
	machineVersion uint32
	lastHeardTick  uint64
	// claim is the highest one known. refusal is the peer's last envelope, if that was a Refusal.
	claim          claim
	claimSignature []byte
	refusal        *replicapb.Refusal
	// admission is the entry that this leader proposed for the peer's recovery.
	admission           Position
	isAdmissionReported bool
	// isReceivingSnapshot stays true after a failed transfer until transferRetryTick.
	isReceivingSnapshot bool
	transferRetryTick   uint64
}

// New starts a replica from stored. The state machine must be at stored.Snapshot.
func New(config Config, stored StoredState) (*Core, error) {
	if !isValidID(uint64(config.ID)) {
		return nil, fmt.Errorf("replica ID %d is reserved", config.ID)
	}
	if stored.Snapshot.Membership == nil {
		stored.Snapshot.Membership = newMembership(config.GenesisMembers)
	}
	if err := validateMembership(stored.Snapshot.Membership); err != nil {
		return nil, err
	}
	log, err := newMemoryLog(stored)
	if err != nil {
		return nil, err
	}
	c := &Core{
		config:    config,
		id:        uint64(config.ID),
		lineage:   stored.Lineage,
		log:       log,
		peers:     map[uint64]*peerState{},
		hardState: stored.HardState,
		membership: membershipState{
			committed: stored.Snapshot.Membership, requirements: stored.Requirements, isPeerSetStale: true,
			introductions: map[uint64]*replicapb.Introduction{}, replayEndIndex: stored.HardState.Commit,
			recorded: config.RecordedMembership,
		},
		writes:    writeState{hardState: stored.HardState},
		snapshots: snapshotState{isRequired: stored.Requirements.PreventsRollback(), storedIndexes: []uint64{stored.Snapshot.Position.Index}},
	}
	c.startIncarnation(1)
	c.node, err = raft.NewRawNode(&raft.Config{
		ID:                        c.id,
		ElectionTick:              electionTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   log,
		Applied:                   stored.Snapshot.Position.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxCommittedSizePerReady:  maxApplyingBytes,
		MaxUncommittedEntriesSize: maxUncommittedBytes,
		MaxInflightMsgs:           maxInflightAppends,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger{config.Logger},
	})
	if err != nil {
		return nil, fmt.Errorf("create Raft node %d: %w", c.id, err)
	}
	c.resetElectionTimer()
	return c, nil
}

// Tick advances the core's time by TickInterval.
func (c *Core) Tick() {
	c.drainRaft()
	c.tickCount++
	c.tickRecovery()
	c.tickProposals()
	c.tickReads()
	c.tickTransfers()
	c.tickIntroductions()
	if c.isLeading() {
		c.node.Tick()
		c.tickLeader()
	} else {
		c.tickElection()
	}
}

// Flush returns the work that the inputs since the last call have caused.
func (c *Core) Flush() Output {
	c.drainRaft()
	c.flushRecovery()
	c.flushProposals()
	c.flushReads()
	c.drainRaft()
	c.flushFork()
	c.flushPeers()
	c.flushRecordedMembership()
	output := c.output
	c.output = Output{}
	return output
}

// GetStatus returns the status as of the last Flush.
func (c *Core) GetStatus() Status {
	return Status{
		Leader:      protocol.ReplicaID(c.leader),
		Term:        c.hardState.Term,
		LineageID:   c.lineage.GetId(),
		Obstacle:    c.recovery.obstacle,
		IsLeader:    c.isLeading() && c.log.applied.Position.Term == c.hardState.Term,
		IsRecovered: c.recovery.isRecovered,
		IsVoter:     isVoter(c.getNewestMembership(), c.id),
	}
}

// GetIndexes returns the last, the committed and the applied log index.
func (c *Core) GetIndexes() (last, committed, applied uint64) {
	return c.log.getLastPosition().Index, c.hardState.Commit, c.log.applied.Position.Index
}

// Abort fails every proposal and read that is not part of a Task. The core must not be used afterwards.
func (c *Core) Abort(err error) {
	c.failInflightBatches(err)
	failProposals(c.proposals.queue, err)
	for _, read := range c.reads.waiting {
		read.done(err)
	}
	for _, task := range c.output.Tasks {
		task.Fail(err)
	}
}

func (c *Core) isLeading() bool { return c.role == raft.StateLeader }

// drainRaft converts everything that the Raft node has produced into Output.
func (c *Core) drainRaft() {
	for c.node.HasReady() {
		ready := c.node.Ready()
		if state := ready.HardState; !raft.IsEmptyHardState(state) {
			c.observeHardState(HardState{Term: state.GetTerm(), Vote: state.GetVote(), Commit: state.GetCommit()})
		}
		if ready.SoftState != nil {
			c.observeRole(ready.SoftState)
		}
		c.recordReadStates(ready.ReadStates)
		var voteRequests []*raftpb.Message
		for _, message := range ready.Messages {
			if message.GetTo() == placeholderID {
				continue
			}
			switch message.GetType() {
			case raftpb.MsgStorageAppend:
				c.queueWrite(message)
			case raftpb.MsgStorageApply:
				c.queueApply(message)
			case raftpb.MsgSnap:
				c.offerSnapshot(message)
			case raftpb.MsgVote:
				voteRequests = append(voteRequests, message)
			default:
				c.send(c.wrapRaftMessage(message))
			}
		}
		// The library would send these before the candidate's term is synced.
		c.deliverAfterWrites(voteRequests)
	}
}

// stepLocal feeds the Raft node a message that the core itself produced.
func (c *Core) stepLocal(message *raftpb.Message) {
	if err := c.node.Step(message); err != nil {
		c.config.Logger.Debug("Raft refused a local message", "type", message.GetType(), "error", err)
	}
}

func (c *Core) ensurePeer(id uint64) *peerState {
	if c.peers[id] == nil {
		c.peers[id] = &peerState{}
	}
	return c.peers[id]
}
