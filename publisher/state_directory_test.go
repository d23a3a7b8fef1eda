package publisher

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol/wire"
)

func TestGenerationIsNotReusedAfterRestart(t *testing.T) {
	path := t.TempDir()
	state, err := openStateDirectory(path, slog.Default())
	require.NoError(t, err)
	state.reserveGeneration(1, wire.MinGeneration+7)
	state.reserveGeneration(2, wire.MinGeneration+3)

	_, err = openStateDirectory(path, slog.Default())
	require.ErrorContains(t, err, "another publisher")

	state.close()
	restarted, err := openStateDirectory(path, slog.Default())
	require.NoError(t, err)
	defer restarted.close()
	require.Equal(t, wire.MinGeneration+8, restarted.storedGeneration)
	require.Equal(t, wire.MinGeneration+3, restarted.getLastGeneration(2))
}

func TestVersion1SequenceFileOpens(t *testing.T) {
	file, err := readSequenceFile("testdata/sequences-v1.json")
	require.NoError(t, err)
	require.Equal(t, sequenceFile{FormatVersion: 1, Reserved: 1800000000100000}, file)
	require.Greater(t, wire.MinGeneration.GetFirstSequence(), file.Reserved)
}

func TestDamagedSequenceFileIsReportedAndKept(t *testing.T) {
	for content, expected := range map[string]string{
		`{"format_version":1,"res`: "unexpected end",
		`{"format_version":2}`:     "format_version 2",
	} {
		path := filepath.Join(t.TempDir(), sequenceFileName)
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		var log bytes.Buffer
		state, err := openStateDirectory(filepath.Dir(path), slog.New(slog.NewTextHandler(&log, nil)))
		require.NoError(t, err)
		state.reserveGeneration(1, wire.MinGeneration)
		state.close()
		require.Contains(t, log.String(), expected)
		kept, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, content, string(kept))
	}
}

func TestUnusableStateDirectoryIsOnlyAWarning(t *testing.T) {
	filePath := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(filePath, nil, 0o600))
	var log bytes.Buffer
	state, err := openStateDirectory(filepath.Join(filePath, "state"), slog.New(slog.NewTextHandler(&log, nil)))
	require.NoError(t, err)
	state.close()
	require.Contains(t, log.String(), "continuing without the state directory")
}

func FuzzReadSequenceFile(f *testing.F) {
	f.Add([]byte(`{"format_version":1,"reserved":9,"heads":{"3":8}}`))
	path := filepath.Join(f.TempDir(), sequenceFileName)
	f.Fuzz(func(t *testing.T, content []byte) {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		if file, err := readSequenceFile(path); err == nil {
			require.Equal(t, sequenceFormatVersion, file.FormatVersion)
		}
	})
}

func TestVersion1ServiceFileOpens(t *testing.T) {
	records, err := readServiceFile("testdata/service-v1.json")
	require.NoError(t, err)
	require.Equal(t, serviceRecords{{3, 1_800_000_000_000, 1_800_000_060_000}: {1, 7}}, records)
}
