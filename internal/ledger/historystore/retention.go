package historystore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sort"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/protocol"
)

// defaultSegmentBytes holds the records of nine epochs at full scale.
const defaultSegmentBytes = 64 << 20

// Retention says where the segments belong. The zero value keeps all of them in the store's directory.
type Retention struct {
	// ColdDirectory takes the segments that are older than Period. It must exist, and is never created, because an unmounted
	// volume would then hide them.
	ColdDirectory string
	Period        time.Duration
	// SegmentBytes applies to a store that has no segments yet. The default is 64 MiB.
	SegmentBytes int64
}

// GetSegmentBytes applies the default.
func (r Retention) GetSegmentBytes() int64 { return cmp.Or(r.SegmentBytes, defaultSegmentBytes) }

// UseColdDirectory checks a path that differs from the one in use, and records it if segments have moved. An empty path
// keeps the recorded one for reading.
func (s *Store) UseColdDirectory(path string) error {
	d := s.directory
	d.compactionMutex.Lock()
	defer d.compactionMutex.Unlock()
	if path == "" || path == d.getLayout().ColdDirectory {
		return nil
	}
	if _, err := d.fs.Stat(path); err != nil {
		return fmt.Errorf("create the directory %s on the cold volume: %w", path, err)
	}
	for _, file := range d.files {
		for _, index := range file.listSegments(math.MaxInt64, func(stored segment) bool { return stored.isCold }) {
			stored, _ := file.getSegment(index)
			if _, err := d.fs.Stat(d.fs.PathJoin(path, file.formatName(index, segment{digest: stored.digest}))); err != nil {
				return fmt.Errorf("copy the files of %s to %s first: %w", d.getLayout().ColdDirectory, path, err)
			}
		}
	}
	if d.getLayout().SegmentBytes == 0 {
		return nil
	}
	return d.setLayoutLocked(layout{ColdDirectory: path})
}

// GetColdDirectory returns the recorded path if a segment has moved there, and otherwise nothing.
func (s *Store) GetColdDirectory() string {
	if !s.hasColdSegment() {
		return ""
	}
	return s.directory.getLayout().ColdDirectory
}

func (s *Store) hasColdSegment() bool {
	return slices.ContainsFunc(s.directory.files, func(file *segmentedFile) bool {
		return len(file.listSegments(math.MaxInt64, func(stored segment) bool { return stored.isCold })) > 0
	})
}

// CheckColdDirectory returns an error while the directory of a cold segment is missing. Its records then appear damaged.
func (s *Store) CheckColdDirectory() error {
	if !s.hasColdSegment() {
		return nil
	}
	return s.statColdDirectory()
}

func (s *Store) statColdDirectory() error {
	if _, err := s.directory.fs.Stat(s.directory.getLayout().ColdDirectory); err != nil {
		return fmt.Errorf("cold directory is unavailable: %w", err)
	}
	return nil
}

// Compact compresses every full segment, and moves those that are older than the retention at ledgerTime. After the first
// call no release before the fourth can read the store. An error loses nothing, and a later call continues.
func (s *Store) Compact(ctx context.Context, retention Retention, ledgerTime protocol.Timestamp) error {
	d := s.directory
	d.compactionMutex.Lock()
	defer d.compactionMutex.Unlock()
	if err := d.setLayoutLocked(layout{
		SegmentBytes: retention.GetSegmentBytes(), ColdDirectory: cmp.Or(retention.ColdDirectory, d.getLayout().ColdDirectory),
	}); err != nil {
		return err
	}
	s.mutex.Lock()
	err, recordCount := s.flushLocked(), s.tree.GetRecordCount()
	sizes := []int64{s.records.getSize(), s.offsets.getSize(), s.hashes.getSize()}
	s.mutex.Unlock()
	if err != nil {
		return err
	}
	for index, file := range d.files {
		err = errors.Join(err, file.compressSegments(ctx, sizes[index]))
	}
	if retention.ColdDirectory != "" {
		err = errors.Join(err, s.moveOldSegments(ctx, recordCount, ledgerTime.Add(-retention.Period)))
	}
	if errors.Is(err, errNeedsRepair) {
		return s.reportDamage(err)
	}
	return err
}

func (s *Store) moveOldSegments(ctx context.Context, recordCount uint64, cutoff protocol.Timestamp) error {
	if err := s.statColdDirectory(); err != nil {
		return err
	}
	oldCount, err := s.countRecordsBefore(recordCount, cutoff)
	if err != nil || oldCount == 0 {
		return err
	}
	endOffset, err := s.readStartOffset(oldCount - 1)
	if err != nil {
		return err
	}
	// A proof of a later record reads no older hash but the roots of these subtrees.
	var rootOffsets []int64
	for _, storedIndex := range listSubtreeIndexes(oldCount) {
		rootOffsets = append(rootOffsets, storedIndex*tlog.HashSize)
	}
	files := s.directory.files
	return errors.Join(
		files[0].moveSegments(ctx, endOffset),
		files[1].moveSegments(ctx, int64(oldCount-1)*offsetSize),
		files[2].moveSegments(ctx, getHashesSize(oldCount), rootOffsets...),
	)
}

// countRecordsBefore returns the number of records, of the first recordCount, up to the last seal before cutoff.
func (s *Store) countRecordsBefore(recordCount uint64, cutoff protocol.Timestamp) (_ uint64, err error) {
	// The previous result keeps the search out of the cold directory.
	start := min(s.oldRecordCount, recordCount)
	s.oldRecordCount = start + uint64(sort.Search(int(recordCount-start), func(offset int) bool {
		nextSealTime := cutoff
		scanErr := s.scanIntactRecords(start+uint64(offset), recordCount, func(_ uint64, record []byte) error {
			if sealTime, isSeal := history.DecodeSealTime(record); isSeal {
				nextSealTime = sealTime
				return io.EOF
			}
			return nil
		})
		if errors.Is(scanErr, ErrAwaitsRepair) {
			err = scanErr
		}
		return nextSealTime >= cutoff
	}))
	return s.oldRecordCount, err
}
