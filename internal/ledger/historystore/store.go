// Package historystore keeps every record of a node's history on disk, and finds and repairs damage to them.
package historystore

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/protocol"
)

// A store's directory holds three append-only files in segments, and a marker whose name carries the format version.
const (
	recordsFileName = "records" // One frame for each record.
	offsetsFileName = "offsets" // The end offset of each frame (8 bytes, big-endian).
	hashesFileName  = "hashes"  // Every Merkle hash, in the order of tlog.StoredHashIndex.
	markerFileName  = "intact.v1"
	// progressFileName describes the records that an extension has added.
	progressFileName = "progress"
	stagedSuffix     = ".staged"

	offsetSize = 8
)

// ErrCorrupt reports that the store lacks its end or holds another history. The store then refuses Append and,
// also after a restart, Rewind, until Clear or ReplaceRecords.
var ErrCorrupt = errors.New("history store is incomplete or corrupt")

// Store holds every record on disk. It does not record its own length: the ledger's snapshot does, and Rewind
// applies it, so a crash may leave any unsynced tail. Append, Clear, Rewind and ReplaceRecords belong to one
// goroutine; the other methods may run concurrently with them.
type Store struct {
	directory *storeDirectory
	// oldRecordCount is the last result of countRecordsBefore. The directory's compactionMutex guards it.
	oldRecordCount uint64

	mutex                    sync.Mutex
	records, offsets, hashes appendFile
	tree                     history.Tree
	failure                  error
	// generation counts the calls that replaced the content.
	generation uint64
	// damageCount counts the reads that met damage. The first repairedCount of them precede a complete scrub.
	damageCount, repairedCount uint64

	// RepairTimeout is how long ScanRecords waits for a Scrubber to repair a record. Set it before the first read.
	RepairTimeout time.Duration
}

// OpenStore opens or creates the files in directory. The caller then calls Clear, Rewind or ReplaceRecords.
func OpenStore(fileSystem vfs.FS, directory string) (*Store, error) {
	opened, err := openDirectory(fileSystem, directory)
	if err != nil {
		return nil, fmt.Errorf("open history: %w", err)
	}
	s := &Store{directory: opened}
	for index, file := range s.listFiles() {
		file.file = opened.files[index]
	}
	return s, nil
}

// Close writes the buffered records, which a salvage may need, and closes the files without syncing them.
func (s *Store) Close() (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure == nil {
		err = s.flushLocked()
	}
	s.failure = fs.ErrClosed
	for _, file := range s.listFiles() {
		err = errors.Join(err, file.file.Close())
	}
	return err
}

// Clear empties the store.
func (s *Store) Clear() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range s.listFiles() {
		file.setSize(0)
	}
	s.tree, s.failure = history.Tree{}, nil
	s.generation++
	return s.createMarker()
}

func (s *Store) createMarker() error {
	marker, err := s.directory.fs.Create(s.getMarkerPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("create history marker: %w", err)
	}
	return errors.Join(marker.Sync(), marker.Close(), syncDirectory(s.directory.fs, s.directory.path), syncDirectory(s.directory.fs, s.directory.fs.PathDir(s.directory.path)))
}

// Append adds a record. It is durable after the next Sync.
func (s *Store) Append(record []byte) error {
	return s.AppendHashed(record, protocol.Hash(tlog.RecordHash(record)))
}

// AppendHashed is Append for a record whose hash history.Tree.Append has returned.
func (s *Store) AppendHashed(record []byte, leafHash protocol.Hash) error {
	if len(record) > history.MaxRecordSize {
		return fmt.Errorf("record has %d bytes, the limit is %d", len(record), history.MaxRecordSize)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure != nil {
		return s.failure
	}
	s.records.buffer = history.AppendFrame(s.records.buffer, s.tree.GetRecordCount(), record)
	s.indexRecordLocked(tlog.Hash(leafHash))
	if len(s.records.buffer) < history.IOBufferSize {
		return nil
	}
	return s.flushLocked()
}

// Sync makes every appended record durable. It does not block Append while the disk works.
func (s *Store) Sync() error {
	if _, err := s.flush(); err != nil {
		return err
	}
	for _, file := range s.listFiles() {
		if err := file.file.Sync(); err != nil {
			return fmt.Errorf("sync history: %w", err)
		}
	}
	return nil
}

// Rewind sets the store's length to that of expected, whose records an earlier Sync made durable.
// It returns ErrCorrupt when their end is missing or differs, and ErrUnreadable when it cannot tell. Any other damage is left
// to a Scrubber.
func (s *Store) Rewind(expected *history.Tree) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.flushLocked(); err != nil {
		return err
	}
	if err := s.rewindLocked(expected); errors.Is(err, ErrUnreadable) {
		return err
	} else if err != nil {
		s.failure = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return s.failure
}

func (s *Store) rewindLocked(expected *history.Tree) error {
	if _, err := s.directory.fs.Stat(s.getMarkerPath()); errors.Is(err, fs.ErrNotExist) {
		return err
	} else if err != nil {
		return markUnreadable(err)
	}
	endOffset, err := s.findEndOffset(expected)
	if err != nil {
		return err
	}
	s.setLengthLocked(expected, endOffset)
	return nil
}

// setLengthLocked makes the store end with the records of expected, whose frames take endOffset bytes.
func (s *Store) setLengthLocked(expected *history.Tree, endOffset int64) {
	recordCount := expected.GetRecordCount()
	s.tree = expected.Clone()
	s.generation++
	s.records.setSize(endOffset)
	s.offsets.setSize(int64(recordCount) * offsetSize)
	s.hashes.setSize(getHashesSize(recordCount))
}

// findEndOffset returns the size of the frames of expected. It needs only the last offsets and one hash to be intact.
func (s *Store) findEndOffset(expected *history.Tree) (int64, error) {
	if expected.GetRecordCount() == 0 {
		return 0, nil
	}
	subtreeIndexes := listSubtreeIndexes(expected.GetRecordCount())
	lastHashes, treeErr := s.readHashes(subtreeIndexes[len(subtreeIndexes)-1:])
	startOffset, startErr := s.readStartOffset(expected.GetRecordCount() - 1)
	endOffset, endErr := s.readStartOffset(expected.GetRecordCount())
	length, lengthErr := history.ReadBytes(s.newRecordReader(startOffset), history.LengthSize)
	if err := errors.Join(treeErr, startErr, endErr, lengthErr); err != nil {
		return 0, err
	}
	if !bytes.Equal(lastHashes[0][:], expected.GetSubtreeHashes()[len(subtreeIndexes)-1]) {
		return 0, fmt.Errorf("the last of %d records are not the snapshot's", expected.GetRecordCount())
	}
	if frameSize := int64(binary.BigEndian.Uint32(length)) + history.FrameOverhead; frameSize != endOffset-startOffset {
		return 0, fmt.Errorf("the last frame has %d bytes, but its offsets are %d and %d", frameSize, startOffset, endOffset)
	}
	return endOffset, nil
}

func getHashesSize(recordCount uint64) int64 {
	return tlog.StoredHashCount(int64(recordCount)) * tlog.HashSize
}

// ReplaceRecords replaces the store's content with the output of another store's WriteRecords, and syncs it.
// Histories share their prefixes, so a crash part-way leaves the records of an earlier snapshot intact.
func (s *Store) ReplaceRecords(reader io.Reader, expected *history.Tree) error {
	if err := s.Clear(); err != nil {
		return err
	}
	reader = bufio.NewReaderSize(reader, history.IOBufferSize)
	for index := range expected.GetRecordCount() {
		record, err := history.ReadFrame(reader, index)
		if err != nil {
			return fmt.Errorf("receive record %d: %w", index, err)
		}
		if err := s.Append(record); err != nil {
			return err
		}
	}
	if err := compareTrees(&s.tree, expected); err != nil {
		return err
	}
	return s.Sync()
}

func compareTrees(actual, expected *history.Tree) error {
	if actual.GetRootHash() != expected.GetRootHash() {
		return fmt.Errorf("root of %d records is %v, expected %v", actual.GetRecordCount(), actual.GetRootHash(), expected.GetRootHash())
	}
	return nil
}

// indexRecordLocked adds the offset and the hashes of the record that ends the records file.
func (s *Store) indexRecordLocked(leafHash tlog.Hash) {
	s.offsets.buffer = binary.BigEndian.AppendUint64(s.offsets.buffer, uint64(s.records.getSize()))
	s.tree.AppendLeaf(leafHash, func(hash tlog.Hash) { s.hashes.buffer = append(s.hashes.buffer, hash[:]...) })
}

// flush makes every appended record readable, and returns their number.
func (s *Store) flush() (recordCount uint64, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.tree.GetRecordCount(), s.flushLocked()
}

func (s *Store) flushLocked() error {
	for _, file := range s.listFiles() {
		if s.failure != nil {
			break
		}
		if err := file.flush(); err != nil {
			s.failure = fmt.Errorf("write history: %w", err)
		}
	}
	return s.failure
}

// markCorruptLocked fails the store, so that its node stops and fetches the history from a peer when it restarts.
func (s *Store) markCorruptLocked(cause error) error {
	if s.failure == nil {
		s.failure = errors.Join(fmt.Errorf("%w: %w", ErrCorrupt, cause), s.RemoveProgress(), s.directory.fs.Remove(s.getMarkerPath()), syncDirectory(s.directory.fs, s.directory.path))
	}
	return s.failure
}

func (s *Store) listFiles() [3]*appendFile {
	return [...]*appendFile{&s.records, &s.offsets, &s.hashes}
}

func (s *Store) getMarkerPath() string { return s.directory.getPath(markerFileName) }
