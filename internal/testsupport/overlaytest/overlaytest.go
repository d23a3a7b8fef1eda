// Package overlaytest plants a bug in a source file through a build overlay, which leaves the file itself unchanged.
package overlaytest

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Patch replaces the one occurrence of Original in the file at Path, and appends Declarations to that file.
type Patch struct{ Path, Original, Replacement, Declarations string }

// WriteOverlay returns the argument for the go command's -overlay flag. It fails t unless Original occurs exactly once.
func WriteOverlay(t testing.TB, patch Patch) (overlayPath string) {
	t.Helper()
	path, err := filepath.Abs(patch.Path)
	require.NoError(t, err)
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(source), patch.Original), "occurrences of %q in %s; update the mutation to the new source", patch.Original, path)

	directory := t.TempDir()
	patchedPath, overlayPath := filepath.Join(directory, "patched.go"), filepath.Join(directory, "overlay.json")
	patched := strings.Replace(string(source), patch.Original, patch.Replacement, 1) + patch.Declarations
	require.NoError(t, os.WriteFile(patchedPath, []byte(patched), 0o600))
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {path: patchedPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}
