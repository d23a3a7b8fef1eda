package historystore

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A write to a compressed segment goes to its prefix file, which replaces the segment's bytes up to its own size. Repairs and
// appends proceed in ascending order, so the prefix grows through the blocks that cannot be read. The compressed form stays
// in use until the prefix is the whole segment.

// segmentPrefix is the open prefix file of a segment.
type segmentPrefix struct {
	file vfs.File
	size int64
}

func (f *segmentedFile) getPrefixPath(index int64, digest string) string {
	return f.getPath(f.formatName(index, segment{}) + "." + digest + prefixSuffix)
}

// openPrefixLocked opens the prefix file of a compressed segment, and closes the one that it has replaced.
func (f *segmentedFile) openPrefixLocked(index int64) error {
	stored := f.segments[index]
	file, err := f.fs.OpenReadWrite(f.getPrefixPath(index, stored.digest), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err != nil {
		return errors.Join(err, file.Close())
	}
	if stored.prefix.file != nil {
		err = stored.prefix.file.Close()
	}
	stored.prefix = segmentPrefix{file, info.Size()}
	f.segments[index] = stored
	return err
}

// writePrefix requires writeMutex. Its error wraps ErrUnreadable if bytes before target cannot be read.
func (f *segmentedFile) writePrefix(target extent) error {
	if target.prefix.file == nil || target.prefix.size < target.offset {
		if err := f.copyToPrefix(target.index, target.offset); err != nil {
			return err
		}
	}
	stored, _ := f.getSegment(target.index)
	// An unsynced tail could be torn, and would then hide the compressed form.
	if _, err := stored.prefix.file.WriteAt(target.data, target.offset); err != nil {
		return err
	} else if err := stored.prefix.file.Sync(); err != nil {
		return err
	}
	stored.prefix.size = max(stored.prefix.size, target.offset+int64(len(target.data)))
	f.mutex.Lock()
	f.segments[target.index] = stored
	f.mutex.Unlock()
	return f.completePrefix(target.index)
}

// copyToPrefix atomically replaces the prefix with the segment's bytes up to the first failed read after requiredSize. Before
// that, a damaged block becomes zeros, which a Scrubber repairs, and an unreadable one is an error.
func (f *segmentedFile) copyToPrefix(index, requiredSize int64) error {
	stored, _ := f.getSegment(index)
	if err := replaceFile(f.fs, f.getPrefixPath(index, stored.digest), func(writer io.Writer) error {
		for offset := int64(0); offset < f.segmentBytes; offset += f.getBlockBytes() {
			block := make([]byte, f.getBlockBytes())
			count, readErr := f.ReadAt(block, index*f.segmentBytes+offset)
			if requiredCount := min(max(requiredSize, stored.prefix.size)-offset, f.getBlockBytes()); int64(count) < requiredCount {
				if errors.Is(readErr, ErrUnreadable) {
					return readErr
				}
				count = int(requiredCount)
			}
			if _, err := writer.Write(block[:count]); err != nil || count < len(block) {
				return err
			}
		}
		return nil
	}); err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.openPrefixLocked(index)
}

// completePrefix requires writeMutex. It makes the segment plain if the rest of it can be read. A file in the cold directory
// is never removed.
func (f *segmentedFile) completePrefix(index int64) error {
	stored, _ := f.getSegment(index)
	if stored.prefix.file != nil && stored.prefix.size < f.segmentBytes {
		if count, _ := f.ReadAt(make([]byte, 1), index*f.segmentBytes+stored.prefix.size); count == 0 {
			return nil
		}
		if err := f.copyToPrefix(index, 0); err != nil {
			return err
		}
		stored, _ = f.getSegment(index)
	}
	if stored.prefix.size < f.segmentBytes {
		return nil
	}
	if err := stored.prefix.file.Sync(); err != nil { // An earlier run may have ended before its sync.
		return err
	}
	if err := f.fs.Rename(f.getPrefixPath(index, stored.digest), f.getPath(f.formatName(index, segment{}))); err != nil {
		return err
	}
	if err := syncDirectory(f.fs, f.path); err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.replaceSegmentLocked(index, segment{plain: stored.prefix.file})
}

// completePrefixes ends the prefixes whose compressed form has become readable again.
func (f *segmentedFile) completePrefixes(endOffset int64) (err error) {
	for _, index := range f.listSegments(endOffset, func(stored segment) bool { return stored.prefix.file != nil }) {
		f.writeMutex.Lock()
		err = errors.Join(err, f.completePrefix(index))
		f.writeMutex.Unlock()
	}
	return err
}
