package consensus

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

const lyingMemberBug = "member-that-breaks-raft-stops-the-ledger"

// newRules4Harness is newHarness for a ledger that requires rules 4.
func newRules4Harness(t testing.TB, size uint64) *harness {
	h := newHarness(t, size)
	h.requiredVersion, h.adjustConfig = trustedLeaderMachineVersion, func(config *Config) { config.MachineVersion = trustedLeaderMachineVersion }
	for _, r := range h.replicas {
		h.adjustConfig(&r.config)
		r.disk.Requirements.MachineVersion = trustedLeaderMachineVersion
	}
	h.propose(1, "activate")
	h.requireAppliedEverywhere("activate")
	return h
}

// lie builds the envelope of a modified replica for victim.
type lie func(liar, victim *Core) *replicapb.Envelope

func newRaftLie(messageType raftpb.MessageType, termStep uint64, modify func(victim *Core, message *raftpb.Message)) lie {
	return func(liar, victim *Core) *replicapb.Envelope {
		last := victim.log.getLastPosition()
		message := &raftpb.Message{
			Type: &messageType, From: &liar.id, To: &victim.id, Term: new(victim.hardState.Term + termStep), LogTerm: &last.Term, Index: &last.Index,
		}
		if modify != nil {
			modify(victim, message)
		}
		return liar.wrapRaftMessage(message)
	}
}

func appendOwnRemoval(victim *Core, message *raftpb.Message) {
	change := &raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &victim.id, Context: mustMarshal(copyWithoutMember(victim.membership.committed, victim.id))}
	message.Commit = new(message.GetIndex() + 1)
	message.Entries = []*raftpb.Entry{{Type: raftpb.EntryConfChange.Enum(), Term: message.Term, Index: message.Commit, Data: mustMarshal(change)}}
}

func newEnvelopeLie(modify func(liar, victim *Core, envelope *replicapb.Envelope)) lie {
	return func(liar, victim *Core) *replicapb.Envelope {
		envelope := liar.newEnvelope(victim.id)
		modify(liar, victim, envelope)
		return envelope
	}
}

// newIntroduction names issuerID as the issuer, and a membership that no replica has.
func newIntroduction(signer *Core, issuerID uint64) *replicapb.Introduction {
	introduction := &replicapb.Introduction{IssuerId: issuerID, Member: encodeMember(newTestMember(9), false), Lineage: signer.lineage, MembershipIndex: 1 << 40}
	SignIntroduction(introduction, signer.config.Key, signer.config.Network)
	return introduction
}

func listLies() map[string]lie {
	return map[string]lie{
		"append of the same term":                  newRaftLie(raftpb.MsgApp, 0, appendOwnRemoval),
		"append of a higher term":                  newRaftLie(raftpb.MsgApp, 1, appendOwnRemoval),
		"heartbeat of the same term":               newRaftLie(raftpb.MsgHeartbeat, 0, nil),
		"response of a higher term":                newRaftLie(raftpb.MsgHeartbeatResp, 1, nil),
		"response of the highest term":             newRaftLie(raftpb.MsgAppResp, 0, func(_ *Core, message *raftpb.Message) { *message.Term = math.MaxUint64 }),
		"forced vote request":                      newRaftLie(raftpb.MsgVote, 1, func(_ *Core, message *raftpb.Message) { message.Context = []byte("CampaignTransfer") }),
		"order to campaign":                        newRaftLie(raftpb.MsgTimeoutNow, 0, nil),
		"acknowledgement of entries that it lacks": newRaftLie(raftpb.MsgAppResp, 0, nil),
		"itself as the successor": func(liar, victim *Core) *replicapb.Envelope {
			envelope := liar.newEnvelope(victim.id)
			envelope.Body = &replicapb.Envelope_SuccessorId{SuccessorId: liar.id}
			_ = victim.Step(envelope)
			return newRaftLie(raftpb.MsgApp, 1, appendOwnRemoval)(liar, victim)
		},
		"fork evidence": newEnvelopeLie(func(liar, victim *Core, envelope *replicapb.Envelope) {
			envelope.HeldIntroductions = []*replicapb.Introduction{newIntroduction(liar, victim.id)}
			envelope.Body = &replicapb.Envelope_ForkEvidence{ForkEvidence: &replicapb.ForkEvidence{
				MembershipIndex: victim.membership.committed.Index, Missing: newIntroduction(liar, liar.id),
			}}
		}),
		"introduction": newEnvelopeLie(func(liar, _ *Core, envelope *replicapb.Envelope) {
			envelope.Body = &replicapb.Envelope_Introduction{Introduction: newIntroduction(liar, liar.id)}
		}),
		"refusal for a clone": newEnvelopeLie(func(_, victim *Core, envelope *replicapb.Envelope) {
			higher := claim{victim.generation + 1, 1}.encode(victim.id, victim.claimSignature)
			envelope.Body = &replicapb.Envelope_Refusal{Refusal: &replicapb.Refusal{Reason: &replicapb.Refusal_HigherClaim{HigherClaim: higher}}}
		}),
		"report of a claim and a membership": newEnvelopeLie(func(liar, victim *Core, envelope *replicapb.Envelope) {
			report := liar.newReport(0)
			report.Claims = []*replicapb.Claim{{MemberId: 1, Generation: math.MaxUint64}}
			report.CommittedMembership = copyWithoutMember(victim.membership.committed, victim.id)
			report.CommittedMembership.Index = 1 << 40
			envelope.Body = &replicapb.Envelope_Report{Report: report}
		}),
	}
}

// The last replica sends the lie to every other one in each tick, and nothing else.
func TestLyingFollowerDelaysNoCommand(t *testing.T) {
	for name, newLie := range listLies() {
		for _, size := range []uint64{3, 5} {
			t.Run(fmt.Sprintf("%s, %d members", name, size), func(t *testing.T) {
				h := newRules4Harness(t, size)
				liar, commands := h.replicas[size].Core, []string{"activate"}
				h.replicas[size].Core = nil
				for tick := range 3 * reelectionDelayTicks {
					for id := uint64(1); id < size; id++ {
						require.NoError(t, h.replicas[id].Step(newLie(liar, h.replicas[id].Core)))
						h.flush(id)
					}
					commands = append(commands, fmt.Sprint(tick))
					outcome := h.propose(1+uint64(tick)%(size-1), fmt.Sprint(tick))
					h.runTicks(1, matchAll)
					require.NoError(t, *outcome, "tick %d", tick)
				}
				h.requireAppliedEverywhere(commands...)
				for id := uint64(1); id < size; id++ {
					status := h.replicas[id].GetStatus()
					require.True(t, status.Leader == 1 && status.IsVoter && status.IsRecovered && status.Term < 4*maxTermStep, "replica %d: %+v", id, status)
				}
			})
		}
	}
}

// The liar acts after each message of the reelection that it has caused, while a command and a read are in flight.
func TestLyingFollowerCannotTakeOverAReelection(t *testing.T) {
	for name, newLie := range listLies() {
		h := newRules4Harness(t, 5)
		liar, leader := h.replicas[5].Core, h.replicas[1].Core
		h.replicas[5].Core = nil
		require.NoError(t, leader.Step(listLies()["response of a higher term"](liar, leader)))
		h.runTicks(reelectionDelayTicks-1, matchAll)
		writeOutcome, readOutcome := h.propose(2, "a"), errPending
		h.replicas[3].Read(func(err error) { readOutcome = err })
		h.tickReplicas()
		require.False(t, leader.isLeading(), name)
		for len(h.inFlight) > 0 {
			for id := uint64(1); id <= 4; id++ {
				require.NoError(t, h.replicas[id].Step(newLie(liar, h.replicas[id].Core)), name)
				h.flush(id)
			}
			h.drop(func(envelope *replicapb.Envelope) bool { return envelope.To == liar.id })
			next := slices.Clone(h.inFlight[:min(1, len(h.inFlight))])
			h.deliver(func(envelope *replicapb.Envelope) bool { return slices.Contains(next, envelope) })
		}
		require.True(t, leader.GetStatus().IsLeader, name)
		require.NoError(t, errors.Join(*writeOutcome, readOutcome), name)
		h.requireAppliedEverywhere("activate", "a")
	}
}

func TestFollowerSuppliesNoSnapshotAndNoReadIndex(t *testing.T) {
	h := newRules4Harness(t, 3)
	liar, victim := h.replicas[3].Core, h.replicas[2].Core
	offer := liar.newEnvelope(2)
	offer.Body = &replicapb.Envelope_SnapshotTerm{SnapshotTerm: victim.hardState.Term}
	require.False(t, victim.AcceptsOffer(offer))

	outcome := errPending
	victim.Read(func(err error) { outcome = err })
	h.flush(2)
	require.NoError(t, victim.Step(newRaftLie(raftpb.MsgReadIndexResp, 0, func(_ *Core, message *raftpb.Message) {
		message.Index, message.Entries = new(uint64(1)), []*raftpb.Entry{{Data: requestID{victim.incarnation, victim.reads.lastSequence}.appendTo(nil)}}
	})(liar, victim)))
	h.flush(2)
	require.ErrorIs(t, outcome, errPending)
}

func TestFollowerWhoseTermIsAheadReturns(t *testing.T) {
	h := newRules4Harness(t, 5)
	h.replicas[5].adoptTerm(h.replicas[5].hardState.Term + 3)
	h.propose(2, "a")
	h.requireAppliedEverywhere("activate", "a")
	require.True(t, h.replicas[1].GetStatus().IsLeader)
}

func TestReplacedLeaderStepsDownBeforeItsQuorumCheck(t *testing.T) {
	h := newRules4Harness(t, 5)
	paused := h.replicas[1].Core
	h.replicas[1].Core = nil
	h.runTicks(2*electionTicks, matchAll)
	h.replicas[1].Core = paused
	h.runTicks(2*heartbeatTicks, matchAll)
	require.EqualValues(t, 2, paused.GetStatus().Leader)
}

func TestTransferOfTheLeadershipWaitsForNoTimeout(t *testing.T) {
	h := newRules4Harness(t, 5)
	h.replicas[1].transferLeadership()
	h.flush(1)
	h.deliver(matchAll)
	for id, r := range h.replicas {
		require.EqualValues(t, 2, r.GetStatus().Leader, "replica %d", id)
	}
}

func TestLeaderBelievesOneFollowerThatShowsItsClonesClaim(t *testing.T) {
	h := newRules4Harness(t, 5)
	clone, err := New(h.replicas[1].config, h.replicas[1].disk)
	require.NoError(t, err)
	clone.startIncarnation(h.replicas[1].generation + 1)
	require.NoError(t, h.replicas[5].Step(clone.newEnvelope(5)))
	h.runTicks(3*electionTicks, matchAll)
	h.propose(5, "a")
	h.requireAppliedEverywhere("activate", "a")
}

func TestFoundersOwnIntroductionsStopARunningFork(t *testing.T) {
	h := newRules4Harness(t, 3)
	var held []*replicapb.Introduction
	for id := uint64(1); id <= 3; id++ {
		held = append(held, newIntroduction(h.replicas[id].Core, id))
	}
	h.replicas[3].Introduce(held[2], held...)
	h.runTicks(3*electionTicks, matchAll)
	h.requireBlocked("the ledger is forked", 1, 2, 3)
}

func TestReplicaWithoutALeaderBelievesNoFalseOne(t *testing.T) {
	h := newRules4Harness(t, 3)
	victim := h.replicas[2].Core
	victim.ReportDisconnect(protocol.ReplicaID(1))
	require.NoError(t, victim.Step(listLies()["append of a higher term"](h.replicas[3].Core, victim)))
	h.flush(2)
	var violation error
	if status := victim.GetStatus(); !status.IsVoter {
		violation = fmt.Errorf("an append from a member that no election chose has removed replica 2: %+v", status)
	}
	expectedfailure.Require(t, lyingMemberBug, violation, "has removed replica 2")
}

// Replica 5 acknowledges an entry that only replicas 1 and 2 have. Those two are cut off, and it votes for a log without the entry.
func TestFollowersVoteUndoesNoAcknowledgedCommand(t *testing.T) {
	h := newRules4Harness(t, 5)
	liar := h.replicas[5].Core
	outcome := h.propose(1, "acknowledged")
	h.deliver(matchAmong(1, 2))
	h.drop(matchAll)
	require.ErrorIs(t, *outcome, errPending)
	require.NoError(t, h.replicas[1].Step(listLies()["acknowledgement of entries that it lacks"](liar, h.replicas[1].Core)))
	h.flush(1)
	require.NoError(t, *outcome)

	h.runTicks(3*electionTicks, matchAmong(3, 4, 5))
	laterOutcome := h.propose(3, "later")
	h.runTicks(electionTicks, matchAmong(3, 4, 5))
	var violation error
	if applied := h.replicas[3].applied; *laterOutcome == nil && !slices.Contains(applied, "acknowledged") {
		violation = fmt.Errorf("replica 3 has applied %q, without an acknowledged command", applied)
	}
	expectedfailure.Require(t, lyingMemberBug, violation, "without an acknowledged command")
}
