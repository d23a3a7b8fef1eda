package storage

import (
	"errors"
	"fmt"
	"io"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/protocol"
)

// targetLogRecordBytes ends a LogRecord, so that a record with one more entry stays below maxRecordBytes.
const targetLogRecordBytes = 1 << 20

// appendLogRecords encodes a write as one or more LogRecords. Every prefix of them is a valid, older log.
func (e *recordEncoder) appendLogRecords(buffer []byte, state consensus.HardState, entries []*raftpb.Entry) ([]byte, error) {
	for {
		record := &replicapb.LogRecord{Term: state.Term, Vote: state.Vote, Commit: state.Commit}
		for size := 0; len(entries) > 0 && size < targetLogRecordBytes; entries = entries[1:] {
			entry := &replicapb.LogEntry{
				Term: entries[0].GetTerm(), Index: entries[0].GetIndex(), Data: entries[0].Data,
				IsMembershipChange: entries[0].GetType() == raftpb.EntryConfChange,
			}
			record.Entries, size = append(record.Entries, entry), size+entry.SizeVT()
		}
		var err error
		if buffer, err = e.appendMessage(buffer, record); err != nil || len(entries) == 0 {
			return buffer, err
		}
	}
}

// logContent is a decoded log file.
type logContent struct {
	// base is the position of the snapshot that entries follow.
	base      consensus.Position
	lineage   *replicapb.Lineage
	hardState consensus.HardState
	entries   []*raftpb.Entry
	required  requiredVersion
}

// decodeLog returns an error that wraps ErrCorrupt together with everything before the first bad record.
// The content is nil if that record is the header.
func decodeLog(source io.Reader, network protocol.NetworkID) (*logContent, error) {
	decoder := recordDecoder{source: source, checksum: logChecksumSeed}
	header, err := decoder.readFileHeader(network)
	if err != nil {
		return nil, err
	}
	content := &logContent{base: header.Position, lineage: header.Lineage}
	for {
		payload, err := decoder.readRecord()
		if errors.Is(err, io.EOF) {
			return content, nil
		} else if err != nil {
			return content, err
		}
		if err := content.applyRecord(payload); err != nil {
			return nil, fmt.Errorf("record before offset %d: %w", decoder.offset, err)
		}
	}
}

func (c *logContent) applyRecord(payload []byte) error {
	record := new(replicapb.LogRecord)
	if err := record.UnmarshalVT(payload); err != nil {
		return err
	}
	if record.MachineVersion > 0 {
		c.required = requiredVersion{record.MachineVersion, record.Commit}
		return nil
	}
	c.hardState = consensus.HardState{Term: record.Term, Vote: record.Vote, Commit: record.Commit}
	for _, entry := range record.Entries {
		if last := c.base.Index + uint64(len(c.entries)); entry.Index <= c.base.Index || entry.Index > last+1 {
			return fmt.Errorf("entry has index %d, expected %d to %d", entry.Index, c.base.Index+1, last+1)
		}
		entryType := raftpb.EntryNormal
		if entry.IsMembershipChange {
			entryType = raftpb.EntryConfChange
		}
		c.entries = append(c.entries[:entry.Index-c.base.Index-1],
			&raftpb.Entry{Term: &entry.Term, Index: &entry.Index, Type: &entryType, Data: entry.Data})
	}
	return nil
}
