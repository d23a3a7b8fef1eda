package gateway

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/subscriber"
)

func TestVersion1ReplayIndexRewindsLostStreams(t *testing.T) {
	index, err := loadReplayIndex("testdata/replay-v1.json")
	require.NoError(t, err)
	cursors, stored := subscriber.Cursors{"intact": 20, "partial": 40, "lost": 60}, subscriber.Cursors{"partial": 35}
	_, err = index.rewindCursors(cursors, 7, func(name string) (subscriber.Sequence, error) { return stored[name], nil })
	require.NoError(t, err)
	require.Equal(t, subscriber.Cursors{"intact": 20, "partial": 35, "lost": 50, "closed": 70}, cursors)

	closedAt := index.entries["closed"].ClosedAt
	delete(cursors, "closed")
	index.recordCheckpoint(cursors, nil, closedAt.Add(closedEntryLifetime))
	require.False(t, index.isUnsaved)
	index.recordCheckpoint(cursors, nil, closedAt.Add(closedEntryLifetime+time.Second))
	index.path = filepath.Join(t.TempDir(), "replay.json")
	require.NoError(t, index.saveFile())
	loaded, err := loadReplayIndex(index.path)
	require.NoError(t, err)
	require.Equal(t, index.entries, loaded.entries)
	require.NotContains(t, loaded.entries, "closed")

	require.NoError(t, os.WriteFile(index.path, []byte(`{"format_version":2,"streams":{}}`), 0o600))
	_, err = loadReplayIndex(index.path)
	require.ErrorContains(t, err, "format_version is 2")
}

func TestLostErrorEventGivesItsWildcardNoCursor(t *testing.T) {
	index, cursors := replayIndex{entries: map[string]replayEntry{"scores/*": {StoredThrough: 2}}}, subscriber.Cursors{}
	rewoundNames, err := index.rewindCursors(cursors, 0, func(string) (subscriber.Sequence, error) { return 0, nil })
	require.NoError(t, err)
	require.Empty(t, rewoundNames)
	require.Empty(t, cursors)
}
