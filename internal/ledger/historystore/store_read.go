package historystore

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/bits"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/protocol"
)

// ErrOutOfRange reports a request for records that the store or a checkpoint does not hold yet.
var ErrOutOfRange = errors.New("record index is out of range")

// GetRecordCount returns the number of records.
func (s *Store) GetRecordCount() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.tree.GetRecordCount()
}

// GetFrameBytes returns the uncompressed size of all records in a backup or an export.
func (s *Store) GetFrameBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.records.getSize()
}

// GetTree returns a copy of the tree of all records.
func (s *Store) GetTree() history.Tree {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.tree.Clone()
}

// GetRootHash returns the root of the first recordCount records, after checking it against the current root.
func (s *Store) GetRootHash(recordCount uint64) (protocol.Hash, error) {
	s.mutex.Lock()
	totalCount, totalRoot, err := int64(s.tree.GetRecordCount()), tlog.Hash(s.tree.GetRootHash()), s.flushLocked()
	s.mutex.Unlock()
	switch {
	case err != nil || recordCount == 0:
		return protocol.Hash{}, err
	case recordCount > uint64(totalCount):
		return protocol.Hash{}, fmt.Errorf("%w: requested the root of %d of %d records", ErrOutOfRange, recordCount, totalCount)
	case recordCount == uint64(totalCount):
		return protocol.Hash(totalRoot), nil
	}
	root, rootErr := tlog.TreeHash(int64(recordCount), tlog.HashReaderFunc(s.readHashes))
	proof, proofErr := tlog.ProveTree(totalCount, int64(recordCount), tlog.HashReaderFunc(s.readHashes))
	if err := errors.Join(rootErr, proofErr, tlog.CheckTree(proof, totalCount, totalRoot, int64(recordCount), root)); err != nil {
		return protocol.Hash{}, s.reportDamage(err)
	}
	return protocol.Hash(root), nil
}

// ReadRecord returns the encoded HistoryRecord at index.
func (s *Store) ReadRecord(index uint64) (record []byte, err error) {
	err = s.ScanRecords(index, index+1, func(_ uint64, scanned []byte) error {
		record = scanned
		return nil
	})
	return record, err
}

// ScanRecords calls visit for each record from startIndex up to but excluding endIndex, until it returns an error.
// The next call of visit may overwrite the record.
func (s *Store) ScanRecords(startIndex, endIndex uint64, visit func(index uint64, record []byte) error) error {
	for waited := time.Duration(0); ; waited += repairPollInterval {
		err := s.scanIntactRecords(startIndex, endIndex, func(index uint64, record []byte) error {
			if err := visit(index, record); err != nil {
				waited = s.RepairTimeout // An error of visit is final.
				return err
			}
			startIndex, waited = index+1, 0
			return nil
		})
		if !errors.Is(err, ErrAwaitsRepair) || waited >= s.RepairTimeout {
			return err
		}
		time.Sleep(repairPollInterval)
	}
}

const repairPollInterval = 50 * time.Millisecond

func (s *Store) scanIntactRecords(startIndex, endIndex uint64, visit func(index uint64, record []byte) error) error {
	recordCount, err := s.flush()
	if err != nil {
		return err
	}
	if startIndex > endIndex || endIndex > recordCount {
		return fmt.Errorf("%w: requested [%d, %d) of %d records", ErrOutOfRange, startIndex, endIndex, recordCount)
	}
	startOffset, err := s.readStartOffset(startIndex)
	if err != nil {
		return s.reportDamage(err)
	}
	reader, buffer := s.newRecordReader(startOffset), make([]byte, commonRecordSize)
	for index := startIndex; index < endIndex; index++ {
		record, err := history.ReadFrameInto(buffer, reader, index)
		if err != nil {
			return s.reportDamage(fmt.Errorf("record %d: %w", index, err))
		}
		if err := visit(index, record); err != nil {
			return err
		}
	}
	return nil
}

// ScanSurplusRecords calls visit for each intact record that an earlier run left beyond the store's length, until it
// returns false. visit may append that same record. Damage ends those records, so the only error is ErrUnreadable.
func (s *Store) ScanSurplusRecords(visit func(record []byte) bool) error {
	s.mutex.Lock()
	index, reader := s.tree.GetRecordCount(), s.newRecordReader(s.records.getSize())
	s.mutex.Unlock()
	for ; ; index++ {
		if record, err := history.ReadFrame(reader, index); errors.Is(err, ErrUnreadable) {
			return fmt.Errorf("record %d: %w", index, err)
		} else if err != nil || !visit(record) {
			return nil //nolint:nilerr // A crash may leave any tail.
		}
	}
}

// WriteRecords writes the frames of the records from startIndex up to but excluding endIndex.
func (s *Store) WriteRecords(writer io.Writer, startIndex, endIndex uint64) error {
	buffered := bufio.NewWriterSize(writer, history.IOBufferSize)
	err := s.ScanRecords(startIndex, endIndex, func(index uint64, record []byte) error {
		_, err := buffered.Write(history.AppendFrame(buffered.AvailableBuffer(), index, record))
		return err
	})
	if err != nil {
		return err
	}
	return buffered.Flush()
}

// ProveInclusion returns the proof that checkpoint, which this ledger produced, covers the record at index.
func (s *Store) ProveInclusion(index uint64, checkpoint *apiv1.LedgerCheckpoint) (*apiv1.InclusionProof, error) {
	if index >= checkpoint.GetRecordCount() || checkpoint.RecordCount > s.GetRecordCount() {
		return nil, fmt.Errorf("%w: index is %d, the checkpoint covers %d records", ErrOutOfRange, index, checkpoint.GetRecordCount())
	}
	record, err := s.ReadRecord(index)
	if err != nil {
		return nil, err
	}
	path, err := tlog.ProveRecord(int64(checkpoint.RecordCount), int64(index), tlog.HashReaderFunc(s.readHashes))
	if err != nil {
		return nil, s.reportDamage(err)
	}
	proof := &apiv1.InclusionProof{RecordIndex: index, Record: record, Hashes: history.EncodeHashes(path), Checkpoint: checkpoint}
	if err := history.CheckInclusion(proof); err != nil {
		return nil, s.reportDamage(err)
	}
	return proof, nil
}

// recordReadAhead suits both a point read and a scan.
const recordReadAhead = 16 << 10

// commonRecordSize holds the record of a transfer, a vote or a flag.
const commonRecordSize = 1 << 10

func (s *Store) newRecordReader(offset int64) io.Reader {
	return bufio.NewReaderSize(io.NewSectionReader(s.records.file, offset, math.MaxInt64-offset), recordReadAhead)
}

func (s *Store) readStartOffset(index uint64) (int64, error) {
	if index == 0 {
		return 0, nil
	}
	encoded, err := history.ReadBytes(io.NewSectionReader(s.offsets.file, int64(index-1)*offsetSize, offsetSize), offsetSize)
	if err != nil {
		return 0, fmt.Errorf("offset of record %d: %w", index, err)
	}
	return int64(binary.BigEndian.Uint64(encoded) & math.MaxInt64), nil
}

func (s *Store) readHashes(storedIndexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(storedIndexes))
	for index, storedIndex := range storedIndexes {
		encoded, err := history.ReadBytes(io.NewSectionReader(s.hashes.file, storedIndex*tlog.HashSize, tlog.HashSize), tlog.HashSize)
		if err != nil {
			return nil, fmt.Errorf("stored hash %d: %w", storedIndex, err)
		}
		hashes[index] = tlog.Hash(encoded)
	}
	return hashes, nil
}

// listSubtreeIndexes returns the stored indexes of the subtree hashes of the tree of recordCount records.
func listSubtreeIndexes(recordCount uint64) (storedIndexes []int64) {
	for level := bits.Len64(recordCount) - 1; level >= 0; level-- {
		if recordCount>>level&1 == 1 {
			storedIndexes = append(storedIndexes, tlog.StoredHashIndex(level, int64(recordCount>>level)-1))
		}
	}
	return storedIndexes
}

// WriteExport writes an export of the records that checkpoint covers. It may run concurrently with Append.
func (s *Store) WriteExport(writer io.Writer, genesis *apiv1.Genesis, checkpoint *apiv1.LedgerCheckpoint) error {
	return s.WriteExportPart(writer, &apiv1.ExportHeader{Genesis: genesis, Checkpoint: checkpoint}, nil)
}

// WriteExportPart writes the export that header describes. start may be nil.
func (s *Store) WriteExportPart(writer io.Writer, header *apiv1.ExportHeader, start *apiv1.SignedState) error {
	if len(header.Checkpoint.GetSignature()) == 0 {
		return errors.New("export needs a signed checkpoint, and no beacon round is revealed yet")
	}
	if err := history.WriteExportHeader(writer, header); err != nil {
		return err
	}
	if start != nil {
		if err := history.WriteSignedState(writer, start); err != nil {
			return err
		}
	}
	return s.WriteRecords(writer, header.FirstRecordIndex, header.Checkpoint.RecordCount)
}
