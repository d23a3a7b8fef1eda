package storage

import (
	"errors"
	"fmt"
	"io/fs"
)

// forkMarkerName is a text file for the administrator. Only its existence matters.
const forkMarkerName = "forked"

// MarkForked durably records that the log is a fork. It may run concurrently with Write.
func (s *Store) MarkForked(reason string) error {
	return s.replaceFile(forkMarkerName, []byte(reason+"\n"))
}

// CheckNotForked returns an error after MarkForked, also in a later process.
func (s *Store) CheckNotForked() error {
	_, err := s.fs.Stat(s.getPath(forkMarkerName))
	if err == nil {
		return fmt.Errorf("%s shows that this data directory holds a fork of the ledger; move the directory away", s.getPath(forkMarkerName))
	} else if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
