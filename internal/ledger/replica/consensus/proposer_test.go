package consensus

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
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
