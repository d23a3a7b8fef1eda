package node

import (
	"bytes"
	"errors"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// coldCallTimeout and repairTimeout together end a download before its client leaves a silent node.
	coldCallTimeout = 5 * time.Second
	// coldSyncTimeout covers the writeback of a whole segment.
	coldSyncTimeout = time.Minute
)

var errColdVolumeHangs = errors.New("the cold volume does not answer")

// coldVolumeFS makes a cold volume that hangs, as a hard NFS mount does, fail like a missing one. It limits each call that
// the history store makes outside localDirectory.
type coldVolumeFS struct {
	vfs.FS
	localDirectory string
	// abandonedCount is the number of calls that have timed out and not returned. Every call fails until it is 0, so they
	// hold few threads, and a late write follows no newer one.
	abandonedCount atomic.Int64
}

func (s *coldVolumeFS) isLocal(path string) bool {
	directory := filepath.Clean(s.localDirectory)
	// The store also syncs the parent of its directory.
	return path == filepath.Dir(directory) || strings.HasPrefix(filepath.Clean(path)+string(filepath.Separator), directory+string(filepath.Separator))
}

// callColdVolume passes a successful result that arrives too late to discard, unless that is nil.
func callColdVolume[Result any](s *coldVolumeFS, timeout time.Duration, call func() (Result, error), discard func(Result)) (zero Result, _ error) {
	if s.abandonedCount.Load() > 0 {
		return zero, errColdVolumeHangs
	}
	var result Result
	ended := make(chan error, 1)
	go func() {
		var err error
		result, err = call()
		ended <- err
	}()
	select {
	case err := <-ended:
		return result, err
	case <-time.After(timeout):
	}
	s.abandonedCount.Add(1)
	go func() {
		if err := <-ended; err == nil && discard != nil {
			discard(result)
		}
		s.abandonedCount.Add(-1)
	}()
	return zero, errColdVolumeHangs
}

func (s *coldVolumeFS) runCall(timeout time.Duration, call func() error) error {
	_, err := callColdVolume(s, timeout, func() (struct{}, error) { return struct{}{}, call() }, nil)
	return err
}

func (s *coldVolumeFS) openFile(path string, open func() (vfs.File, error)) (vfs.File, error) {
	if s.isLocal(path) {
		return open()
	}
	file, err := callColdVolume(s, coldCallTimeout, open, func(late vfs.File) { _ = late.Close() })
	if err != nil {
		return nil, err
	}
	return &coldFile{file, s}, nil
}

func (s *coldVolumeFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return s.openFile(path, func() (vfs.File, error) { return s.FS.Open(path, options...) })
}

func (s *coldVolumeFS) OpenDir(path string) (vfs.File, error) {
	return s.openFile(path, func() (vfs.File, error) { return s.FS.OpenDir(path) })
}

func (s *coldVolumeFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return s.openFile(path, func() (vfs.File, error) { return s.FS.Create(path, category) })
}

func (s *coldVolumeFS) Stat(path string) (vfs.FileInfo, error) {
	if s.isLocal(path) {
		return s.FS.Stat(path)
	}
	return callColdVolume(s, coldCallTimeout, func() (vfs.FileInfo, error) { return s.FS.Stat(path) }, nil)
}

func (s *coldVolumeFS) Remove(path string) error {
	if s.isLocal(path) {
		return s.FS.Remove(path)
	}
	return s.runCall(coldCallTimeout, func() error { return s.FS.Remove(path) })
}

func (s *coldVolumeFS) Rename(oldPath, newPath string) error {
	if s.isLocal(newPath) {
		return s.FS.Rename(oldPath, newPath)
	}
	return s.runCall(coldCallTimeout, func() error { return s.FS.Rename(oldPath, newPath) })
}

// coldFile copies each buffer, which an abandoned call keeps using.
type coldFile struct {
	vfs.File
	volume *coldVolumeFS
}

func (f *coldFile) ReadAt(buffer []byte, offset int64) (int, error) {
	own := make([]byte, len(buffer))
	count, err := callColdVolume(f.volume, coldCallTimeout, func() (int, error) { return f.File.ReadAt(own, offset) }, nil)
	return copy(buffer, own[:count]), err
}

func (f *coldFile) Write(data []byte) (int, error) {
	own := bytes.Clone(data)
	return callColdVolume(f.volume, coldSyncTimeout, func() (int, error) { return f.File.Write(own) }, nil)
}

func (f *coldFile) Stat() (vfs.FileInfo, error) {
	return callColdVolume(f.volume, coldCallTimeout, f.File.Stat, nil)
}

func (f *coldFile) Sync() error { return f.volume.runCall(coldSyncTimeout, f.File.Sync) }

// Close releases the file also while the volume hangs.
func (f *coldFile) Close() error {
	closed := make(chan error, 1)
	go func() { closed <- f.File.Close() }()
	return f.volume.runCall(coldCallTimeout, func() error { return <-closed })
}
