package durable

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/beacon"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/replica"
	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/ledger/replica/storage"
	"github.com/streamjury/streamjury/internal/protocol"
)

// LineageOptions describes a new lineage.
type LineageOptions struct {
	// ID must be random.
	ID   uint64
	Name string
	Now  protocol.Timestamp
	// Backup holds the history to continue. If it is nil, the lineage starts at the genesis.
	Backup io.Reader
	// LostMemberIDs are members whose node keys are gone. The lineage runs without them.
	LostMemberIDs []protocol.ReplicaID
}

// StartLineage replaces the machine's state, and writes the start of the lineage to the empty store.
func (m *Machine) StartLineage(store *storage.Store, options LineageOptions) (*apiv1.Lineage, error) {
	err := m.Reset()
	if err == nil && options.Backup != nil {
		err = replica.LoadBackup(m, m.machine.GetState().GetNetworkID(), options.Backup)
	}
	if err != nil {
		return nil, err
	}
	lineage := &apiv1.Lineage{
		Id: options.ID, Name: options.Name, FirstRecordIndex: m.machine.GetRecordCount(),
		StartedAtMs: max(int64(options.Now), m.machine.GetLineage().GetStartedAtMs()+1),
	}
	if lineage.NewKeyHolderIds, err = m.selectNewKeyHolders(options.LostMemberIDs); err != nil {
		return nil, err
	}
	if _, err := m.applyEntry(machine.EncodeLineage(lineage)); err != nil {
		return nil, err
	}
	voters := ConvertMembers(excludeMembers(beacon.ListParticipants(m.machine.GetBeaconState()), options.LostMemberIDs))
	return lineage, replica.StartLineage(m, store, convertLineage(lineage), voters)
}

func convertLineage(lineage *apiv1.Lineage) *replicapb.Lineage {
	if lineage == nil {
		return nil
	}
	return &replicapb.Lineage{Id: lineage.Id, Name: lineage.Name, StartedAtMs: lineage.StartedAtMs}
}

// selectNewKeyHolders returns nil if enough members are left to sign with the beacon's key.
func (m *Machine) selectNewKeyHolders(lostIDs []protocol.ReplicaID) (holderIDs []uint64, err error) {
	remaining := excludeMembers(m.machine.GetState().GetLedgerMembers(), lostIDs)
	if len(remaining) == 0 {
		return nil, fmt.Errorf("lost members are %v, which leaves no member of the ledger", lostIDs)
	}
	holders := m.machine.GetBeaconState().GetActive().GetHolders()
	if len(holders) == 0 || len(excludeMembers(holders, lostIDs)) >= beacon.GetThreshold(len(holders)) {
		return nil, nil
	}
	for _, member := range remaining {
		holderIDs = append(holderIDs, member.Id)
	}
	return holderIDs, nil
}

func excludeMembers(members []*apiv1.LedgerMember, ids []protocol.ReplicaID) []*apiv1.LedgerMember {
	return slices.DeleteFunc(slices.Clone(members), func(member *apiv1.LedgerMember) bool { return slices.Contains(ids, protocol.ReplicaID(member.Id)) })
}

// applyEntry returns the entry's record, or an error if the entry is ignored.
func (m *Machine) applyEntry(entry []byte) (record []byte, err error) {
	results, err := m.Apply(0, [][]byte{entry})
	if err != nil {
		return nil, err
	}
	applied := results[0].(machine.Applied)
	return applied.Record, applied.Ignored
}

// Salvage writes a backup of the longest history that a stopped node's files give. The history holds every entry too,
// so it takes over where the snapshot or the log is damaged.
func (m *Machine) Salvage(store *storage.Store, logger *slog.Logger, backup io.Writer) error {
	applier, err := replica.LoadWholeLog(m, store, logger)
	if err != nil {
		return err
	}
	loggedRecordCount := m.machine.GetRecordCount()
	m.store.ScanSurplusRecords(func(record []byte) bool {
		err = m.replayRecord(record)
		return err == nil
	})
	if err = errors.Join(err, m.Verify()); err != nil {
		return err
	}
	if m.machine.GetRecordCount() == 0 {
		return errors.New("the data directory holds no history")
	}
	capture, err := applier.CaptureSnapshot(replica.ScopeFull)
	if err != nil {
		return err
	}
	if m.machine.GetRecordCount() > loggedRecordCount {
		capture.Metadata.Position = consensus.Position{}
	}
	capture.Metadata.Lineage = convertLineage(m.machine.GetLineage())
	return errors.Join(capture.Encode(backup, m.machine.GetState().GetNetworkID()), capture.Close())
}

func (m *Machine) replayRecord(encoded []byte) error {
	index, record := m.machine.GetRecordCount(), new(apiv1.HistoryRecord)
	if err := record.UnmarshalVT(encoded); err != nil {
		return fmt.Errorf("decode record %d: %w", index, err)
	}
	recomputed, err := m.applyEntry(record.Entry)
	if err != nil {
		return fmt.Errorf("replay record %d: %w", index, err)
	}
	if !bytes.Equal(recomputed, encoded) {
		return fmt.Errorf("record %d has another outcome than this release computes", index)
	}
	return nil
}
