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
// so all below it are in use. Any other failure is left to the dial.
func checkSpareDescriptors() error {
	var limit syscall.Rlimit
	probe, err := os.Open(os.DevNull)
	if err != nil {
		return nil //nolint:nilerr // The dial reports its own error.
	}
	defer probe.Close()
	if usedCount := uint64(probe.Fd()); syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) == nil && usedCount+reservedDescriptorCount >= uint64(limit.Cur) { //nolint:unconvert // Cur is signed on FreeBSD.
		return fmt.Errorf("no descriptor for a backup: %d are in use, and RLIMIT_NOFILE is %d: %w", usedCount, limit.Cur, syscall.EMFILE)
	}
	return nil
}
