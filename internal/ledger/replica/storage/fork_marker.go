package storage

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// forkMarkerName is a text file for the administrator. Only its existence matters.
const forkMarkerName = "forked"

// MarkForked durably records that the log is a fork. It may run concurrently with Write.
func (s *Store) MarkForked(reason string) error {
	return s.replaceFile(forkMarkerName, []byte(reason+"\n"))
}

// CheckNotForked returns an error if a Store in directory has called MarkForked.
func CheckNotForked(filesystem vfs.FS, directory string) error {
	path := filesystem.PathJoin(directory, forkMarkerName)
	_, err := filesystem.Stat(path)
	if err == nil {
		return fmt.Errorf("%s shows that this data directory holds a fork of the ledger; move the directory away", path)
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
