//go:build unix

package node

import (
	"errors"
	"fmt"
	"os"
	"syscall"
)

// checkUnlocked returns an error if another process holds the lock of lockDirectory at path. It needs only read access.
func checkUnlocked(path string) error {
	file, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	if err := syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_RDLCK}); err != nil {
		return fmt.Errorf("lock %s, which a running node may hold: %w", path, err)
	}
	return nil
}
