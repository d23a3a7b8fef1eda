package ledgersim

import (
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
)

// progress is how far the cluster has come. A process that starts later must never act as if it had not.
type progress struct {
	electedTerm uint64
	applied     consensus.Position
}

// checkMessage catches a broken promise when it is sent. Waiting for it to lose an entry would need several more
// faults in the right order, which few seeds have.
func (m *model) checkMessage(p *process, encoded []byte) {
	w, message := m.world, new(raftpb.Message)
	w.requireNoError(proto.Unmarshal(encoded, message))
	if p.isAbandoned {
		w.fail("lineage", "node %d sends %s from a directory of an abandoned lineage", p.node.id, message.GetType())
	}
	if p.lacksActiveRules {
		w.fail("rules", "node %d sends %s, but lacks rules that were activated before it started", p.node.id, message.GetType())
	}
	term, before := message.GetTerm(), p.progressAtStart
	if term != 0 && term < before.electedTerm {
		w.fail("stale node", "node %d sends %s in term %d, but term %d had a leader before it started", p.node.id, message.GetType(), term, before.electedTerm)
	}
	switch {
	case message.GetReject():
	case message.GetType() == raftpb.MsgAppResp && message.GetIndex() > p.synced.maxIndex:
		w.fail("sync", "node %d acknowledges index %d, but has synced only %d", p.node.id, message.GetIndex(), p.synced.maxIndex)
	case message.GetType() == raftpb.MsgVote:
		if _, isRepeated := m.candidacies[candidacy{p, term}]; !isRepeated {
			w.faults.forgetVoteInOpenElection(p.node)
		}
		m.candidacies[candidacy{p, term}] = consensus.Position{Term: message.GetLogTerm(), Index: message.GetIndex()}
		m.checkVote(p, p, term)
	case message.GetType() == raftpb.MsgVoteResp:
		if candidate := w.getNode(message.GetTo()).process; candidate != nil {
			m.checkVote(p, candidate, term)
		}
		w.faults.crashAfterVote(p.node)
	}
}

type candidacy struct {
	candidate *process
	term      uint64
}

type voterTerm struct {
	voter *node
	term  uint64
}

// checkVote permits a second vote in a term only if the first can no longer count: its candidate has stopped, or a leader may
// have committed an entry that the candidate lacks.
func (m *model) checkVote(voter, candidate *process, term uint64) {
	key := voterTerm{voter.node, term}
	if first := m.openVotes[key]; first != nil && first.node != candidate.node && first.isRunning() {
		m.world.fail("stale node", "node %d votes for nodes %d and %d in term %d", voter.node.id, first.node.id, candidate.node.id, term)
	}
	m.openVotes[key] = candidate
	if term > voter.synced.term {
		m.world.fail("sync", "node %d votes in term %d, but has synced only term %d", voter.node.id, term, voter.synced.term)
	}
	last, isKnown := m.candidacies[candidacy{candidate, term}]
	if before := voter.progressAtStart; isKnown && (last.IsBefore(before.applied) || term <= before.electedTerm) {
		m.world.fail("stale node", "node %d votes in term %d for a log that ends at %+v, but started after %+v", voter.node.id, term, last, before)
	}
}

// syncedState is what a process has found on its disk or written to it successfully.
type syncedState struct{ term, commit, maxIndex uint64 }

func (s *syncedState) add(state consensus.HardState, snapshot consensus.Position, entries []*raftpb.Entry) {
	s.term, s.commit, s.maxIndex = state.Term, state.Commit, max(s.maxIndex, snapshot.Index)
	if len(entries) > 0 {
		s.maxIndex = max(s.maxIndex, entries[len(entries)-1].GetIndex())
	}
}

func (s *syncedState) addWrites(writes []consensus.Write) {
	for _, write := range writes {
		var snapshot consensus.Position
		if write.Snapshot != nil {
			snapshot = write.Snapshot.Position
		}
		s.add(write.HardState, snapshot, write.Entries)
	}
}
