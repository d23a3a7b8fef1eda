package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"

	"github.com/gofrs/flock"
)

type dataDirectoryFlag struct {
	DataDirectory string `type:"path" env:"STREAMJURY_DATA_DIRECTORY" placeholder:"DIRECTORY" help:"Directory for this process's state."`
}

func (f dataDirectoryFlag) checkDataDirectory() error {
	if f.DataDirectory == "" {
		return newMissingSettingError("data-directory")
	}
	if info, err := os.Stat(f.DataDirectory); errors.Is(err, syscall.ENOTDIR) || err == nil && !info.IsDir() {
		return newUsageError("data_directory %s is a file or lies below one, expected a directory", f.DataDirectory)
	}
	return nil
}

// lockDataDirectory excludes a second daemon of role. A full or read-only disk must not stop a daemon, which then runs
// without the lock.
func (f dataDirectoryFlag) lockDataDirectory(role string, logger *slog.Logger) (*flock.Flock, error) {
	if err := os.MkdirAll(f.DataDirectory, 0o700); err != nil {
		return nil, fmt.Errorf("create data_directory: %w", err)
	}
	lock := flock.New(filepath.Join(f.DataDirectory, role+".lock"))
	if isLocked, err := lock.TryLock(); err != nil {
		logger.Warn("cannot lock data_directory against a second daemon", "error", err)
	} else if !isLocked {
		return nil, fmt.Errorf("another %s daemon is using data_directory %s, expected one daemon for each directory", role, f.DataDirectory)
	}
	return lock, nil
}
