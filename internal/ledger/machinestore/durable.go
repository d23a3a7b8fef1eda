// Package machinestore pairs a machine.Machine with its history on disk, and implements replica.StateMachine.
package machinestore

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/ledger/historystore"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/replica"
	"github.com/streamjury/streamjury/internal/ledger/replica/storage"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// Config configures a Machine.
type Config struct {
	Genesis *apiv1.Genesis
	// Members are the operator's list of the present members, and default to those of Genesis. A catch-up starts from a signed
	// state only if a majority of them has attested it.
	Members []*apiv1.LedgerMember
	// Directory holds the history and nothing else.
	Directory string
	// FS and Curve default to vfs.Default and BLS12-381.
	FS    vfs.FS
	Curve beacon.Curve
	// Retention applies to a catch-up and a restore. The caller compacts the history of a running machine.
	Retention historystore.Retention
}

func (c Config) getNetworkID() protocol.NetworkID { return genesis.GetNetworkID(c.Genesis) }

// Machine implements replica.StateMachine. It has no lock: a node that serves reads wraps Apply, Restore and
// Reset in its own. The history store is safe for concurrent reads.
type Machine struct {
	config  Config
	machine *machine.Machine
	store   *historystore.Store

	members []replica.Member
	// membersSource is the beacon state that members was computed from.
	membersSource     *apiv1.BeaconState
	unverifiedReveals []reveal
	recorded          recordedEntries
}

// reveal is a signed checkpoint, and the index of the record that holds its signature.
type reveal struct {
	checkpoint  *apiv1.LedgerCheckpoint
	recordIndex uint64
}

var _ replica.StateMachine = (*Machine)(nil)

// Open returns a machine at genesis. The replica calls Restore or Reset before the first Apply.
func Open(config Config) (*Machine, error) {
	if config.FS == nil {
		config.FS = vfs.Default
	}
	if len(config.Members) == 0 {
		config.Members = config.Genesis.GetMembers()
	}
	initial, err := machine.New(config.Genesis, config.Curve)
	if err != nil {
		return nil, err
	}
	store, err := historystore.OpenStore(config.FS, config.Directory)
	if err != nil {
		return nil, err
	}
	if err := store.UseColdDirectory(config.Retention.ColdDirectory); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return &Machine{config: config, machine: initial, store: store}, nil
}

// Close closes the history store.
func (m *Machine) Close() error { return m.store.Close() }

// GetMachine returns the current state, for reading only. Restore and Reset replace it.
func (m *Machine) GetMachine() *machine.Machine { return m.machine }

// GetHistory returns the history store, for reading only.
func (m *Machine) GetHistory() *historystore.Store { return m.store }

// Apply implements replica.StateMachine. Each result is a machine.Applied.
func (m *Machine) Apply(_ uint64, commands [][]byte) ([]any, error) {
	return m.ApplyBatch(m.CheckBatch(commands))
}

// Batch is the commands of one log entry, after the checks that need no state.
type Batch struct {
	proposals []machine.Proposal
	// unrecorded is nil where an earlier run recorded the command.
	commands, unrecorded [][]byte
}

// CheckBatch is the part of Apply that may run beside reads.
func (m *Machine) CheckBatch(commands [][]byte) Batch {
	unrecorded := m.recorded.takeCommands(commands)
	return Batch{proposals: machine.CheckInParallel(m.machine.GetState().GetNetworkID(), unrecorded), commands: commands, unrecorded: unrecorded}
}

// ApplyBatch is the rest of Apply.
func (m *Machine) ApplyBatch(batch Batch) (results []any, err error) {
	results = make([]any, len(batch.commands))
	for index, command := range batch.commands {
		if len(batch.unrecorded[index]) < len(command) {
			results[index], err = m.ApplyUnchecked(command)
		} else {
			results[index], err = m.applyProposal(batch.proposals[index])
		}
		if err != nil {
			return nil, err
		}
	}
	return results, nil
}

func (m *Machine) applyProposal(proposal machine.Proposal) (machine.Applied, error) {
	applied := m.machine.ApplyProposal(proposal)
	return applied, m.storeApplied(&applied, m.machine.GetCheckpoint())
}

// ApplyUnchecked applies an entry that comes from this node or its administrator. Verify checks a reveal afterwards.
func (m *Machine) ApplyUnchecked(encoded []byte) (machine.Applied, error) {
	entry, err := machine.DecodeEntry(encoded)
	if err != nil {
		return machine.Applied{}, err
	}
	previousCheckpoint := m.machine.GetCheckpoint()
	applied := m.machine.ApplyDecoded(entry)
	return applied, m.storeApplied(&applied, previousCheckpoint)
}

// storeApplied follows each entry. Verify checks the machine's checkpoint unless it is previousCheckpoint.
func (m *Machine) storeApplied(applied *machine.Applied, previousCheckpoint *apiv1.LedgerCheckpoint) error {
	if checkpoint := m.machine.GetCheckpoint(); checkpoint != previousCheckpoint {
		// The signers of checkpoint have verified the reveals that it covers, so a long replay needs few pairings.
		isCovered := func(earlier reveal) bool { return earlier.recordIndex < checkpoint.RecordCount }
		m.unverifiedReveals = append(slices.DeleteFunc(m.unverifiedReveals, isCovered), reveal{checkpoint, applied.RecordIndex})
	}
	if applied.Record == nil {
		return nil
	}
	return m.store.AppendHashed(applied.Record, applied.RecordHash)
}

// Verify implements replica.StateMachine. A revealed round is a majority's signature of its own history, so it is valid
// here only if this node has computed the same records.
func (m *Machine) Verify() error {
	for scheme := m.machine.GetScheme(); len(m.unverifiedReveals) > 0; m.unverifiedReveals = m.unverifiedReveals[1:] {
		if err := verifyCheckpoint(scheme, m.unverifiedReveals[0].checkpoint); err != nil {
			return err
		}
	}
	return nil
}

func verifyCheckpoint(scheme beacon.Scheme, checkpoint *apiv1.LedgerCheckpoint) error {
	if err := scheme.VerifyCheckpoint(checkpoint); err != nil {
		return fmt.Errorf("%w: %w", history.ErrDiverged, err)
	}
	return nil
}

// GetRequirements implements replica.StateMachine. A removed member stays listed until the new key is active.
func (m *Machine) GetRequirements() replica.Requirements {
	if beaconState := m.machine.GetBeaconState(); beaconState != m.membersSource {
		m.members, m.membersSource = ConvertMembers(beacon.ListParticipants(beaconState)), beaconState
	}
	requirements := replica.Requirements{Members: m.members, MachineVersion: m.machine.GetState().GetRequiredRulesVersion()}
	if len(m.machine.GetState().GetDeferredFees()) > 0 {
		requirements.SnapshotVersion = deferredFeesMachineVersion
	}
	return requirements
}

// ConvertMembers converts validated ledger members to replica members.
func ConvertMembers(members []*apiv1.LedgerMember) []replica.Member {
	converted := make([]replica.Member, len(members))
	for index, member := range members {
		converted[index] = replica.Member{ID: protocol.ReplicaID(member.Id), Key: identity.PublicKey(member.NodeKey), Address: member.PeerAddress}
	}
	return converted
}

// Reset implements replica.StateMachine.
func (m *Machine) Reset() error {
	initial, err := machine.New(m.config.Genesis, m.config.Curve)
	if err != nil {
		return err
	}
	err = m.store.Clear()
	m.replaceMachine(initial)
	return err
}

func (m *Machine) replaceMachine(next *machine.Machine) {
	m.machine, m.unverifiedReveals, m.recorded = next, nil, readRecordedEntries(m.store)
	if checkpoint := next.GetCheckpoint(); checkpoint != nil {
		m.unverifiedReveals = []reveal{{checkpoint, next.GetRecordCount() - 1}}
	}
}

// A snapshot is a machine.Snapshot, followed in the full scope by the frame of every record.
type snapshot struct {
	state machine.Snapshot
	store *historystore.Store
	scope replica.SnapshotScope
}

// Snapshot implements replica.StateMachine.
func (m *Machine) Snapshot(scope replica.SnapshotScope) (replica.Snapshot, error) {
	return snapshot{state: m.machine.CaptureSnapshot(), store: m.store, scope: scope}, nil
}

func (s snapshot) Save(writer io.Writer) error {
	if err := s.state.Write(writer); err != nil {
		return fmt.Errorf("write snapshot: %w", err)
	}
	if s.scope == replica.ScopeFull {
		return markAwaitingRepair(s.store.WriteRecords(writer, 0, s.state.Header.RecordCount))
	}
	return s.store.Sync()
}

func (snapshot) Close() error { return nil }

// Restore implements replica.StateMachine.
func (m *Machine) Restore(input io.Reader) error {
	reader := bufio.NewReader(input)
	restored, err := machine.ReadSnapshot(m.config.Genesis, m.config.Curve, reader)
	if err != nil {
		return err
	}
	if _, err = reader.Peek(1); err == nil || restored.GetRecordCount() == 0 {
		compact := func() { m.config.compactReceived(m.store, restored, 0) }
		err = m.store.ReplaceRecords(&compactingReader{source: reader, compact: compact, intervalBytes: m.config.Retention.GetSegmentBytes()}, restored.GetTree())
	} else if errors.Is(err, io.EOF) {
		err = m.store.Rewind(restored.GetTree())
	}
	if err == nil {
		err = m.recoverDeferredFees(restored)
	}
	// No scrubber repairs a record before the state is restored.
	if errors.Is(err, historystore.ErrUnreadable) {
		err = fmt.Errorf("%w: %w", storage.ErrUnreadable, err)
	} else if errors.Is(err, historystore.ErrCorrupt) || errors.Is(err, historystore.ErrAwaitsRepair) {
		err = fmt.Errorf("%w: %w", replica.ErrCorruptState, err)
	}
	if err == nil {
		m.replaceMachine(restored)
	}
	return err
}
