package archive

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// damageReportingFS treats a table's block that fails with EIO as corrupt. A bad sector gives that error, and so does a
// file system that has its own checksums. Pebble reads its other files only in Open, where any error causes a rebuild.
type damageReportingFS struct {
	vfs.FS
	reportDamage func(error)
}

func (s *damageReportingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return &damageReportingFile{file, s.reportDamage}, nil
}

type damageReportingFile struct {
	vfs.File
	reportDamage func(error)
}

func (f *damageReportingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	if errors.Is(err, syscall.EIO) {
		err = fmt.Errorf("%w: %w", pebble.ErrCorruption, err)
		f.reportDamage(err)
	}
	return count, err
}
