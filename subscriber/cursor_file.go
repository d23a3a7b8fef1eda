package subscriber

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/gofrs/flock"

	"github.com/streamjury/streamjury/internal/platform/durable"
	"github.com/streamjury/streamjury/internal/platform/inputfile"
)

const (
	cursorFormatVersion = 1
	// maxCursorFileSize holds a quarter of a million of the longest names.
	maxCursorFileSize = 64 << 20
	// maxLinkCount is Linux's limit for a chain of symbolic links.
	maxLinkCount = 40
)

// CursorFile keeps a watchlist's cursors across restarts and crashes. Save them once the events before them are processed; a
// crash then repeats events, and skips none.
type CursorFile struct {
	path string
	lock *flock.Flock
	// cursors is nil while there is no file.
	cursors    Cursors
	closed     Cursors
	lastValues map[string]lastValuesPosition
	since      time.Time
}

type cursorFileContent struct {
	FormatVersion int `json:"format_version"`
	// Cursors are strings, because tools that read them as numbers round them.
	Cursors map[string]string `json:"cursors"`
	// Since is that of the first request, for the streams that have not reached it.
	Since time.Time `json:"since,omitzero"`
	// LastValues has the streams that have no cursor, because they stopped among their last values.
	LastValues map[string]lastValuesPosition `json:"last_values,omitempty"`
	// Closed has the last cursors of closed streams, from which a later stream of the name begins with a possible gap.
	Closed map[string]string `json:"closed,omitempty"`
}

func formatCursors(cursors Cursors) map[string]string {
	formatted := make(map[string]string, len(cursors))
	for name, cursor := range cursors {
		formatted[name] = strconv.FormatUint(uint64(cursor), 10)
	}
	return formatted
}

func parseCursors(formatted map[string]string) (Cursors, error) {
	cursors := make(Cursors, len(formatted))
	for name, digits := range formatted {
		cursor, err := strconv.ParseUint(digits, 10, 63)
		if err != nil {
			return nil, fmt.Errorf("stream %q: %w", name, err)
		}
		cursors[name] = Sequence(cursor)
	}
	return cursors, nil
}

// resolveLinks is filepath.EvalSymlinks for a file that need not exist.
func resolveLinks(path string) (string, error) {
	for range maxLinkCount {
		directory, name := filepath.Split(path)
		directory, err := filepath.EvalSymlinks(cmp.Or(directory, "."))
		if err != nil {
			return "", err
		}
		resolved := filepath.Join(directory, name)
		if path, _ = os.Readlink(resolved); path == "" { // Opening the file reports any error of access.
			return resolved, nil
		} else if !filepath.IsAbs(path) {
			path = directory + string(filepath.Separator) + path // Join would resolve ".." before the links.
		}
	}
	return "", fmt.Errorf("%s is behind more than %d symbolic links", path, maxLinkCount)
}

// OpenCursorFile locks path against other processes, through path + ".lock". The file need not exist. If path is a symbolic
// link, both files are at its target.
func OpenCursorFile(path string) (*CursorFile, error) {
	path, err := resolveLinks(path)
	if err != nil {
		return nil, fmt.Errorf("cursor file: %w", err)
	}
	file := &CursorFile{path: path, lock: flock.New(path + ".lock")}
	if isLocked, err := file.lock.TryLock(); err != nil {
		return nil, err
	} else if !isLocked {
		return nil, fmt.Errorf("another process uses cursor file %s", path)
	}
	if err := file.load(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		file.Close()
		return nil, fmt.Errorf("cursor file %s: %w", path, err)
	}
	return file, nil
}

func (f *CursorFile) load() error {
	var content cursorFileContent
	encoded, err := inputfile.Read(f.path, maxCursorFileSize)
	if err = cmp.Or(err, json.Unmarshal(encoded, &content)); err != nil {
		return err
	} else if content.FormatVersion != cursorFormatVersion || content.Cursors == nil {
		return fmt.Errorf("format_version is %d, expected %d and an object of cursors", content.FormatVersion, cursorFormatVersion)
	}
	f.since, f.lastValues = content.Since, content.LastValues
	if f.cursors, err = parseCursors(content.Cursors); err == nil && content.Closed != nil {
		f.closed, err = parseCursors(content.Closed)
	}
	return err
}

// Resume makes request continue from the file. If there is none, it creates one with the start of request and leaves that as it is,
// so that only the first watchlist can start with new messages.
func (f *CursorFile) Resume(request *WatchRequest) error {
	if f.cursors == nil {
		f.since = request.Since
		return f.Save(request.getStartCursors())
	}
	request.Cursors, request.Since, request.AfterSequence = maps.Clone(f.cursors), f.since, 0
	request.lastValuesPositions, request.closedCursors = f.lastValues, f.closed
	request.StartAtLatest = request.StartAtLatest && request.Since.IsZero()
	return nil
}

// Save replaces the file atomically and durably, unless it has these cursors.
func (f *CursorFile) Save(cursors Cursors) error { return f.save(cursors, nil, nil) }

// SaveWatchlist is Save with the cursors of watchlist. It also keeps the position among a stream's last values, which otherwise all
// repeat, and the names of closed streams, whose successors otherwise begin without a possible gap. Call it from the goroutine that calls Next.
func (f *CursorFile) SaveWatchlist(watchlist *Watchlist) error {
	return f.save(watchlist.GetCursors(), watchlist.getClosedCursors(), watchlist.getLastValuesPositions())
}

func (f *CursorFile) save(cursors, closed Cursors, lastValues map[string]lastValuesPosition) error {
	if f.cursors != nil && maps.Equal(cursors, f.cursors) && maps.Equal(closed, f.closed) && maps.Equal(lastValues, f.lastValues) {
		return nil
	}
	next := cursorFileContent{FormatVersion: cursorFormatVersion, Cursors: formatCursors(cursors), Since: f.since, LastValues: lastValues, Closed: formatCursors(closed)}
	encoded, err := json.Marshal(next)
	if err == nil {
		err = durable.WriteFile(f.path, encoded)
	}
	if err == nil {
		f.cursors, f.closed, f.lastValues = Cursors{}, closed, lastValues
		maps.Copy(f.cursors, cursors)
	}
	return err
}

// Close releases the lock.
func (f *CursorFile) Close() { _ = f.lock.Close() }
