//go:build unix

package subscriber

import (
	"fmt"
	"os"
	"syscall"
)

// reservedDescriptorCount is what backups leave to the application's files, the issuers and the primaries.
const reservedDescriptorCount = 32

// checkSpareDescriptors fails when a backup's socket would take a reserved descriptor. A new descriptor has the lowest free number,
// so all below it are in use.
func checkSpareDescriptors() error {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return fmt.Errorf("read RLIMIT_NOFILE: %w", err)
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		return fmt.Errorf("no descriptor for a backup: %w", err)
	}
	defer reader.Close()
	defer writer.Close()
	if usedCount := uint64(reader.Fd()); usedCount+reservedDescriptorCount >= uint64(limit.Cur) { //nolint:unconvert // Cur is signed on FreeBSD.
		return fmt.Errorf("no descriptor for a backup: %d are in use, and RLIMIT_NOFILE is %d: %w", usedCount, limit.Cur, syscall.EMFILE)
	}
	return nil
}
