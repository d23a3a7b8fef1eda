package historystore

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const layoutNameFormat = "layout-%d.v1"

var layoutNamePattern = regexp.MustCompile(`^layout-(\d{1,15})\.v1$`)

// layout is stored in a file once a store uses segments. No damage to that file's content keeps the store from opening.
type layout struct {
	// SegmentBytes is in the file's name.
	SegmentBytes int64
	// ColdDirectory is the file's content, which UseColdDirectory replaces with the node's setting.
	ColdDirectory string
}

// storeDirectory is what a store shares with its extensions.
type storeDirectory struct {
	fs     vfs.FS
	path   string
	layout atomic.Pointer[layout]
	// files are the records, the offsets and the hashes.
	files []*segmentedFile
	// compactionMutex serializes the changes of the layout and the moves of segments.
	compactionMutex sync.Mutex
}

func openDirectory(fileSystem vfs.FS, path string) (*storeDirectory, error) {
	if err := fileSystem.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	d := &storeDirectory{fs: fileSystem, path: path}
	fileNames, err := fileSystem.List(path)
	if err != nil {
		return nil, err
	}
	slices.Sort(fileNames)
	stored, err := d.readLayout(fileNames)
	if err != nil {
		return nil, err
	}
	d.layout.Store(&stored)
	for _, name := range []string{recordsFileName, offsetsFileName, hashesFileName} {
		file, err := openSegmentedFile(d, name, fileNames)
		if err != nil {
			for _, opened := range d.files {
				err = errors.Join(err, opened.Close())
			}
			return nil, err
		}
		d.files = append(d.files, file)
	}
	return d, nil
}

// readLayout takes segments without a layout file to have the default size. The store's hashes reject a wrong one as damage.
func (d *storeDirectory) readLayout(fileNames []string) (stored layout, err error) {
	for _, name := range fileNames {
		if segmentNamePattern.MatchString(name) {
			stored.SegmentBytes = Retention{}.GetSegmentBytes()
		}
		if match := layoutNamePattern.FindStringSubmatch(name); match != nil {
			stored.SegmentBytes, _ = strconv.ParseInt(match[1], 10, 64) // The pattern admits only valid numbers.
			err = d.readFile(d.getPath(name), func(file *io.SectionReader) error {
				content, err := io.ReadAll(file)
				stored.ColdDirectory = string(content)
				return err
			})
			return stored, errors.Join(err, checkSegmentBytes(stored.SegmentBytes))
		}
	}
	return stored, nil
}

func checkSegmentBytes(segmentBytes int64) error {
	if segmentBytes < DiskBlockBytes || segmentBytes > 1<<30 || segmentBytes&(segmentBytes-1) != 0 {
		return fmt.Errorf("segment_bytes is %d, expected a power of two from %d to 2^30", segmentBytes, DiskBlockBytes)
	}
	return nil
}

func (d *storeDirectory) getPath(name string) string { return d.fs.PathJoin(d.path, name) }

func (d *storeDirectory) getLayout() layout { return *d.layout.Load() }

// setLayoutLocked keeps the segment size of an earlier layout.
func (d *storeDirectory) setLayoutLocked(next layout) error {
	previous := d.getLayout()
	if previous.SegmentBytes != 0 {
		next.SegmentBytes = previous.SegmentBytes
	}
	if err := checkSegmentBytes(next.SegmentBytes); err != nil || next == previous {
		return err
	}
	if err := WriteFile(d.fs, d.getPath(fmt.Sprintf(layoutNameFormat, next.SegmentBytes)), []byte(next.ColdDirectory)); err != nil {
		return err
	}
	for _, file := range d.files {
		if previous.SegmentBytes == 0 {
			if err := file.setSegmentBytes(next.SegmentBytes); err != nil {
				return err
			}
		}
	}
	d.layout.Store(&next)
	return nil
}

func (d *storeDirectory) readFile(path string, read func(*io.SectionReader) error) error {
	file, err := d.fs.Open(path)
	if err != nil {
		return markUnreadable(err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err = markUnreadable(err); err == nil {
		err = read(io.NewSectionReader(markingReader{file}, 0, info.Size()))
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// WriteFile leaves path durable with all of content, or as it was.
func WriteFile(fileSystem vfs.FS, path string, content []byte) error {
	return replaceFile(fileSystem, path, func(writer io.Writer) error {
		_, err := writer.Write(content)
		return err
	})
}

// replaceFile leaves path durable with all of the output of write, or as it was.
func replaceFile(fileSystem vfs.FS, path string, write func(io.Writer) error) error {
	if err := writeFile(fileSystem, path+stagedSuffix, write); err != nil {
		return err
	}
	if err := fileSystem.Rename(path+stagedSuffix, path); err != nil {
		return err
	}
	return syncDirectory(fileSystem, fileSystem.PathDir(path))
}

func syncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
