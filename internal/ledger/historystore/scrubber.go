package historystore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/streamjury/streamjury/internal/ledger/history"
)

// ErrAwaitsRepair reports a read that met damage. The store keeps working, and a Scrubber repairs the damage.
var ErrAwaitsRepair = errors.New("history is damaged and awaits repair")

func (s *Store) reportDamage(cause error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.damageCount++
	return fmt.Errorf("%w: %w", ErrAwaitsRepair, cause)
}

// IsDamaged reports whether damage was found since the start of the last complete scrub.
func (s *Store) IsDamaged() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.damageCount > s.repairedCount
}

// Scrubber rereads a Store in passes from its first record. It recomputes the offsets and hashes, rewrites those that
// differ, and stops at a damaged record until a copy arrives or SkipRecord is called. It is not safe for concurrent use, but runs beside any use
// of the Store.
type Scrubber struct {
	store *Store
	// pass is nil between passes.
	pass *scrubPass
	// RepairCount counts the writes that replaced damaged bytes.
	RepairCount uint64
	// hasSkipped is true from a call of SkipRecord until a pass is complete.
	hasSkipped bool
}

type scrubPass struct {
	// target, generation and damageCount are the store's at the start of the pass.
	target                  history.Tree
	generation, damageCount uint64
	// checked is the tree of the records before offset.
	checked history.Tree
	offset  int64
	// isBlocked is true while the record at offset is damaged. received is the start of its replacement.
	isBlocked bool
	received  []byte
	// hasSkipped is true after SkipRecord. isOffsetUnverified is true while offset is a stored value that no intact frame
	// confirms, and isTreeUnverified once checked includes a stored hash that target does not confirm.
	hasSkipped, isOffsetUnverified, isTreeUnverified bool
}

// NewScrubber returns a Scrubber whose first Step starts a pass.
func NewScrubber(store *Store) *Scrubber { return &Scrubber{store: store} }

// Step checks about maxBytes of records, and reports whether that completed a pass. An error means that the disk failed,
// or that the store is beyond repair and wraps ErrCorrupt.
func (s *Scrubber) Step(maxBytes int64) (isComplete bool, err error) {
	if err := s.preparePass(); err != nil {
		return false, err
	}
	pass, store := s.pass, s.store
	firstIndex, startOffset, reader := pass.checked.GetRecordCount(), pass.offset, store.newRecordReader(pass.offset)
	var offsets, hashes []byte
	for pass.checked.GetRecordCount() < pass.target.GetRecordCount() && pass.offset-startOffset < maxBytes {
		record, err := history.ReadFrame(reader, pass.checked.GetRecordCount())
		if pass.isBlocked = err != nil; pass.isBlocked {
			_ = store.reportDamage(err)
			break
		}
		pass.offset, pass.received = pass.offset+int64(len(record)+history.FrameOverhead), nil
		pass.isOffsetUnverified = false
		offsets = binary.BigEndian.AppendUint64(offsets, uint64(pass.offset))
		pass.checked.AppendLeaf(tlog.RecordHash(record), func(hash tlog.Hash) { hashes = append(hashes, hash[:]...) })
	}
	if pass.isTreeUnverified {
		hashes = nil
	}
	err = errors.Join(s.restoreBytes(&store.offsets, int64(firstIndex)*offsetSize, offsets), s.restoreBytes(&store.hashes, getHashesSize(firstIndex), hashes))
	if errors.Is(err, ErrUnreadable) {
		if err = nil; !s.postponeRepair() {
			return false, nil
		}
	}
	if err != nil || pass.checked.GetRecordCount() < pass.target.GetRecordCount() {
		return false, err
	}
	if pass.hasSkipped {
		s.pass = nil
		return false, nil
	}
	s.hasSkipped = false
	return true, s.completePass()
}

// postponeRepair follows a write that needs earlier bytes, which are unreadable. It ends the pass, so that the next one
// repairs those first. A pass that has skipped a record continues instead, because no peer may have them.
func (s *Scrubber) postponeRepair() (isPassContinued bool) {
	_ = s.store.reportDamage(ErrUnreadable)
	if !s.pass.hasSkipped {
		s.pass = nil
	}
	return s.pass != nil
}

// SkipRecord continues a pass after the damaged record at which it has stopped, with that record's stored offset and
// hash. The pass then repairs later damage but never completes, and the next one stops at the record again.
func (s *Scrubber) SkipRecord() {
	if s.GetRepairRequest() == nil {
		return
	}
	pass, hashReader := s.pass, tlog.HashReaderFunc(s.store.readHashes)
	index, recordCount := int64(pass.checked.GetRecordCount()), int64(pass.target.GetRecordCount())
	// An unreadable offset is 0, where the next record appears damaged too.
	pass.offset, _ = s.store.readStartOffset(uint64(index) + 1)
	var leafHash tlog.Hash
	if stored, err := hashReader([]int64{tlog.StoredHashIndex(0, index)}); err == nil {
		leafHash = stored[0]
	}
	path, err := tlog.ProveRecord(recordCount, index, hashReader)
	if err != nil || tlog.CheckRecord(path, recordCount, tlog.Hash(pass.target.GetRootHash()), index, leafHash) != nil {
		pass.isTreeUnverified = true
	}
	pass.checked.AppendLeaf(leafHash, func(tlog.Hash) {})
	pass.isBlocked, pass.received = false, nil
	s.hasSkipped, pass.hasSkipped, pass.isOffsetUnverified = true, true, true
}

// HasSkipped reports whether a record was skipped since the last complete pass.
func (s *Scrubber) HasSkipped() bool { return s.hasSkipped }

// preparePass starts a pass, unless one is running on the store's current content.
func (s *Scrubber) preparePass() error {
	store := s.store
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if s.pass != nil && s.pass.generation == store.generation {
		return store.failure
	}
	s.pass = &scrubPass{target: store.tree.Clone(), generation: store.generation, damageCount: store.damageCount}
	return store.flushLocked()
}

func (s *Scrubber) completePass() error {
	pass, store := s.pass, s.store
	s.pass = nil
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if pass.generation != store.generation {
		return nil
	}
	if err := compareTrees(&pass.checked, &pass.target); err != nil {
		return store.markCorruptLocked(err)
	}
	store.repairedCount = pass.damageCount
	return nil
}

// restoreBytes makes file hold expected at offset.
func (s *Scrubber) restoreBytes(file *appendFile, offset int64, expected []byte) error {
	actual := make([]byte, len(expected))
	if readCount, _ := file.file.ReadAt(actual, offset); bytes.Equal(actual[:readCount], expected) {
		return nil
	}
	var err error
	s.store.mutex.Lock()
	if s.pass.generation == s.store.generation {
		if err = file.writeAt(expected, offset); err == nil {
			s.RepairCount++
		}
	}
	s.store.mutex.Unlock()
	if err = errors.Join(err, file.file.Sync()); err != nil {
		return fmt.Errorf("repair history: %w", err)
	}
	return nil
}
