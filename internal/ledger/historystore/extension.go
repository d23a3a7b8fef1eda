package historystore

import (
	"errors"
	"io"
	"io/fs"
)

// ErrSuperseded reports a write to an extension whose store has changed.
var ErrSuperseded = errors.New("history has advanced by other means")

// NewExtension returns a store that begins with the records of s, and appends to the same files. Its records are surplus
// to s until a Rewind takes them over. Any other change of s ends its writes. It belongs to the goroutine of Append.
func (s *Store) NewExtension() (*Store, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	extension := &Store{directory: s.directory, tree: s.tree.Clone()}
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
	return replaceFile(s.directory.fs, s.directory.getPath(progressFileName), write)
}

// OpenProgress opens the file of the last WriteProgress.
func (s *Store) OpenProgress() (io.ReadCloser, error) {
	return s.directory.fs.Open(s.directory.getPath(progressFileName))
}

// HasProgress reports whether that file exists.
func (s *Store) HasProgress() bool {
	_, err := s.directory.fs.Stat(s.directory.getPath(progressFileName))
	return !errors.Is(err, fs.ErrNotExist)
}

// RemoveProgress removes that file, if it exists.
func (s *Store) RemoveProgress() error {
	if err := s.directory.fs.Remove(s.directory.getPath(progressFileName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
