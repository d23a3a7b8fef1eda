package cluster

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"time"
)

func (p *Process) getClockPath() string { return filepath.Join(p.cluster.Directory, p.Name+".clock") }

// SetClockOffset sets the wall clock of this process alone, at once and for later starts, in whole seconds. It affects
// only a Binary that was built with the overlay of command clockoverlay.
func (p *Process) SetClockOffset(offset time.Duration) error {
	// The process maps the file, so it must not be truncated or replaced.
	file, err := os.OpenFile(p.getClockPath(), os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(binary.Write(file, binary.NativeEndian, int64(offset/time.Second)), file.Close())
}

// createClockFile keeps an offset that is already set.
func (p *Process) createClockFile() error {
	file, err := os.OpenFile(p.getClockPath(), os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(file.Truncate(8), file.Close())
}
