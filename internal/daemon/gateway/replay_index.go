package gateway

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"time"

	"github.com/streamjury/streamjury/internal/platform/durable"
	"github.com/streamjury/streamjury/internal/platform/inputfile"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/subscriber"
)

const (
	replayIndexVersion = 1
	maxReplayIndexSize = 128 << 20
	// closedEntryLifetime exceeds the 2 minutes for which JetStream leaves a write unsynced by default.
	closedEntryLifetime = 10 * time.Minute
)

// replayIndex records how far the replay stream had come at a checkpoint. JetStream acknowledges a message before it syncs it, so
// after a power loss, or with an old or empty disk, the cursors alone would pass messages that it no longer has.
type replayIndex struct {
	path string
	// isUnsaved means that the file differs from entries.
	isUnsaved bool
	entries   map[string]replayEntry
}

type replayEntry struct {
	// FirstCursor is where the replay of the stream began.
	FirstCursor subscriber.Sequence `json:"first_cursor,string"`
	// StoredThrough is the JetStream sequence number of the stream's last event.
	StoredThrough uint64 `json:"stored_through,string"`
	// ClosedAt is when the watchlist forgot the stream.
	ClosedAt time.Time `json:"closed_at,omitzero"`
}

type replayIndexContent struct {
	FormatVersion int                    `json:"format_version"`
	Streams       map[string]replayEntry `json:"streams"`
}

// loadReplayIndex takes a missing file for an empty index.
func loadReplayIndex(path string) (*replayIndex, error) {
	var content replayIndexContent
	encoded, err := inputfile.Read(path, maxReplayIndexSize)
	if errors.Is(err, fs.ErrNotExist) {
		return &replayIndex{path: path, entries: map[string]replayEntry{}}, nil
	} else if err = cmp.Or(err, json.Unmarshal(encoded, &content)); err != nil {
		return nil, fmt.Errorf("replay index %s: %w", path, err)
	} else if content.FormatVersion != replayIndexVersion || content.Streams == nil {
		return nil, fmt.Errorf("replay index %s: format_version is %d, expected %d and an object of streams", path, content.FormatVersion, replayIndexVersion)
	}
	return &replayIndex{path: path, entries: content.Streams}, nil
}

// recordCheckpoint takes the entries of the streams that have had an event since the previous checkpoint.
func (i *replayIndex) recordCheckpoint(cursors subscriber.Cursors, changed map[string]replayEntry, now time.Time) {
	previous := maps.Clone(i.entries)
	for name, entry := range changed {
		earlier := i.entries[name]
		i.entries[name] = replayEntry{FirstCursor: cmp.Or(earlier.FirstCursor, entry.FirstCursor), StoredThrough: max(earlier.StoredThrough, entry.StoredThrough)}
	}
	for name, entry := range i.entries {
		if cursors[name] == 0 && entry.ClosedAt.IsZero() {
			entry.ClosedAt = now
			i.entries[name] = entry
		} else if cursors[name] == 0 && now.Sub(entry.ClosedAt) > closedEntryLifetime {
			delete(i.entries, name)
		}
	}
	i.isUnsaved = i.isUnsaved || !maps.Equal(previous, i.entries)
}

// rewindCursors moves the cursor of each stream with an event above lastSequence back to its last stored message.
func (i *replayIndex) rewindCursors(cursors subscriber.Cursors, lastSequence uint64, readStored func(name string) (subscriber.Sequence, error)) (rewoundNames []string, _ error) {
	for name, entry := range i.entries {
		if entry.StoredThrough <= lastSequence || protocol.IsWildcard(name) { // A wildcard has an entry for its error events.
			continue
		}
		stored, err := readStored(name)
		if err != nil {
			return nil, err
		}
		rewound := max(stored, entry.FirstCursor, subscriber.Oldest)
		cursors[name], rewoundNames = min(rewound, cmp.Or(cursors[name], rewound)), append(rewoundNames, name)
	}
	return rewoundNames, nil
}

// recordRewind must follow the saving of the rewound cursors.
func (i *replayIndex) recordRewind(rewoundNames []string, lastSequence uint64) {
	for _, name := range rewoundNames {
		i.entries[name], i.isUnsaved = replayEntry{FirstCursor: i.entries[name].FirstCursor, StoredThrough: lastSequence}, true
	}
}

func (i *replayIndex) saveFile() error {
	if !i.isUnsaved {
		return nil
	}
	encoded, err := json.Marshal(replayIndexContent{replayIndexVersion, i.entries})
	if err == nil {
		err = durable.WriteFile(i.path, encoded)
	}
	i.isUnsaved = err != nil
	return err
}
