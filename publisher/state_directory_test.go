package publisher

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSequenceNumbersAreNotReusedAfterCrashAndClockReset(t *testing.T) {
	directory, now := t.TempDir(), time.Now()
	store, err := openSequenceStore(directory, now)
	require.NoError(t, err)
	lastUsed := store.first + 3*reservationSize
	_, err = store.reserveSequence(lastUsed)
	require.NoError(t, err)

	_, err = openSequenceStore(directory, now)
	require.ErrorContains(t, err, "another publisher")

	require.NoError(t, store.lock.Unlock())
	restarted, err := openSequenceStore(directory, now.Add(-time.Hour))
	require.NoError(t, err)
	require.Greater(t, restarted.first, lastUsed)
	require.NoError(t, restarted.saveAndClose(nil))
}

func TestVersion1SequenceFileOpens(t *testing.T) {
	file, err := readSequenceFile("testdata/sequences-v1.json")
	require.NoError(t, err)
	require.Equal(t, sequenceFile{FormatVersion: 1, Reserved: 1800000000100000, Heads: map[StreamID]Sequence{7: 1800000000000041}}, file)
}

func TestDamagedSequenceFileIsRefusedAndKept(t *testing.T) {
	for content, expected := range map[string]string{
		`{"format_version":1,"res`:                          "unexpected end",
		`{"format_version":2}`:                              "format_version 2",
		`{"format_version":1,"reserved":5,"heads":{"1":5}}`: "head 5 of stream 1",
	} {
		path := filepath.Join(t.TempDir(), sequenceFileName)
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := openSequenceStore(filepath.Dir(path), time.Now())
		require.ErrorContains(t, err, expected)
		kept, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, content, string(kept))
	}
}

func FuzzReadSequenceFile(f *testing.F) {
	f.Add([]byte(`{"format_version":1,"reserved":9,"heads":{"3":8}}`))
	path := filepath.Join(f.TempDir(), sequenceFileName)
	f.Fuzz(func(t *testing.T, content []byte) {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		file, _ := readSequenceFile(path)
		for _, head := range file.Heads {
			require.Less(t, head, file.Reserved)
		}
	})
}
