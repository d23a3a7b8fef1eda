package publisher

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"sync"

	"github.com/gofrs/flock"

	"github.com/streamjury/streamjury/internal/platform/durable"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

const (
	sequenceFileName      = "sequences.json"
	sequenceFormatVersion = 1
)

// sequenceFile ignores the "heads" that older releases stored: a disk cannot show that no other host has published since.
type sequenceFile struct {
	FormatVersion int `json:"format_version"`
	// No message from this directory has a sequence number at or above Reserved.
	Reserved Sequence `json:"reserved"`
	// Generations has the last run that each stream started from this directory.
	Generations map[StreamID]wire.Generation `json:"generations,omitempty"`
}

// stateDirectory keeps what a publisher needs to start without the ledger: its routes, a lower bound for
// generations, and unreported service. Publishing does not depend on it, so a disk fault is only a warning.
type stateDirectory struct {
	logger *slog.Logger
	lock   *flock.Flock
	// Each path is empty when its file is not in use.
	routeCachePath, sequencePath, servicePath string
	// storedService is what earlier processes saw of a ledger outage. Only reportService uses it and the next two fields.
	storedService   serviceRecords
	reportedService serviceProgress
	serviceMemory   serviceMemory
	// storedGeneration is the lowest generation that earlier processes left unused.
	storedGeneration wire.Generation
	// isStale holds a token while the file lacks a change of the fields below.
	isStale chan struct{}

	mutex       sync.Mutex
	reserved    Sequence
	generations map[StreamID]wire.Generation
}

// openStateDirectory fails only when another process has locked path. An empty path stores nothing.
func openStateDirectory(path string, logger *slog.Logger) (*stateDirectory, error) {
	d := &stateDirectory{logger: logger, isStale: make(chan struct{}, 1), generations: map[StreamID]wire.Generation{}}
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
	d.lock, d.routeCachePath = lock, filepath.Join(path, "routes")
	if records, err := readServiceFile(filepath.Join(path, serviceFileName)); err != nil {
		logger.Warn("continuing without the service file; delete it to have it written again", "error", err)
	} else {
		d.servicePath, d.storedService = filepath.Join(path, serviceFileName), records
	}
	file, err := readSequenceFile(filepath.Join(path, sequenceFileName))
	if err != nil {
		logger.Warn("continuing without the sequence file; delete it to have it written again", "error", err)
		return d, nil
	}
	d.sequencePath, d.reserved = filepath.Join(path, sequenceFileName), file.Reserved
	maps.Copy(d.generations, file.Generations)
	d.storedGeneration = wire.GetGeneration(file.Reserved) + 1
	return d, nil
}

func readSequenceFile(path string) (sequenceFile, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return sequenceFile{FormatVersion: sequenceFormatVersion}, nil
	} else if err != nil {
		return sequenceFile{}, err
	}
	var file sequenceFile
	if err := json.Unmarshal(content, &file); err != nil {
		return sequenceFile{}, fmt.Errorf("sequence file %s: %w", path, err)
	}
	if file.FormatVersion != sequenceFormatVersion {
		return sequenceFile{}, fmt.Errorf("sequence file %s has format_version %d, expected %d", path, file.FormatVersion, sequenceFormatVersion)
	}
	return file, nil
}

func (d *stateDirectory) getLastGeneration(id StreamID) wire.Generation {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.generations[id]
}

// reserveGeneration does not wait for the disk.
func (d *stateDirectory) reserveGeneration(id StreamID, generation wire.Generation) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.sequencePath != "" && generation > d.generations[id] {
		d.generations[id], d.reserved = generation, max(d.reserved, generation.GetFirstSequence()+wire.MaxRunLength)
		select {
		case d.isStale <- struct{}{}:
		default:
		}
	}
}

func (d *stateDirectory) saveReservations(ctx context.Context) {
	for {
		select {
		case <-d.isStale:
			d.writeSequenceFile()
		case <-ctx.Done():
			return
		}
	}
}

func (d *stateDirectory) writeSequenceFile() {
	d.mutex.Lock()
	content, _ := json.Marshal(sequenceFile{FormatVersion: sequenceFormatVersion, Reserved: d.reserved, Generations: d.generations}) // Integers always marshal.
	d.mutex.Unlock()
	if err := durable.WriteFile(d.sequencePath, content); err != nil {
		d.logger.Warn("cannot save the sequence file", "path", d.sequencePath, "error", err)
	}
}

// close is called after saveReservations has returned.
func (d *stateDirectory) close() {
	if len(d.isStale) > 0 {
		d.writeSequenceFile()
	}
	if d.lock != nil {
		_ = d.lock.Unlock() // The lock also ends with the process.
	}
}
