package publisher

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"syscall"

	"github.com/gofrs/flock"
)

// computeLockID identifies the locked file within this boot, which a copy of the directory does not share. It is 0 if the
// kernel does not say.
func computeLockID(lock *flock.Flock) uint64 {
	bootID, bootErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	info, statErr := lock.Stat()
	if bootErr != nil || statErr != nil {
		return 0
	}
	file := info.Sys().(*syscall.Stat_t)
	digest := sha256.Sum256(fmt.Appendf(bootID, "%d %d", file.Dev, file.Ino))
	return binary.BigEndian.Uint64(digest[:])
}
