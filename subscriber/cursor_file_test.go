package subscriber

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func resumeFromFile(t *testing.T, path string, request WatchRequest) WatchRequest {
	file, err := OpenCursorFile(path)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.Resume(&request))
	return request
}

func TestCursorFileFormat(t *testing.T) {
	const released = `{"format_version":1,"cursors":{"quotes":"1932251587340238849"}}`
	path, expected := filepath.Join(t.TempDir(), "cursors.json"), Cursors{"quotes": 1932251587340238849}
	file, err := OpenCursorFile(path)
	require.NoError(t, err)
	require.NoError(t, file.Save(expected))
	_, err = OpenCursorFile(path)
	require.ErrorContains(t, err, "another process")
	file.Close()
	saved, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, released, string(saved))
	require.Equal(t, expected, resumeFromFile(t, path, WatchRequest{}).Cursors)
	for _, content := range []string{"", `{"format_version":2,"cursors":{}}`, `{"format_version":1}`, `{"format_version":1,"cursors":{"a":1.9e18}}`, `{"format_version":1,"cursors":{"a":null}}`} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := OpenCursorFile(path)
		require.ErrorContains(t, err, "cursor file "+path+":")
	}
}

func TestOnlyTheFirstRequestSetsTheStart(t *testing.T) {
	path, first := filepath.Join(t.TempDir(), "cursors.json"), WatchRequest{Request: Request{Since: time.Unix(1000, 0).UTC()}}
	require.Equal(t, first, resumeFromFile(t, path, first))
	resumed := resumeFromFile(t, path, WatchRequest{Request: Request{Since: time.Unix(2000, 0)}})
	require.Equal(t, WatchRequest{Request: first.Request, Cursors: Cursors{}}, resumed)
}

func TestSinceIsReadAsUsersTypeIt(t *testing.T) {
	now := time.Date(2027, 1, 10, 9, 35, 0, 0, time.UTC)
	for _, text := range []string{
		"5m", "-5m", "5M", "4m 60s", "2027-01-10T09:30:00Z", "2027-01-10t09:30:00.000z", "2027-01-10 10:30+01:00", "2027-01-10 09:30:00 UTC", "2027-01-10 04:30:00 -0500",
	} {
		since, err := ParseSince(text, now)
		require.NoError(t, err)
		require.Equal(t, 5*time.Minute, now.Sub(since), text)
	}
	for _, text := range []string{"", "5", "09:30", "2027-01-10 09:30:00", "01/10/2027"} {
		_, err := ParseSince(text, now)
		require.ErrorContains(t, err, "a time with a zone")
	}
}
