package consensus

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

func newForward(sender *Core, batch []byte) *replicapb.Envelope {
	envelope := sender.newEnvelope(1)
	envelope.MachineVersion = signedBatchMachineVersion
	envelope.Body = &replicapb.Envelope_Forward{Forward: &replicapb.Forward{Term: sender.hardState.Term, Batch: batch}}
	return envelope
}

func TestLeaderAppendsOnlyWhatTheSenderSigned(t *testing.T) {
	h := newHarness(t, 3)
	liar, victim := h.replicas[2].Core, h.replicas[3].Core
	unsigned := encodeBatch(requestID{liar.incarnation, 1 << 20}, []Proposal{{Command: []byte("forged")}})
	altered := liar.appendTrailer(bytes.Clone(unsigned))
	altered[batchHeaderBytes+1] ^= 1
	for name, batch := range map[string][]byte{"unsigned": unsigned, "another's": victim.appendTrailer(bytes.Clone(unsigned)), "altered": altered} {
		require.ErrorIs(t, h.replicas[1].Step(newForward(liar, batch)), errUnsignedForward, name)
	}
	earlierRelease := newForward(liar, encodeBatch(requestID{liar.incarnation, 1}, []Proposal{{Command: []byte("a")}}))
	earlierRelease.MachineVersion--
	require.NoError(t, h.replicas[1].Step(earlierRelease))
	h.requireAppliedEverywhere("a")
}

func TestFollowerCannotActUnderAnothersIncarnation(t *testing.T) {
	h := newHarness(t, 3)
	liar, victim := h.replicas[2].Core, h.replicas[3].Core
	outcome := h.propose(3, "genuine")
	for _, sequence := range []uint64{victim.proposals.lastSequence, 1 << 40} {
		require.NoError(t, h.replicas[1].Step(newForward(liar, liar.appendTrailer(encodeBatch(requestID{victim.incarnation, sequence}, nil)))))
	}
	h.flush(1)
	h.deliver(func(envelope *replicapb.Envelope) bool { return envelope.GetForward() == nil })
	require.ErrorIs(t, *outcome, errPending)
	h.requireAppliedEverywhere("genuine")
	require.NoError(t, *outcome)
}

func TestBatchThatTheLeaderAlteredIsProposedAgain(t *testing.T) {
	h := newHarness(t, 3)
	victim := h.replicas[3].Core
	outcome := h.propose(3, "genuine")
	h.drop(matchAll)
	require.NoError(t, h.replicas[1].node.Propose(victim.appendTrailer(encodeBatch(requestID{victim.incarnation, victim.proposals.lastSequence}, nil))))
	h.flush(1)
	h.requireAppliedEverywhere("genuine")
	require.NoError(t, *outcome)
}

func TestLeaderAnswersForABatchWithoutAValidSignature(t *testing.T) {
	h := newHarness(t, 3)
	observer := h.replicas[3].Core
	findProposer := func(data []byte, term uint64) uint64 {
		return uint64(CommittedBatch{Data: data, scope: observer.getBatchScope(term, observer.membership.committed), liableLeaderID: observer.getLiableLeader(term)}.FindProposer())
	}
	term, signed := observer.hardState.Term, h.replicas[2].appendTrailer(encodeBatch(requestID{1, 1}, []Proposal{{Command: []byte("a")}}))
	framing := bytes.Replace(signed, []byte("\x01a"), []byte("\x01b"), 1)
	require.EqualValues(t, 2, findProposer(signed, term))
	require.Zero(t, findProposer(framing, term), "a follower of an earlier release signs nothing")
	observer.membership.requirements.MachineVersion = signedBatchMachineVersion
	require.EqualValues(t, 1, findProposer(framing, term))
	require.Zero(t, findProposer(signed, term+1), "a signature is valid in one term")
}

func TestOneMembersMessageStopsNoReplica(t *testing.T) {
	for name, newEnvelope := range map[string]func(*harness) *replicapb.Envelope{
		"membership": func(h *harness) *replicapb.Envelope {
			victim := h.replicas[2].Core
			last, term := victim.log.getLastPosition(), victim.hardState.Term+1
			change := &raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(2)), Context: mustMarshal(copyWithoutMember(victim.membership.committed, 2))}
			return newRaftEnvelope(h, 3, 2, mustMarshal(&raftpb.Message{
				Type: raftpb.MsgApp.Enum(), From: new(uint64(3)), Term: &term, LogTerm: &last.Term, Index: &last.Index, Commit: new(last.Index + 1),
				Entries: []*raftpb.Entry{{Type: raftpb.EntryConfChange.Enum(), Term: &term, Index: new(last.Index + 1), Data: mustMarshal(change)}},
			}))
		},
		"fork evidence": func(h *harness) *replicapb.Envelope {
			envelope := h.replicas[3].newEnvelope(2)
			envelope.Body = &replicapb.Envelope_ForkEvidence{ForkEvidence: &replicapb.ForkEvidence{
				MembershipIndex: h.replicas[2].membership.committed.Index, Missing: &replicapb.Introduction{Lineage: h.replicas[2].lineage, MembershipIndex: 1 << 40},
			}}
			return envelope
		},
	} {
		h := newHarness(t, 3)
		require.NoError(t, h.replicas[2].Step(newEnvelope(h)))
		h.flush(2)
		var violation error
		if status := h.replicas[2].GetStatus(); !status.IsVoter || !status.IsRecovered {
			violation = fmt.Errorf("%s from a follower took another out of consensus", name)
		}
		expectedfailure.Require(t, "member-that-breaks-raft-stops-the-ledger", violation, "took another out of consensus")
	}
}

func TestOneMembersTermStopsNoLeader(t *testing.T) {
	h := newHarness(t, 3)
	response := &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(uint64(3))}
	h.runTicks(1, matchAmong(1, 2))
	var outcome *error
	for range 5 * electionTicks {
		for id := uint64(1); id <= 2; id++ {
			response.Term = new(h.replicas[id].hardState.Term + 1)
			require.NoError(t, h.replicas[id].Step(newRaftEnvelope(h, 3, id, mustMarshal(response))))
			h.flush(id)
		}
		if outcome == nil {
			outcome = h.propose(1, "a")
		}
		h.runTicks(1, matchAmong(1, 2))
	}
	expectedfailure.Require(t, "member-that-breaks-raft-stops-the-ledger", *outcome, "unavailable|pending")
}
