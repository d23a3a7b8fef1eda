package historystore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	compressedSuffix = ".zst"
	coldSuffix       = ".cold"
	prefixSuffix     = ".prefix"
	// cachedBlockCount holds the blocks of the hashes that proofs of recent records read.
	cachedBlockCount = 64
)

var segmentNamePattern = regexp.MustCompile(`^([a-z]+)\.(\d{1,15})(?:\.([0-9a-f]{64})(\.zst|\.cold|\.prefix))?$`)

// segmentedFile is one of a store's three files. Its bytes keep their offsets, and each range of segmentBytes is stored in
// the first of these forms that exists:
//
//	NAME.INDEX              plain
//	NAME.INDEX.SHA256.zst   compressed, and never modified
//	NAME.INDEX.SHA256.cold  empty; the compressed file is in the cold directory
//	NAME                    the first file, at the same offsets; it holds everything until the store has a layout
//
// Beside a compressed form, NAME.INDEX.SHA256.prefix holds the start of its plain replacement.
type segmentedFile struct {
	*storeDirectory
	name   string
	blocks *lru.Cache[blockKey, []byte]
	// compressingIndex is the segment that is being compressed. A write to it, or none, makes it -1.
	compressingIndex atomic.Int64
	// writeMutex serializes the writes and the changes of prefix files. It precedes mutex.
	writeMutex sync.Mutex

	// mutex guards the fields below. Its read lock covers each use of a plain file, and no use of a compressed one.
	mutex sync.RWMutex
	blockGeometry
	first vfs.File
	// firstCount is the number of segments that first may hold.
	firstCount int64
	segments   map[int64]segment
}

// segment is plain, or else compressed.
type segment struct {
	plain  vfs.File
	digest string
	isCold bool
	// prefix has no file unless a compressed segment is being replaced.
	prefix segmentPrefix
}

type blockKey struct {
	digest string
	index  int64
}

func openSegmentedFile(directory *storeDirectory, name string, fileNames []string) (*segmentedFile, error) {
	f := &segmentedFile{storeDirectory: directory, name: name, segments: map[int64]segment{}, firstCount: 1}
	f.blocks, _ = lru.New[blockKey, []byte](cachedBlockCount) // Fails only for a size below 1.
	f.compressingIndex.Store(-1)
	var err error
	if f.first, err = f.fs.OpenReadWrite(f.getPath(name), vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	err = f.setSegmentBytes(directory.getLayout().SegmentBytes)
	// A crash between two steps leaves two forms of a segment.
	for _, suffix := range []string{"", compressedSuffix, coldSuffix, prefixSuffix} {
		for _, fileName := range fileNames {
			if match := segmentNamePattern.FindStringSubmatch(fileName); err == nil && match != nil && match[1] == name && match[4] == suffix {
				index, _ := strconv.ParseInt(match[2], 10, 64) // The pattern admits only valid numbers.
				if suffix != prefixSuffix {
					err = f.addStoredSegment(index, segment{digest: match[3], isCold: suffix == coldSuffix})
				} else if f.segments[index].digest == match[3] {
					err = f.openPrefixLocked(index)
				} else {
					err = f.fs.Remove(f.getPath(fileName))
				}
			}
		}
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

func (f *segmentedFile) addStoredSegment(index int64, stored segment) (err error) {
	path := f.getPath(f.formatName(index, stored))
	if _, isKnown := f.segments[index]; isKnown {
		return f.fs.Remove(path)
	}
	if stored.digest == "" {
		if stored.plain, err = f.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err != nil {
			return err
		}
	}
	f.segments[index] = stored
	return nil
}

// setSegmentBytes ends the growth of the first file with its current segment. 0 keeps everything there.
func (f *segmentedFile) setSegmentBytes(segmentBytes int64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if segmentBytes == 0 {
		f.segmentBytes = math.MaxInt64
		return nil
	}
	info, err := f.first.Stat()
	if err == nil {
		f.segmentBytes, f.firstCount = segmentBytes, max(1, (info.Size()+segmentBytes-1)/segmentBytes)
	}
	return err
}

func (f *segmentedFile) formatName(index int64, stored segment) string {
	name := fmt.Sprintf("%s.%06d", f.name, index)
	switch {
	case stored.isCold:
		return name + "." + stored.digest + coldSuffix
	case stored.digest != "":
		return name + "." + stored.digest + compressedSuffix
	}
	return name
}

// extent is the part of a read or a write that falls into one segment.
type extent struct {
	segment
	index int64
	data  []byte
	// offset is that of data in the segment's file.
	offset int64
}

// locateLocked returns the extent at the start of data. It has neither a file nor a digest if its segment does not exist.
func (f *segmentedFile) locateLocked(data []byte, offset int64) extent {
	found := extent{index: offset / f.segmentBytes, offset: offset % f.segmentBytes}
	found.data = data[:min(int64(len(data)), f.segmentBytes-found.offset)]
	var isStored bool
	if found.segment, isStored = f.segments[found.index]; !isStored && found.index < f.firstCount {
		found.plain, found.offset = f.first, offset
	}
	return found
}

func (f *segmentedFile) ReadAt(data []byte, offset int64) (totalCount int, err error) {
	for totalCount < len(data) && err == nil {
		var count int
		count, err = f.readExtent(data[totalCount:], offset+int64(totalCount))
		totalCount += count
	}
	return totalCount, err
}

func (f *segmentedFile) readExtent(data []byte, offset int64) (count int, err error) {
	// A read that fails is repeated if its segment has moved meanwhile.
	for failed := (segment{}); ; {
		f.mutex.RLock()
		found := f.locateLocked(data, offset)
		if found.plain != nil {
			defer f.mutex.RUnlock()
			return markingReader{found.plain}.ReadAt(found.data, found.offset)
		} else if prefix := found.prefix; found.offset < prefix.size {
			defer f.mutex.RUnlock()
			return markingReader{prefix.file}.ReadAt(found.data[:min(int64(len(found.data)), prefix.size-found.offset)], found.offset)
		}
		f.mutex.RUnlock()
		if found.digest == "" {
			return 0, io.EOF
		} else if found.segment == failed {
			return 0, err
		}
		var block []byte
		if block, err = f.getBlock(found.index, found.segment, found.offset/f.getBlockBytes()); err == nil {
			return copy(found.data, block[found.offset%f.getBlockBytes():]), nil
		}
		failed = found.segment
	}
}

func (f *segmentedFile) getBlock(index int64, compressed segment, blockIndex int64) (block []byte, _ error) {
	key := blockKey{compressed.digest, blockIndex}
	if block, isCached := f.blocks.Get(key); isCached {
		return block, nil
	}
	if compressed.isCold && f.getLayout().ColdDirectory == "" {
		return nil, fmt.Errorf("segment %d of %s is in a cold directory, and no layout file names that", index, f.name)
	}
	err := f.readFile(f.getCompressedPath(index, compressed), func(file *io.SectionReader) (err error) {
		block, err = f.readBlock(file, blockIndex)
		return err
	})
	if err == nil {
		f.blocks.Add(key, block)
	}
	return block, err
}

func (f *segmentedFile) getCompressedPath(index int64, compressed segment) string {
	name := f.formatName(index, segment{digest: compressed.digest})
	if compressed.isCold {
		return f.fs.PathJoin(f.getLayout().ColdDirectory, name)
	}
	return f.getPath(name)
}

func (f *segmentedFile) WriteAt(data []byte, offset int64) (totalCount int, err error) {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	for totalCount < len(data) && err == nil {
		var count int
		count, err = f.writeExtent(data[totalCount:], offset+int64(totalCount))
		totalCount += count
	}
	return totalCount, err
}

// writeExtent returns 0 after it has only prepared a plain file.
func (f *segmentedFile) writeExtent(data []byte, offset int64) (int, error) {
	f.mutex.RLock()
	found := f.locateLocked(data, offset)
	if found.plain != nil {
		defer f.mutex.RUnlock()
		defer f.compressingIndex.CompareAndSwap(found.index, -1)
		return found.plain.WriteAt(found.data, found.offset)
	}
	f.mutex.RUnlock()
	if found.digest == "" {
		return 0, f.createPlainSegment(found.index)
	}
	// A node that starts from its snapshot writes its last records again.
	stored := make([]byte, len(found.data))
	if _, err := f.ReadAt(stored, offset); err == nil && bytes.Equal(stored, found.data) {
		return len(stored), nil
	}
	if err := f.writePrefix(found); err != nil {
		return 0, err
	}
	return len(found.data), nil
}

func (f *segmentedFile) createPlainSegment(index int64) error {
	path := f.getPath(f.formatName(index, segment{}))
	if err := WriteFile(f.fs, path, nil); err != nil {
		return err
	}
	plain, err := f.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.replaceSegmentLocked(index, segment{plain: plain})
}

// replaceSegmentLocked removes the segment's previous form. The file of next is durable.
func (f *segmentedFile) replaceSegmentLocked(index int64, next segment) (err error) {
	previous, isStored := f.segments[index]
	if f.segments[index] = next; !isStored {
		return nil
	}
	if previous.plain != nil {
		err = previous.plain.Close()
	}
	return errors.Join(err, f.fs.Remove(f.getPath(f.formatName(index, previous))), syncDirectory(f.fs, f.path))
}

func (f *segmentedFile) Sync() error { return f.visitPlainFiles(vfs.File.Sync) }

func (f *segmentedFile) Close() error { return f.visitPlainFiles(vfs.File.Close) }

func (f *segmentedFile) visitPlainFiles(visit func(vfs.File) error) error {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	err := visit(f.first)
	var openIndexes []int64
	for index, stored := range f.segments {
		if stored.plain != nil || stored.prefix.file != nil {
			openIndexes = append(openIndexes, index)
		}
	}
	slices.Sort(openIndexes) // A simulated disk fails at the same file in each run.
	for _, index := range openIndexes {
		err = errors.Join(err, visit(cmp.Or(f.segments[index].plain, f.segments[index].prefix.file)))
	}
	return err
}
