package historystore

import (
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrSuperseded reports a write to an extension whose store has changed.
var ErrSuperseded = errors.New("history has advanced by other means")

// NewExtension returns a store that begins with the records of s, and appends to the same files. Its records are surplus
// to s until a Rewind takes them over. Any other change of s ends its writes. It belongs to the goroutine of Append.
func (s *Store) NewExtension() (*Store, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	extension := &Store{fs: s.fs, directory: s.directory, tree: s.tree.Clone()}
	for index, file := range s.listFiles() {
		*extension.listFiles()[index] = appendFile{
			file:        extendedFile{storeFile: file.file, owner: s, generation: s.generation, recordCount: s.tree.GetRecordCount()},
			flushedSize: file.getSize(),
		}
	}
	return extension, s.flushLocked()
}

// extendedFile is a file of owner, which had generation and recordCount when the extension began.
type extendedFile struct {
	storeFile
	owner                   *Store
	generation, recordCount uint64
}

func (f extendedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.owner.mutex.Lock()
	defer f.owner.mutex.Unlock()
	if f.owner.generation != f.generation || f.owner.tree.GetRecordCount() != f.recordCount || f.owner.failure != nil {
		return 0, ErrSuperseded
	}
	return f.storeFile.WriteAt(data, offset)
}

func (extendedFile) Close() error { return nil }

// WriteProgress syncs the records, and then atomically replaces the file that describes them with the output of write.
func (s *Store) WriteProgress(write func(io.Writer) error) error {
	if err := s.Sync(); err != nil {
		return err
	}
	return replaceFile(s.fs, s.fs.PathJoin(s.directory, progressFileName), write)
}

// OpenProgress opens the file of the last WriteProgress.
func (s *Store) OpenProgress() (io.ReadCloser, error) {
	return s.fs.Open(s.fs.PathJoin(s.directory, progressFileName))
}

// RemoveProgress removes that file, if it exists.
func (s *Store) RemoveProgress() error {
	if err := s.fs.Remove(s.fs.PathJoin(s.directory, progressFileName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// replaceFile leaves path durable with all of the output of write, or as it was.
func replaceFile(fileSystem vfs.FS, path string, write func(io.Writer) error) error {
	file, err := fileSystem.Create(path+stagedSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, fileSystem.Remove(path+stagedSuffix))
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
