package archive

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/streamjury/streamjury/internal/ledger/historystore"
)

// A failed read stops the node and removes nothing. It may come from a bad sector, or from a file system that has its own
// checksums, so the next start repeats it, and rebuilds the archive if it fails again.

// failedReadFileName holds a failedRead in JSON, from the read until the next start.
const failedReadFileName = "failed-read"

// failedRead has no Size if the file could not be opened, or was read in order.
type failedRead struct {
	Name   string `json:"name"`
	Offset int64  `json:"offset"`
	Size   int    `json:"size"`
}

// isFileSystemFailure reports whether err comes from a system call. Unless a file is missing, it says nothing about the stored bytes.
func isFileSystemFailure(err error) bool {
	number, isSystemError := errors.AsType[syscall.Errno](err)
	return isSystemError && number != syscall.ENOENT
}

// readMonitoringFS keeps the first failed read.
type readMonitoringFS struct {
	vfs.FS
	failed        atomic.Pointer[failedRead]
	reportFailure func(error)
}

// recordError makes Pebble treat err as corruption, so that it neither repeats the work for ever nor blocks.
func (s *readMonitoringFS) recordError(err error, path string, offset int64, size int) error {
	if err == nil || errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.failed.CompareAndSwap(nil, &failedRead{s.PathBase(path), offset, size})
	s.reportFailure(err)
	return fmt.Errorf("%w: %w", pebble.ErrCorruption, err)
}

func (s *readMonitoringFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.Open(path, options...)
	if err != nil {
		return nil, s.recordError(err, path, 0, 0)
	}
	return &readMonitoringFile{file, s, path}, nil
}

type readMonitoringFile struct {
	vfs.File
	system *readMonitoringFS
	path   string
}

func (f *readMonitoringFile) Read(buffer []byte) (int, error) {
	count, err := f.File.Read(buffer)
	return count, f.system.recordError(err, f.path, 0, 0)
}

func (f *readMonitoringFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	return count, f.system.recordError(err, f.path, offset, len(buffer))
}

func (a *Archive) getFailedReadPath() string {
	return a.config.FS.PathJoin(a.config.Directory, failedReadFileName)
}

func (a *Archive) saveFailedRead(failed *failedRead) error {
	encoded, err := json.Marshal(failed)
	if err != nil {
		return err
	}
	return historystore.WriteFile(a.config.FS, a.getFailedReadPath(), encoded)
}

// repeatFailedRead returns an error if the read that ended the previous run fails again.
func (a *Archive) repeatFailedRead() error {
	saved, err := a.config.FS.Open(a.getFailedReadPath())
	if err != nil {
		return nil //nolint:nilerr // If the file exists, the read will fail and be saved again.
	}
	var failed failedRead
	if errors.Join(json.NewDecoder(saved).Decode(&failed), saved.Close()) == nil {
		if err := a.readRange(failed); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	_ = a.config.FS.Remove(a.getFailedReadPath()) // A file that stays only repeats the read.
	return nil
}

func (a *Archive) readRange(failed failedRead) error {
	file, err := a.config.FS.Open(a.config.FS.PathJoin(a.config.Directory, failed.Name))
	if err != nil {
		return err
	}
	defer file.Close()
	if failed.Size <= 0 {
		_, err = io.Copy(io.Discard, file)
	} else {
		_, err = io.Copy(io.Discard, io.NewSectionReader(file, failed.Offset, int64(failed.Size)))
	}
	return err
}
