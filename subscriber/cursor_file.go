package subscriber

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"time"

	"github.com/gofrs/flock"

	"github.com/streamjury/streamjury/internal/platform/durable"
	"github.com/streamjury/streamjury/internal/platform/inputfile"
)

const (
	cursorFormatVersion = 1
	// maxCursorFileSize holds a quarter of a million of the longest names.
	maxCursorFileSize = 64 << 20
)

// CursorFile keeps a watchlist's cursors across restarts and crashes. Save them once the events before them are processed; a
// crash then repeats events, and skips none.
type CursorFile struct {
	path string
	lock *flock.Flock
	// content has nil cursors while there is no file.
	content cursorFileContent
}

type cursorFileContent struct {
	FormatVersion int     `json:"format_version"`
	Cursors       Cursors `json:"cursors"`
	// Since is that of the first request, for the streams that have not reached it.
	Since time.Time `json:"since,omitzero"`
}

// OpenCursorFile locks path against other processes, through path + ".lock". The file need not exist.
func OpenCursorFile(path string) (*CursorFile, error) {
	file := &CursorFile{path: path, lock: flock.New(path + ".lock")}
	if isLocked, err := file.lock.TryLock(); err != nil {
		return nil, err
	} else if !isLocked {
		return nil, fmt.Errorf("another process uses cursor file %s", path)
	}
	content := &file.content
	encoded, err := inputfile.Read(path, maxCursorFileSize)
	if errors.Is(err, fs.ErrNotExist) {
		return file, nil
	} else if err == nil {
		err = json.Unmarshal(encoded, content)
	}
	if err == nil && (content.FormatVersion != cursorFormatVersion || content.Cursors == nil) {
		err = fmt.Errorf("format_version is %d, expected %d and an object of cursors", content.FormatVersion, cursorFormatVersion)
	}
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("cursor file %s: %w", path, err)
	}
	return file, nil
}

// Resume makes request continue from the file. If there is none, it creates one and leaves request as it is, so that only the
// first watchlist can start with new messages.
func (f *CursorFile) Resume(request *WatchRequest) error {
	if f.content.Cursors == nil {
		f.content = cursorFileContent{FormatVersion: cursorFormatVersion, Since: request.Since}
		return f.Save(nil)
	}
	request.Cursors, request.Since, request.AfterSequence = maps.Clone(f.content.Cursors), f.content.Since, 0
	request.StartAtLatest = request.StartAtLatest && request.Since.IsZero()
	return nil
}

// Save replaces the file atomically and durably, unless it has these cursors.
func (f *CursorFile) Save(cursors Cursors) error {
	if f.content.Cursors != nil && maps.Equal(cursors, f.content.Cursors) {
		return nil
	}
	next := cursorFileContent{FormatVersion: cursorFormatVersion, Cursors: Cursors{}, Since: f.content.Since}
	maps.Copy(next.Cursors, cursors)
	encoded, err := json.Marshal(next)
	if err == nil {
		err = durable.WriteFile(f.path, encoded)
	}
	if err == nil {
		f.content = next
	}
	return err
}

// Close releases the lock.
func (f *CursorFile) Close() { _ = f.lock.Close() }
