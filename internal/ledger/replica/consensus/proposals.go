package consensus

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
)

// Proposal is one command and the receiver of its outcome.
type Proposal struct {
	Command []byte
	// Done may be nil.
	Done         Callback
	deadlineTick uint64
}

// proposalState batches proposals, and retries them without ever applying one twice. A batch can enter the log
// only in the term that it was proposed in, and only after the lower sequence numbers of its proposer. So a batch
// is lost for certain once an entry of a later term, or a later batch of the same proposer, is committed first.
type proposalState struct {
	queue       []Proposal
	queuedBytes int
	// inflight is in ascending order of sequence and term.
	inflight      []inflightBatch
	inflightBytes int
	lastSequence  uint64
	lastSendTick  uint64
	// lastLeaderTick is the last tick at which a leader was known.
	lastLeaderTick uint64
	// lastForwarded holds the last sequence that this leader accepted from each proposer in this term.
	lastForwarded map[proposer]uint64
}

// proposer includes the member, because any member can write another's incarnation into a batch.
type proposer struct{ id, incarnation uint64 }

type inflightBatch struct {
	sequence, term uint64
	proposals      []Proposal
}

// Propose queues a proposal. Its Done is called exactly once: by the core with an error, or through a Task.
func (c *Core) Propose(proposal Proposal) {
	state := &c.proposals
	pendingBytes := state.queuedBytes + state.inflightBytes
	switch size := len(proposal.Command); {
	case size > MaxCommandBytes:
		proposal.Finish(nil, fmt.Errorf("%w: %d bytes, limit %d", ErrCommandTooLarge, size, MaxCommandBytes))
	case pendingBytes+size > maxPendingBytes:
		proposal.Finish(nil, fmt.Errorf("%w: %d bytes of commands are pending, limit %d", ErrOverloaded, pendingBytes, maxPendingBytes))
	default:
		proposal.deadlineTick = c.tickCount + requestTimeoutTicks
		state.queue = append(state.queue, proposal)
		state.queuedBytes += proposal.getSizeBytes()
	}
}

// Finish calls Done, if it is set.
func (p Proposal) Finish(result any, err error) {
	if p.Done != nil {
		p.Done(result, err)
	}
}

// getSizeBytes includes the bookkeeping, so that the byte limits also bound the number of empty commands.
func (p Proposal) getSizeBytes() int {
	const overheadBytes = 64
	return len(p.Command) + overheadBytes
}

func sumSizeBytes(proposals []Proposal) (size int) {
	for _, proposal := range proposals {
		size += proposal.getSizeBytes()
	}
	return size
}

func failProposals(proposals []Proposal, err error) {
	for _, proposal := range proposals {
		proposal.Finish(nil, err)
	}
}

func (c *Core) flushProposals() {
	state := &c.proposals
	for len(state.queue) > 0 && state.queue[0].deadlineTick <= c.tickCount {
		state.queue[0].Finish(nil, ErrUnavailable)
		state.queue, state.queuedBytes = state.queue[1:], state.queuedBytes-state.queue[0].getSizeBytes()
	}
	for c.canPropose() && len(state.queue) > 0 && (len(state.inflight) < maxPartialBatches || state.queuedBytes >= maxBatchBytes) {
		count, size := 0, 0
		for count < len(state.queue) && size < maxBatchBytes {
			size += state.queue[count].getSizeBytes()
			count++
		}
		proposals := state.queue[:count:count]
		if !c.sendBatch(proposals) {
			return
		}
		state.queue, state.queuedBytes = state.queue[count:], state.queuedBytes-size
		state.inflight = append(state.inflight, inflightBatch{sequence: state.lastSequence, term: c.hardState.Term, proposals: proposals})
		state.inflightBytes += size
	}
}

func (c *Core) canPropose() bool { return c.leader != 0 && c.recovery.isRecovered }

// sendBatch returns false if this replica leads and cannot append now.
func (c *Core) sendBatch(proposals []Proposal) bool {
	c.proposals.lastSequence++
	c.proposals.lastSendTick = c.tickCount
	batch := c.appendTrailer(encodeBatch(requestID{c.incarnation, c.proposals.lastSequence}, proposals))
	if c.isLeading() {
		return c.node.Propose(batch) == nil
	}
	envelope := c.newEnvelope(c.leader)
	envelope.Body = &replicapb.Envelope_Forward{Forward: &replicapb.Forward{Term: c.hardState.Term, Batch: batch}}
	c.send(envelope)
	return true
}

func (c *Core) acceptForward(envelope *replicapb.Envelope) error {
	forward := envelope.GetForward()
	if _, err := DecodeCommands(forward.GetBatch()); err != nil {
		return fmt.Errorf("forwarded batch: %w", err)
	}
	id := decodeRequestID(forward.Batch)
	c.drainRaft()
	sender, scope := proposer{envelope.From, id.incarnation}, c.getBatchScope(c.hardState.Term, c.log.getMembershipAt(math.MaxUint64))
	if c.isLeading() && forward.Term == scope.term && findMember(scope.membership, sender.id) != nil && id.sequence > c.proposals.lastForwarded[sender] {
		if err := scope.checkForwarder(envelope); err != nil {
			return err
		}
		c.proposals.lastForwarded[sender] = id.sequence
		_ = c.node.Propose(forward.Batch) // The proposer detects a dropped batch.
	}
	return nil
}

// takeCommittedProposals returns the proposals of a committed batch, or nil if it is not in flight here.
func (c *Core) takeCommittedProposals(entry *raftpb.Entry) []Proposal {
	id := decodeRequestID(entry.Data)
	if id.incarnation != c.incarnation {
		return nil
	}
	if proposerID, _ := readClaimedProposer(entry.Data); proposerID != c.id {
		return nil
	}
	c.requeueBatchesBefore(0, id.sequence)
	if inflight := c.proposals.inflight; len(inflight) == 0 || inflight[0].sequence != id.sequence {
		return nil
	}
	// A leader may have altered the batch, whose results then belong to other commands.
	commands, _ := DecodeCommands(entry.Data)
	if !slices.EqualFunc(c.proposals.inflight[0].proposals, commands, func(own Proposal, command []byte) bool { return bytes.Equal(own.Command, command) }) {
		c.requeueBatchesBefore(0, id.sequence+1)
		return nil
	}
	return c.popInflightBatch()
}

// requeueBatchesBefore queues again the lost batches: those of a term below term or a sequence below sequence.
func (c *Core) requeueBatchesBefore(term, sequence uint64) {
	state := &c.proposals
	var lost []Proposal
	for len(state.inflight) > 0 && (state.inflight[0].term < term || state.inflight[0].sequence < sequence) {
		lost = append(lost, c.popInflightBatch()...)
	}
	if len(lost) > 0 {
		state.queue, state.queuedBytes = append(lost, state.queue...), state.queuedBytes+sumSizeBytes(lost)
	}
}

func (c *Core) popInflightBatch() []Proposal {
	state := &c.proposals
	proposals := state.inflight[0].proposals
	state.inflight, state.inflightBytes = slices.Delete(state.inflight, 0, 1), state.inflightBytes-sumSizeBytes(proposals)
	return proposals
}

func (c *Core) failInflightBatches(err error) {
	for len(c.proposals.inflight) > 0 {
		failProposals(c.popInflightBatch(), err)
	}
}

// tickProposals fails no batch while there is a leader. That would not stop its replication, and the caller's retry
// would be as slow, so a command that needs longer than the timeout would never be acknowledged.
func (c *Core) tickProposals() {
	state := &c.proposals
	if c.leader != 0 {
		state.lastLeaderTick = c.tickCount
	}
	isLeaderLost := c.tickCount-state.lastLeaderTick >= leaderLossTicks
	for isLeaderLost && len(state.inflight) > 0 && state.inflight[0].proposals[0].deadlineTick <= c.tickCount {
		failProposals(c.popInflightBatch(), ErrUnavailable)
	}
	if len(state.inflight) > 0 && c.canPropose() && !c.isLeading() && c.tickCount-state.lastSendTick >= retryTicks {
		c.sendBatch(nil) // Once this empty batch is committed, the outcome of every earlier one is known.
	}
}
