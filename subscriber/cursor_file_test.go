package subscriber

import (
	"context"
	"errors"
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

func TestAfterSequenceIsACursorBeforeTheFirstSubscription(t *testing.T) {
	const after = 1932251587340238849
	path, expected := filepath.Join(t.TempDir(), "cursors.json"), Cursors{"quotes": after}
	request := WatchRequest{Sources: []Source{{StreamName: "quotes"}}, Request: Request{
		AfterSequence: after, RefreshToken: func(context.Context) (string, error) { return "", errors.New("login service is down") },
	}}
	watchlist, err := NewClient(Config{}).StartWatch(resumeFromFile(t, path, request))
	require.NoError(t, err)
	defer watchlist.Close()
	require.Equal(t, expected, watchlist.GetCursors())
	require.Equal(t, expected, resumeFromFile(t, path, request).Cursors)
}

func TestCursorFileIsAtTheTargetOfItsLink(t *testing.T) {
	root, expected := t.TempDir(), Cursors{"quotes": 5}
	link, target := filepath.Join(root, "current", "cursors.json"), filepath.Join(root, "releases", "cursors.json")
	require.NoError(t, os.MkdirAll(filepath.Join(root, "releases", "1"), 0o700))
	require.NoError(t, os.Symlink("releases/1", filepath.Join(root, "current")))
	require.NoError(t, os.Symlink("../cursors.json", link))
	file, err := OpenCursorFile(link)
	require.NoError(t, err)
	require.NoError(t, file.Save(expected))
	_, err = OpenCursorFile(target)
	require.ErrorContains(t, err, "another process")
	file.Close()
	require.Equal(t, expected, resumeFromFile(t, target, WatchRequest{}).Cursors)
	require.Equal(t, expected, resumeFromFile(t, link, WatchRequest{}).Cursors)

	require.NoError(t, os.Symlink("cycle", filepath.Join(root, "cycle")))
	_, err = OpenCursorFile(filepath.Join(root, "cycle"))
	require.ErrorContains(t, err, "symbolic links")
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
