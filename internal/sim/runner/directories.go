package runner

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/platform/durable"
	"github.com/streamjury/streamjury/internal/sim/record"
	"github.com/streamjury/streamjury/internal/sim/report"
	"github.com/streamjury/streamjury/internal/sim/role"
)

// The files that the coordinator writes to the output directory.
const (
	ExportFileName  = "ledger.export"
	GenesisFileName = "genesis.json"
)

// paths are a machine's files in the data directory.
type paths struct {
	lock, logs, state string
	// launch keeps the role.Launch, so that a machine resumes even while the ledger is down.
	launch string
}

func newPaths(options Options) paths {
	root := filepath.Join(options.DataDirectory, fmt.Sprintf("machine-%d", options.Machine))
	return paths{
		lock: filepath.Join(root, "lock"), logs: filepath.Join(root, "logs"),
		state: filepath.Join(root, "state"), launch: filepath.Join(root, "state", "launch.json"),
	}
}

// prepareDirectories locks the machine's data, and either resumes from it or removes what an earlier run wrote.
func (r *runner) prepareDirectories() (unlock func(), err error) {
	if err := errors.Join(os.MkdirAll(r.OutputDirectory, 0o755), os.MkdirAll(filepath.Dir(r.paths.lock), 0o755)); err != nil {
		return nil, err
	}
	lock := flock.New(r.paths.lock)
	if isLocked, err := lock.TryLock(); !isLocked {
		return nil, errors.Join(fmt.Errorf("another run is using %s", filepath.Dir(r.paths.lock)), err)
	}
	unlock = func() { _ = lock.Unlock() }
	if r.Resumes {
		err = r.loadEarlierResults()
	} else {
		err = r.removeEarlierResults()
	}
	if err = errors.Join(err, os.MkdirAll(r.paths.logs, 0o755), os.MkdirAll(r.paths.state, 0o700), r.writeGenesis()); err != nil {
		unlock()
		return nil, err
	}
	return unlock, nil
}

func (r *runner) removeEarlierResults() (err error) {
	stale := []string{r.paths.logs, r.paths.state, record.GetPartialPath(r.OutputDirectory, r.Machine)}
	if r.coordinator != nil {
		stale = append(stale, filepath.Join(r.OutputDirectory, ExportFileName), filepath.Join(r.OutputDirectory, report.FileName))
	}
	for _, path := range stale {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}

// loadEarlierResults accepts missing files: a replaced machine resumes with empty disks.
func (r *runner) loadEarlierResults() error {
	earlier, err := record.ReadPartial(record.GetPartialPath(r.OutputDirectory, r.Machine))
	switch {
	case err == nil && earlier.PlanID != r.plan.ID:
		return fmt.Errorf("cannot resume: %s holds the result of another scenario or host list", r.OutputDirectory)
	case err == nil:
		r.partial.Measurements, r.partial.LedgerDowntimes = earlier.Measurements, earlier.LedgerDowntimes
	case !errors.Is(err, fs.ErrNotExist):
		r.printProgress("warning: resuming without the earlier measurements: %v", err)
	}
	if encoded, err := os.ReadFile(r.paths.launch); err == nil {
		r.launch = new(role.Launch)
		return json.Unmarshal(encoded, r.launch)
	}
	return nil
}

func (r *runner) writeGenesis() error {
	if r.coordinator == nil {
		return nil
	}
	encoded, err := genesis.Encode(r.plan.Genesis)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(r.OutputDirectory, GenesisFileName), encoded)
}

// removeState keeps the logs. The state of a finished run is of no use, and can be large.
func (r *runner) removeState() {
	if err := os.RemoveAll(r.paths.state); err != nil {
		r.printProgress("warning: %v", err)
	}
}
