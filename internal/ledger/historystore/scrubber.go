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
// differ, and stops at a damaged record until a copy arrives. It is not safe for concurrent use, but runs beside any use
// of the Store.
type Scrubber struct {
	store *Store
	// pass is nil between passes.
	pass *scrubPass
	// RepairCount counts the writes that replaced damaged bytes.
	RepairCount uint64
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
	firstIndex, endOffset, reader := pass.checked.GetRecordCount(), pass.offset+maxBytes, store.newRecordReader(pass.offset)
	var offsets, hashes []byte
	for pass.checked.GetRecordCount() < pass.target.GetRecordCount() && pass.offset < endOffset {
		record, err := history.ReadFrame(reader, pass.checked.GetRecordCount())
		if pass.isBlocked = err != nil; pass.isBlocked {
			_ = store.reportDamage(err)
			break
		}
		pass.offset, pass.received = pass.offset+int64(len(record)+history.FrameOverhead), nil
		offsets = binary.BigEndian.AppendUint64(offsets, uint64(pass.offset))
		pass.checked.AppendLeaf(tlog.RecordHash(record), func(hash tlog.Hash) { hashes = append(hashes, hash[:]...) })
	}
	err = errors.Join(s.restoreBytes(&store.offsets, int64(firstIndex)*offsetSize, offsets), s.restoreBytes(&store.hashes, getHashesSize(firstIndex), hashes))
	if err != nil || pass.checked.GetRecordCount() < pass.target.GetRecordCount() {
		return false, err
	}
	return true, s.completePass()
}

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
		s.RepairCount++
		_, err = file.file.WriteAt(expected, offset)
	}
	s.store.mutex.Unlock()
	if err = errors.Join(err, file.file.Sync()); err != nil {
		return fmt.Errorf("repair history: %w", err)
	}
	return nil
}
