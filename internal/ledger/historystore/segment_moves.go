package historystore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// errNeedsRepair marks a segment that a Scrubber must repair before it can move.
var errNeedsRepair = errors.New("segment is damaged or unreadable")

// listSegments returns the ascending indexes of the segments, outside the first file, that end by endOffset and match.
func (f *segmentedFile) listSegments(endOffset int64, matches func(segment) bool) []int64 {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(f.segments)), func(index int64) bool {
		return index >= endOffset/f.segmentBytes || !matches(f.segments[index])
	})
}

func (f *segmentedFile) getSegment(index int64) (stored segment, isStored bool) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	stored, isStored = f.segments[index]
	return stored, isStored
}

// compressSegments compresses the segments that end by endOffset. It empties the first file from its end, so converting
// an older release's whole history needs one segment of free space.
func (f *segmentedFile) compressSegments(ctx context.Context, endOffset int64) error {
	err := f.completePrefixes(endOffset)
	for _, index := range f.listSegments(endOffset, func(stored segment) bool { return stored.plain != nil }) {
		if ctx.Err() == nil {
			err = errors.Join(err, f.compressSegment(index))
		}
	}
	for f.firstCount > 0 && f.firstCount <= endOffset/f.segmentBytes && ctx.Err() == nil {
		_, isStored := f.getSegment(f.firstCount - 1)
		move := f.compressSegment
		if isStored {
			move = f.truncateFirstFile
		}
		if moveErr := move(f.firstCount - 1); moveErr != nil {
			return errors.Join(err, moveErr)
		}
	}
	return err
}

func (f *segmentedFile) truncateFirstFile(segmentCount int64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.firstCount = segmentCount
	if file, canTruncate := f.first.(interface{ Truncate(int64) error }); canTruncate { // A file in memory cannot.
		return file.Truncate(segmentCount * f.segmentBytes)
	}
	return nil
}

// compressSegment changes nothing if the segment is written meanwhile.
func (f *segmentedFile) compressSegment(index int64) error {
	stagedPath := f.getPath(f.name + stagedSuffix)
	var compressed segment
	f.compressingIndex.Store(index)
	if err := writeFile(f.fs, stagedPath, func(writer io.Writer) (err error) {
		compressed.digest, err = f.compress(writer, io.NewSectionReader(f, index*f.segmentBytes, f.segmentBytes))
		return err
	}); err != nil {
		return fmt.Errorf("compress segment %d of %s: %w", index, f.name, err)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.compressingIndex.Swap(-1) != index {
		return f.fs.Remove(stagedPath)
	}
	if err := f.fs.Rename(stagedPath, f.getCompressedPath(index, compressed)); err != nil {
		return err
	}
	if err := syncDirectory(f.fs, f.path); err != nil {
		return errors.Join(err, f.fs.Remove(f.getCompressedPath(index, compressed)))
	}
	return f.replaceSegmentLocked(index, compressed)
}

// moveSegments moves the compressed segments that end by endOffset to the cold directory, except those at keptOffsets.
func (f *segmentedFile) moveSegments(ctx context.Context, endOffset int64, keptOffsets ...int64) error {
	for _, index := range f.listSegments(endOffset, func(stored segment) bool { return stored.digest != "" && !stored.isCold }) {
		if ctx.Err() == nil && !slices.ContainsFunc(keptOffsets, func(offset int64) bool { return offset/f.segmentBytes == index }) {
			if err := f.moveSegment(index); err != nil {
				return fmt.Errorf("move segment %d of %s to the cold directory: %w", index, f.name, err)
			}
		}
	}
	return nil
}

// moveSegment removes the local file only after it has read the copy back.
func (f *segmentedFile) moveSegment(index int64) error {
	local, _ := f.getSegment(index)
	if local.digest == "" || local.prefix.file != nil {
		return nil
	}
	cold := segment{digest: local.digest, isCold: true}
	verify := func(file *io.SectionReader) error { return f.verify(file, local.digest) }
	if err := replaceFile(f.fs, f.getCompressedPath(index, cold), func(writer io.Writer) error {
		return f.readFile(f.getCompressedPath(index, local), func(file *io.SectionReader) error {
			if err := verify(file); err != nil {
				return fmt.Errorf("%w: %w", errNeedsRepair, err)
			}
			_, err := io.Copy(writer, file)
			return err
		})
	}); err != nil {
		return err
	}
	if err := f.readFile(f.getCompressedPath(index, cold), verify); err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.segments[index] != local {
		return nil
	}
	if err := WriteFile(f.fs, f.getPath(f.formatName(index, cold)), nil); err != nil {
		return err
	}
	return f.replaceSegmentLocked(index, cold)
}

// writeFile leaves path synced with all of the output of write, or removes it.
func writeFile(fileSystem vfs.FS, path string, write func(io.Writer) error) error {
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, fileSystem.Remove(path))
	}
	return nil
}
