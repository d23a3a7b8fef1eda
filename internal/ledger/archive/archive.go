// Package archive indexes the events of the ledger's history in Pebble, for the queries that the replicated state
// cannot answer: closed cases, settlements, earnings, statements, delivery quality and the event stream.
//
// Everything in it derives from the history, and is written off the path that applies entries. It is therefore never
// synced: a node rebuilds a lost tail, or an archive that is damaged, outdated or of another history, from its own history.
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// memTableBytes holds the index of two full-scale settlements, so that writing one never stalls.
	memTableBytes = 16 << 20
	cacheBytes    = 32 << 20
	// MaxOpenFiles bounds the file descriptors of an Archive.
	MaxOpenFiles = 256
	// maxPendingSpans bounds the queue. Further spans extend the last one, which only costs a longer scan.
	maxPendingSpans = 1024
)

// History is the source of the records. historystore.Store implements it.
type History interface {
	ScanRecords(startIndex, endIndex uint64, visit func(index uint64, record []byte) error) error
	GetRootHash(recordCount uint64) (protocol.Hash, error)
}

// Config configures an Archive. Every field but RetainedEpochCount is required.
type Config struct {
	FS vfs.FS
	// Directory holds the archive and nothing else.
	Directory string
	Network   protocol.NetworkID
	History   History
	Logger    *slog.Logger
	// RetainedEpochCount, unless 0, is the number of settled epochs whose events, earnings, charges and movements stay indexed.
	RetainedEpochCount uint64
}

// Archive is safe for concurrent use. Only Run writes to it.
type Archive struct {
	config   Config
	database *pebble.DB
	// failures receives the first storage error outside Run's own calls.
	failures  chan error
	isDamaged atomic.Bool
	files     *readMonitoringFS
	// fatal ends with the error after which Pebble cannot continue. The goroutine that met it stays blocked.
	fatal       context.Context
	reportFatal context.CancelCauseFunc

	// cachedBooks holds the latest totals of recently used books, uncommitted ones included. Only Run uses it.
	cachedBooks map[Book]*bookWriter

	mutex   sync.Mutex
	pending []span
	// targetCount is the end of the last span that was queued.
	targetCount uint64
	progress    progress
	// isMatched is true once progress is known to describe this history. isMatchDue asks Run to find that out.
	isMatched, isMatchDue bool
	// advanced is closed and replaced when progress changes.
	advanced chan struct{}
	// isWatched is true once GetEventCount has returned advanced.
	isWatched bool
	queued    chan struct{}
}

// span is the records from start up to but excluding end.
type span struct{ start, end uint64 }

// Open opens the archive, or replaces it with an empty one when it is damaged or outdated.
func Open(config Config) (*Archive, error) {
	archive := &Archive{config: config, failures: make(chan error, 1), advanced: make(chan struct{}), queued: make(chan struct{}, 1)}
	archive.cachedBooks = map[Book]*bookWriter{}
	archive.fatal, archive.reportFatal = context.WithCancelCause(context.Background())
	archive.files = &readMonitoringFS{FS: config.FS, reportFailure: archive.reportFailure}
	err := archive.repeatFailedRead()
	isReadFailedAgain := err != nil
	if !isReadFailedAgain {
		err = archive.callPebble(archive.openDatabase)
	}
	if failed := archive.files.failed.Load(); failed != nil && err != nil {
		return nil, errors.Join(fmt.Errorf("archive in %s: %w", config.Directory, err), archive.saveFailedRead(failed))
	} else if archive.fatal.Err() != nil {
		return nil, err
	} else if !isReadFailedAgain && isFileSystemFailure(err) {
		return nil, fmt.Errorf("%w; if that lasts, delete %s, which the node then rebuilds", err, config.Directory)
	} else if err != nil {
		config.Logger.Warn("rebuilding the archive from the history", "directory", config.Directory, "cause", err)
		if err := config.FS.RemoveAll(config.Directory); err != nil {
			return nil, fmt.Errorf("remove archive: %w", err)
		}
		archive.isDamaged.Store(false)
		archive.failures = make(chan error, 1)
		if err := archive.callPebble(archive.openDatabase); err != nil {
			return nil, fmt.Errorf("create archive in %s: %w", config.Directory, err)
		}
	}
	return archive, nil
}

// callPebble returns the result of call, or the fatal error that keeps it from returning.
func (a *Archive) callPebble(call func() error) error {
	result := make(chan error, 1)
	go func() {
		defer func() {
			// Pebble panics with the error of a failed directory sync.
			if reason := recover(); reason != nil {
				a.reportFatal(fmt.Errorf("archive in %s: %v", a.config.Directory, reason))
			}
		}()
		result <- call()
	}()
	select {
	case err := <-result:
		return cmp.Or(context.Cause(a.fatal), err)
	case <-a.fatal.Done():
		return context.Cause(a.fatal)
	}
}

func (a *Archive) openDatabase() (err error) {
	a.database, err = pebble.Open(a.config.Directory, &pebble.Options{
		FS:                 a.files,
		DisableWAL:         true,
		FormatMajorVersion: pebble.FormatNewest,
		MemTableSize:       memTableBytes,
		MaxOpenFiles:       MaxOpenFiles,
		CacheSize:          cacheBytes,
		Logger:             pebbleLogger{a.config.Logger, a.reportFatal},
		EventListener: &pebble.EventListener{
			BackgroundError: a.reportBackgroundError,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { a.reportDamage(info.Details) },
		},
	})
	if err != nil {
		return err
	}
	if a.progress, err = a.readProgress(); err != nil {
		return errors.Join(err, a.database.Close())
	}
	return nil
}

// Close closes the archive after Run has returned. It removes a damaged archive, which the next start rebuilds.
func (a *Archive) Close() error {
	err := a.callPebble(a.database.Close)
	if failed := a.files.failed.Load(); failed != nil {
		err = errors.Join(err, a.saveFailedRead(failed))
	} else if a.isDamaged.Load() {
		err = errors.Join(err, a.config.FS.RemoveAll(a.config.Directory))
	}
	return err
}

func (a *Archive) reportFailure(err error) {
	select {
	case a.failures <- fmt.Errorf("archive in %s: %w", a.config.Directory, err):
	default:
	}
}

// reportBackgroundError ends every waiting call, because Pebble repeats a failed flush and stalls writes meanwhile.
// Corruption is left to reportDamage, after which the archive closes and is rebuilt.
func (a *Archive) reportBackgroundError(err error) {
	if pebble.IsCorruptionError(err) {
		a.reportFailure(err)
	} else {
		a.reportFatal(fmt.Errorf("archive in %s: %w", a.config.Directory, err))
	}
}

func (a *Archive) reportDamage(err error) {
	a.isDamaged.Store(true)
	a.reportFailure(err)
}

// Enqueue states that the records from startIndex up to but excluding endIndex may hold events or deals. Records between
// two calls' ranges must hold none. It does not block.
func (a *Archive) Enqueue(startIndex, endIndex uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if endIndex <= a.targetCount {
		return
	}
	if count := len(a.pending); count == 0 || count < maxPendingSpans && a.pending[count-1].end < startIndex {
		a.pending = append(a.pending, span{start: startIndex, end: endIndex})
	} else {
		a.pending[len(a.pending)-1].end = endIndex
	}
	if a.targetCount = endIndex; a.isWatched {
		a.WakeIndexer()
	}
}

// WakeIndexer starts to index the enqueued records. Call it once in each round, so that an account's movements of that
// round share one write. A query or a watch does not wait for it.
func (a *Archive) WakeIndexer() {
	select {
	case a.queued <- struct{}{}:
	default:
	}
}

// WaitUntilCurrent returns once everything that was enqueued before the call is indexed. The history must be
// current, because an archive that is ahead of it is rebuilt.
func (a *Archive) WaitUntilCurrent(ctx context.Context) error {
	a.mutex.Lock()
	targetCount := a.targetCount
	if a.isMatchDue = !a.isMatched; a.isMatchDue || len(a.pending) > 0 {
		a.WakeIndexer()
	}
	a.mutex.Unlock()
	for {
		a.mutex.Lock()
		current, isMatched, advanced := a.progress, a.isMatched, a.advanced
		a.mutex.Unlock()
		if isMatched && current.RecordCount >= targetCount {
			return nil
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return fmt.Errorf("archive has indexed %d of %d records: %w", current.RecordCount, targetCount, ctx.Err())
		}
	}
}

// GetEventCount returns the sequence number of the last indexed event, and a channel that is closed when it may
// have grown.
func (a *Archive) GetEventCount() (uint64, <-chan struct{}) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isWatched = true; len(a.pending) > 0 {
		a.WakeIndexer()
	}
	return a.progress.EventCount, a.advanced
}

func (a *Archive) getProgress() progress {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.progress
}

func (a *Archive) setProgress(current progress) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.progress, a.isMatched, a.isWatched = current, true, false
	close(a.advanced)
	a.advanced = make(chan struct{})
}

type pebbleLogger struct {
	logger      *slog.Logger
	reportFatal func(error)
}

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("archive: " + fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("archive: " + fmt.Sprintf(format, arguments...))
}

// Fatalf must not return. Pebble calls it when a write of its manifest has an unknown outcome.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.reportFatal(errors.New("archive: " + fmt.Sprintf(format, arguments...)))
	select {}
}
