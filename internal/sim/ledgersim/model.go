package ledgersim

import (
	"bytes"
	"cmp"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol"
)

// model is the one log that all nodes must agree on. The first node to apply an entry defines it.
//
// This file checks replication. The reference machine replays the log from the genesis with no snapshot or restart,
// so that every node's state can be compared with it. The other model files check the reference machine's results
// against rules of their own, and share no code with it.
type model struct {
	world     *world
	lineageID uint64
	reference *machine.Machine
	// upgradeIndex is the first entry that needs the newest rules. isUpgradeStored is true once every member has stored
	// it as committed.
	upgradeIndex    uint64
	isUpgradeStored bool
	// entries starts with a sentinel at index 0, and then holds the entries with commands.
	entries      []modelEntry
	lastIndex    uint64
	leaderByTerm map[uint64]*process
	commands     map[string]*commandRecord
	progress     progress
	// candidacies holds the last log position that each candidate claimed.
	candidacies map[candidacy]consensus.Position
	// openVotes holds the candidate of each vote since a leader last ran.
	openVotes map[voterTerm]*process

	accounts accountModel
	court    courtModel
	watch    watchModel
	beacon   beaconModel
}

type modelEntry struct {
	index    uint64
	commands [][]byte
	// historyRoot and stateHash describe the reference machine after the entry.
	historyRoot, stateHash protocol.Hash
}

// commandRecord counts what happened to equal commands.
type commandRecord struct {
	proposedCount, acknowledgedCount int
	isForged                         bool
	// results has an element for each application.
	results []*apiv1.TransactionResult
}

func newModel(w *world, lineageID uint64) *model {
	reference, err := machine.New(w.genesis, w.curve)
	w.requireNoError(err)
	m := &model{
		world: w, lineageID: lineageID, reference: reference, leaderByTerm: map[uint64]*process{}, commands: map[string]*commandRecord{},
		candidacies: map[candidacy]consensus.Position{}, openVotes: map[voterTerm]*process{},
		accounts: newAccountModel(w), court: newCourtModel(), watch: newWatchModel(),
	}
	m.appendEntry(0, nil)
	return m
}

func (m *model) appendEntry(index uint64, commands [][]byte) {
	m.lastIndex = index
	if m.upgradeIndex == 0 && m.reference.GetState().GetRequiredRulesVersion() == state.MaxRulesVersion {
		m.upgradeIndex = index
	}
	m.entries = append(m.entries, modelEntry{
		index: index, commands: commands, historyRoot: m.reference.GetRootHash(), stateHash: m.reference.GetState().GetHash(),
	})
}

// findEntry returns the last entry at or before index.
func (m *model) findEntry(index uint64) modelEntry {
	position, isExact := slices.BinarySearchFunc(m.entries, index, func(entry modelEntry, index uint64) int { return cmp.Compare(entry.index, index) })
	if !isExact {
		position--
	}
	return m.entries[position]
}

// observeEntry checks that p applies the same entries as every other node, in the same order.
func (m *model) observeEntry(p *process, index uint64, commands [][]byte) {
	if previous := m.findEntry(index - 1); previous.index != p.appliedIndex {
		m.world.fail("agreement", "node %d applies entry %d after %d, expected after %d", p.node.id, index, p.appliedIndex, previous.index)
	}
	if index <= m.lastIndex {
		if entry := m.findEntry(index); entry.index != index || !slices.EqualFunc(entry.commands, commands, bytes.Equal) {
			m.world.fail("agreement", "node %d applies other commands at index %d than an earlier node did", p.node.id, index)
		}
		return
	}
	for _, command := range commands {
		record := m.commands[string(command)]
		if record == nil || len(record.results) >= record.proposedCount {
			m.world.fail("at most once", "entry %d applies a command more often than it was proposed", index)
		}
		entry, err := machine.DecodeEntry(command)
		m.world.requireNoError(err)
		applied := m.reference.Apply(command)
		record.results = append(record.results, applied.Result)
		if !record.isForged {
			m.checkApplied(entry, applied)
		} else if applied.Record != nil {
			m.world.fail("forgery", "entry %d records the forged {%v}", index, entry.Message)
		}
	}
	m.world.counts["entry"]++
	m.appendEntry(index, commands)
}

func (m *model) checkApplied(entry machine.Entry, applied machine.Applied) {
	if body := entry.Transaction.Body; body != nil {
		if m.checkTransaction(entry.Transaction.Signer, body, applied.Result) {
			m.observeVote(entry.Transaction.Signer, body.GetCastVote())
			m.checkFunding(body)
		}
	} else if applied.Ignored == nil {
		m.checkBeaconEntry(entry.Message)
	}
	// Only an offline restore starts a lineage. Every node loads the result as a snapshot, after which a watch sends everything.
	if entry.Message.GetStartLineage() != nil && applied.Ignored == nil {
		m.watch = newWatchModel()
	}
	m.checkWatchedRecords(applied.Changes, applied.Events)
	hasSettlement := slices.ContainsFunc(applied.Events, func(event *apiv1.Event) bool { return event.GetEpochSettled() != nil })
	if hasSettlement {
		m.checkBudget(applied.Events)
	} else {
		m.accounts.budget.subtractRefunds(applied.Events)
	}
	for _, event := range applied.Events {
		if settlement := event.GetEpochSettled(); settlement != nil {
			m.checkSettlement(settlement)
		}
		m.checkCourtEvent(event)
	}
	if hasSettlement {
		m.checkBalances()
	}
}

func (m *model) checkHistory(p *process) {
	if actual, expected := p.machine.GetMachine().GetRootHash(), m.findEntry(p.appliedIndex).historyRoot; actual != expected {
		m.world.fail("determinism", "node %d has history root %v at index %d, expected %v", p.node.id, actual, p.appliedIndex, expected)
	}
}

// checkWholeState compares a state that came from a snapshot with the replay from the genesis.
func (m *model) checkWholeState(p *process) {
	if p.isAbandoned {
		return
	}
	m.checkHistory(p)
	if actual, expected := p.machine.GetMachine().GetState().GetHash(), m.findEntry(p.appliedIndex).stateHash; actual != expected {
		m.world.fail("determinism", "node %d has state hash %v at index %d, expected %v", p.node.id, actual, p.appliedIndex, expected)
	}
	if actual, expected := p.machine.GetHistory().GetRecordCount(), p.machine.GetMachine().GetRecordCount(); actual != expected {
		m.world.fail("determinism", "node %d stores %d history records, expected %d", p.node.id, actual, expected)
	}
}

func (m *model) checkStatus(p *process) {
	if expectedIndex := m.findEntry(p.progressAtStart.applied.Index).index; p.status.IsRecovered && p.appliedIndex < expectedIndex {
		m.world.fail("stale node", "node %d reports recovery at index %d, but %d was applied before it started", p.node.id, p.appliedIndex, expectedIndex)
	}
	if p.status.Leader != p.node.id {
		return
	}
	if first := m.leaderByTerm[p.status.Term]; first == nil {
		m.leaderByTerm[p.status.Term] = p
		m.progress.electedTerm = max(m.progress.electedTerm, p.status.Term)
		m.world.record("election", "node", p.node.id, "term", p.status.Term)
	} else if first != p {
		m.world.fail("one leader", "nodes %d and %d both lead term %d", first.node.id, p.node.id, p.status.Term)
	}
}

// beginProposal returns the check of the proposal's outcome.
func (m *model) beginProposal(p *process, command []byte) func(result any, err error) {
	record := m.commands[string(command)]
	if record == nil {
		record = new(commandRecord)
		m.commands[string(command)] = record
	}
	record.proposedCount++
	checkQuorum := m.beginQuorumCheck(p)
	return func(result any, err error) {
		if err != nil {
			return
		}
		checkQuorum()
		m.world.counts["acknowledgement"]++
		record.acknowledgedCount++
		isAcknowledged := func(logged *apiv1.TransactionResult) bool {
			return isSameResult(logged, result.(machine.Applied).Result)
		}
		if record.acknowledgedCount > len(record.results) || !slices.ContainsFunc(record.results, isAcknowledged) {
			m.world.fail("acknowledgement", "node %d acknowledges a command with a result that the log does not hold", p.node.id)
		}
	}
}

// beginRead returns the check of the read's outcome.
func (m *model) beginRead(p *process) func(error) {
	expectedIndex, checkQuorum := m.lastIndex, m.beginQuorumCheck(p)
	return func(err error) {
		if err != nil {
			return
		}
		checkQuorum()
		m.world.counts["read"]++
		if p.appliedIndex < expectedIndex {
			m.world.fail("linearizable read", "node %d reads at index %d, but %d was applied before the read began", p.node.id, p.appliedIndex, expectedIndex)
		}
	}
}

// beginQuorumCheck returns a check that a request did not both begin and succeed on the minority side of a partition.
func (m *model) beginQuorumCheck(p *process) func() {
	faults := m.world.faults
	partitionNumber := faults.partitionCount
	return func() {
		side := faults.separatedSide
		if faults.partitionCount == partitionNumber && len(side) <= faults.getMinoritySize() && slices.Contains(side, p.node) {
			m.world.fail("minority", "node %d answers a request on a side of %d nodes", p.node.id, len(side))
		}
	}
}
