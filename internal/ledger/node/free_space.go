package node

import (
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// checkFreeSpace returns an error if directory is known to have no room for a backup of frameBytes.
func checkFreeSpace(fileSystem vfs.FS, directory string, frameBytes int64) error {
	usage, err := fileSystem.GetDiskUsage(directory)
	// The superuser may also write to the reserved blocks, and some file systems report no size.
	if freeBytes := usage.TotalBytes - usage.UsedBytes; err == nil && usage.TotalBytes > 0 && freeBytes < uint64(frameBytes) {
		return fmt.Errorf("the backup needs over %d bytes for the uncompressed history, and %s has %d bytes free beside the copy of the data directory",
			frameBytes, directory, freeBytes)
	}
	return nil
}

// checkedWriter writes only while check returns nil.
type checkedWriter struct {
	destination io.Writer
	check       func() error
}

func (w *checkedWriter) Write(data []byte) (int, error) {
	if err := w.check(); err != nil {
		return 0, err
	}
	return w.destination.Write(data)
}
