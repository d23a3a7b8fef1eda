package consensus

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// harness runs cores under a script, for interleavings that are too rare for the seeded simulation.
type harness struct {
	t       testing.TB
	genesis []Member
	desired []Member
	// requiredVersion is what the state machine requires. adjustConfig, if set, applies to each start.
	requiredVersion uint32
	adjustConfig    func(*Config)

	replicas map[uint64]*testReplica
	random   *rand.Rand
	// inFlight holds the envelopes that deliver has not passed on.
	inFlight []*replicapb.Envelope
}

type testReplica struct {
	snapshotIndexes []uint64
	// Core is nil while the replica is down.
	*Core
	disk          StoredState
	isDiskStalled bool
	unsynced      []Write
	applied       []string
}

// filter selects envelopes.
type filter func(*replicapb.Envelope) bool

func matchAll(*replicapb.Envelope) bool { return true }

func matchAmong(ids ...uint64) filter {
	return func(e *replicapb.Envelope) bool { return slices.Contains(ids, e.From) && slices.Contains(ids, e.To) }
}

func matchFromTo(from, to uint64) filter {
	return func(e *replicapb.Envelope) bool { return e.From == from && e.To == to }
}

func matchType(types ...raftpb.MessageType) filter {
	return func(e *replicapb.Envelope) bool {
		message := new(raftpb.Message)
		return e.GetRaft() != nil && proto.Unmarshal(e.GetRaft(), message) == nil && slices.Contains(types, message.GetType())
	}
}

func isRecovery(e *replicapb.Envelope) bool {
	return e.GetProbe() != nil || e.GetReport() != nil || e.GetRefusal() != nil
}

func (f filter) and(other filter) filter {
	return func(e *replicapb.Envelope) bool { return f(e) && other(e) }
}

func (f filter) or(other filter) filter {
	return func(e *replicapb.Envelope) bool { return f(e) || other(e) }
}

func (f filter) andNot(other filter) filter {
	return func(e *replicapb.Envelope) bool { return f(e) && !other(e) }
}

func newTestMember(id uint64) Member {
	return Member{ID: protocol.ReplicaID(id), Key: deriveTestKey(id).Public(), Address: "unused"}
}

func deriveTestKey(id uint64) identity.PrivateKey { return identity.NewKeyFromSeed([32]byte{byte(id)}) }

// newHarness returns a recovered cluster that replica 1 leads.
func newHarness(t testing.TB, size uint64) *harness {
	h := &harness{t: t, replicas: map[uint64]*testReplica{}, random: rand.New(rand.NewPCG(1, 2))}
	for id := range size {
		h.genesis = append(h.genesis, newTestMember(id+1))
	}
	h.desired = h.genesis
	// The harness transfers no snapshots, so the lineage starts from an entry.
	h.replicas[1] = &testReplica{disk: newFirstDisk(1)}
	for id := range size {
		h.start(id + 1)
	}
	h.runTicks(5, matchAll)
	require.True(t, h.replicas[1].GetStatus().IsLeader)
	return h
}

func newFirstDisk(lineageID uint64) StoredState {
	return StoredState{
		Lineage: &replicapb.Lineage{Id: lineageID, Name: "test", StartedAtMs: int64(lineageID)}, HardState: HardState{Term: 1},
		Entries: []*raftpb.Entry{{Term: &startPosition.Term, Index: &startPosition.Index}},
	}
}

// start starts a new incarnation on the replica's disk.
func (h *harness) start(id uint64) {
	r := new(testReplica)
	if previous := h.replicas[id]; previous != nil {
		r.disk = previous.disk
	}
	config := Config{
		ID: protocol.ReplicaID(id), GenesisMembers: h.genesis, SnapshotIntervalBytes: 1 << 40, Random: h.random, Logger: slog.New(slog.DiscardHandler),
		MachineVersion: 2, Key: deriveTestKey(id),
	}
	if h.adjustConfig != nil {
		h.adjustConfig(&config)
	}
	var err error
	r.Core, err = New(config, r.disk)
	require.NoError(h.t, err)
	// The scripts decide when reports arrive, so they begin after the wait for introductions.
	r.tickCount = introductionWaitTicks
	r.resetElectionTimer()
	h.replicas[id] = r
	h.flush(id)
}

func (h *harness) startOnEmptyDisk(id uint64) {
	delete(h.replicas, id)
	h.start(id)
}

// flush performs a replica's output until there is no more.
func (h *harness) flush(id uint64) {
	r := h.replicas[id]
	for isBusy := true; isBusy; {
		output := r.Flush()
		h.inFlight, r.unsynced = append(h.inFlight, output.Envelopes...), append(r.unsynced, output.Writes...)
		isBusy = len(output.Tasks) > 0 || len(r.unsynced) > 0 && !r.isDiskStalled
		if !r.isDiskStalled {
			r.syncWrites()
		}
		for _, task := range output.Tasks {
			for _, batch := range task.Batches {
				commands, err := DecodeCommands(batch.Data)
				require.NoError(h.t, err)
				for _, command := range commands {
					r.applied = append(r.applied, string(command))
				}
				failProposals(batch.Proposals, nil)
			}
			if task.TakeSnapshot {
				r.snapshotIndexes = append(r.snapshotIndexes, task.After.Position.Index)
			}
			r.ReportApplied(Requirements{Members: h.desired, MachineVersion: h.requiredVersion})
		}
	}
}

func (r *testReplica) syncWrites() {
	for _, write := range r.unsynced {
		r.disk.Lineage, r.disk.HardState = write.Lineage, write.HardState
		if len(write.Entries) > 0 {
			r.disk.Entries = slices.Concat(r.disk.Entries[:write.Entries[0].GetIndex()-1], write.Entries)
		}
	}
	r.ReportWritten(len(r.unsynced))
	r.unsynced = nil
}

// deliver passes on the selected envelopes, and those that they cause. The others stay in flight.
func (h *harness) deliver(isSelected filter) {
	for count := 0; ; count++ {
		if count == 10000 {
			h.t.Fatal("the replicas never stop exchanging envelopes")
		}
		index := slices.IndexFunc(h.inFlight, isSelected)
		if index < 0 {
			return
		}
		envelope := h.inFlight[index]
		h.inFlight = slices.Delete(h.inFlight, index, index+1)
		if r := h.replicas[envelope.To]; r != nil && r.Core != nil {
			require.NoError(h.t, r.Step(envelope))
			h.flush(envelope.To)
		}
	}
}

func (h *harness) drop(isSelected filter) { h.inFlight = slices.DeleteFunc(h.inFlight, isSelected) }

func (h *harness) tickReplicas() {
	for id := uint64(1); id <= uint64(len(h.replicas)); id++ {
		if r := h.replicas[id]; r.Core != nil {
			r.Tick()
			h.flush(id)
		}
	}
}

// runTicks ticks every replica, and loses the envelopes that are not selected.
func (h *harness) runTicks(count int, isSelected filter) {
	for range count {
		h.tickReplicas()
		h.deliver(isSelected)
		h.drop(matchAll)
	}
}

// propose returns the variable that receives the outcome. It holds errPending until then.
func (h *harness) propose(id uint64, command string) *error {
	outcome := new(errPending)
	h.replicas[id].Propose(Proposal{Command: []byte(command), Done: func(_ any, err error) { *outcome = err }})
	h.flush(id)
	return outcome
}

var errPending = errors.New("proposal is pending")

// campaign makes a replica campaign now, after every replica has given up on its leader.
func (h *harness) campaign(id uint64) {
	for _, r := range h.replicas {
		if r.Core != nil {
			require.NoError(h.t, r.node.ForgetLeader())
		}
	}
	require.NoError(h.t, h.replicas[id].node.Campaign())
	h.flush(id)
}

func (h *harness) requireAppliedEverywhere(commands ...string) {
	h.t.Helper()
	h.runTicks(3*electionTicks, matchAll)
	for id, r := range h.replicas {
		if r.Core != nil {
			require.Equal(h.t, commands, r.applied, "commands of replica %d", id)
		}
	}
}
