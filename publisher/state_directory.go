package publisher

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
)

// stateDirectory keeps what a publisher needs to start without the ledger: its routes, and unreported service. Publishing
// does not depend on it, so a disk fault is only a warning.
type stateDirectory struct {
	lock *flock.Flock
	// lockID is Run.lock_id. Without a lock it is random, and so relates only the runs of this Publisher.
	lockID uint64
	// Each path is empty when its file is not in use.
	routeCachePath, servicePath, sponsorPath string
	// service includes what earlier processes saw of a ledger outage, until storedUntilMs. Only reportService uses these fields.
	service         serviceLog
	storedUntilMs   int64
	reportedService serviceProgress
}

// openStateDirectory fails only when another process has locked path. An empty path stores nothing.
func openStateDirectory(path string, logger *slog.Logger) (*stateDirectory, error) {
	d := &stateDirectory{lockID: rand.Uint64(), service: serviceLog{}}
	if path == "" {
		return d, nil
	}
	lock := flock.New(filepath.Join(path, "lock"))
	createError := os.MkdirAll(path, 0o700)
	if isLocked, err := lock.TryLock(); err != nil {
		logger.Warn("continuing without the state directory", "error", errors.Join(createError, err))
		return d, nil
	} else if !isLocked {
		return nil, fmt.Errorf("another publisher uses state directory %s", path)
	}
	d.lock, d.lockID, d.routeCachePath = lock, cmp.Or(computeLockID(lock), d.lockID), filepath.Join(path, "routes")
	d.sponsorPath = filepath.Join(path, sponsorFileName)
	if service, err := readServiceFile(filepath.Join(path, serviceFileName)); err != nil {
		logger.Warn("continuing without the service file; delete it to have it written again", "error", err)
	} else {
		d.servicePath, d.service = filepath.Join(path, serviceFileName), service
	}
	for _, times := range d.service {
		d.storedUntilMs = max(d.storedUntilMs, times.GetEnd())
	}
	return d, nil
}

func (d *stateDirectory) close() {
	if d.lock != nil {
		_ = d.lock.Unlock() // The lock also ends with the process.
	}
}
