package historystore

import (
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/streamjury/streamjury/internal/ledger/history"
)

// RepairFromCopy makes a store that is not in use hold the records of expected, and returns the number of parts that it
// rewrote. It takes each damaged or missing record from a copy of the history, which may itself be damaged elsewhere.
// frames holds its frames from the first record. Nothing is written unless the two together give expected.
func (s *Store) RepairFromCopy(expected *history.Tree, frames io.ReaderAt) (repairCount uint64, err error) {
	if _, err := s.mergeCopy(expected, frames, func(int64, []byte) error { return nil }); err != nil {
		return 0, err
	}
	endOffset, err := s.mergeCopy(expected, frames, func(offset int64, frame []byte) error {
		repairCount++
		return s.records.writeAt(frame, offset)
	})
	if err != nil {
		return repairCount, err
	}
	s.mutex.Lock()
	s.setLengthLocked(expected, endOffset)
	s.mutex.Unlock()
	scrubber := NewScrubber(s)
	for isComplete := false; !isComplete; {
		if isComplete, err = scrubber.Step(repairChunkBytes); err != nil {
			return repairCount, err
		}
		if s.IsDamaged() {
			return repairCount, errors.New("a record is damaged again after its repair")
		}
	}
	if err := s.Sync(); err != nil {
		return repairCount, err
	}
	return repairCount + scrubber.RepairCount, s.createMarker()
}

// mergeCopy passes the copy's frame of each damaged record to replace, and returns the size of the frames of expected.
func (s *Store) mergeCopy(expected *history.Tree, frames io.ReaderAt, replace func(offset int64, frame []byte) error) (int64, error) {
	var merged history.Tree
	var offset int64
	for reader := s.newRecordReader(0); merged.GetRecordCount() < expected.GetRecordCount(); {
		index := merged.GetRecordCount()
		record, storedErr := history.ReadFrame(reader, index)
		if storedErr != nil {
			var err error
			if record, err = history.ReadFrame(io.NewSectionReader(frames, offset, math.MaxInt64-offset), index); err != nil {
				return 0, fmt.Errorf("found no intact copy of record %d: %w; the stored one: %w", index, err, storedErr)
			}
			frame := history.AppendFrame(nil, index, record)
			if err := replace(offset, frame); err != nil {
				return 0, err
			}
			reader = s.newRecordReader(offset + int64(len(frame)))
		}
		merged.Append(record)
		offset += int64(len(record) + history.FrameOverhead)
	}
	if err := compareTrees(&merged, expected); err != nil {
		return 0, fmt.Errorf("the copy or the stored records belong to another history than the snapshot: %w", err)
	}
	return offset, nil
}
