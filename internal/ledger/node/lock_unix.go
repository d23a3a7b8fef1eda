//go:build unix

package node

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
)

// acquireReadLock excludes another process's lockDirectory until the result is closed. It needs only read access to the
// lock file at path, and returns nil if there is none.
func acquireReadLock(path string) (io.Closer, error) {
	file, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if err := syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_RDLCK}); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s, which a running node may hold: %w", path, err), file.Close())
	}
	return file, nil
}
