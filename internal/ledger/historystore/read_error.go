package historystore

import (
	"errors"
	"fmt"
	"io"
)

// ErrUnreadable marks an error of the file system during a read. Unlike a wrong checksum or a short file, it says nothing
// about the stored bytes, so it may cause another copy to be fetched, but never one to be removed.
var ErrUnreadable = errors.New("history is unreadable")

// markUnreadable takes the error of a call that reads from the file system.
func markUnreadable(err error) error {
	if err == nil || errors.Is(err, io.EOF) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrUnreadable, err)
}

// markingReader applies markUnreadable to each read of file.
type markingReader struct{ file io.ReaderAt }

func (r markingReader) ReadAt(data []byte, offset int64) (int, error) {
	count, err := r.file.ReadAt(data, offset)
	return count, markUnreadable(err)
}
