package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
)

// readContextBytes is the size of the counter that the Raft library attaches to heartbeats.
const readContextBytes = 8

// maxTerm keeps a campaign from overflowing the term, on which the library panics.
const maxTerm = 1 << 63

// Step handles an envelope whose From field the transport has authenticated. Any error but ErrDiverged describes
// a malformed envelope, which is ignored.
func (c *Core) Step(envelope *replicapb.Envelope) error {
	if isAccepted, err := c.acceptSender(envelope); !isAccepted {
		return err
	}
	isForThisIncarnation := envelope.ToIncarnation == c.incarnation
	switch body := envelope.Body.(type) {
	case *replicapb.Envelope_Probe:
		c.answerProbe(envelope.From, body.Probe)
	case *replicapb.Envelope_Report:
		if isForThisIncarnation && (!c.recovery.isAdmitted || c.isTrusted(envelope.From)) {
			return c.recordReport(envelope.From, body.Report)
		}
	case *replicapb.Envelope_Forward:
		return c.acceptForward(envelope)
	case *replicapb.Envelope_ReceivingTerm:
		if c.drainRaft(); isForThisIncarnation && body.ReceivingTerm == c.hardState.Term {
			c.markFollowerActive(envelope.From)
		}
	case *replicapb.Envelope_Introduction:
		c.checkForFork(c.selectEvidence(envelope, body.Introduction))
	case *replicapb.Envelope_ForkEvidence:
		c.receiveForkEvidence(c.selectEvidence(envelope, body.ForkEvidence.GetMissing()), body.ForkEvidence.GetMembershipIndex())
	case *replicapb.Envelope_SuccessorId:
		if envelope.From == c.trust.leaderID {
			c.trust.successorID = body.SuccessorId
		}
	case *replicapb.Envelope_Raft:
		if !isForThisIncarnation {
			c.send(c.newEnvelope(envelope.From))
		} else if c.recovery.isAdmitted {
			return c.stepRaft(envelope.From, body.Raft)
		}
	}
	return nil
}

func (c *Core) stepRaft(from uint64, encoded []byte) error {
	message := new(raftpb.Message)
	if err := proto.Unmarshal(encoded, message); err != nil {
		return fmt.Errorf("decode Raft message from replica %d: %w", from, err)
	}
	if message.GetFrom() != from {
		return nil // A read request that a former leader passed on. Its origin retries.
	}
	if !c.isRaftMessageTrusted(message) {
		return nil
	}
	if err := c.validateRaftMessage(message); err != nil {
		return fmt.Errorf("%s from replica %d: %w", message.GetType(), from, err)
	}
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		if !c.mayVoteFor(message) {
			return nil
		}
	case raftpb.MsgTimeoutNow:
		if !c.mayCampaign() {
			return nil
		}
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if message.GetTerm() >= c.hardState.Term {
			c.observeLeader(from)
			c.trustLeader(from)
		}
		if len(message.Entries) > 0 && c.hardState.Commit > c.log.applied.Position.Index+maxApplyLag {
			return nil
		}
	}
	if message.GetTerm() > c.hardState.Term {
		c.drainRaft() // Entries that a new leader replaces before they are drained would be acknowledged, and never written.
	}
	_ = c.node.Step(message) // The only error is a response from a removed member.
	return nil
}

// validateRaftMessage refuses what the Raft library would panic on or take for a local message.
func (c *Core) validateRaftMessage(message *raftpb.Message) error {
	if (message.GetTerm() == 0) != (message.GetType() == raftpb.MsgReadIndex) || message.GetTerm() > maxTerm {
		return fmt.Errorf("term %d is invalid", message.GetTerm())
	}
	switch message.GetType() {
	case raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgTimeoutNow:
		return nil
	case raftpb.MsgReadIndex, raftpb.MsgReadIndexResp:
		if len(message.Entries) != 1 {
			return fmt.Errorf("has %d entries, expected 1", len(message.Entries))
		}
		return nil
	case raftpb.MsgHeartbeatResp:
		if size := len(message.Context); size != 0 && size != readContextBytes {
			return fmt.Errorf("context has %d bytes, expected 0 or %d", size, readContextBytes)
		}
		return nil
	case raftpb.MsgHeartbeat:
		return c.validateIndex(message.GetTerm(), message.GetCommit())
	case raftpb.MsgAppResp:
		return c.validateIndex(message.GetTerm(), message.GetIndex())
	case raftpb.MsgApp:
		previous := Position{Term: message.GetLogTerm(), Index: message.GetIndex()}
		if own := c.log.getPosition(previous.Index); own != previous && own.Term != 0 &&
			previous.Index <= c.hardState.Commit && message.GetTerm() >= c.hardState.Term {
			err := fmt.Errorf("entry %d has term %d there and %d here", own.Index, previous.Term, own.Term)
			if c.recovery.isRecovered { // Then no correct peer contradicts it, and one that lies must not stop it.
				return err
			}
			return fmt.Errorf("%w: %w", ErrDiverged, err)
		}
		return ValidateEntries(previous, message.Entries)
	default:
		return fmt.Errorf("type %d is not exchanged between replicas", message.GetType())
	}
}

// validateIndex checks an index that the sender believes to be in this replica's log.
func (c *Core) validateIndex(term, index uint64) error {
	if index <= c.log.getLastPosition().Index {
		return nil
	}
	c.drainRaft()
	if last := c.log.getLastPosition().Index; index > last && term >= c.hardState.Term {
		return fmt.Errorf("index %d is beyond the last index %d", index, last)
	}
	return nil
}

// ValidateEntries checks that entries follow previous without a gap, and that membership changes decode.
func ValidateEntries(previous Position, entries []*raftpb.Entry) error {
	for _, entry := range entries {
		if entry.GetIndex() != previous.Index+1 || entry.GetTerm() < previous.Term {
			return fmt.Errorf("entry %+v does not follow %+v", getEntryPosition(entry), previous)
		}
		if entry.GetType() != raftpb.EntryNormal {
			if _, _, err := decodeMembershipChange(entry); err != nil {
				return err
			}
		}
		previous = getEntryPosition(entry)
	}
	return nil
}

// newEnvelope addresses the peer's current incarnation.
func (c *Core) newEnvelope(to uint64) *replicapb.Envelope {
	return &replicapb.Envelope{
		From: c.id, To: to, FromIncarnation: c.incarnation, ToIncarnation: c.ensurePeer(to).incarnation,
		Generation: c.generation, ClaimSignature: c.claimSignature,
		LineageId: c.lineage.GetId(), IsEmpty: c.isEmpty(), MachineVersion: c.config.MachineVersion,
	}
}

func (c *Core) wrapRaftMessage(message *raftpb.Message) *replicapb.Envelope {
	envelope := c.newEnvelope(message.GetTo())
	envelope.Body = &replicapb.Envelope_Raft{Raft: mustMarshal(message)}
	return envelope
}

func (c *Core) send(envelope *replicapb.Envelope) {
	c.output.Envelopes = append(c.output.Envelopes, envelope)
}

// mustMarshal encodes a message that the core built, which cannot fail.
func mustMarshal(message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return encoded
}
